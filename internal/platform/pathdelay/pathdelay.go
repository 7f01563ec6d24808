// Package pathdelay estimates the round trip of a long link whose queues are empty, which is its propagation delay.
//
// The windows of packages stream and pacing hold only what was delivered in the last 0.75 s. Such a window cannot grow on
// a link that is longer, however wide it is, unless it looks back further by the path's delay.
// See journal/bugs/2061-a-busy-stream-lags-on-a-long-link.md.
//
// One round trip does not tell a long link from a full queue. But a queue changes with the load on it, and a distance does
// not. So once the round trip has been steady for a while, the sender lets its own bytes drain from the link, as BBR does
// in its ProbeRTT phase. If the round trip gets no shorter, it is taken for the path's delay.
//
// That is wrong if the queue is almost all other senders'. The larger window then lengthens the queue, and the estimate
// expires. A shorter round trip corrects the estimate at once.
package pathdelay

import "time"

const (
	// A window grows quickly enough where a round trip is no longer than shortPath, so such a delay needs no estimate.
	shortPath = 375 * time.Millisecond

	// longestPath is about twice the round trip through a geostationary satellite. It bounds what a wrong estimate can add to
	// the queue of a saturated link, which must stay far shorter than a lease.
	longestPath = 1250 * time.Millisecond

	// Round trips count as equal if they differ by no more than jitter. On a link that the streams saturate, those of a
	// single second differ by about 0.5 s.
	jitter = 100 * time.Millisecond

	// steadyFor is how long round trips must be equal before the link is drained.
	steadyFor = 1500 * time.Millisecond

	// retryAfter keeps a sender on a saturated link from draining it so often that the link is idle for much of the time.
	retryAfter = 10 * time.Second

	// sampleEvery keeps a burst of answers, which have all waited in the same queue, from outweighing the others.
	sampleEvery = 100 * time.Millisecond

	// An estimate expires once every round trip has been longer for this long.
	estimateLasts = 4 * time.Second
)

// An Estimator follows the round trips of one sender. Its zero value is ready to use.
type Estimator struct {
	estimate    time.Duration
	confirmedAt time.Duration // When a round trip last equaled the estimate.

	// A trial is under way only while there is no estimate. Otherwise the estimate could follow a queue that grows slowly.
	trial   trial
	retryAt time.Duration // No trial begins before this.
}

// A trial counts how many round trips are equal to the shortest, and then drains the link.
type trial struct {
	began, sampledAt time.Duration
	shortest         time.Duration // Zero if no trial is under way.
	samples, equal   int
	drainUntil       time.Duration // Zero while it is counting.
}

// Note takes a round trip that has just ended.
func (e *Estimator) Note(trip, now time.Duration) {
	t := &e.trial
	if t.drainUntil != 0 && trip < t.shortest-jitter {
		e.retryAt = now + retryAfter // It was a queue.
	}
	switch {
	case trip <= shortPath || now < e.retryAt:
		e.estimate = 0
		*t = trial{}
	case e.estimate != 0:
		e.check(trip, now)
	case t.shortest == 0 || trip < t.shortest-jitter:
		*t = trial{began: now, sampledAt: now, shortest: trip, samples: 1, equal: 1}
	case t.drainUntil == 0:
		t.count(trip, now)
	case now-trip >= t.drainUntil: // It began when the link had drained.
		e.estimate = t.shortest
		e.confirmedAt = now
		*t = trial{}
	}
}

// Estimate returns the path's delay, or zero if it is short or not known.
func (e *Estimator) Estimate() time.Duration { return e.estimate }

// Draining reports whether the sender must keep to its smallest window.
func (e *Estimator) Draining(now time.Duration) bool { return now < e.trial.drainUntil }

func (e *Estimator) check(trip, now time.Duration) {
	if trip <= e.estimate+jitter {
		e.estimate = min(e.estimate, trip)
		e.confirmedAt = now
	} else if now-e.confirmedAt > estimateLasts {
		e.estimate = 0
	}
}

func (t *trial) count(trip, now time.Duration) {
	t.shortest = min(t.shortest, trip)
	if now-t.sampledAt < sampleEvery {
		return
	}
	t.sampledAt = now
	t.samples++
	if trip <= t.shortest+jitter {
		t.equal++
	}
	if now-t.began < steadyFor || t.samples < 3 {
		return
	}
	// A few answers may have been held up at their sender.
	if steady := 4*t.equal >= 3*t.samples; steady && t.shortest <= longestPath {
		t.drainUntil = now + t.shortest
	} else {
		*t = trial{}
	}
}
