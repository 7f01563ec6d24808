package transport

import (
	"io"
	"time"
)

const (
	// largeRead is the least remainder of a frame whose arrival is timed. A smaller one takes under 15 ms at 10 Mbit/s,
	// and ordinary frames need not pay for reading the clock.
	largeRead = 16 << 10

	// progressEvery is shorter than the interval at which a busy peer promises frames; see package liveness.
	progressEvery = 10 * time.Millisecond
)

// A progressReader reports that a large frame is still arriving. The peer's heartbeats wait behind that frame, so on a
// slow link the peer would otherwise seem silent. See journal/bugs/1003.
type progressReader struct {
	reader   io.Reader
	progress func()
	reported time.Time // Or when the first part of the frame arrived. Zero until then.
}

func (r *progressReader) startFrame() { r.reported = time.Time{} }

func (r *progressReader) Read(p []byte) (int, error) {
	n, err := r.reader.Read(p)
	if n == 0 || n == len(p) || len(p) < largeRead {
		return n, err
	}
	now := time.Now()
	if r.reported.IsZero() {
		r.reported = now
	}
	if now.Sub(r.reported) >= progressEvery {
		r.reported = now
		r.progress()
	}
	return n, err
}
