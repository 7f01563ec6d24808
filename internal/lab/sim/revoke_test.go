package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories the directory is lost while a span is frozen for a move.

// storedBy returns the watched span as a cell or the directory has stored it.
func (sc *scene) storedBy(s *site) fleet.Span {
	span, _ := spanOf(s.stored, sc.list)
	return span
}

// freezeAndLoseDirectory drains the home, and cuts the directory off. If moved is set, it has stored the move by then,
// and has told nobody.
func (sc *scene) freezeAndLoseDirectory(moved bool) (cut []*route) {
	sc.drain(sc.home)
	sc.expect("both cells had the freeze", func() bool {
		return sc.storedBy(sc.home).Phase == fleet.Frozen && sc.storedBy(sc.standby).Phase == fleet.Frozen
	})
	if moved {
		sc.expect("the directory stored the move", func() bool { return sc.storedBy(sc.directory).Epoch > 1 })
	}
	return sc.isolate(sc.directory)
}

func (sc *scene) mustServeInOldHome() {
	sc.wait(10 * time.Second)
	sc.must(sc.serve(sc.shoppers.newShopper(nil).write(sc.list, true)).Epoch == 1, "the scene is not set: the span has moved")
}

func TestStoryAFrozenSpanOpensAgainWithoutTheDirectory(t *testing.T) {
	for _, moved := range []bool{false, true} {
		for _, ending := range []string{"reconnected", "restarted", "reaches only a third cell", "reaches only the home", "fails the home over"} {
			t.Run(fmt.Sprint("moved ", moved, ", ", ending), func(t *testing.T) {
				tellOfFleet(t, plainFleet(), func(sc *scene) {
					cut := sc.freezeAndLoseDirectory(moved)
					target := sc.span().Standby.Copy
					sc.mustServeInOldHome()
					switch ending {
					case "restarted":
						powerCycle(sc.directory)
					case "reaches only a third cell":
						sc.routes.mend(cut)
						cut = sc.part(sc.directory, sc.home, sc.standby)
						sc.wait(10 * time.Second)
					case "reaches only the home":
						sc.routes.mend(cut)
						cut = sc.part(sc.directory, sc.third, sc.standby)
						sc.wait(10 * time.Second)
					case "fails the home over":
						sc.routes.mend(cut)
						cut = sc.isolate(sc.home)
						sc.await("the failover", func() error {
							_, err := sc.operator.failOverNow(sc.home, anyLoss)
							return err
						})
					}
					sc.routes.mend(cut)
					sc.expect("the span was in its new home", func() bool { return sc.storedBy(sc.standby).Home == target })
				})
			})
		}
	}
}

// The target has called the move off, and the home then hears of the move first.
func TestStoryAHomeThatActsOnARevokedMoveLosesNothing(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.cellWentBack = true // The home begins its epoch again, which its standby takes for a loss.
		cut := sc.freezeAndLoseDirectory(true)
		sc.expect("the move was revoked", func() bool { return sc.storedBy(sc.standby).JustRevoked() })
		sc.routes.mend(cut)
		cut = sc.isolate(sc.standby)
		sc.expect("the home had the move", func() bool { return sc.storedBy(sc.home).Epoch > 1 })
		sc.wait(5 * time.Second)
		sc.routes.mend(cut)
		sc.wait(20 * time.Second)
		sc.serve(sc.write())
		sc.forgetKeptStandbys()
	})
}

// forgetKeptStandbys frees, unread, the standbys that were taken to be ahead of their homes. Any write that only they
// had then counts as lost.
func (sc *scene) forgetKeptStandbys() {
	sc.settle()
	for _, s := range sc.chronicle.Map.Spans {
		for _, r := range s.Remnants {
			if r.Ahead {
				sc.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: r.Cell, Remnants: []adminapi.Remnant{adminapi.NameRemnant(s, r)}})
			}
		}
	}
}

// The directory goes at a random moment of a drain, and is back for some cells at about the time of the revocation.
func TestStoryARevocationRacesTheDirectorysReturn(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.cellWentBack = true // See TestStoryAHomeThatActsOnARevokedMoveLosesNothing.
		cut := sc.freezeAndLoseDirectory(sc.chance(0.7))
		if sc.chance(0.3) {
			powerCycle(sc.directory)
		}
		sc.wait(sc.between(4*time.Second, 8*time.Second))
		sc.routes.mend(cut)
		victim := pick(sc.dice, sc.cells...)
		pick(sc.dice,
			func() {},
			func() { sc.isolate(victim) },
			func() { sc.part(victim, sc.directory) },
			func() { sc.part(sc.home, sc.standby) },
			func() { powerCycle(victim) },
		)()
		if sc.chance(0.5) {
			sc.beginFailover(pick(sc.dice, victim, sc.home, sc.standby))
		}
		sc.wait(sc.between(0, 20*time.Second))
		sc.heal()
		sc.until(patience, func() bool { return sc.operator.failing == 0 })
		for _, s := range sc.cells {
			sc.failBack(s)
		}
		sc.wait(5 * time.Second)
		sc.forgetKeptStandbys()
	})
}

// The directory may have stored the move, and must still finish the failback.
func TestStoryAFailbackThatItsTargetCalledOffIsFinishedLater(t *testing.T) {
	for _, c := range []struct{ failedOver, moved bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			settings := plainFleet()
			settings.cells = 2
			tellOfFleet(t, settings, func(sc *scene) {
				if c.failedOver { // The target is then an incoming copy.
					sc.isolate(sc.home)
					sc.failOver(sc.home, anyLoss)
					sc.routes.heal()
				} else {
					sc.drain(sc.home)
					sc.expect("the span had moved", func() bool { return sc.span().Epoch > 1 })
					sc.settle()
				}
				sc.failBack(sc.home)
				sc.expect("the target had the freeze", func() bool { return sc.storedBy(sc.home).Phase == fleet.Frozen })
				if c.moved {
					sc.expect("the directory stored the move", func() bool { return sc.storedBy(sc.directory).Epoch > 2 })
				}
				cut := sc.isolate(sc.directory)
				sc.wait(10 * time.Second)
				sc.must(sc.serve(sc.write()).Epoch == 2, "the scene is not set: the span has moved")
				sc.routes.mend(cut)
				sc.expect("the span was back", func() bool { return sc.storedBy(sc.home).Home.Cell == sc.home.name })
			})
		})
	}
}

// A span that has a standby, and is moving to a third cell, has two followers.
func TestStoryASpanFrozenForAMoveToAThirdCellOpensAgainWithoutTheDirectory(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "suspects-10", Symptom: `the span is still closed`, ByChance: true}) {
		return
	}
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.addCell()
		var moving fleet.Span
		sc.expect("a span was frozen with two followers", func() bool {
			i := slices.IndexFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Phase == fleet.Frozen && len(s.Followers()) == 2 })
			if i >= 0 {
				moving = sc.chronicle.Map.Spans[i]
			}
			return i >= 0
		})
		sc.isolate(sc.directory)
		sc.wait(30 * time.Second)
		now, _ := sc.chronicle.Map.Span(moving.ID)
		sc.must(now.Phase == fleet.Serving, "the span is still closed")
	})
}
