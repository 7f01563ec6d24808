package output

import (
	"bufio"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
)

// A Line is one line that a task printed, without its newline.
type Line struct {
	Time   time.Time
	Stream Stream
	Text   string

	Missed int64    // Bytes that the task printed just before it, and that were rotated away or never stored.
	Next   Position // From where to read on.
}

// A Reader reads the lines that one run has stored so far.
type Reader struct {
	dir    string
	at     Position
	starts []Position // Of the files yet to be opened.
	missed int64

	file   *os.File
	buffer *bufio.Reader
}

// NewReader returns a Reader that starts at the zero Position, or at some Line's Next.
func NewReader(dir string, from Position) *Reader {
	r := &Reader{dir: dir, at: from}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		var start Position
		if numbers, _ := fmt.Sscanf(entry.Name(), prefix+"%d.%d", &start.Offset, &start.Printed); numbers == 0 {
			continue
		}
		if start.Offset <= from.Offset {
			r.starts = nil
		}
		r.starts = append(r.starts, start)
	}
	return r
}

// Tail returns the whole lines among the last size bytes that a run has stored.
func Tail(dir string, size int64) (lines []Line) {
	end := endOf(dir)
	from := max(end-size-1, 0) // With the newline before, if a line starts just there.
	r := NewReader(dir, Position{Offset: from})
	defer r.Close()
	if from > 0 && r.open() && r.at.Offset == from {
		torn, _ := r.buffer.ReadString('\n')
		r.at = Position{Offset: from + int64(len(torn))}
	}
	for line, ok := r.Next(); ok && line.Next.Offset <= end; line, ok = r.Next() {
		lines = append(lines, line)
	}
	return lines
}

// endOf returns the offset after all that a run has stored.
func endOf(dir string) int64 {
	for _, start := range NewReader(dir, Position{Offset: math.MaxInt64}).starts {
		if info, err := os.Stat(segmentPath(dir, start)); err == nil {
			return start.Offset + info.Size()
		}
	}
	return 0
}

// Next returns the next whole line, if there is one.
func (r *Reader) Next() (Line, bool) {
	for r.file != nil || r.open() {
		record, err := r.buffer.ReadString('\n')
		if err != nil {
			r.Close()
			continue
		}
		known := r.at.knowsPrinted()
		r.at.Offset += int64(len(record))
		line, ok := parse(record)
		if !ok { // A power cut has damaged it, so only its size as stored is known.
			r.missed += int64(len(record))
			r.at.Printed = 0
			continue
		}
		if known {
			r.at.Printed += int64(len(line.Text) + 1)
		}
		line.Missed, line.Next, r.missed = r.missed, r.at, 0
		return line, true
	}
	return Line{}, false
}

func (r *Reader) open() bool {
	for r.file == nil && len(r.starts) > 0 {
		start := r.starts[0]
		r.starts = r.starts[1:]
		if file, err := os.Open(segmentPath(r.dir, start)); err == nil {
			r.skipTo(start)
			file.Seek(r.at.Offset-start.Offset, 0)
			r.file, r.buffer = file, bufio.NewReader(file)
		}
	}
	return r.file != nil
}

// skipTo moves on to the start of a file, unless the reader is past it.
func (r *Reader) skipTo(start Position) {
	switch {
	case start.Offset < r.at.Offset:
		return
	case start.knowsPrinted() && r.at.knowsPrinted():
		r.missed += max(start.Printed-r.at.Printed, 0)
	default:
		r.missed += start.Offset - r.at.Offset
	}
	r.at = start
}

// Close releases the open file.
func (r *Reader) Close() {
	r.file.Close()
	r.file = nil
}

func parse(record string) (Line, bool) {
	fields := strings.SplitN(strings.TrimSuffix(record, "\n"), " ", 3)
	micros, err := strconv.ParseInt(fields[0], 10, 64)
	if err != nil || len(fields) < 3 {
		return Line{}, false
	}
	stream, err := strconv.Atoi(fields[1])
	return Line{Time: time.UnixMicro(micros).UTC(), Stream: Stream(stream), Text: fields[2]}, err == nil
}
