package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A call is one request of a caller, from its start until its callback. It may be sent several times.
type call struct {
	// These fields do not change once the call has been submitted.
	position      keyspace.Position
	items         int    // How many items a successful answer must have. Zero for a scan, which may have any number.
	callerID      string // The request ID as the caller gave it.
	maxLag        time.Duration
	minWatermark  kv.Timestamp
	batch         bool
	ofInventory   bool
	interactive   bool // See interactiveTimeout.
	started       time.Time
	deadline      time.Time
	lookupsBefore uint64 // How many lookups the client had sent when the call started.
	size          int64  // The bytes that are charged to its queue's account.
	pin           *pin   // Nil if any table with the name will do.

	// The callback receives the outcome, or if there is none, the waiter.
	callback func(Result, error)
	waiter   *waiter

	// queue is the rangeQueue that owns the call. It changes only under the lock of the present owner, and never after
	// the call has ended.
	queue atomic.Pointer[rangeQueue]

	// ended is set once, under the owner's lock. A call that has ended is never sent, so its outcome stays true.
	ended atomic.Bool

	// The owner's lock guards these fields.
	ops          []byte       // Encoded at the start, so that the caller may reuse its buffers at once.
	id           kv.RequestID // If the client makes the ID, it does so at the first attempt, so that IDs rise on the wire.
	attempts     attempts
	latest       attemptID
	resent       bool
	sentToOthers bool        // An earlier attempt may yet be answered by another incarnation.
	sentTo       incarnation // Only if it has a pin.
	sentAt       time.Time   // Of the latest attempt.
	backoff      *backoff    // Nil until the call is refused for load.
	needsPlace   bool        // Its attempts count against the window. It changes only while the call is in no list.
	list         *callList   // Nil while the call is in an inbox, and once it has ended.
	prev, next   *call

	// A remote read must reach the watermarks that had been seen when it was first sent to its present source. Later
	// ones do not bind it, since reads that overlap may be answered in any order.
	source    source
	mustReach kv.Timestamp

	nextInInbox *call

	// These fields are used only by calls of Table.Start. The lock of the group's deadlineShard guards groupIndex.
	group      *deadlineGroup
	groupIndex int
}

// An attemptID names one attempt of a call.
type attemptID struct {
	conn *conn
	id   wire.CallID
}

// encode fills a new call from a command that has been validated.
func (c *call) encode(cmd *kv.Command, position keyspace.Position, opts *requestOptions) {
	const opOverhead = 16 // Enough for the flags, lengths and numbers of most operations.
	c.position, c.maxLag, c.minWatermark, c.batch = position, opts.maxLag, opts.minWatermark, opts.batch
	c.ops = kv.AppendOps(slices.Grow(c.ops, cmd.Size()+opOverhead*len(cmd.Ops)), cmd.Ops)
	c.size, c.ofInventory = int64(len(c.ops)+callOverhead), opts.ofInventory
	if cmd.Ops[0].Kind != kv.Scan {
		c.items = len(cmd.Ops)
	}
	if cmd.Writes() {
		c.id = kv.ParseRequestID(opts.id)
		c.callerID = opts.id
		c.attempts = attempts{writes: true, ownID: opts.id == "" && !opts.ofInventory, noID: opts.ofInventory}
	}
}

// lockQueue locks the queue that owns the call, and returns it.
func (c *call) lockQueue() *rangeQueue {
	for {
		q := c.queue.Load()
		q.mu.Lock()
		if c.queue.Load() == q {
			return q
		}
		q.mu.Unlock() // The queue was replaced while this goroutine waited for it.
	}
}

// moveTo makes another queue the owner of a call that has not ended, and charges that queue for the call's memory. It
// needs the present owner's lock.
func (c *call) moveTo(next *rangeQueue) {
	c.account().transfer(next.account, c.size)
	c.queue.Store(next)
}

// account returns the account that is charged for the call.
func (c *call) account() *memoryAccount { return c.queue.Load().account }

