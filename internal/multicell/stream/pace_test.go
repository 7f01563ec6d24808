package stream

import (
	"testing"
	"time"
)

func TestAStandbyCatchesUpSlowlyWhileItsHomeIsOverloaded(t *testing.T) {
	p, now := newPace(), time.Duration(0)
	answers := func(overloaded bool) int {
		for range 10 {
			now += 100 * time.Millisecond
			p.note(now-100*time.Millisecond, now, true, overloaded)
		}
		return p.limit
	}
	if calm, overloaded, again := answers(false), answers(true), answers(false); calm != maxLimit || overloaded != easyLimit || again != maxLimit {
		t.Errorf("answers were of %d bytes, %d under overload, and then %d", calm, overloaded, again)
	}
}

func TestASeedSpeedsUpUntilClientsFeelItAndNeverStops(t *testing.T) {
	p, had := newPace(), 0
	pages := func(n int, crowded bool) int {
		for range n {
			p.crowded = p.crowded || crowded
			p.notePage(had)
		}
		return p.page
	}
	if calm, crowded, again := pages(40, false), pages(6, true), pages(40, false); calm != maxLimit || crowded != minPage || again != maxLimit {
		t.Errorf("pages were of %d bytes, %d when crowded, and then %d", calm, crowded, again)
	}
	pages(6, true)
	for i, want := range []int{minPage, 200 << 10, 400 << 10, 400 << 10} {
		if p.live, had = 100<<10, i*patientPages/2; pages(1, true) != want {
			t.Errorf("after 100 KiB of entries, page %d was of %d bytes", had, p.page)
		}
	}
}

func TestSlowCellsAreNotTakenForANarrowLink(t *testing.T) {
	const took, ranges = 1500 * time.Millisecond, 16
	for name, tc := range map[string]struct {
		home, own   time.Duration
		limit, page int
	}{
		"a narrow link":  {5 * time.Millisecond, 10 * time.Millisecond, minLimit, minPage},
		"a slow home":    {700 * time.Millisecond, 10 * time.Millisecond, maxLimit, 8 * minPage},
		"a slow standby": {5 * time.Millisecond, 1200 * time.Millisecond, maxLimit, 7 * minPage},
	} {
		p, limit := newPace(), 0
		for now := took; now < time.Minute; now += took {
			p.homeRound, p.crowded = tc.home, true
			p.noteSegment(tc.own)
			link := linkPlan{window: p.window.size(now-took, p.period()), feeds: ranges, behind: ranges}
			limit = link.limit(&feed{nextSize: 100}, &p, false)
			for range ranges {
				p.window.note(now-took, now, p.period(), limit)
			}
			p.note(now-took, now, true, false)
			p.notePage(0)
		}
		if limit != tc.limit || p.page != tc.page {
			t.Errorf("with %s, answers are of %d bytes and pages of %d", name, limit, p.page)
		}
	}
}

func TestASlowStandbyIsSentNoLargerPagesUnlessTheyAreRarer(t *testing.T) {
	const every = pageEvery / 2
	p := newPace()
	for now := every; now < time.Minute; now += every {
		p.crowded = true
		p.noteSegment(time.Second)
		p.note(now-every, now, false, false)
		p.notePage(0)
	}
	if p.page != minPage {
		t.Errorf("pages are of %d bytes", p.page)
	}
}
