package stream

import "testing"

func TestASeedSpeedsUpUntilClientsFeelItAndNeverStops(t *testing.T) {
	p := newPace()
	pages := func(n int, crowded bool) int {
		for range n {
			p.crowded = p.crowded || crowded
			p.notePage()
		}
		return p.page
	}
	if calm, crowded, again := pages(40, false), pages(6, true), pages(40, false); calm != maxLimit || crowded != minPage || again != maxLimit {
		t.Errorf("pages were of %d bytes, %d when crowded, and then %d", calm, crowded, again)
	}
	pages(6, true)
	if p.live = 100 << 10; pages(1, true) != 200<<10 {
		t.Errorf("after 100 KiB of entries, a page was of %d bytes", p.page)
	}
}
