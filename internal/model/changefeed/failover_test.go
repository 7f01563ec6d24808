package changefeed_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/check/feedcheck"
	"github.com/cellstone/cellstone/internal/model/changefeed"
)

// followOneRange returns a span with one range, and a consumer that has begun.
func followOneRange(scans bool) (*span, *consumer) {
	s := &span{Rand: rand.New(rand.NewPCG(1, 0)), wall: 1 << 40}
	for s.move(); len(s.ranges) > 1; {
		s.merge()
	}
	return s, &consumer{Consumer: s.record.NewConsumer("whole", scans, feedcheck.KeysIn(whole)), cursor: must(s.advance(changefeed.Start(whole, scans)[0])).Parts}
}

// A span's stream stalls, the span splits, and only one half gets a new standby before the home is failed over.
func TestACursorEndsIfOnlyOneHalfOfASpanLosesChangesFromBeforeTheirSplit(t *testing.T) {
	for half := range 2 {
		for _, reads := range []bool{false, true} {
			s, c := followOneRange(false)
			s.writeSome(c, reads)
			stalled := len(s.entries)
			s.writeSome(c, reads)
			s.halve()
			s.writeSome(c, reads)
			s.failOverWithout(s.spanOf(s.ranges[half].bounds.First).Segment, stalled, 0)
			if hadTheRightHalf := half == 0 && reads; hadTheRightHalf {
				s.catchUpAndCheck(t, c)
			} else if err := s.catchUp(c); !errors.Is(err, changefeed.ErrTooOld) {
				t.Errorf("half %d, reads %v: the consumer was told %v, and the check found %v", half, reads, err, s.check())
			}
		}
	}
}

func TestACursorGoesOnIfHalfOfASpanLosesOnlyChangesFromAfterTheirSplit(t *testing.T) {
	for i := range 40 {
		s, c := followOneRange(false)
		s.Rand = rand.New(rand.NewPCG(uint64(i), 0))
		half, reads := i%2, i%4 < 2
		s.writeSome(c, reads)
		s.halve()
		s.writeSome(c, reads)
		stalled := len(s.entries)
		s.writeSome(c, reads)
		s.failOverWithout(s.spanOf(s.ranges[half].bounds.First).Segment, stalled, 0)
		s.catchUpAndCheck(t, c)
	}
}

func (s *span) halve() {
	s.borders = append(s.borders, 1<<63)
	s.splitAt(1 << 63)
}

func (s *span) writeSome(c *consumer, reads bool) {
	for range 30 {
		s.write()
	}
	if reads {
		must(0, s.catchUp(c))
	}
}

// The span moves to a home whose clocks are behind, so that its new rows look older than the scan.
func TestAConsumerIsToldOfScannedRowsThatAHomeWithSlowClocksLost(t *testing.T) {
	s, c := followOneRange(true)
	s.wall -= 1000
	for len(s.ranges) == 1 {
		s.move()
	}
	for range 30 {
		s.write()
	}
	for !c.cursor[0].Request(1).Feed {
		must(s.step(c, 0))
	}
	s.failOverWithout(whole, s.at(0).safe, 0)
	s.catchUpAndCheck(t, c)
}

func (s *span) catchUpAndCheck(t *testing.T, c *consumer) {
	t.Helper()
	must(0, s.catchUp(c))
	if err := s.check(); err != nil {
		t.Error(err)
	}
}
