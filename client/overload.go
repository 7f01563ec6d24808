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
// Sending is limited by waiting. Refusals and timeouts shrink the range's window, and its calls then wait in line for a
// place in it. That goes for every attempt, whatever its deadline, and whether or not it is in doubt.
//
// A call is refused only if the calls ahead of it would not be answered in half of its time, at the pace lately
// measured. That holds wherever they wait: in line, in a socket that the node is too busy to read, or behind the other
// goroutines of a process that is short of CPU. Refusing any sooner has callers repeat their calls, and the repeats
// then keep the refusals going. For the same reason, a range that has only just fallen behind is judged by its usual pace.
//
// All of this is for one range, so an overloaded range does not affect the calls for any other.

const (
	// retryGranularity lets retries that are due close together share one firing of the timer.
	retryGranularity = 2 * time.Millisecond

	// A call is interactive if its deadline is no further away than this, and otherwise it is a bulk call.
	interactiveTimeout = 2 * time.Second

	// A bulk load of fewer than smallBulkLoad calls is waiting for its answers, so its line will not grow. It is refused only
	// if the line stays full; see staysFull.
	smallBulkLoad = 10_000

	// A line that stays full serves no more calls for being long. So the wait that it allows an interactive call shrinks by
	// half of the time for which it has been refusing, down to shortWait, which still keeps the leader busy.
	shortWait = 40 * time.Millisecond

	// An answer is late if it takes this much longer than the cell's usual round trip. That is five times the delay at
	// which a node starts to refuse calls.
	lateAfter = 100 * time.Millisecond

	// Late answers may come from a slow disk or a long link, and fewer calls would then be no quicker. So a range with no
	// window refuses calls only while the client has crowdedClient pending. That is enough to keep the largest callers
	// busy: 400,000 calls a second that take 40 ms each. Their own range must have crowdedRange of those, or it would be
	// refusing calls because of another range's backlog.
	crowdedClient = 16_384
	crowdedRange  = 1024
)

// admission is a queue's state for overload. Callers read it without the queue's lock.
type admission struct {
	window atomic.Pointer[window] // Nil unless the range is overloaded.

	// ahead counts the calls that a new one would wait for, other than those in line. With no window those are the
	// active ones, and otherwise those that the writer has yet to put in line.
	ahead atomic.Int64

	pending atomic.Int64 // All of the queue's calls.
	usual   usualPace

	late forecast // Of the calls of a range that has no window, while all their answers are late.

	// The longest that a call has lately taken which was answered in time, and when. The queue's lock guards them.
	slowestTimely   time.Duration
	slowestTimelyAt time.Time
}

// refusal returns why a new call with so much time left would not be answered, or nil. It does not need the lock.
func (q *rangeQueue) refusal(position keyspace.Position, writes bool, left time.Duration, now time.Time) *reason {
	a, r := &q.admission, q.router
	w, interactive, age := a.window.Load(), left <= interactiveTimeout, now.Sub(r.created)
	pending := r.pendingCalls.Load()
	if q.mayCatchUp(left, age) && !(interactive && r.runQueue.refuses(pending, nearlyAll(left), age)) {
		return nil
	}
	if w.holds(writes) && w.isTooLong(position, w.ahead(w.lineFor(interactive), position, now)+a.ahead.Load(), left, age) {
		return &reasonOverloaded
	}
	if q.kind.finishes() {
		return nil // The limits below are shared with the new carts, which must give way.
	}
	if w == nil && pending >= crowdedClient {
		if ahead := a.ahead.Load(); ahead >= crowdedRange && a.late.exceeds(ahead, left/2, left/forecastReach, age) {
			return &reasonOverloaded
		}
	}
	if interactive && r.runQueue.refuses(pending, left/2, age) {
		return &reasonShortOfCPU
	}
	return nil
}

// mayCatchUp reports whether a range that was on time a moment ago would answer all its calls in time at that pace.
func (q *rangeQueue) mayCatchUp(left, age time.Duration) bool {
	return q.admission.usual.clears(q.admission.pending.Load(), nearlyAll(left), age)
}

func nearlyAll(left time.Duration) time.Duration { return left * 4 / 5 }

