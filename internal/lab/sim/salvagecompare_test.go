package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// compareStandbys does what a salvage does before it calls a cell's list complete.
func (l *orderLog) compareStandbys(s *site) error {
	_, err := ask[struct{}](s, fleet.MethodCompare, fleet.OfUsers(l.chronicle.Map.Spans))
	return err
}

// From the moment of the restore, a salvage of the standby is refused or lists the lost order.
func TestStoryASalvageIsRefusedUntilItCanListWhatARestoredHomeHasLost(t *testing.T) {
	for name, outage := range map[string]time.Duration{"the link is up": 0, "the link is cut": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				goBack := home.prepareRestore()
				l.placeAndWait("1")
				err := l.compareStandbys(standby)
				l.must(err == nil, "a sound standby was refused: %v", err)
				if outage > 0 {
					l.routes.cut(l.routes.bothWays(home, standby))
					l.after(outage, l.routes.heal)
				}
				goBack()
				for deadline := l.now + fleetPatience; ; l.wait(100 * ms) {
					l.must(l.now < deadline, "the salvage is still refused: %v", err)
					kept := slices.ContainsFunc(l.spanOf([]byte(watchedOrder)).Remnants, func(r fleet.Remnant) bool { return r.Ahead })
					if err = l.compareStandbys(standby); err == nil {
						l.must(kept, "the salvage would list nothing")
						break
					}
				}
				l.must(l.salvageable()[watchedOrder+"1"], "the salvage lacks the order")
			})
		})
	}
}

func TestStoryASalvageIsNotRefusedForAHomeThatHasLostNothing(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.keepBusy(20 * ms)
		h := l.rangeOf(l.spanOf([]byte(watchedOrder)).Home)
		for i, event := range []func(){
			func() {},
			func() { newMeddler(home).split(h, h.Bounds.Middle()) },
			func() { restart(home.leaderOf(h)) },
		} {
			l.wait(2 * time.Second)
			event()
			err := l.compareStandbys(standby)
			l.must(err == nil, "after event %d, the standby was refused: %v", i, err)
		}
	})
}
