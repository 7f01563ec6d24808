package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// The design behind these values is in journal/010-finding-a-new-leader.md.
const (
	// A range that has answered nothing for suspectAfter may have lost its leader, so the client asks its replicas who
	// leads. That is half of the shortest silence after which nodes hold an election, so the replicas already have the
	// lookup by then. They hold it until they have news, and the client learns of the winner as soon as they do. A
	// needless suspicion costs one small message for each replica in a second, and delays no call.
	suspectAfter = 25 * time.Millisecond

	// A replica that answers without news is asked again, at first after lookupInterval.
	lookupInterval = 10 * time.Millisecond

	// A call that has waited for stuckAfter, while others are answered, may belong to a range that has split off.
	stuckAfter = 250 * time.Millisecond

	// After widenAfter without an answer, all the replicas that the client knows may be gone. It then asks other nodes
	// of the cell too, less often as the trouble lasts.
	widenAfter       = 250 * time.Millisecond
	minWidenInterval = 20 * time.Millisecond
	maxWidenInterval = 500 * time.Millisecond

	// The cell itself may be gone, or no longer the home, so the client also asks other cells.
	minSpanLookupInterval = 20 * time.Millisecond
	maxSpanLookupInterval = 500 * time.Millisecond

	// A write that waits for a standby is not late until it has had this long.
	standbyWait = 250 * time.Millisecond

	// A node that interrupts an attempt after longAttempt was waiting for a disk or a standby. It does so after 2 s at the
	// earliest, so the call is sent again at once, and holds up no other.
	longAttempt = time.Second

	// A node that cannot serve a range says so at once. So a probe that has not been refused for probeTakenAfter is
	// waiting for a disk or a standby, and the other calls must begin their own waits.
	probeTakenAfter = 250 * time.Millisecond

	minPause = 2 * time.Millisecond
	maxPause = 100 * time.Millisecond
)

// pauseAfter returns how long to wait between tries at something that has been failing for some time. The wait adds at
// most a sixteenth to a stall.
func pauseAfter(failing time.Duration) time.Duration {
	return min(max(failing/16, minPause), maxPause)
}

// A leaderWatch decides when one range's calls may be sent, and when to look up its leader. A lookup is much cheaper
// than sending the calls again, so silence alone only ever leads to lookups.
type leaderWatch struct {
	progressAt     time.Time // When the range last answered, got a new route, or ceased to be idle.
	awaitingAnswer bool      // No answer has come since the range ceased to be idle.

	failingSince  time.Time // The first failed attempt since the last answer. Zero if there was none.
	failedAt      time.Time // And the latest.
	pausedUntil   time.Time // Nothing is sent until then. Zero if the range is not paused.
	probing       bool      // Only one call may be in flight.
	refusedByCell bool      // The last failure was not for lack of a leader: the cell does not serve the span.

	// The first and the last answer that said "moved" since the route's bounds, leader or term changed.
	movedSince, movedAt time.Time

	lookedUpAt time.Time
	widenedAt  time.Time
}

// newRoute forgets the failures of an earlier leader.
func (w *leaderWatch) newRoute(now time.Time) {
	*w = leaderWatch{progressAt: now, lookedUpAt: w.lookedUpAt}
}

// becameBusy records that an idle range has a call. Silence counts from now, unless earlier callers gave up without an
// answer: a series of short deadlines must not hide a dead leader.
func (w *leaderWatch) becameBusy(now time.Time) {
	if !w.awaitingAnswer {
		w.progressAt = now
		w.awaitingAnswer = true
	}
}

// isSuspected reports whether the leader's silence, and nothing else, has led to lookups.
func (w *leaderWatch) isSuspected() bool {
	return w.failingSince.IsZero() && w.lookedUpAt.Sub(w.progressAt) >= suspectAfter
}

// answered records that the leader ran a call.
func (w *leaderWatch) answered(now time.Time) {
	w.progressAt = now
	w.awaitingAnswer = false
	w.clearFailure()
}

// actsAsLeader records that the node refused a call for load, or is still waiting for one. That is no failure. But the
// lookups go on, because a node that finishes nothing may have been replaced without knowing it.
func (w *leaderWatch) actsAsLeader() { w.clearFailure() }

func (w *leaderWatch) clearFailure() {
	w.failingSince = time.Time{}
	w.refusedByCell = false
	w.probing = false
}

// failed records that the leader is unknown, unreachable or not leading. After a pause, a single call will find out
// whether that has passed.
func (w *leaderWatch) failed(now time.Time) {
	w.probing = true
	w.failedAt = now
	if w.failingSince.IsZero() {
		w.failingSince = now
	}
	if w.pausedUntil.IsZero() {
		w.pausedUntil = now.Add(pauseAfter(now.Sub(w.failingSince)))
	}
}

// moved records that the leader said that it does not serve a call's key.
func (w *leaderWatch) moved(now time.Time) {
	if w.movedSince.IsZero() {
		w.movedSince = now
	}
	w.movedAt = now
}