// isTooLong reports whether so many calls in line would keep a new one from a place for too long.
func (w *window) isTooLong(position keyspace.Position, ahead int64, left, age time.Duration) bool {
	f := &w.lineFor(left <= interactiveTimeout).forecast
	within, evidence := (left-time.Duration(w.attemptTime.Load()))/2, left/forecastReach
	if left <= interactiveTimeout {
		within = max(within-time.Duration(f.fullFor.Load())/2, min(within, shortWait))
	} else if ahead >= minLimit && w.bulk.staysFull(position, ahead, left, age) {
		return true
	} else if ahead < smallBulkLoad {
		return false
	}
	return ahead >= minLimit && f.exceeds(ahead, within, evidence, age)
}

// staysFull reports whether a bulk line has been behind for as long as a call may take, and a new one would need nearly all
// of that time. It is better refused now than when that is over.
func (l *line) staysFull(position keyspace.Position, ahead int64, left, age time.Duration) bool {
	within := nearlyAll(left)
	depth := l.hotDepth(position)
	return l.forecast.exceedsOnAverage(ahead, within, left, age) || depth >= minLimit && l.hotForecast.exceedsOnAverage(depth, within, left, age)
}

// trimLine refuses the interactive calls that joined their line before its pace was known, and that would only wait
// there for their deadlines. Bulk calls have time for the pace to change.
func (q *rangeQueue) trimLine(w *window, now time.Time, done *completions) {
	w.trimmedAt = now
	l := &w.interactive
	for b := range l.buckets {
		for c := l.buckets[b].back; c != nil && !c.attempts.inDoubt(); c = l.buckets[b].back {
			left, ahead := c.deadline.Sub(now), l.ahead(c.position)
			within := (left - time.Duration(w.attemptTime.Load())) * 2 / 3 // More than a new call is allowed, since paces vary.
			age := now.Sub(q.router.created)
			if ahead < minLimit || q.mayCatchUp(left, age) || !l.forecast.exceeds(ahead, within, left/forecastReach, age) {
				break
			}
			q.fail(c, reasonOverloaded, done)
		}
	}
}

// backOff handles a refusal for load. It sets the call aside for a retry, unless that would come too late.
func (q *rangeQueue) backOff(c *call, refusal *kv.Result, now time.Time, done *completions) {
	q.watch.actsAsLeader()
	w := q.ensureWindow(now)
	w.refused(c, now)
	w.lineFor(c.interactive).forecast.observe(0, now)
	if c.backoff == nil {
		c.backoff = new(backoff)
	}
	if c.backoff.refused(refusal.RetryAfter, now); c.backoff.until.After(c.deadline) {
		q.fail(c, reasonOfResult(refusal), done)
		return
	}
	q.backingOff.push(c)
	heap.Push(&q.backoffs, c)
}

// noteTimeout records that a call's deadline has passed.
func (q *rangeQueue) noteTimeout(c *call, now time.Time) {
	if c.isInLine() {
		c.list.line.forecast.overflow()
	}
	if c.list != &q.inFlight || now.Sub(c.sentAt) <= q.usualWait()+lateAfter {
		return // It was not the leader that kept it waiting.
	}
	if a := &q.admission; c.deadline.Sub(c.started) < a.slowestTimely && now.Sub(a.slowestTimelyAt) < windowMemory {
		return // Others are being served at this pace, and must not be held back because this call could not wait for it.
	}
	if a := &q.admission; a.window.Load() != nil || a.late.isBehind() { // Otherwise the leader is silent, which lookups deal with.
		w := q.ensureWindow(now)
		w.timedOut(c, now)
		w.lineFor(c.interactive).forecast.observe(0, now)
	}
}

// ensureWindow starts with a limit of the attempts that are in flight now.
func (q *rangeQueue) ensureWindow(now time.Time) *window {
	if q.admission.window.Load() == nil {
		q.admission.window.Store(&window{created: now, limit: float64(q.inFlight.len)})
		q.admission.late.caughtUp()
	}
	return q.admission.window.Load()
}

