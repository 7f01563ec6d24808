package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// smallFrame is the size up to which a frame needs no reservation. It is far above a frame of heartbeats, votes or
	// ordinary requests, and 4,096 connections that each hold one take 256 MiB.
	smallFrame = 64 << 10

	// frameParts is the number of equal parts of a large frame that each have a deadline. With more, a slow sender could
	// keep its memory for longer. With fewer, a stalled one would be noticed later, or a healthy one would need more speed.
	frameParts = 16
)

// ErrSlowFrame reports a large frame that arrived too slowly while other frames were waiting for its memory.
var ErrSlowFrame = errors.New("a large frame arrived too slowly while the node was short of memory for frames")

// A FrameMemory bounds the large frames that a set of connections are receiving, from the header of each until its
// reader releases it. It is safe for concurrent use.
//
// A large frame reserves its whole size before its body is read, so frames that have begun can always finish. If it
// does not fit, its connection is not read until it does, in order of arrival. A small frame touches no shared state.
//
// A sender that is slow or stalled could thus keep memory that others need. So each sixteenth of a large frame has a
// deadline, and a connection that misses one while any other frame is waiting gets ErrSlowFrame. While no frame is
// waiting, a sender may be as slow as it likes, which is what a narrow link needs.
// See journal/597-memory-for-arriving-frames.md.
type FrameMemory struct {
	free     *semaphore.Weighted
	waiting  atomic.Int64 // The number of frames that are waiting for free.
	partTime time.Duration
}

// NewFrameMemory returns a FrameMemory of limit bytes, which allows partTime for each sixteenth of a frame. It always
// has room for two frames, so that no one sender can make another wait by stalling.
func NewFrameMemory(limit int64, partTime time.Duration) *FrameMemory {
	return &FrameMemory{free: semaphore.NewWeighted(max(limit, 2*MaxFrameSize)), partTime: partTime}
}

// A Reservation is the memory of one frame. The zero Reservation holds none.
type Reservation struct {
	memory *FrameMemory
	size   int64
	charge func(bytes int64)
}

// Release gives the memory back. It must be called once.
func (r Reservation) Release() {
	if r.memory != nil {
		r.memory.free.Release(r.size)
	}
	if r.charge != nil {
		r.charge(-r.size)
	}
}

// ReadFrame reads one frame from r, which reads conn, once there is memory for it. It sets and clears conn's read
// deadline. After an error the Reservation is zero, and the connection must be closed.
func (m *FrameMemory) ReadFrame(ctx context.Context, conn net.Conn, r io.Reader) (Kind, []byte, Reservation, error) {
	return m.ReadChargedFrame(ctx, conn, r, func(int64) {})
}

// ReadChargedFrame is ReadFrame, and also charges for a frame of any size, from before its body is read until its release.
func (m *FrameMemory) ReadChargedFrame(ctx context.Context, conn net.Conn, r io.Reader, charge func(bytes int64)) (Kind, []byte, Reservation, error) {
	header, err := readHeader(r, MaxFrameSize)
	if err != nil {
		return 0, nil, Reservation{}, err
	}
	if header.size <= smallFrame {
		charge(int64(header.size))
		body, err := header.readBody(r)
		if err != nil {
			charge(-int64(header.size))
			return 0, nil, Reservation{}, err
		}
		return header.kind, body, Reservation{size: int64(header.size), charge: charge}, nil
	}

	reservation, err := m.reserve(ctx, int64(header.size))
	if err != nil {
		return 0, nil, Reservation{}, err
	}
	reservation.charge = charge
	charge(reservation.size)
	body := make([]byte, header.size)
	err = m.readInParts(conn, r, body)
	if err == nil {
		err = header.verify(body)
	}
	if err != nil {
		reservation.Release()
		return 0, nil, Reservation{}, err
	}
	return header.kind, body, reservation, nil
}

// Reserve waits for the memory of a frame that has arrived by other means than ReadFrame.
func (m *FrameMemory) Reserve(ctx context.Context, size int) (Reservation, error) {
	if size <= smallFrame {
		return Reservation{}, nil
	}
	return m.reserve(ctx, int64(size))
}

func (m *FrameMemory) reserve(ctx context.Context, size int64) (Reservation, error) {
	if !m.free.TryAcquire(size) {
		m.waiting.Add(1)
		defer m.waiting.Add(-1)
		err := m.free.Acquire(ctx, size)
		if err != nil {
			return Reservation{}, err
		}
	}
	return Reservation{memory: m, size: size}, nil
}

// readInParts fills body, unless one of its parts is late while another frame is waiting.
func (m *FrameMemory) readInParts(conn net.Conn, r io.Reader, body []byte) error {
	defer conn.SetReadDeadline(time.Time{})
	partSize := len(body)/frameParts + 1
	for len(body) > 0 {
		// If the connection has closed, the read reports that, after it has returned what is buffered.
		_ = conn.SetReadDeadline(time.Now().Add(m.partTime))
		n, err := io.ReadAtLeast(r, body, min(partSize, len(body)))
		body = body[n:]
		late := errors.Is(err, os.ErrDeadlineExceeded)
		if late && m.waiting.Load() > 0 {
			return ErrSlowFrame
		}
		if err != nil && !late {
			return err
		}
	}
	return nil
}