// newBounds forgets the answers that said "moved", which the new bounds may explain.
func (w *leaderWatch) newBounds() {
	w.movedSince = time.Time{}
	w.movedAt = time.Time{}
}

// hasMisledFor reports whether the leader said "moved" so long ago, and has said it again lately.
func (w *leaderWatch) hasMisledFor(d time.Duration, now time.Time) bool {
	return w.movedAt.Sub(w.movedSince) >= d && now.Sub(w.movedAt) < d
}

func (w *leaderWatch) resumeIfDue(now time.Time) {
	if !now.Before(w.pausedUntil) {
		w.pausedUntil = time.Time{}
	}
}

// endProbeIfTaken lets all calls be sent again, if nothing has failed for a while since the latest call in flight was sent.
func (w *leaderWatch) endProbeIfTaken(sentAt time.Time, roundTrip time.Duration, now time.Time) {
	if now.Sub(later(sentAt, w.failedAt)) >= roundTrip+probeTakenAfter {
		w.probing = false
	}
}

// maySend reports whether another call may join those that are in flight.
func (w *leaderWatch) maySend(inFlight int) bool {
	return w.pausedUntil.IsZero() && (!w.probing || inFlight == 0)
}

// nextLookup returns when next to ask who leads. oldest is when the oldest call in flight was sent, or zero.
func (w *leaderWatch) nextLookup(oldest time.Time, usualWait time.Duration) time.Time {
	if !w.failingSince.IsZero() {
		return w.lookedUpAt.Add(pauseAfter(w.lookedUpAt.Sub(w.failingSince)))
	}
	interval := max(lookupInterval, pauseAfter(w.lookedUpAt.Sub(w.progressAt)))
	forSilence := later(w.progressAt.Add(usualWait+suspectAfter), w.lookedUpAt.Add(interval))
	if oldest.IsZero() {
		return forSilence
	}
	forStuckCall := later(oldest.Add(usualWait+stuckAfter), w.lookedUpAt.Add(maxPause))
	return earlier(forSilence, forStuckCall)
}

// searchWaits are the waits before another node is asked for a missing route, once one, two or more have yet to answer.
var searchWaits = [...]time.Duration{minWidenInterval, 4 * minWidenInterval, 16 * minWidenInterval, time.Second}

// lookUp records a round of lookups, and reports whether it should go beyond the range's replicas. For keys that have
// no route, each node that has yet to answer lengthens the wait, so that new clients do not flood a cell that is slow.
func (w *leaderWatch) lookUp(now time.Time, usualWait time.Duration, knowsReplicas bool, unanswered int) (widen bool) {
	w.lookedUpAt = now
	interval := minWidenInterval
	if knowsReplicas {
		stalled := now.Sub(w.progressAt)
		if stalled < usualWait+widenAfter {
			return false
		}
		interval = min(max(stalled/4, minWidenInterval), maxWidenInterval)
	} else if unanswered > 0 {
		interval = usualWait + searchWaits[min(unanswered, len(searchWaits))-1]
	}
	if now.Sub(w.widenedAt) < interval {
		return false
	}
	w.widenedAt = now
	return true
}

// spanLookupDue reports whether a round of lookups should go to other cells, given when one last did.
func (w *leaderWatch) spanLookupDue(last, now time.Time, usualWait time.Duration) bool {
	stalled := now.Sub(w.progressAt)
	if w.refusedByCell {
		return now.Sub(last) >= min(max(stalled/16, minSpanLookupInterval), maxSpanLookupInterval)
	}
	// There is less hurry after silence. A cell that is slow has not moved, and a failover takes seconds.
	return stalled >= usualWait+widenAfter && now.Sub(last) >= min(max(stalled/16, widenAfter), maxSpanLookupInterval)
}

// A roundTripEstimate is the shortest recent round trip to a cell. It is safe for concurrent use.
type roundTripEstimate struct {
	estimate atomic.Int64 // The shortest of this window and the one before.

	mu          sync.Mutex
	windowStart time.Time
	shortest    time.Duration // Of this window.
}

const (
	maxRoundTrip    = 300 * time.Millisecond // About the longest on Earth.
	roundTripWindow = time.Second
)

func (e *roundTripEstimate) load() time.Duration { return time.Duration(e.estimate.Load()) }

func (e *roundTripEstimate) observe(took time.Duration, now time.Time) {
	took = min(took, maxRoundTrip)
	e.mu.Lock()
	defer e.mu.Unlock()
	estimate := e.load()
	if e.windowStart.IsZero() {
		e.shortest = took
	}
	if now.Sub(e.windowStart) > roundTripWindow {
		estimate = e.shortest
		e.shortest = took
		e.windowStart = now
	}
	e.shortest = min(e.shortest, took)
	e.estimate.Store(int64(min(estimate, took)))
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
