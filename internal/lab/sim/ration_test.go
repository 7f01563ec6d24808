package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// depleteWatchedRange uses up most of the reserve of two nodes that hold the watched list in a copy, and gives the range
// nowhere to move. It spares the nodes of another range as far as it can, and returns once the stream has stopped.
func (sc *scene) depleteWatchedRange(c fleet.Copy, spared []*machine) {
	s := sc.site(c.Cell)
	s.each(func(m *machine) { m.setSnapshotRoom(multiraft.SnapshotRoom{}) })
	victims := s.replicasOf(sc.watchedRange(c))
	slices.SortStableFunc(victims, func(a, b *machine) int { return slices.Index(spared, a) - slices.Index(spared, b) })
	for _, m := range victims[:2] {
		m.setSpace(multiraft.Depleted)
	}
	sc.expect("the range had spent its ration", func() bool {
		sc.wait(time.Second)
		return sc.lagOf(sc.span()) > 5*time.Second
	})
}

func (s *site) giveSpaceBack() {
	s.each(func(m *machine) {
		m.setSpace(multiraft.Roomy)
		m.setSnapshotRoom(multiraft.SnapshotRoom{Usual: 1 << 30, Needed: 1 << 30})
	})
}

// The home's other ranges keep the stream busy, and that spends the ration.
func TestStoryACellThatHasSpentItsRationCanBeDrained(t *testing.T) {
	tellOfFleet(t, largeCells(3), func(sc *scene) {
		sc.depleteWatchedRange(sc.span().Home, nil)
		sc.drain(sc.home)
		sc.expect("the span left the cell", func() bool { return sc.span().Home.Cell != sc.home.name })
		sc.home.giveSpaceBack()
	})
}

// The stream's own range has space, so the receiver has stored a segment that it cannot apply.
func TestStoryAStandbyThatHasSpentItsRationIsPromoted(t *testing.T) {
	for name, replaced := range map[string]bool{"by the same receiver": false, "by a new receiver": true} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, largeCells(3), func(sc *scene) {
				sc.depleteWatchedRange(sc.span().Standby.Copy, sc.standby.replicasOf(sc.streamRange()))
				if replaced {
					sc.receiver().cutPower()
					sc.wait(5 * time.Second)
				}
				sc.isolate(sc.home)
				sc.failOver(sc.home, time.Minute)
				sc.serve(sc.read(false))
				sc.heal()
				sc.standby.giveSpaceBack()
			})
		})
	}
}
