package client

import (
	"sync/atomic"
	"time"
)

// These values were measured in journal/321-frames-that-gather.md.
const (
	busyConn      = 8   // With fewer unanswered calls than this, each new call is sent at once.
	batchShare    = 3   // Otherwise a frame waits until it has one call for every so many that are unanswered,
	fullBatch     = 256 // or until it has this many,
	maxBatchDelay = time.Millisecond
)

// A client of a large fleet has few calls for each node, however busy it is. Its connections then gather for longer. See
// journal/8202-frames-for-many-leaders.md.
const (
	busyClient = 256                  // With fewer pending calls than this, a client's frames cost too little to matter.
	sparseGap  = time.Millisecond / 6 // Calls that come closer together than this fill a frame within maxBatchDelay.
	goodBatch  = 32                   // A frame of this many costs little beside its calls.

	// A connection gathers for at most half of the time that its answers take. The periods are powers of two, and end
	// together, so that the writers share their wake-ups.
	minGather = 2 * time.Millisecond
	maxGather = 16 * time.Millisecond
)

// A batcher decides when a connection's writer sends its next frame. It is safe for concurrent use.
//
// A frame costs both ends a system call and a wake-up, which is more than the calls in a small frame cost. So a busy
// connection sends only a few frames in each round trip. The delay is then a fraction of the time that answers take
// anyway, and lasts for maxBatchDelay only if calls stop arriving.
type batcher struct {
	// The writer sends a frame when either of these fires.
	wake  chan struct{}
	timer *time.Timer

	unanswered   atomic.Int64
	waiting      atomic.Int64 // New calls since the last frame.
	timerRunning atomic.Bool

	gather   atomic.Int64 // The period of a connection that gathers for longer, as a time.Duration. Otherwise zero.
	blocking atomic.Bool  // A blocking call has come since the last answers.
	epoch    time.Time    // When the first period began.

	answerTime time.Duration // A moving average, which only the connection's reader uses.
}

func newBatcher(epoch time.Time) *batcher {
	b := &batcher{epoch: epoch, wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	b.timer.Stop()
	return b
}

// add counts new calls that the writer can take, and makes sure that it will run soon. A blocking caller may be able to send
// nothing more until it has its answer, so its call ends any longer gathering.
func (b *batcher) add(calls int, blocking bool, now time.Time) {
	if blocking && !b.blocking.Load() {
		b.blocking.Store(true)
	}
	period := b.period()
	switch waiting := b.waiting.Add(int64(calls)); {
	case period > 0 && blocking:
		b.gather.Store(0)
		b.flush()
	case b.isEnough(waiting):
		b.flush()
	case b.timerRunning.Load() || !b.timerRunning.CompareAndSwap(false, true):
	case period > 0:
		b.timer.Reset(period - max(now.Sub(b.epoch), 0)%period)
	default:
		b.timer.Reset(maxBatchDelay)
	}
}

// period returns how long the connection gathers for, or zero if that is no longer than maxBatchDelay.
func (b *batcher) period() time.Duration { return time.Duration(b.gather.Load()) }

// addFromLine is add for calls that have got places in a window. Those come a few at a time, and an overloaded node
// can least afford small frames.
func (b *batcher) addFromLine(now time.Time) {
	if b.period() > 0 {
		b.add(0, false, now)
	} else {
		b.flush()
	}
}

func (b *batcher) isEnough(waiting int64) bool {
	unanswered := b.unanswered.Load()
	if b.period() > 0 { // Callers that wait for their answers would send no more than they have had answered.
		return waiting >= min(2*unanswered, goodBatch)
	}
	return unanswered < busyConn || waiting*batchShare >= unanswered || waiting >= fullBatch
}

// plan chooses how long to gather, once some answers have come. It takes the time that those took on average, the calls that
// were unanswered before them, and all the calls that the client has pending.
func (b *batcher) plan(took time.Duration, unanswered int, pending int64) {
	b.answerTime += (min(took, 4*maxGather) - b.answerTime) / 8
	period := maxGather
	for period > b.answerTime/2 {
		period /= 2
	}
	if b.blocking.Swap(false) || pending < busyClient || period < minGather || took < time.Duration(unanswered)*sparseGap {
		period = 0
	}
	if b.gather.Swap(int64(period)) > 0 && period == 0 && b.timerRunning.Load() {
		b.flush()
	}
}

// answersArrived wakes the writer if the calls that wait have become enough for a frame.
func (b *batcher) answersArrived() {
	if waiting := b.waiting.Load(); waiting > 0 && b.isEnough(waiting) {
		b.flush()
	}
}

// flush wakes the writer now.
func (b *batcher) flush() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// startFrame begins a new batch. The writer calls it before it looks for work, so that no wake-up is lost.
func (b *batcher) startFrame() {
	if b.timerRunning.Load() {
		b.timer.Stop()
		b.timerRunning.Store(false)
	}
	b.waiting.Store(0)
	select {
	case <-b.wake:
	default:
	}
}
