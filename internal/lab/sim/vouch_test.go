package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These are about how long an operator's word counts. See journal/3090-whom-a-cold-directory-waits-for.md.

func (g *globe) forget(s *site) {
	g.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: s.name, All: true})
}

func (g *globe) mustFailOverAtAnyCost(s *site) {
	_, err := g.operator.awaitFailover(failoverAtAnyCost(s))
	g.must(err == nil, "the failover of %s ended in %v", s.name, err)
}

// A cell is excused while it is away. It comes back and becomes the home, while the first standby hears of nothing. Then the
// directory and the first home are restored to when the cell was away, beside that standby.
func TestStoryAnExcuseDoesNotOutlastTheReturnOfItsCell(t *testing.T) {
	for name, excuse := range map[string]func(*orderLog, *site){
		"failed over": func(*orderLog, *site) {},
		"vouched for": func(l *orderLog, s *site) {
			powerCycle(l.directory) // So that the vouch has something to end.
			l.wait(5 * time.Second)
			l.vouchFor(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				third := slices.DeleteFunc(l.cellsBesides(home), func(s *site) bool { return s == standby })[0]
				l.placeAndWait("early")
				restored := l.watched().Home
				third.each((*machine).cutPower)
				l.wait(5 * time.Second)
				l.mustFailOverAtAnyCost(third)
				l.wait(20 * time.Second)
				excuse(l, third)
				l.wait(2 * time.Second)
				l.cutOff(standby)
				l.wait(2 * time.Second)
				restoreHome, restoreDirectory := home.prepareRestore(), l.directory.prepareRestore()

				third.each((*machine).start)
				l.wait(5 * time.Second)
				l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: third.name})
				l.mustFailOverAtAnyCost(standby)
				replaced := func() bool { s := l.watched().Standby; return s != nil && s.Cell == third.name }
				l.must(l.until(fleetPatience, replaced), "the standby was not replaced")
				l.placeAndWait("late")
				l.mustFailOverAtAnyCost(home)
				l.must(l.watched().Home.Cell == third.name, "the scene is not set: %v", l.watched())

				l.cutOff(third)
				restoreHome()
				restoreDirectory()
				between := l.routes.bothWays(standby, home, l.directory)
				l.routes.drop(between)
				l.routes.mend(between)
				l.wait(5 * time.Second)
				l.mustStayClosed(restored)
			})
		})
	}
}

// loseAndForgetACell adds a cell that is then destroyed, failed over and forgotten.
func (sc *scene) loseAndForgetACell() {
	lost := sc.addCell()
	sc.settle()
	lost.destroy()
	sc.wait(5 * time.Second)
	sc.mustFailOverAtAnyCost(lost)
	sc.forget(lost)
	sc.settle()
}

func TestStoryNobodyWaitsForARetiredCell(t *testing.T) {
	for name, strike := range map[string]func(*scene){
		"a cell restarts while the directory is down": func(sc *scene) {
			sc.directory.each((*machine).cutPower)
			sc.wait(20 * time.Second)
			powerCycle(sc.site(sc.span().Home.Cell))
		},
		"the fleet restarts": func(sc *scene) {
			for _, s := range append(sc.survivors(), sc.directory) {
				powerCycle(s)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, plainFleet(), func(sc *scene) {
				sc.loseAndForgetACell()
				strike(sc)
				sc.serve(sc.write())
			})
		})
	}
}

// The cell is lost in the first power cut. Each later one waits for it again, until it is forgotten.
func TestStoryAFleetThatRestartsWaitsForALostCellUntilItIsForgotten(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		restartAndWait := func() {
			for _, s := range []*site{sc.home, sc.standby, sc.directory} {
				powerCycle(s)
			}
			sc.wait(15 * time.Second)
			sc.mustNotServe(sc.span().Home)
		}
		sc.third.destroy()
		restartAndWait()
		sc.mustFailOverAtAnyCost(sc.third)
		sc.serve(sc.write())
		restartAndWait()
		sc.waitAndVouchFor(sc.third)
		sc.serve(sc.write())
		restartAndWait()
		sc.forget(sc.third)
		sc.serve(sc.write())
	})
}

// Only the standby can store the fence. If it were then restored to before that, the old home and the third cell would
// confirm its old map, and it would renew the old home.
func TestStoryAFailoverThatOnlyOneCellCanStoreIsRefused(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.routes.cut(sc.routes.linking([]*site{sc.home, sc.third}, []*site{sc.standby, sc.directory}))
		sc.routes.cut(sc.routes.linking([]*site{sc.standby, sc.directory}, []*site{sc.home, sc.third}))
		sc.wait(5 * time.Second)
		_, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Partial: true})
		sc.must(refusalCode(err) == directory.CodeNoWitness, "the failover ended in %v", err)
		sc.must(sc.decided().Epoch == 1 && sc.decided().Phase == fleet.Serving, "the refusal left %v", sc.decided())
	})
}

// A cell that no earlier one has heard of could become a home that a restored cell, or a restored directory, never asks.
func TestStoryANewCellIsGivenNothingUntilTwoEarlierOnesKnowOfIt(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		reconnect := sc.cutOff(sc.standby, sc.third)
		sc.mustFailOverAtAnyCost(sc.standby)
		added := sc.addCell()
		sc.part(added, sc.standby, sc.third)
		holds := func() bool {
			return slices.ContainsFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Holders[added.name] != "" })
		}
		sc.must(!sc.until(30*time.Second, holds), "the new cell was given a copy")
		reconnect()
		sc.expect("the new cell had a copy", holds)
	})
}

