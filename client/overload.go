package client

import (
	"container/heap"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is what a rangeQueue does when its leader refuses calls for load. There are three stages:
//
//  1. A refused call backs off and is retried, if the range's retryBudget can pay. That absorbs a burst.
//  2. When the budget is in debt, a refusal ends its call.
//  3. A throttle then refuses most of the excess in the client, so that the leader does not have to.
//
// All of this is for one range, so an overloaded range does not affect the calls for any other. An overload that
// shows only as delay is handled in congestion.go, and a calling process that is short of CPU in runqueue.go.

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 500 * time.Millisecond

	// retryGranularity lets retries that are due close together share one firing of the timer.
	retryGranularity = 2 * time.Millisecond

	// A new leader receives all the calls that waited for it at once. For newLeaderGrace, the refusals of its node are
	// therefore no sign of overload, and their retries cost nothing. That goes for the node's other ranges too.
	newLeaderGrace = time.Second

	// A call is interactive if its deadline is no further away than this, and otherwise it is a bulk call. The caller
	// of an interactive call would rather be refused than kept waiting, so such a call never waits for the budget.
	interactiveTimeout = 2 * time.Second

	// maxOverBudget bounds the bulk calls that wait for one range's budget.
	maxOverBudget = 10_000

	// maxUnsent bounds the calls that an overloaded range keeps when its connection has no room for them.
	maxUnsent = 1024
)

// A backoff is the state of a call that has been refused for load.
type backoff struct {
	refusals   int
	retryAfter time.Duration // What the latest refusal asked for.
	until      time.Time
	free       bool // The next retry costs nothing.
	paid       bool // A budget has paid for a retry.
	heapIndex  int
}

// delay returns how long to wait after the latest refusal: exponential backoff with jitter, and never less than the
// node asked for.
func (b *backoff) delay() time.Duration {
	exponential := max(b.retryAfter, minBackoff) << min(b.refusals-1, 7)
	delay := max(b.retryAfter, min(exponential, maxBackoff))
	return delay + rand.N(delay)
}

// backOff handles a refusal for load. It either sets the call aside for a retry, or ends it.
func (q *rangeQueue) backOff(c *call, refusal *kv.Result, now time.Time, done *completions) {
	q.watch.actsAsLeader()
	if c.backoff == nil {
		c.backoff = new(backoff)
	}
	b := c.backoff
	b.refusals++
	b.retryAfter = min(max(refusal.RetryAfter, 0), time.Hour)
	b.until = now.Add(b.delay())
	// A write that is in doubt always goes on, because giving up would make its outcome unknown.
	b.free = c.attempts.inDoubt() || q.inGracePeriod(now)

	if !b.free && !q.budgets.of(c).noteRefusal(now) {
		q.tightenThrottle(c, now)
		q.fail(c, reasonOfResult(refusal), done)
		return
	}
	if b.until.After(c.deadline) {
		q.fail(c, reasonOfResult(refusal), done)
		return
	}
	q.backingOff.push(c)
	heap.Push(&q.backoffs, c)
}

// inGracePeriod reports whether refusals can be put down to a change of leader. They cannot if the range was already
// overloaded before it.
func (q *rangeQueue) inGracePeriod(now time.Time) bool {
	if t := q.admission.throttle.Load(); t != nil && now.Sub(t.tightenedAt) < newLeaderGrace {
		return false
	}
	return now.Sub(q.watch.newRouteAt) < newLeaderGrace || q.leader.tookOverWithin(newLeaderGrace, now)
}

func (q *rangeQueue) isDeferred(c *call) bool {
	return c.list == &q.backingOff || c.list == &q.overBudget
}

// nextRetry returns when next to call retryDueCalls. Some call must be deferred.
func (q *rangeQueue) nextRetry(now time.Time) time.Time {
	soonest := now.Add(retryGranularity)
	if q.overBudget.len > 0 {
		return soonest
	}
	return later(q.backoffs[0].backoff.until, soonest)
}

