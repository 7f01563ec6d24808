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

func TestABackfillSpeedsUpUntilClientsFeelItAndNeverStops(t *testing.T) {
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

func TestBackfillsIntoACellWhoseClientsSufferTakeTurnsWithOnePage(t *testing.T) {
	const now = time.Minute
	backfill := func(askedAt time.Duration) *member {
		m := &member{nextPage: new(backfillPlace), pageAskedAt: askedAt, feeds: []*feed{{closed: 1}}}
		m.Backfilling = m.nextPage
		return m
	}
	first, second, silent := backfill(2), backfill(3), backfill(1)
	silent.feeds, silent.pages = []*feed{{closed: 1}, {}}, []page{{}} // No segment will take its page.
	r := &receiver{pace: newPace(), members: []*member{first, second, silent}}
	expect := func(when string, at time.Duration, wantFirst, wantSecond bool) {
		t.Helper()
		if a, b := r.mayPage(first, at), r.mayPage(second, at); a != wantFirst || b != wantSecond {
			t.Errorf("%s, the first may ask: %v, and the second: %v", when, a, b)
		}
	}
	expect("at ease", now, true, true)
	r.pace.burden.carefulUntil = now + carefulFor
	expect("with no page", now, true, false)
	first.paging, first.pageAskedAt = true, now
	expect("with a page on its way", now, false, false)
	first.paging, first.pages = false, []page{{}}
	expect("with a page waiting", now+carefulFor/2, false, false)
	expect("at ease again", now+carefulFor, true, true)
	r.pace.burden.began = moment{at: now + carefulFor, known: true}
	expect("behind a quick segment", now+carefulFor+slowSegment/2, true, true)
	expect("behind a slow one", now+carefulFor+2*slowSegment, false, false)
	first.pages = nil
	expect("with that page in a segment", now, false, true)
}

// Each segment holds a page, and the entries that were written while the last was being stored.
func TestABackfillDoesNotOutgrowAStandbyWithSlowDisks(t *testing.T) {
	const stored, written = 700 << 10, 200 << 10 // Bytes a second.
	p, now, took := newPace(), time.Duration(0), time.Duration(0)
	for pages := 1; pages <= 2*patientPages; pages++ {
		live := int(written * took.Seconds())
		took = time.Duration(p.page+live) * time.Second / stored
		now += took
		p.live, p.crowded, p.burden.crowded = live, true, true
		p.burden.note(nil, took, now)
		p.noteSegment(took)
		p.note(now-time.Millisecond, now, false, false)
		p.notePage(pages)
		if took > 2*pageEvery || pages > patientPages && p.page < live {
			t.Fatalf("segment %d took %v, and the next page has %d bytes for %d of entries", pages, took, p.page, live)
		}
	}
}

func TestAStreamIsABurdenOnlyIfItsStandbyIsCrowdedAndItsSegmentsAreSlow(t *testing.T) {
	const now, quick, slow = time.Minute, slowSegment / 2, 2 * slowSegment
	large := make([]byte, heavyEntries)
	for name, tc := range map[string]struct {
		shipment       shipment
		crowded        bool
		took           time.Duration
		careful, yield bool
	}{
		"a standby at ease": {shipment{effects: large}, false, slow, false, false},
		"a quick segment":   {shipment{effects: large}, true, quick, false, false},
		"few entries":       {shipment{effects: large[:100]}, true, slow, true, false},
		"a page":            {shipment{effects: large, page: true}, true, slow, true, false},
		"many entries":      {shipment{effects: large}, true, slow, true, true},
	} {
		b := burden{crowded: tc.crowded}
		b.note([]shipment{tc.shipment}, tc.took, now)
		if b.careful(now) != tc.careful || b.yield(now) > 0 != tc.yield {
			t.Errorf("with %s, careful is %v, and the home yields for %v", name, b.careful(now), b.yield(now))
		}
		if later := now + carefulFor; b.careful(later) || b.yield(later) != 0 {
			t.Errorf("with %s, it stays a burden", name)
		}
	}
}

func TestBackfillsStayCarefulForAsLongAsTheStandbyIsCrowded(t *testing.T) {
	b, now := burden{crowded: true}, time.Duration(0)
	b.note(nil, time.Second, now)
	for _, crowded := range []bool{true, false} {
		for end := now + 2*carefulFor; now < end; now += time.Second {
			b.crowded = crowded
			b.note(nil, time.Millisecond, now)
		}
		if b.careful(now) != crowded {
			t.Errorf("after quick segments with crowded %v, careful is %v", crowded, b.careful(now))
		}
	}
}

// The link may be narrow and not merely long. Unannounced entries would then fill the queue that leases share.
func TestALargeEntryIsAnnouncedOnALateLinkThoughACopyWaitsToReplaceAStandby(t *testing.T) {
	const free, large = 1 << 20, 100_000
	p := newPace()
	p.replacing = true
	p.note(0, (congested+longTrip)/2, false, false)
	if depth := p.depth(false); depth != maxAsking {
		t.Errorf("only %d pulls may be on their way", depth)
	}
	if room := p.room(free, baseWindow, 0); room != baseWindow {
		t.Errorf("with no entry announced, a pull has room for %d bytes", room)
	}
	if room := p.room(free, baseWindow, large); room < large {
		t.Errorf("an announced entry of %d bytes has room for %d", large, room)
	}
}

// A receiver that has just started knows nothing of its ranges' backlogs, nor of its link.
func TestTheFirstPullsOfManyRangesTogetherFitInTheWindow(t *testing.T) {
	const ranges, memory = 120, 1 << 20
	p := newPace()
	link := linkPlan{window: baseWindow, free: baseWindow, feeds: ranges}
	fetched := 0
	for f := new(feed); link.hasRoomFor(f); {
		room := link.room(f, memory)
		link.free -= f.expectedSize(room, link.limit(f, &p, false))
		fetched += room
	}
	if fetched > baseWindow {
		t.Errorf("the first pulls have room for %d bytes", fetched)
	}
}
