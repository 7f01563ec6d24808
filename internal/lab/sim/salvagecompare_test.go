package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// compareStandbys does what a salvage does before it calls a cell's list complete.
func (l *orderLog) compareStandbys(s *site) error {
	_, err := ask[struct{}](s, fleet.MethodCompare, fleet.OfUsers(l.chronicle.Map.Spans))
	return err
}

// From the moment of the restore, a salvage of the standby is refused or lists the lost order. The home is adopted meanwhile.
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
				l.after(30*time.Second, func() {
					call(l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name}, patience, func(adminapi.Adopted, error) {})
				})
				for deadline := l.now + fleetPatience; ; l.wait(100 * ms) {
					l.must(l.now < deadline, "the salvage is still refused: %v", err)
					kept := slices.ContainsFunc(l.spanOf([]byte(watchedOrder)).RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Ahead })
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

// insistOnComparing repeats the comparison for as long as the command would.
func (sc *scene) insistOnComparing(s *site) (err error) {
	for deadline := sc.now + 10*time.Second; sc.now < deadline; sc.wait(200 * ms) {
		if _, err = ask[struct{}](s, fleet.MethodCompare, fleet.OfUsers(sc.chronicle.Map.Spans)); err == nil {
			return nil
		}
	}
	return err
}

// The cell comes back with stale standbys, and is given new ones. An operator salvages at any time in that.
func TestStoryACellThatReturnsAfterAFailoverCanBeSalvaged(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"at once":           func(*scene) {},
		"during a failback": func(sc *scene) { sc.failBack(sc.home) },
		"short of space":    func(sc *scene) { sc.home.each(func(m *machine) { m.setSpace(multiraft.Low) }) },
		"with exhausted disks": func(sc *scene) {
			sc.wait(10 * time.Second) // It must first store the failover.
			sc.home.setSpaceOfStores(multiraft.Exhausted)
		},
		"out of space": func(sc *scene) { sc.home.setSpaceOfStores(multiraft.Depleted) },
	} {
		t.Run(name, func(t *testing.T) {
			settings := withShortBacklog()
			settings.cells = 2
			tellOfFleet(t, settings, func(sc *scene) {
				cut := sc.isolate(sc.home)
				sc.failOver(sc.home, anyLoss)
				sc.wait(sc.between(0, 20*time.Second))
				sc.routes.mend(cut)
				meanwhile(sc)
				for range 15 {
					err := sc.insistOnComparing(sc.home)
					sc.must(err == nil, "the salvage was refused: %v", err)
					sc.wait(sc.between(0, time.Second))
				}
				sc.home.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
			})
		})
	}
}

func TestStoryASalvageWaitsForADeadHomeOnlyUntilItIsFailedOver(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.home.destroy()
		sc.must(sc.insistOnComparing(sc.standby) != nil, "a standby was compared with a home that is down")
		sc.failOver(sc.home, anyLoss)
		err := sc.insistOnComparing(sc.standby)
		sc.must(err == nil, "the salvage is still refused: %v", err)
	})
}

// The new home is lost while it backfills the cell that has returned, so there is no standby to fail over to.
func TestStoryAnUnfinishedBackfillFromADeadHomeDoesNotHoldUpASalvage(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfFleet(t, settings, func(sc *scene) {
		cut := sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
		sc.routes.mend(cut)
		sc.expect("a backfill began", func() bool { return sc.span().Incoming != nil })
		sc.wait(sc.between(0, 300*ms))
		sc.isolate(sc.standby)
		sc.await("the comparison", func() error {
			// A finished standby, of this span or another, does hold it up until its home is failed over.
			unfinished := slices.DeleteFunc(fleet.OfUsers(sc.chronicle.Map.Spans), func(s fleet.Span) bool { return s.Standby != nil })
			_, err := ask[struct{}](sc.home, fleet.MethodCompare, unfinished)
			return err
		})
	})
}
