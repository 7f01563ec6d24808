package actor

import (
	"slices"
	"time"
)

// Freezes lists the stretches of time that a machine's monotonic clock may have missed, as when a hypervisor stopped it.
// A lag adds them, since it must never be understated. They are in order, and a Freezes is never changed in place.
// See journal/bugs/902-a-lag-counts-a-freeze.md.
type Freezes []freeze

type freeze struct {
	noticedAt time.Duration // On the monotonic clock. The freeze came no later.
	length    time.Duration
}

// maxFreezes bounds the list. The small corrections that keep a cell's time together count as freezes too.
const maxFreezes = 256

// With adds a freeze. To make room, it moves the shortest into the next, which can only overstate a lag, and by little.
func (f Freezes) With(noticedAt, length time.Duration) Freezes {
	f = append(slices.Clone(f), freeze{noticedAt, length})
	if len(f) <= maxFreezes {
		return f
	}
	shortest := 0
	for i := range maxFreezes {
		if f[i].length < f[shortest].length {
			shortest = i
		}
	}
	f[shortest+1].length += f[shortest].length
	return slices.Delete(f, shortest, shortest+1)
}

// Since returns the most time that the monotonic clock can have missed since it showed a moment.
func (f Freezes) Since(moment time.Duration) (missed time.Duration) {
	for i := len(f) - 1; i >= 0 && f[i].noticedAt >= moment; i-- {
		missed += f[i].length
	}
	return missed
}

// SetMissed says how much time the monotonic clock is known to have missed in all, as of a reading of that clock.
func (s *Scheduler) SetMissed(total, mono time.Duration) {
	if total > s.missed {
		s.freezes = s.freezes.With(mono, total-s.missed)
		s.missed = total
	}
}

// Freezes returns the freezes that this process has noticed.
func (t *Task) Freezes() Freezes { return t.scheduler.freezes }

// AgeOf returns an upper bound on the time since the monotonic clock showed a moment.
func (t *Task) AgeOf(moment time.Duration) time.Duration {
	return t.Now() - moment + t.Freezes().Since(moment)
}
