package stream

import (
	"time"

	"github.com/cellstone/cellstone/internal/platform/pathdelay"
)

const (
	minLimit  = 4 << 10
	easyLimit = 64 << 10 // A little over a MiB a second, for each range.
	maxLimit  = 1 << 20

	minPage = 32 << 10

	// patientPages take a minute or two between regions. By then adopted traffic has had its turn.
	patientPages = 600

	// An answer that takes this much longer than the path's delay has been queueing on the link.
	congested = flightTime / 2

	// longTrip takes the place of congested while a complete copy waits to replace a standby. The link may only be long, and
	// with the few pulls of a slow link the copy would never be current enough. The window still bounds the link's queue.
	// See journal/2060-a-drain-waits-across-a-long-link.md.
	longTrip = time.Second

	// maxExcuse bounds the part of an answer's time that is put down to slow cells.
	maxExcuse = 4 * time.Second

	// pageEvery is about how often a page comes, between cells that are at ease.
	pageEvery = 200 * time.Millisecond
)

// pace decides how much a stream asks for. The window protects the link, and the limit and the size of a page protect
// the two cells.
type pace struct {
	window window
	stride stride
	burden burden
	path   pathdelay.Estimator

	limit     int // The most bytes in one answer.
	changedAt time.Duration
	slow      bool          // The last answer queued on the link.
	slowAt    moment        // When the last answer came that did.
	clearAt   time.Duration // When the last pull was sent whose answer did not.

	replacing bool // See longTrip.
	late      bool // The last answer took longer than congested, even if the link is not taken for slow.

	homeRound, ownRound time.Duration // What a batch takes in the home, and a segment here.

	heardAt, pagedAt time.Duration // The last answer, and the last with a page.

	page    int  // Bytes in one page of a backfill.
	crowded bool // Since the last page, either cell has said so.
	live    int  // Bytes of entries, since then.
	owed    int  // The least page that keeps a backfill ahead of its span's entries, as of the last page.
}

func newPace() pace { return pace{limit: easyLimit, page: minPage} }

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
		p.limit, p.changedAt = max(easyLimit, p.limit/2, p.leastLimit(now)), now
	case full:
		p.limit, p.changedAt = min(maxLimit, p.limit*3/2), now
	}
}

// leastLimit leaves room for the pages of a backfill that is under way, because the home cuts a page to the limit.
func (p *pace) leastLimit(now time.Duration) int {
	if now-p.pagedAt > maxExcuse {
		return 0
	}
	return p.owed
}

// notePage makes a backfill wait its turn. It starts slowly, and goes back toward that
// pace whenever the clients of either cell feel the load. But the more pages it has had, the
// nearer it keeps to four times the pace of its span's entries, or it might never catch up with them.
// And where slow cells or a long link make pages rarer, they are larger. A slow standby alone may not: it would
// then be sent the most when it has the least time.
func (p *pace) notePage(pages int) {
	if p.crowded {
		p.page, p.crowded = max(minPage, p.page/2), false
	} else {
		p.page = p.page * 9 / 8
	}
	least := minPage * min(1+int(min(p.excuse()+p.path.Estimate(), p.heardAt-p.pagedAt)/pageEvery), 8)
	p.pagedAt = p.heardAt
	p.owed = min(maxLimit, p.lead()*p.live*min(pages, patientPages)/patientPages)
	p.page = min(maxLimit, max(p.page, least, p.owed))
	p.live = 0
}

// pageWeight returns how many pages one counts for, against patientPages. A backfill gets at most one in each round trip, so on
// a long link it would otherwise be patient for ten minutes or more.
func (p *pace) pageWeight() int { return 1 + int(p.path.Estimate()/pageEvery) }

// lead returns how many times as fast as its span's entries a backfill must go. A page that slows the standby lets more
// entries gather, so at four times each page could be larger than the last. A backfill that only keeps pace still ends,
// because the further it has come, the fewer of the new rows lie ahead of it.
func (p *pace) lead() int {
	if p.burden.careful(p.heardAt) && p.ownRound > slowSegment {
		return 1
	}
	return 4
}
