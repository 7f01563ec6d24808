// Package output keeps what a task prints, and reads it back.
//
// The output of one run is a series of lines, each stored as
//
//	MICROSECONDS STREAM TEXT\n
//
// where the time is Unix time and the stream is 1 or 2. The series is cut into
// files, each named for the Position at which it starts, and the oldest are deleted.
// So a reader's place survives rotation, and it can tell how much it missed.
package output

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"
	"unicode/utf8"
)

const (
	prefix   = "output-v1-"
	segments = 4

	// maxLine is where a longer line is broken.
	maxLine = 16 << 10
)

// A Stream is a task's file descriptor.
type Stream int

const (
	Stdout Stream = 1
	Stderr Stream = 2
)

func (s Stream) String() string {
	if s == Stderr {
		return "stderr"
	}
	return "stdout"
}

// A Position is a place between two lines of a run's output.
type Position struct {
	Offset int64 // In the series of records.

	// Printed counts the text of the lines before it, with a newline for each. If it is zero though Offset is not, it is
	// unknown, as in the files of a version that did not count it.
	Printed int64
}

func (p Position) knowsPrinted() bool { return p.Printed > 0 || p.Offset == 0 }

func segmentPath(dir string, start Position) string {
	name := fmt.Sprintf("%s%016d", prefix, start.Offset)
	if start.Printed > 0 {
		name += fmt.Sprintf(".%d", start.Printed)
	}
	return filepath.Join(dir, name)
}

// A Writer is safe for concurrent use. What the disk refuses is dropped, so a
// full disk does not stop a task that only prints.
type Writer struct {
	dir     string
	segment int64 // Its size.

	mu     sync.Mutex
	file   *os.File
	starts []Position // Of the files that exist.
	end    Position
}

// NewWriter returns a Writer that keeps about size bytes in dir.
func NewWriter(dir string, size int64) *Writer { return &Writer{dir: dir, segment: size / segments} }

// Copy records a stream until it ends.
func (w *Writer) Copy(stream Stream, from io.Reader) {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 2*maxLine), 2*maxLine)
	var batch []byte
	var printed int
	more := false // Another whole line is at hand, so the next scan will not wait.
	lines.Split(func(data []byte, atEOF bool) (advance int, line []byte, err error) {
		advance, line = cutLine(data, atEOF)
		more = bytes.IndexByte(data[advance:], '\n') >= 0
		return advance, line, nil
	})
	for lines.Scan() {
		batch = fmt.Appendf(batch, "%d %d %s\n", time.Now().UnixMicro(), stream, lines.Bytes())
		if printed += len(lines.Bytes()) + 1; len(batch) >= maxLine || !more {
			w.append(batch, printed)
			batch, printed = batch[:0], 0
		}
	}
}

// cutLine returns the first line of data, or nil if that has yet to end. It breaks a long one between two characters.
func cutLine(data []byte, atEOF bool) (advance int, line []byte) {
	if end := bytes.IndexByte(data, '\n'); end >= 0 && end <= maxLine {
		return end + 1, data[:end]
	}
	if len(data) > maxLine {
		end := maxLine
		for end > maxLine-(utf8.UTFMax-1) && !utf8.RuneStart(data[end]) {
			end--
		}
		return end, data[:end]
	}
	if atEOF && len(data) > 0 {
		return len(data), data
	}
	return 0, nil
}

func (w *Writer) append(lines []byte, printed int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.makeRoom() {
		if _, err := w.file.WriteAt(lines, w.lastSize()); err != nil {
			// A reader may have seen some whole lines, so their offsets are not used again.
			w.file.Close()
			w.file = nil
		}
	}
	w.end.Offset += int64(len(lines))
	w.end.Printed += int64(printed)
}

func (w *Writer) lastSize() int64 { return w.end.Offset - w.starts[len(w.starts)-1].Offset }

// makeRoom reports whether there is a file to write to.
func (w *Writer) makeRoom() bool {
	if w.file != nil && w.lastSize() < w.segment {
		return true
	}
	if len(w.starts) == segments {
		os.Remove(segmentPath(w.dir, w.starts[0]))
		w.starts = w.starts[1:]
	}
	next, err := os.OpenFile(segmentPath(w.dir, w.end), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false
	}
	w.file.Close()
	w.file, w.starts = next, append(w.starts, w.end)
	return true
}
