package checkout

import "time"

// A machine that is short of CPU for a moment makes calls time out. Their retries then multiply the load, which keeps
// the machine short of CPU for good. A lane that cannot keep its own schedule is no longer offering the load that was
// asked for, so with Config.BrakeAfter it ends that storm. See journal/5700-a-load-that-kept-its-machine-starved.md.

const (
	// brakeFor is how long a lane must have kept its schedule before it lets go of the brake.
	brakeFor = 10 * time.Second

	// longestRetryLine bounds the wait of a paced retry. Beyond it, new carts are dropped.
	longestRetryLine = 30 * time.Second
)

// While a brake is on, carts still arrive at the full rate, but callers do not retry. The writes that the books need
// an answer to are retried no faster than new writes arrive.
type brake struct {
	on         bool
	lastLate   time.Duration // When the lane last fell behind.
	lastResend time.Duration // When the last paced retry is due.
}

// checkSchedule puts the brake on if something is overdue, and takes it off once no retry is left.
func (l *lane) checkSchedule(now time.Duration) {
	if l.cfg.BrakeAfter == 0 {
		return
	}
	due := l.retries.earlier(now)
	if l.awaitsArrival() {
		due = min(due, l.arrival(l.nextCart))
	}
	switch b := &l.brake; {
	case now-due > l.cfg.BrakeAfter && (b.on || l.cfg.MayBrake()):
		b.on, b.lastLate = true, now
	case len(l.retries) == 0 && now-b.lastLate > brakeFor:
		b.on = false
	}
}

// pace returns when to send a retry that would otherwise go at a time.
func (l *lane) pace(resend time.Duration) time.Duration {
	if !l.brake.on {
		return resend
	}
	l.meter.note(func(t *tally) { t.Paced++ })
	gap := time.Duration(float64(l.stride) / l.rate * float64(time.Second))
	l.brake.lastResend = max(resend, l.now(), l.brake.lastResend+gap)
	return l.brake.lastResend
}

// brakesCart reports whether a cart that is so late must be dropped.
func (l *lane) brakesCart(late time.Duration) bool {
	return l.brake.on && (late > l.cfg.BrakeAfter || l.brake.lastResend-l.now() > longestRetryLine)
}
