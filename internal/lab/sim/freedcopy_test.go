package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// In these, an operator has a restored directory overrule a history in which a cell freed its copy of a span.
// See journal/bugs/2421-a-span-that-is-given-back-to-a-freed-copy.md.

// tellOfAFreedCopy stops the shoppers, because the operator gives other spans two homes, as docs/operations/recovery.md warns.
func tellOfAFreedCopy(t *testing.T, story func(*scene)) {
	settings := plainFleet()
	settings.cells = 4
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.serve(sc.write())
		sc.excuseSpansThatReturnTo(sc.standby)
		story(sc)
	})
}

// excuseSpansThatReturnTo lets a stream report a loss in a span that the restored directory gives back to a cell that
// was failed over. That span's standby has been its home meanwhile. The watched span is never one of them.
func (sc *scene) excuseSpansThatReturnTo(failed *site) {
	latest := map[fleet.SpanID]fleet.Epoch{}
	sc.learned = func(s fleet.Span) {
		if s.Epoch < latest[s.ID] && s.Home.Cell == failed.name && s.ID != sc.span().ID {
			for _, c := range s.Copies() {
				sc.overruled = append(sc.overruled, s.Bounds(c))
			}
		}
		latest[s.ID] = max(latest[s.ID], s.Epoch)
	}
}

// moveAndFree moves the span, and writes at its new home once the old one has freed its copy.
func (sc *scene) moveAndFree() (before backup, later fleet.Copy) {
	first := sc.span()
	before = sc.moveWithoutStandby(sc.span)
	sc.expect("the old home had freed its copy", func() bool { return sc.home.latest.Abandons(first.Bounds(first.Home)) })
	sc.serve(sc.write())
	return before, sc.span().Home
}

func (sc *scene) expectReinstatement(later fleet.Copy) {
	sc.expect("the later home had the span again", func() bool { return sc.span().Home == later && sc.span().Epoch == 3 })
	sc.serve(sc.write())
}

func TestStoryAReinstatementOutlastsAFaultAfterItsFreeze(t *testing.T) {
	leaveToSoak(t)
	cutOff := func(sc *scene, s *site) {
		away := sc.isolate(s)
		sc.wait(30 * time.Second)
		sc.routes.mend(away)
	}
	for name, fault := range map[string]func(sc *scene, later *site){
		"the directory restarts":    func(sc *scene, _ *site) { powerCycle(sc.directory) },
		"the old home restarts":     func(sc *scene, _ *site) { powerCycle(sc.home) },
		"the later home restarts":   func(_ *scene, later *site) { powerCycle(later) },
		"the old home is cut off":   func(sc *scene, _ *site) { cutOff(sc, sc.home) },
		"the later home is cut off": cutOff,
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAFreedCopy(t, func(sc *scene) {
				before, later := sc.moveAndFree()
				sc.overrule(before, sc.span, 0)
				sc.expect("the span was frozen", func() bool { return sc.span().Phase == fleet.Frozen })
				fault(sc, sc.site(later.Cell))
				sc.expectReinstatement(later)
			})
		})
	}
}

// returnWithFreedReplicas keeps one node of the old home down while the copy is freed. It then starts that node.
func (sc *scene) returnWithFreedReplicas(awaitReturn func(later *site)) {
	away := sc.home.machines[2]
	away.kill()
	before, later := sc.moveAndFree()
	sc.overrule(before, sc.span, 0)
	awaitReturn(sc.site(later.Cell))
	away.start()
	sc.wait(5 * time.Second)
	sc.routes.heal()
	sc.expectReinstatement(later)
}

func TestStoryAReplicaThatMissedTheFreeingOfItsCopyDoesNotStopAReinstatement(t *testing.T) {
	leaveToSoak(t)
	t.Run("it returns after the freeze", func(t *testing.T) {
		tellOfAFreedCopy(t, func(sc *scene) {
			sc.returnWithFreedReplicas(func(*site) {
				sc.expect("the span was frozen", func() bool { return sc.span().Phase == fleet.Frozen })
			})
		})
	})
	t.Run("it returns before the later home", func(t *testing.T) {
		tellOfAFreedCopy(t, func(sc *scene) {
			sc.returnWithFreedReplicas(func(later *site) {
				sc.isolate(later)
				sc.wait(10 * time.Second)
			})
		})
	})
}

