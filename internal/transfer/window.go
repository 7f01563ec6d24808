package transfer

import (
	"errors"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/transfer/rowfile"
)

const (
	// A window counts rowOverhead for each write, beside its key and value. For small rows, the largest reaches 200,000 a
	// second at a distance of 80 ms.
	minWindow   = 128 << 10
	maxWindow   = 8 << 20
	rowOverhead = 400

	// So many writes may be under way whatever their size.
	minWrites = 4

	// Writes that take this much longer than the quickest did show a queue at the nodes, in which other requests wait too. It
	// is what a node allows for a tick and its round.
	maxDelay = 12 * time.Millisecond

	// A write that waits for its standby also waits for the standby's next pulls.
	standbyDelay = 150 * time.Millisecond

	// An import ends if nodes have refused all its writes for so long.
	patience = time.Minute
)

// A window holds the writes that are under way. It has at most one for each key, since requests may take effect in any order.
// Its size follows their delay, as that of LEDBAT does, so an import takes only the capacity that others leave.
type window struct {
	allowedDelay time.Duration

	mu      sync.Mutex
	changed sync.Cond
	keys    map[string]bool
	bytes   int
	limit   int
	failure error // The first whose outcome is unknown, or else the first.

	quickest   map[string]time.Duration // For each cell.
	lastAnswer time.Time

	// A round ends with the answer to a write that began in it.
	roundBegan time.Time
	answers    int
	delays     time.Duration // Their sum.
	wasFull    bool
}

func newWindow(waitsForStandby bool) *window {
	w := &window{allowedDelay: maxDelay, keys: map[string]bool{}, limit: minWindow, quickest: map[string]time.Duration{}, lastAnswer: time.Now()}
	if w.changed.L = &w.mu; waitsForStandby {
		w.allowedDelay += standbyDelay
	}
	return w
}

func sizeOf(row rowfile.Row) int { return len(row.Key) + len(row.Value) + rowOverhead }

// enter waits for room, unless a write has failed.
func (w *window) enter(row rowfile.Row) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.failure == nil && (w.keys[row.Key] || w.isFull(row)) {
		w.wasFull = w.wasFull || w.isFull(row)
		w.changed.Wait()
	}
	if w.failure == nil {
		w.keys[row.Key] = true
		w.bytes += sizeOf(row)
	}
	return w.failure
}

func (w *window) isFull(row rowfile.Row) bool {
	return len(w.keys) >= minWrites && w.bytes+sizeOf(row) > w.limit
}

// finish takes a write that a cell has answered.
func (w *window) finish(row rowfile.Row, cell string, began time.Time, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leave(row)
	quickest, known := w.quickest[cell]
	if !known || took < quickest {
		w.quickest[cell], quickest = took, took
	}
	w.lastAnswer = began.Add(took)
	// A write may wait for the round before its own, which on slow disks takes longer than a tick.
	w.answers, w.delays = w.answers+1, w.delays+took-quickest-min(quickest, maxDelay)
	if began.Before(w.roundBegan) {
		return
	}
	if w.delays/time.Duration(w.answers) > w.allowedDelay {
		w.limit = max(w.limit*3/4, minWindow)
	} else if w.wasFull {
		w.limit = min(w.limit*9/8, maxWindow)
	}
	w.roundBegan, w.answers, w.delays, w.wasFull = w.lastAnswer, 0, 0, false
}

// mayRetry takes a refusal for load. The write stays in the window.
func (w *window) mayRetry() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.limit = minWindow
	return w.failure == nil && time.Since(w.lastAnswer) < patience
}

func (w *window) fail(row rowfile.Row, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure == nil || errors.Is(err, client.ErrUnknown) && !errors.Is(w.failure, client.ErrUnknown) {
		w.failure = err
	}
	w.leave(row)
}

func (w *window) leave(row rowfile.Row) {
	w.bytes -= sizeOf(row)
	delete(w.keys, row.Key)
	w.changed.Signal()
}

// drain waits for every write, and returns the failure that says most.
func (w *window) drain() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.bytes > 0 {
		w.changed.Wait()
	}
	return w.failure
}
