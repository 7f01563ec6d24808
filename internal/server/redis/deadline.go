package redis

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A deadline is when a command must have been answered. It counts from the command's arrival, and covers all that is
// done for the command: every wait in a lane, and every request to the store. A client whose own timeout is longer, counted
// from that arrival, has therefore never given up on a command that the node has yet to begin, and sends no second copy.
// See journal/bugs/823-one-deadline-for-a-redis-command.md.
type deadline struct {
	ctx context.Context // It ends at the deadline.

	// lastStart is the latest time at which a batch with the command may begin. It leaves a quarter of the timeout,
	// since a write that is begun with no time left would only end as unknown, and stop its lane.
	lastStart time.Time
}

// timeToStart is how long after its arrival a command has its lastStart.
func timeToStart(timeout time.Duration) time.Duration { return timeout - timeout/4 }

// deadlines gives the commands that arrive together one deadline, because a shared context is cheap for the client.
type deadlines struct {
	timeout time.Duration

	mu     sync.Mutex
	latest *deadline
	since  time.Time // The arrival that latest counts from.
}

// from returns the deadline of a command that arrived at a time. It may be a little early, and is never late.
func (d *deadlines) from(arrival time.Time) *deadline {
	d.mu.Lock()
	defer d.mu.Unlock()
	age := arrival.Sub(d.since)
	if age >= 0 && age < min(d.timeout/32, time.Second) {
		return d.latest
	}
	ctx, cancel := context.WithDeadline(context.Background(), arrival.Add(d.timeout))
	time.AfterFunc(2*d.timeout, cancel)
	made := &deadline{ctx: ctx, lastStart: arrival.Add(timeToStart(d.timeout))}
	if age >= 0 {
		d.latest = made
		d.since = arrival
	}
	return made
}

// dropLate refuses the units that it is too late to begin. It returns the others, with their earliest deadline.
func (b batch) dropLate() (timely batch, earliest *deadline) {
	now := time.Now()
	timely = b[:0]
	for _, u := range b {
		due := u.call.deadline
		if u.call.inBulk {
			due = u.call.conn.listener.deadlines.from(now)
		}
		if now.After(due.lastStart) {
			u.end(errWaitedTooLong)
			continue
		}
		timely = append(timely, u)
		if earliest == nil || due.lastStart.Before(earliest.lastStart) {
			earliest = due
		}
	}
	return timely, earliest
}

// withoutLate takes out the units that have waited too long behind a bulk load, whose own units never have.
func withoutLate(waiting []*unit) (timely []*unit, late batch) {
	now := time.Now()
	timely = slices.DeleteFunc(waiting, func(u *unit) bool {
		isLate := !u.call.inBulk && now.After(u.call.deadline.lastStart)
		if isLate {
			late = append(late, u)
		}
		return isLate
	})
	return timely, late
}