// goBackAlone restores the watched home, and then cuts off every other cell. No backfill can begin, so once the home is
// adopted it needs no lease.
func (l *orderLog) goBackAlone(home *site) (mend, restoreDirectory func()) {
	l.victim = home
	l.placeAndWait("early")
	goBack := home.prepareRestore()
	l.placeAndWait("late")
	goBack()
	l.wait(10 * time.Second)
	restoreDirectory = l.directory.prepareRestore()
	mend = l.cutOff(l.cellsBesides(home)...)
	l.wait(10 * time.Second)
	return mend, restoreDirectory
}

// A restored directory forgets an adoption that only the home has stored, and can then fail that home over.
// See journal/3175-two-cells-store-an-adoption.md.
func TestStoryAnAdoptionThatIsForgottenLeavesOneHome(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		mend, restoreDirectory := l.goBackAlone(home)
		old := l.watched()
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		l.wait(5 * time.Second)
		l.mustHaveAdopted(old)

		l.cutOff(home)
		mend()
		restoreDirectory()
		l.wait(10 * time.Second)
		l.failOverAtAnyLoss(home)
		l.must(l.watched().Home.Cell == standby.name, "the scene is not set: %+v", l.watched())
		l.mustRun(l.watched().Home, "promoted", kv.Op{Kind: kv.Put, Value: []byte("paid")})
		l.mustStayClosed(old.Home)

		l.heal()
		l.wait(20 * time.Second)
		l.mustBeUntouched()
		l.mustBeAtHome(lateOrder)
		l.mustBeAtHome(watchedOrder + "promoted")
	})
}

// In a fleet of two, or after a false --others-stopped, a restored directory can forget an adoption whose home has served.
// That home must stop before its standby is promoted, and each key that it has written must be listed.
// See journal/bugs/5205-two-homes-after-an-adoption.md.
func TestStoryTheWritesOfAForgottenAdoptionAreSetAside(t *testing.T) {
	for name, cells := range map[string]int{"in a fleet of two": 2, "after a false word that the others have stopped": 3} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, cells, 3, func(l *orderLog, home, standby *site) {
				mend, restoreDirectory := l.goBackAlone(home)
				old := l.watched()
				l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, OthersStopped: cells > 2})
				l.mustRun(old.Home, "adopted", kv.Op{Kind: kv.Put, Value: []byte("paid")})

				l.cutOff(home)
				mend()
				restoreDirectory()
				l.wait(10 * time.Second)
				l.failOverAtAnyLoss(home)
				l.must(l.watched().Home.Cell == standby.name, "the scene is not set: %+v", l.watched())
				l.mustStayClosed(old.Home)

				l.heal()
				l.wait(20 * time.Second)
				listed := l.salvageable()
				l.must(listed[watchedOrder+"adopted"], "the salvage lists %v", listed)
				l.mustBeUntouched()
				l.mustBeAtHome(lateOrder)
			})
		})
	}
}

func TestStoryAnAdoptedHomeDoesWithoutTheDirectoryOnceNoCellCanReplaceItUnawares(t *testing.T) {
	for name, forgotten := range map[string]bool{"the other cell returns": false, "the other cell is forgotten": true} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				mend, _ := l.goBackAlone(home)
				l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
				if forgotten {
					l.giveUp(standby)
				} else {
					mend()
					l.must(l.until(fleetPatience, func() bool { return l.watched().Standby != nil }), "the span got no standby")
				}
				l.wait(5 * time.Second)
				l.directory.each((*machine).cutPower)
				l.wait(2 * fleet.LeaseTerm)
				l.mustRun(l.watched().Home, "adopted", kv.Op{Kind: kv.Put, Value: []byte("paid")})
				l.placed = nil // The late order may have been given up with its cell.
			})
		})
	}
}

func TestStoryAnAdoptedHomeWaitsForASecondCellOrAnOperatorsWord(t *testing.T) {
	for name, end := range map[string]func(l *orderLog, home *site, mend func()){
		"the cells return": func(_ *orderLog, _ *site, mend func()) { mend() },
		"the others have stopped": func(l *orderLog, home *site, _ func()) {
			l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, OthersStopped: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, _ *site) {
				mend, _ := l.goBackAlone(home)
				l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
				l.wait(5 * time.Second)
				l.mustStayClosed(l.watched().Home)
				waits := l.waitsOf(home)
				command := "`cellstone cell adopt " + home.name + " --others-stopped`"
				l.must(len(waits) == 1 && strings.Contains(waits[0].Message, command), "the cell reports %+v", waits)
				end(l, home, mend)
				l.mustReopen()
			})
		})
	}
}

func TestStoryAnAdoptionGoesByWhatWasSaidInFailingItsStandbyOver(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		old := l.watched()
		l.cutOff(l.cellsBesides(home)...)
		powerCycle(home)
		l.wait(10 * time.Second)
		l.failOverAtAnyLoss(standby) // With --others-stopped.
		l.mustRun(old.Home, "adopted", kv.Op{Kind: kv.Put, Value: []byte("paid")})
		l.mustHaveAdopted(old)
	})
}

// The directory dies after it has recorded an adoption, and before a second cell has stored that.
func TestStoryAnAdoptionOutlivesTheDeathOfTheDirectory(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, _ *site) {
		mend, _ := l.goBackAlone(home)
		old := l.watched()
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		l.directory.each((*machine).cutPower)
		mend()
		l.wait(15 * time.Second)
		l.mustStayClosed(old.Home)

		l.directory.each((*machine).start)
		l.mustReopen()
		l.mustHaveAdopted(old)
		l.must(l.salvageable()[lateOrder], "the standby does not list %s", lateOrder)
	})
}
