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
	for i, want := range []int{minPage, 100 << 10, 200 << 10, 200 << 10} {
		if p.live, had = 100<<10, i*patientPages/2; pages(1, true) != want {
			t.Errorf("after 100 KiB of entries, page %d was of %d bytes", had, p.page)
		}
	}
}