// The node returns with the record, so that its cell maps some of its replicas again, beside two that are empty.
func TestStoryAFleetSettlesThoughAReplicaOfAFreedCopyReturnsWithItsRecord(t *testing.T) {
	leaveToSoak(t)
	tellOfAFreedCopy(t, func(sc *scene) {
		sc.returnWithFreedReplicas(func(*site) {
			sc.expect("the old home had stored the record", func() bool {
				known, _ := sc.home.stored.Span(sc.span().ID)
				return known.Home.Cell == sc.home.name
			})
		})
	})
}

// The standby is on old disks while it is overruled, and that restore is then undone.
func TestStoryASpanIsProtectedThoughItsRecordNamesAFreedStandby(t *testing.T) {
	leaveToSoak(t)
	tellOfAFreedCopy(t, func(sc *scene) {
		first := sc.span()
		before := sc.replaceStandby(sc.span)
		unaware := sc.standby.backUp()
		sc.reconnectAll()
		sc.expect("the standby had freed its copy", func() bool {
			return sc.standby.latest.Abandons(first.Bounds(first.Standby.Copy))
		})
		sc.wait(3 * time.Second)
		freed := sc.standby.backUp()
		sc.isolate(sc.standby)
		sc.standby.restore(unaware)
		sc.standby.calm()
		sc.overrule(before, sc.span, 0)
		sc.standby.restore(freed)
		sc.standby.calm()
		sc.wait(20 * time.Second)
		for _, spare := range sc.spareCells() {
			sc.failBack(spare)
		}
		sc.serve(sc.write())
		sc.expect("the span had another standby", func() bool {
			return sc.span().Standby != nil && sc.span().Standby.Copy != first.Standby.Copy
		})
	})
}

// New cells take a part of a span, and the directory is restored to before it split.
func TestStoryASpanServesThoughItsHomeHasFreedAPartOfItsCopy(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.wait(5 * time.Second) // The failover then drops no write, which would be lost unlisted when the cell is forgotten.
		first, before := sc.span(), sc.directory.backUp()
		sc.isolate(sc.standby)
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.standby))
		sc.must(err == nil, "the failover of the standby ended in %v", err)
		sc.forget(sc.standby) // Or no new cell could join.
		for range 3 {
			sc.part(sc.addCell(), sc.standby)
		}
		sc.expect("the home had freed a part of its copy", func() bool {
			copied, _ := sc.home.latest.TableByID(first.Home.Table)
			var kept uint64
			for _, part := range copied.Parts {
				kept += uint64(part.Last - part.First)
			}
			return kept != 0 && kept < uint64(first.Last-first.First)/4*3
		})
		sc.overrule(before, sc.span, 0)
	})
}

// The old home is cut off just after the move. It is told to free its copy, and 3 ms later that it is the home.
func TestStoryACopyThatIsFreedJustAfterItsSpanIsGivenBackIsReported(t *testing.T) {
	leaveToSoak(t)
	tellOfAFreedCopy(t, func(sc *scene) {
		first, before := sc.span(), sc.replaceStandby(sc.span)
		for _, spare := range sc.spareCells() {
			sc.failBack(spare)
		}
		sc.drain(sc.home)
		sc.expect("the span had moved", func() bool { return sc.span().Epoch == 2 })
		sc.wait(500 * ms)
		sc.isolate(sc.home)
		newHome := sc.site(sc.span().Home.Cell)
		sc.expect("the new home's record had no copy in the old one", func() bool {
			known, _ := newHome.stored.Span(first.ID)
			return known.Holders[sc.home.name] == ""
		})
		sc.must(!sc.home.latest.Abandons(first.Bounds(first.Home)), "the scene is not set: the old home has freed its copy")
		moved := newHome.stored
		sc.overrule(before, sc.span, 0)
		sc.isolate(sc.home)
		for _, m := range []*fleet.Map{moved, sc.standby.stored} {
			_, err := ask[fleet.Report](sc.home, fleet.MethodTell, m)
			sc.must(err == nil, "the old home did not take a map: %v", err)
			sc.wait(3 * ms)
		}
		sc.wait(10 * time.Second)
		report, err := ask[fleet.Report](sc.home, fleet.MethodPoll, struct{}{})
		sc.must(err == nil, "the old home gave no report: %v", err)
		sc.must(sc.home.latest.Abandons(first.Bounds(first.Home)), "the old home has not freed its copy, or holds it again")
		accounted := func(r fleet.SpanReport) bool { return r.Span == first.ID && slices.Contains(r.Freed, first.Home.Table) }
		sc.must(slices.ContainsFunc(report.Spans, accounted), "the old home does not report its copy as freed: %+v", report.Spans)
	})
}
