package stream

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/pathdelay"
)

const (
	minLimit  = 4 << 10
	easyLimit = 64 << 10 // A little over a MiB a second, for each range.
	maxLimit  = 1 << 20

	// An answer that takes this much longer than the path's delay has been queueing on the link.
	congested = flightTime / 2

	// longTrip takes the place of congested while a complete copy waits to replace a standby. The link may only be long, and
	// with the few pulls of a slow link the copy would never be current enough. The window still bounds the link's queue.
	// See journal/bugs/2060-a-drain-waits-across-a-long-link.md.
	longTrip = time.Second

	// maxExcuse bounds the part of an answer's time that is put down to slow cells.
	maxExcuse = 4 * time.Second
)

// pace decides how much a stream asks for. The window protects the link, and the limit protects the two cells.
type pace struct {
	received stats.RecentBytes
	stride   stride
	burden   burden
	path     pathdelay.Estimator
	stock    stockRole

	limit      int // The most bytes in one answer.
	leastLimit int // While the home is overloaded.
	changedAt  time.Duration
	slow       bool          // The last answer queued on the link.
	slowAt     moment        // When the last answer came that did.
	clearAt    time.Duration // When the last pull was sent whose answer did not.

	replacing bool // See longTrip.
	late      bool // The last answer took longer than congested, even if the link is not taken for slow.

	homeRound, ownRound time.Duration // What a batch takes in the home, and a segment here.

	heardAt time.Duration // The last answer.
}

func newPace() pace { return pace{limit: easyLimit, leastLimit: easyLimit} }

// inherit starts from the bytes that a predecessor has just received in one period. A window that had to open again, or
// segments that had to grow again, would each add a second to the lag of a busy stream.
func (p *pace) inherit(received int, now time.Duration) {
	p.received.Add(now, received)
	p.limit = min(maxLimit, max(p.limit, received/maxAsking))
	p.burden.inherit(received, now)
}

// noteRanges gives a stream of few ranges what it would have with six. One range may take all the writes of three nodes,
// and easyLimit alone would then make an overloaded home's lag grow by most of a second in each second.
func (p *pace) noteRanges(ranges int) { p.leastLimit = max(easyLimit, 6*easyLimit/max(1, ranges)) }

// depth is how many pulls may be on their way for one range. Even a pull that finds nothing takes room in both
// directions of a link, so they are few while answers queue.
func (p *pace) depth(behind bool) int {
	switch {
	case !p.slow:
		return maxAsking
	case behind:
		return slowDepth
	}
	return 1
}

// room returns how much of the free memory a pull may offer its range. While answers are late, a large entry must be
// announced first, so that the window can allow for it.
func (p *pace) room(free, limit, announced int) int {
	if !p.late {
		return free
	}
	return min(free, max(limit, announced+announced/4))
}

// latelySlow reports whether the link seems narrow. The queue of a saturated link is empty now and then.
func (p *pace) latelySlow(now time.Duration) bool {
	return p.slowAt.known && now-p.slowAt.at < strideTime
}

// period returns how far back the window looks. Only a long link or cells that are very slow lengthen it, because of two
// streams on a link, the one with the longer period takes more than its share.
func (p *pace) period() time.Duration {
	return p.path.Estimate() + max(flightTime, congested+p.excuse())
}

// excuse returns how much of an answer's time is no fault of the link's. Cells that are
// short of time need large answers more than ever, or the stream falls behind for good.
func (p *pace) excuse() time.Duration { return min(2*p.homeRound+p.ownRound, maxExcuse) }

func (p *pace) noteSegment(took time.Duration) { p.ownRound = max(took, p.ownRound*3/4) }

// note also heeds a home that is refusing its own clients. Pulls go ahead of those, so a
// standby that came back with much to catch up on could take every batch.
func (p *pace) note(askedAt, now time.Duration, full, overloaded bool) {
	p.heardAt = now
	before := p.path.Estimate()
	p.path.Note(now-askedAt, now)
	if p.path.Estimate() > before {
		p.slowAt = moment{} // The answers that seemed to have queued had only come a long way.
	}
	trip := now - askedAt - p.excuse()
	p.late = trip > congested
	queued := trip-p.path.Estimate() > congested
	p.slow = queued && (!p.replacing || trip > longTrip)
	if p.slow {
		p.slowAt = moment{at: now, known: true}
	} else if !queued {
		p.clearAt = max(p.clearAt, askedAt)
	}
	switch {
	case askedAt < p.changedAt: // It says nothing of the present limit.
	case overloaded:
		p.limit, p.changedAt = max(p.leastLimit, p.limit/2), now
	case full:
		p.limit, p.changedAt = min(maxLimit, p.limit*3/2), now
	}
}
