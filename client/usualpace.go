package client

import (
	"sync/atomic"
	"time"
)

// usualMemory is how long a range that has fallen behind is expected to return to its usual pace. A node is as patient.
const usualMemory = 3 * time.Second

// A usualPace is the rate at which a range was answering when its answers were last on time.
//
// The first answers after a stall are slow, since the callers that it has piled up slow their own process. A forecast from
// those would refuse calls, whose retries would slow it further. See journal/bugs/8203-a-stall-starts-a-storm-of-refusals.md.
type usualPace struct {
	// Callers read these fields without a lock.
	perSecond atomic.Int64
	until     atomic.Int64 // When it is forgotten, as the time since router.created.

	// The queue's lock guards these fields, which describe the present measurement.
	began   time.Duration
	answers int
	spoiled bool // An answer was late, or needed a place in a window.
}

func (u *usualPace) observe(onTime bool) {
	u.answers++
	u.spoiled = u.spoiled || !onTime
}

// publish must follow a whole frame of answers.
func (u *usualPace) publish(now time.Duration) {
	if now-u.began < paceInterval || u.answers == 0 {
		return
	}
	if !u.spoiled {
		u.perSecond.Store(nextPace(u.perSecond.Load(), u.answers, now-u.began, interactivePaceMemory))
		u.until.Store(int64(now + usualMemory))
	}
	u.began, u.answers, u.spoiled = now, 0, false
}

// clears reports whether so many calls would be answered within some time, if the range returned to that pace.
func (u *usualPace) clears(calls int64, within, now time.Duration) bool {
	return int64(now) < u.until.Load() && clears(calls, u.perSecond.Load(), within)
}
