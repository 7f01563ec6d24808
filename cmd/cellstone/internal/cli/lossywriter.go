package cli

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// logPatience is how long a line of the log may hold up the node. While its reader keeps up, each line is out before
	// the node goes on, so a crash loses none.
	logPatience = 20 * time.Millisecond

	// exitPatience is how long the last words of a node may hold up its exit.
	exitPatience = 2 * time.Second

	maxQueuedLines = 4096
)

// A lossyWriter does not wait for a reader that has stalled. It queues lines, and drops those that do not fit.
type lossyWriter struct {
	*lineQueue
	patience time.Duration
}

type lineQueue struct {
	lines   chan *queuedLine
	writing atomic.Pointer[queuedLine]
	dropped atomic.Int64
}

type queuedLine struct {
	text   []byte
	queued time.Time
	done   chan error
}

// newLineQueue starts a goroutine that runs until the channel of lines is closed, which a node never does.
func newLineQueue(to io.Writer) *lineQueue {
	q := &lineQueue{lines: make(chan *queuedLine, maxQueuedLines)}
	go func() {
		for line := range q.lines {
			q.writing.Store(line)
			_, err := to.Write(line.text)
			q.writing.Store(nil)
			line.done <- err
			if len(q.lines) == 0 && q.dropped.Load() > 0 {
				go slog.Warn("lines of the log were dropped, because its reader had stalled", "lines", q.dropped.Swap(0))
			}
		}
	}()
	return q
}

func (w lossyWriter) Write(text []byte) (_ int, err error) {
	line := &queuedLine{text: bytes.Clone(text), queued: time.Now(), done: make(chan error, 1)}
	patience := w.patience
	if oldest := w.writing.Load(); oldest != nil {
		patience -= time.Since(oldest.queued)
	}
	select {
	case w.lines <- line:
	default:
		w.dropped.Add(1)
		return len(text), nil
	}
	select {
	case err = <-line.done:
	case <-time.After(patience):
	}
	return len(text), err
}

// unblockOutput keeps the command's streams from holding up a node, and returns the writer for its log.
func (a *app) unblockOutput() io.Writer {
	stderr := newLineQueue(a.stderr)
	a.stderr = lossyWriter{stderr, exitPatience}
	a.stdout.to = lossyWriter{newLineQueue(a.stdout.to), exitPatience}
	return lossyWriter{stderr, logPatience}
}
