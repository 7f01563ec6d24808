package client

import (
	"container/heap"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is what a rangeQueue does when it has more calls than its leader, or the calling process, has time for.
//
// Sending is limited by waiting. Refusals and timeouts shrink the range's window, and the calls for those tags then wait
// in line for a place in it. That goes for every attempt, whatever its deadline, and whether or not it is in doubt.
//
// A call is refused only if the calls ahead of it would not be answered in half of its time, at the pace lately
// measured. That holds wherever they wait: in line, in a socket that the node is too busy to read, or behind the other
// goroutines of a process that is short of CPU. Refusing any sooner has callers repeat their calls, and the repeats
// then keep the refusals going.
//
// All of this is for one range, so an overloaded range does not affect the calls for any other.

const (
	// retryGranularity lets retries that are due close together share one firing of the timer.
	retryGranularity = 2 * time.Millisecond

	// A call is interactive if its deadline is no further away than this, and otherwise it is a bulk call. A line of
	// bulk calls can be longer than an interactive call could wait, so each kind has its own. While both have calls, the
	// bulk line gets one place in bulkTurn.
	interactiveTimeout = 2 * time.Second
	bulkTurn           = 3

	// A bulk load of fewer than smallBulkLoad calls is waiting for its answers, so its line will not grow. It is refused only
	// once the line has been behind for as long as a call may take, and the call would need all of that time.
	smallBulkLoad = 10_000

	// A line that stays full serves no more calls for being long. So the wait that it allows shrinks by half of the time for
	// which it has been refusing, down to shortWait, which still keeps the leader busy.
	shortWait = 40 * time.Millisecond

	// An answer is late if it takes this much longer than the cell's usual round trip. That is five times the delay at
	// which a node starts to refuse calls.
	lateAfter = 100 * time.Millisecond

	// Late answers may come from a slow disk or a long link, and fewer calls would then be no quicker. So calls that need
	// no place are refused only while the client has crowdedClient pending. That is enough to keep the largest callers
	// busy: 400,000 calls a second that take 40 ms each. Their own range must have crowdedRange of those, or it would be
	// refusing calls because of another range's backlog.
	crowdedClient = 16_384
	crowdedRange  = 1024
)

// A line holds calls until the window has a place for them.
type line struct {
	callList
	forecast forecast
}

// admission is a queue's state for overload. Callers read the window and the forecasts without the queue's lock.
type admission struct {
	window atomic.Pointer[window] // Nil unless the range has been overloaded.

	interactive, bulk line
	turn              int // How many places the lines have been given.

	direct      forecast     // Of the calls that have needed no place.
	attemptTime atomic.Int64 // How long the latest attempt with a place took, as a time.Duration.
}

func (a *admission) lineFor(interactive bool) *line {
	if interactive {
		return &a.interactive
	}
	return &a.bulk
}

// inLine counts the calls that are waiting for a place.
func (a *admission) inLine() int { return a.interactive.len + a.bulk.len }

// forecastOf returns the forecast that a call's answers count for.
func (a *admission) forecastOf(c *call) *forecast {
	if c.needsPlace {
		return &a.lineFor(c.interactive).forecast
	}
	return &a.direct
}

// refusal returns why a new call with so much time left would not be answered, or nil. It does not need the lock.
func (q *rangeQueue) refusal(position keyspace.Position, left time.Duration, now time.Time) *reason {
	a, r := &q.admission, q.router
	interactive, needsPlace := left <= interactiveTimeout, a.window.Load().appliesTo(position, now)
	if needsPlace && q.isLineTooLong(interactive, left, now) {
		return &reasonOverloaded
	}
	if q.kind.finishes() {
		return nil // The limits below are shared with the new carts, which must give way.
	}
	pending, age := r.pendingCalls.Load(), now.Sub(r.created)
	if !needsPlace && pending >= crowdedClient && a.direct.ahead.Load() >= crowdedRange &&
		a.direct.exceeds(left/2, left/forecastReach, age) {
		return &reasonOverloaded
	}
	if interactive && r.runQueue.refuses(pending, left/2, age) {
		return &reasonShortOfCPU
	}
	return nil
}

// isLineTooLong reports whether a call would wait too long for a place. It does not need the lock.
func (q *rangeQueue) isLineTooLong(interactive bool, left time.Duration, now time.Time) bool {
	f := &q.admission.lineFor(interactive).forecast
	within, evidence := (left-time.Duration(q.admission.attemptTime.Load()))/2, left/forecastReach
	within = max(within-time.Duration(f.fullFor.Load())/2, min(within, shortWait))
	ahead := f.ahead.Load()
	if !interactive && ahead < smallBulkLoad {
		within, evidence = left, left
	}
	return ahead >= minLimit && f.exceeds(within, evidence, now.Sub(q.router.created))
}

// backOff handles a refusal for load. It sets the call aside for a retry, unless that would come too late.
func (q *rangeQueue) backOff(c *call, refusal *kv.Result, now time.Time, done *completions) {
	q.watch.actsAsLeader()
	q.ensureWindow(now).refused(c.position, q.inFlight.len, now)
	q.admission.lineFor(c.interactive).forecast.observe(0, now)
	if c.backoff == nil {
		c.backoff = new(backoff)
	}
	c.backoff.refused(refusal.RetryAfter, now)
	// A write that is in doubt goes on while it can, because giving up would make its outcome unknown.
	joinsLine := !c.needsPlace && !c.attempts.inDoubt()
	if c.backoff.until.After(c.deadline) || joinsLine && q.isLineTooLong(c.interactive, c.deadline.Sub(now), now) {
		q.fail(c, reasonOfResult(refusal), done)
		return
	}
	q.remove(c)
	c.needsPlace = true
	q.backingOff.push(c)
	heap.Push(&q.backoffs, c)
}

// noteTimeout records that a call's deadline has passed.
func (q *rangeQueue) noteTimeout(c *call, now time.Time) {
	if c.list != &q.inFlight || now.Sub(c.sentAt) <= q.usualWait()+lateAfter {
		return // It was not the leader that kept it waiting.
	}
	a := &q.admission
	if f := a.forecastOf(c); c.needsPlace || f.isBehind() { // Otherwise the leader is silent, which lookups deal with.
		q.ensureWindow(now).timedOut(c.position, q.inFlight.len, now.Sub(c.sentAt), now)
		f.observe(0, now)
		a.attemptTime.Store(max(a.attemptTime.Load(), int64(now.Sub(c.sentAt))))
		a.lineFor(c.interactive).forecast.observe(0, now)
	}
}

func (q *rangeQueue) ensureWindow(now time.Time) *window {
	if q.admission.window.Load() == nil {
		q.admission.window.Store(&window{created: now})
	}
	return q.admission.window.Load()
}

// noteAnswer records that the leader ran a call, which may have ended meanwhile.
func (q *rangeQueue) noteAnswer(c *call, now time.Time) {
	a := &q.admission
	if w := a.window.Load(); w != nil && !c.ended.Load() {
		w.grow(q.inFlight.len + a.inLine())
	}
	if c.needsPlace {
		a.attemptTime.Store(int64(now.Sub(c.sentAt)))
	} else if now.Sub(c.started) <= q.usualWait()+lateAfter {
		a.direct.caughtUp()
		return
	}
	a.forecastOf(c).observe(1, now)
}

// joinLine puts a call that is about to be sent in line instead, and reports true, if it needs a place.
func (q *rangeQueue) joinLine(c *call, now time.Time) bool {
	a := &q.admission
	if q.isDeferred(c) || q.watch.probing || !a.window.Load().appliesTo(c.position, now) {
		return false
	}
	q.remove(c)
	c.needsPlace = true
	if l := a.lineFor(c.interactive); c.latest.conn != nil {
		l.pushFront(c) // It has had its wait.
	} else {
		l.push(c)
	}
	return true
}

// missedItsTurn reports whether a call has waited in line until an attempt would only time out. Were such calls sent, a line
// that had once grown too long would give every place to one of them.
func (q *rangeQueue) missedItsTurn(c *call, now time.Time) bool {
	return q.isDeferred(c) && !c.attempts.inDoubt() &&
		c.deadline.Sub(now) < min(time.Duration(q.admission.attemptTime.Load()), now.Sub(c.started))
}

// nextInLine returns the call that is to have the next place, if one is free.
func (q *rangeQueue) nextInLine() *call {
	switch a := &q.admission; {
	case a.inLine() == 0 || !a.window.Load().hasPlace(q.inFlight.needingPlaces):
		return nil
	case a.interactive.len == 0 || a.bulk.len > 0 && a.turn%bulkTurn == 0:
		return a.bulk.front
	default:
		return a.interactive.front
	}
}

// isDeferred reports whether a call is waiting because of the leader's load.
func (q *rangeQueue) isDeferred(c *call) bool {
	return c.list == &q.backingOff || c.list == &q.admission.interactive.callList || c.list == &q.admission.bulk.callList
}

// nextRetry returns when next to call retryDueCalls. Some call must be deferred.
func (q *rangeQueue) nextRetry(now time.Time) time.Time {
	soonest := now.Add(retryGranularity)
	if q.admission.inLine() > 0 {
		return soonest
	}
	return later(q.backoffs[0].backoff.until, soonest)
}

// retryDueCalls frees the places that have rested, and puts the calls whose backoff is over at the front of their lines.
func (q *rangeQueue) retryDueCalls(now time.Time) {
	if w := q.admission.window.Load(); w != nil {
		w.rest(now)
	}
	for len(q.backoffs) > 0 && !q.backoffs[0].backoff.until.After(now) {
		c := q.backoffs[0]
		q.remove(c)
		q.admission.lineFor(c.interactive).pushFront(c)
	}
}

// publishLoad tells callers how far behind the queue is.
func (q *rangeQueue) publishLoad() {
	a, created := &q.admission, q.router.created
	direct := q.active() - q.inFlight.needingPlaces
	if direct == 0 {
		a.direct.caughtUp()
	}
	a.direct.publish(direct, created)
	for _, l := range [...]*line{&a.interactive, &a.bulk} {
		if waiting := l.len + q.backingOff.len; waiting == 0 {
			l.forecast.caughtUp()
		} else {
			l.forecast.publish(waiting+q.unsent.len, created)
		}
	}
}
