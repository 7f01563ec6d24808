package stream

import (
	"testing"
	"time"
)

// docs/overload.md says that, so that a backfill ends, its least pace rises over a minute or two to four times that at which
// its span is being written. A home gives no more for a page than the lesser of Pull.PageLimit and Pull.Limit.
func TestABackfillFromAnOverloadedHomeReachesFourTimesItsSpansPace(t *testing.T) {
	const written, roundTrip = 50 << 10, 100 * time.Millisecond // Between two pages.
	p, now := newPace(), time.Duration(0)
	for pages := 1; pages <= 2*patientPages; pages++ {
		now += pageEvery
		p.live += written
		p.crowded = true
		p.note(now-roundTrip, now, true, true)
		p.notePage(pages)
	}
	if page := min(p.page, p.limit); page < 4*written {
		t.Errorf("after %v, a page has %d KiB, while %d KiB are written between two pages", now, page>>10, written>>10)
	}
}

// A backfill gets at most one page in each round trip, so a long link must not make it more patient.
func TestABackfillAcrossALongLinkOvertakesItsSpansWritesAsSoonAsOnAShortOne(t *testing.T) {
	const written, roundTrip = 100 << 10, 800 * time.Millisecond // Between two pages.
	p, now := newPace(), time.Duration(0)
	for p.path.Estimate() == 0 {
		now += pageEvery
		p.note(now-roundTrip, now, true, false)
	}
	for pages, end := 0, now+patientPages*pageEvery; now < end; {
		now += roundTrip
		pages += p.pageWeight()
		p.live += written
		p.crowded = true
		p.note(now-roundTrip, now, true, false)
		p.notePage(pages)
		if due := int(minPage * roundTrip / pageEvery); p.page < due {
			t.Fatalf("after %v, a page has %d KiB, where a short link carries %d KiB in that time", now, p.page>>10, due>>10)
		}
	}
	if p.page < 4*written {
		t.Errorf("after %v, a page has %d KiB, while %d KiB are written between two pages", now, p.page>>10, written>>10)
	}
}