// appendAttempt appends the call to a frame. From here on it may take effect. header has the fields that all the
// calls of the queue share, and the rest of it is overwritten.
func (c *call) appendAttempt(frame []byte, attempt attemptID, header *kv.Command, now time.Time) []byte {
	c.latest, c.resent = attempt, c.latest.conn != nil
	c.sentAt = now
	c.attempts.sent()
	header.ID = c.id
	header.MaxLag = c.maxLag
	header.Batch = c.batch
	header.OfInventory = c.ofInventory
	header.Timeout = c.deadline.Sub(now)
	return wire.AppendEncodedCall(frame, attempt.id, header, c.ops)
}

// fits reports whether a result has the shape of an answer to the call.
func (c *call) fits(result *kv.Result) bool {
	return result.Code != kv.OK || c.items == 0 || c.items == len(result.Items)
}

// A completion is a call that has ended, and whose callback has yet to run.
type completion struct {
	call   *call
	answer *kv.Result // Nil if the call ended without one.

	// If there is no answer, these make up the error.
	outcome error
	why     reason
}

// completions collects the calls that end while a lock is held, so that their callbacks can run after it is released.
type completions []completion

// deliver runs the callbacks and empties the list. No lock may be held, because a callback may start another call.
func (cs *completions) deliver() {
	releaseMemory(*cs)
	for i := range *cs {
		(*cs)[i].deliver()
	}
	clear(*cs)
	*cs = (*cs)[:0]
}

func (done *completion) deliver() {
	c := done.call
	if w := c.waiter; c.callback == nil {
		w.result, w.err = done.result()
		w.done <- struct{}{}
		return
	}
	c.group.leave(c)
	callback := c.callback
	c.callback = nil // A connection may point to the call for a while yet.
	callback(done.result())
}

// result returns what the caller is told.
func (done *completion) result() (Result, error) {
	if done.answer == nil {
		return Result{}, done.failure()
	}
	result := resultOf(done.answer, done.call.queue.Load(), done.call.group == nil)
	result.id = done.call.sentID()
	if result.Cursor != "" {
		result.Cursor = Cursor(markOf(done.call.queue.Load().table.name, done.call.sentTo).String()) + result.Cursor
	}
	if done.call.attempts.ownID {
		result.Duplicate = false // The client's own retries do not concern the caller.
	}
	if done.answer.Code == kv.ConditionFailed {
		return result, reasonOfResult(done.answer).as(ErrConditionFailed)
	}
	return result, nil
}

func (c *call) sentID() sentID { return sentID{callers: c.callerID, made: c.id} }

// failure returns the error of a call that ended without an answer.
func (done *completion) failure() *Error {
	c := done.call
	err := done.why.as(done.outcome)
	if err.Code == reasonOverloaded.code {
		err.RetryAfter = minBackoff
		if c.backoff != nil {
			err.RetryAfter = max(c.backoff.retryAfter, minBackoff)
		}
	}
	if err.Outcome == ErrUnknown {
		err.RequestID = c.sentID().String()
	}
	return err
}

// A callList is a doubly linked list of calls, so that any call can leave it in constant time.
type callList struct {
	front, back   *call
	len           int
	needingPlaces int
}

// push moves a call to the back of the list, from whichever list it was in.
func (l *callList) push(c *call) {
	if c.list != nil {
		c.list.remove(c)
	}
	l.insert(c, l.back, nil)
}

// pushFront takes a call that is in no list.
func (l *callList) pushFront(c *call) { l.insert(c, nil, l.front) }

func (l *callList) insert(c, prev, next *call) {
	c.list, c.prev, c.next = l, prev, next
	if prev == nil {
		l.front = c
	} else {
		prev.next = c
	}
	if next == nil {
		l.back = c
	} else {
		next.prev = c
	}
	if l.len++; c.needsPlace {
		l.needingPlaces++
	}
}

func (l *callList) remove(c *call) {
	if c.prev == nil {
		l.front = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		l.back = c.prev
	} else {
		c.next.prev = c.prev
	}
	c.list, c.prev, c.next = nil, nil, nil
	if l.len--; c.needsPlace {
		l.needingPlaces--
	}
}

// all yields the calls in order. The call that was just yielded may leave the list.
func (l *callList) all(yield func(*call) bool) {
	for c := l.front; c != nil; {
		next := c.next
		if !yield(c) {
			return
		}
		c = next
	}
}
