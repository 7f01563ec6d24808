package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/fleet"
)

// Each of these once failed. The journal, from 140 on, says how.

func TestANewLeaderDoesNotTrustItsRangesTimeForLag(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.home.each(func(m *machine) { m.stepClock(30 * time.Second) })
		sc.wait(2 * time.Second)
		sc.home.each(func(m *machine) { m.stepClock(0) })
		sc.part(sc.home, sc.standby)
		sc.serve(sc.write())
		sc.home.each((*machine).kill)
		sc.wait(10 * time.Second) // The range's Time, which is ahead, stands still.
		sc.home.calm()
		sc.wait(2 * time.Second)
		sc.serve(sc.write())
	})
}

func TestACopyThatIsLostAsItBecomesTheStandbyIsReplaced(t *testing.T) {
	tellOfFleet(t, withShortBacklog(), func(sc *scene) {
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })
		incoming := *sc.span().Incoming

		// The copy's cell can say that it is ready, and cannot hear the outcome.
		news := sc.routes.between(sc.directory, sc.third)
		sc.expect("the copy's cell knew", func() bool { return sc.third.rangeAt(incoming.Table, sc.list.Position) != nil })
		cut := sc.routes.cut(sc.routes.linking([]*site{sc.directory}, sc.cells))
		sc.expect("the directory had made it the standby", func() bool { return len(news.held) > 0 && *sc.decided().Standby == incoming })

		stream := sc.routes.between(sc.home, sc.third)
		stream.rate = 1
		for range 40 {
			sc.serve(sc.write())
		}
		stream.rate, stream.freeAt, stream.lastDue = 0, 0, [2]time.Duration{}
		sc.wait(3 * time.Second)
		sc.routes.mend(cut)
	})
}

// decided returns the watched span as the directory has it.
func (sc *scene) decided() fleet.Span {
	s, _ := spanOf(sc.directory.chief().process.desk.fleet, sc.list)
	return s
}

// forgetEpoch has a new epoch reach only the third cell, which is then cut off
// while the directory is restored from before it.
func (sc *scene) forgetEpoch(before backup) {
	old := sc.span().Home
	cut := sc.routes.cut(sc.routes.linking([]*site{sc.directory, sc.third}, []*site{sc.home, sc.standby}))
	sc.expect("the third cell knew of a new epoch", func() bool { return sc.span().Epoch == 2 })
	sc.isolate(sc.third)
	sc.directory.restore(before)
	sc.routes.drop(cut)
	sc.directory.calm()
	sc.routes.mend(cut)
	sc.wait(12 * time.Second)
	sc.mustNotServe(old)
}

func TestARestoredDirectoryDoesNotUndoAMoveThatOnlyABystanderKnowsOf(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.drain(sc.home)
		sc.expect("the directory had moved the span", func() bool { return sc.decided().Epoch == 2 })
		sc.routes.between(sc.home, sc.standby).delay = time.Second // Too far behind to be moved anew.
		sc.forgetEpoch(before)
	})
}

func TestARestoredDirectoryDoesNotUndoAPromotionThatOnlyABystanderKnowsOf(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.directory.backUp()
		sc.beginFailover(sc.home)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		sc.forgetEpoch(before)
	})
}
