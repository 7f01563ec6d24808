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

func TestAnOverloadedHomeOfOneRangeIsCopiedAsFastAsOneOfSix(t *testing.T) {
	perRound := func(ranges int) int {
		p := newPace()
		p.noteRanges(ranges)
		p.note(0, 100*time.Millisecond, true, true)
		return ranges * p.limit
	}
	if one, six := perRound(1), perRound(6); one != six {
		t.Errorf("a round of pulls fetches %d bytes from one range, and %d from six", one, six)
	}
}

func TestABackfillsLeastPaceRisesToFourTimesItsSpansUnlessTheStandbyIsBurdened(t *testing.T) {
	const written = 100 << 10
	p := newPace()
	for i, want := range []int{0, 2 * written, 4 * written, 4 * written} {
		if age := time.Duration(i) * patience / 2; p.leastForBackfill(written, age) != want {
			t.Errorf("after %v, the least pace is %d", age, p.leastForBackfill(written, age))
		}
	}
	p.burden.crowded = true
	p.burden.note(nil, time.Second, 0)
	p.noteSegment(time.Second)
	if least := p.leastForBackfill(written, patience); least != written {
		t.Errorf("a standby with slow disks must take %d bytes a second, for %d of entries", least, written)
	}
}

func TestSlowCellsAreNotTakenForANarrowLink(t *testing.T) {
	const took, ranges = 1500 * time.Millisecond, 16
	for name, tc := range map[string]struct {
		home, own time.Duration
		limit     int
	}{
		"a narrow link":  {5 * time.Millisecond, 10 * time.Millisecond, minLimit},
		"a slow home":    {700 * time.Millisecond, 10 * time.Millisecond, maxLimit},
		"a slow standby": {5 * time.Millisecond, 1200 * time.Millisecond, maxLimit},
	} {
		p, limit := newPace(), 0
		for now := took; now < time.Minute; now += took {
			p.homeRound = tc.home
			p.noteSegment(tc.own)
			link := linkPlan{window: p.window(now - took), feeds: ranges, behind: ranges}
			limit = link.limit(&feed{nextSize: 100}, &p)
			for range ranges {
				p.received.AddAnswer(now-took, now, p.period(), limit)
			}
			p.note(now-took, now, true, false)
		}
		if limit != tc.limit {
			t.Errorf("with %s, answers are of %d bytes", name, limit)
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
		link.free -= f.expectedSize(room, link.limit(f, &p))
		fetched += room
	}
	if fetched > baseWindow {
		t.Errorf("the first pulls have room for %d bytes", fetched)
	}
}