// retryDueCalls resends the calls whose backoff is over, as far as the budgets allow.
func (q *rangeQueue) retryDueCalls(now time.Time, done *completions) {
	for len(q.backoffs) > 0 && !q.backoffs[0].backoff.until.After(now) {
		c := q.backoffs[0]
		q.remove(c)
		switch {
		case c.backoff.free:
			q.resend.push(c)
		case c.interactive && q.budgets.interactive.pay(now):
			c.backoff.paid = true
			q.resend.push(c)
		case c.interactive || q.overBudget.len >= maxOverBudget:
			q.budgets.of(c).exhaust(now)
			q.fail(c, reasonOverloaded, done)
		default:
			q.overBudget.push(c)
		}
	}
	for q.overBudget.len > 0 && q.budgets.bulk.pay(now) {
		c := q.overBudget.front
		c.backoff.paid = true
		q.resend.push(c)
	}
}

// noteAccepted records that the leader ran a call.
func (q *rangeQueue) noteAccepted(c *call) {
	q.budgets.of(c).noteAnswer(c.backoff != nil && c.backoff.paid)
	if t := q.admission.throttle.Load(); t != nil {
		t.loosen(q.admission.active.Load())
	}
}

// tightenThrottle records a refusal that found its budget in debt.
func (q *rangeQueue) tightenThrottle(c *call, now time.Time) {
	if !c.interactive {
		return
	}
	t := q.admission.throttle.Load()
	if t == nil || now.Sub(t.tightenedAt) > throttleMemory {
		t = newThrottle(q.active(), now)
		q.admission.throttle.Store(t)
	}
	t.tighten(c.position, now)
}

// admission is the part of a queue's state from which callers decide, without its lock, to refuse a new call at once.
type admission struct {
	active   atomic.Int64             // The queue's count of active calls, as of its latest change.
	full     atomic.Bool              // The range is overloaded, and has maxUnsent calls waiting.
	throttle atomic.Pointer[throttle] // Nil unless the range has been overloaded.

	congestedUntil atomic.Int64 // As the time since router.created. See congestion.go.
}

// refusal returns why a new call would only add to an overload, or nil. It does not need the lock.
func (q *rangeQueue) refusal(position keyspace.Position, interactive bool, now time.Time) *reason {
	a := &q.admission
	if a.full.Load() {
		return &reasonOverloaded
	}
	if !interactive {
		return nil
	}
	if t := a.throttle.Load(); t != nil && t.refuses(position, a.active.Load(), now) {
		return &reasonOverloaded
	}
	if q.kind.finishes() {
		return nil // The limits below are shared with the new carts, which must give way.
	}
	r := q.router
	pending := r.pendingCalls.Load()
	if pending >= congestedLimit && q.isCongested(now) && q.hasShareOfCongestedLimit() {
		return &reasonOverloaded
	}
	if r.runQueue.refuses(pending, now.Sub(r.created)) {
		return &reasonShortOfCPU
	}
	return nil
}

func (q *rangeQueue) publishLoad(now time.Time) {
	q.admission.active.Store(int64(q.active()))
	q.setCountedAsCongested(!q.idle() && q.isCongested(now))
	full := q.unsent.len >= maxUnsent && (q.budgets.bulk.inDebt(now) || q.budgets.interactive.inDebt(now))
	if full != q.admission.full.Load() {
		q.admission.full.Store(full)
	}
}

// A backoffHeap orders calls by the end of their backoff, with the earliest on top.
type backoffHeap []*call

func (h *backoffHeap) remove(c *call) { heap.Remove(h, c.backoff.heapIndex) }

func (h backoffHeap) Len() int           { return len(h) }
func (h backoffHeap) Less(i, j int) bool { return h[i].backoff.until.Before(h[j].backoff.until) }

func (h backoffHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].backoff.heapIndex = i
	h[j].backoff.heapIndex = j
}

func (h *backoffHeap) Push(x any) {
	c := x.(*call)
	c.backoff.heapIndex = len(*h)
	*h = append(*h, c)
}

func (h *backoffHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return c
}