// noteAnswer records that the leader ran a call, which may have ended meanwhile.
func (q *rangeQueue) noteAnswer(c *call, now time.Time) {
	if a, took := &q.admission, now.Sub(c.sentAt); now.Before(c.deadline) && (took >= a.slowestTimely || now.Sub(a.slowestTimelyAt) > windowMemory/2) {
		a.slowestTimely, a.slowestTimelyAt = took, now
	}
	a, w, isLate := &q.admission, q.admission.window.Load(), now.Sub(c.started) > q.usualWait()+lateAfter
	a.usual.observe(w == nil && !isLate)
	switch {
	case w != nil && !w.holds(c.attempts.writes):
		w.grow(limitGain, q.inFlight.len) // It was among the attempts that keep the others from their places.
	case w != nil:
		w.answered(c, q.inFlight.len, now)
		w.lineFor(c.interactive).forecast.observe(1, now)
		if !c.interactive && w.bulk.hotDepth(c.position) >= minLimit {
			w.bulk.hotForecast.observe(1, now)
		}
	case isLate:
		a.late.observe(1, now)
	default:
		a.late.caughtUp()
	}
}

// joinLine puts a call that is about to be sent in line instead, and reports true, if it needs a place.
func (q *rangeQueue) joinLine(c *call) bool {
	w := q.admission.window.Load()
	if !w.holds(c.attempts.writes) || c.isInLine() || q.watch.probing {
		return false
	}
	q.remove(c)
	w.lineFor(c.interactive).join(c)
	return true
}

// missedItsTurn reports whether a call has waited in line until an attempt would only time out. Were such calls sent, a line
// that had once grown too long would give every place to one of them.
func (q *rangeQueue) missedItsTurn(c *call, now time.Time) bool {
	return c.isInLine() && !c.attempts.inDoubt() &&
		c.deadline.Sub(now) < min(time.Duration(q.admission.window.Load().attemptTime.Load()), now.Sub(c.started))
}

// nextInLine returns the call that is to have the next place, if one is free.
func (q *rangeQueue) nextInLine() *call { return q.admission.window.Load().next(q.inFlight.len) }

// isDeferred reports whether a call is waiting because of the leader's load.
func (q *rangeQueue) isDeferred(c *call) bool { return c.list == &q.backingOff || c.isInLine() }

// nextRetry returns when next to call retryDueCalls. Some call must be deferred.
func (q *rangeQueue) nextRetry(now time.Time) time.Time {
	soonest := now.Add(retryGranularity)
	if q.admission.window.Load().waiting() > 0 {
		return soonest
	}
	return later(q.backoffs[0].backoff.until, soonest)
}

// retryDueCalls resends the calls whose backoff is over, and tends the window.
func (q *rangeQueue) retryDueCalls(now time.Time, done *completions) {
	for len(q.backoffs) > 0 && !q.backoffs[0].backoff.until.After(now) {
		c := q.backoffs[0]
		q.remove(c)
		q.resend.push(c)
	}
	if w := q.admission.window.Load(); w != nil {
		if w.rest(now); now.Sub(w.trimmedAt) >= paceInterval {
			q.trimLine(w, now, done)
		}
	}
}

// publishLoad tells callers how far behind the queue is, and lifts a window that is no longer needed.
func (q *rangeQueue) publishLoad(now time.Time) {
	a, created := &q.admission, q.router.created
	a.pending.Store(int64(q.active() + q.deferred()))
	a.usual.publish(now.Sub(created))
	w := a.window.Load()
	if w != nil && q.deferred() == 0 && now.After(w.inForceUntil) {
		w = nil
		a.window.Store(nil)
	}
	if w == nil {
		if q.idle() {
			a.late.caughtUp()
		}
		a.ahead.Store(int64(q.active()))
		a.late.publish(interactivePaceMemory, created)
		return
	}
	a.ahead.Store(int64(q.unsent.len + q.resend.len))
	w.backingOff.Store(int64(q.backingOff.len))
	for _, l := range w.lines() {
		if l.len.Load() == 0 && q.backingOff.len+q.resend.len == 0 && !l.forecast.isFull() {
			l.forecast.caughtUp()
		}
	}
	w.interactive.forecast.publish(interactivePaceMemory, created)
	w.bulk.forecast.publish(bulkPaceMemory, created)
	if hot := &w.bulk.hotForecast; now.Sub(hot.heardAt) > windowMemory {
		hot.caughtUp()
	} else {
		hot.publish(bulkPaceMemory, created)
	}
}
