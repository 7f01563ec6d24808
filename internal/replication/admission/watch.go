package admission

import "time"

// A queue that grows in so many glances in a row, though it is served in each, is
// overloaded. One that has stalled is not served, and once it is, it shrinks.
const (
	glance  = 25 * time.Millisecond
	glances = 3
)

// A watch follows a queue whose delay is over target. The zero value has yet to begin.
type watch struct {
	began         time.Duration
	grace, glance mark
	served        bool // In this glance.
	outgrown      int
}

// A mark is the end of a stretch of time, and the queue's length at its start.
type mark struct {
	until time.Duration
	count int
}

// stands reports whether the queue has just shown that it will not drain.
func (w *watch) stands(now time.Duration, count int) (stands bool) {
	if w.grace.until == 0 {
		*w = watch{began: now, grace: mark{now + grace, count}, glance: mark{now + glance, count}}
	}
	if now >= w.glance.until {
		if w.outgrown++; !w.served || count <= w.glance.count+w.glance.count/10 {
			w.outgrown = 0
		}
		w.glance, w.served = mark{now + glance, count}, false
	}
	if now >= w.grace.until {
		stands = count >= w.grace.count-w.grace.count/10
		w.grace = mark{now + grace, count}
	}
	return stands || w.outgrown >= glances
}
