package transport

import (
	"cmp"
	"time"
)

const (
	// A link's queue stands if even the quickest ping of a whole queuePeriod takes queueDelay longer than the link needs.
	// Loss alone leaves some pings quick, and so does a busy receiver.
	queuePeriod = 50 * time.Millisecond
	queueDelay  = 5 * time.Millisecond

	// leastInFlight is 22 packets, which fit in any queue.
	leastInFlight = 32 << 10
)

// A queueWatch keeps the parts of a conversation from filling a narrow link. Each connection has a congestion window of its
// own, and dozens of those would overflow the link's queue. Their losses would then bring copies, and more losses.
type queueWatch struct {
	base   time.Duration // The shortest round trip of the conversation.
	recent time.Duration // The shortest of the last period, or of this one if that is less.
	stands bool
	limit  int // On the bytes in flight that are not late.

	periodEnds time.Time
	quickest   time.Duration // Of this period. Zero if no ping has come back in it.
	most       int           // That have been in flight in it.
}

func newQueueWatch(handshake time.Duration) queueWatch {
	return queueWatch{base: handshake, recent: handshake, limit: 4 * leastInFlight}
}

// note takes the round trip of a ping.
func (q *queueWatch) note(took time.Duration, now time.Time) {
	q.base, q.recent = min(q.base, took), min(q.recent, took)
	if q.quickest == 0 {
		q.periodEnds = now.Add(queuePeriod)
	}
	q.quickest = min(cmp.Or(q.quickest, took), took)
	if now.Before(q.periodEnds) {
		return
	}
	if q.stands = q.quickest > q.base*3/2+queueDelay; q.stands {
		q.limit = max(min(q.limit, q.most)/2, leastInFlight)
	} else if q.most > q.limit/2 {
		q.limit = min(q.limit*3/2, partsWindow)
	}
	q.recent, q.quickest, q.most = q.quickest, 0, 0
}

// lateAfter returns how long a part waits before it is sent again.
func (q *queueWatch) lateAfter() time.Duration {
	if q.stands {
		return lossEvidence + 2*q.recent
	}
	return lossyPolicy.delay + 2*q.recent
}
