package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a restored directory fences a span that has moved since, and the failover is never finished.
// See journal/2420-an-abandoned-failover-undid-a-move.md.

// moveWithoutStandby replaces a span's standby and moves the span, and the first standby hears of neither. It returns a
// backup of the directory from before that.
func (sc *scene) moveWithoutStandby(span func() fleet.Span) (before backup) {
	before = sc.replaceStandby(span)
	for _, spare := range sc.spareCells() {
		sc.failBack(spare)
	}
	sc.drain(sc.home)
	sc.expect("the span had moved", func() bool { return span().Epoch == 2 })
	sc.wait(3 * time.Second)
	return before
}

// fenceFormerHome restores the directory where only a span's first standby hears it, and fences the span there.
func (sc *scene) fenceFormerHome(before backup, id fleet.SpanID) {
	sc.restoreDirectoryAwayFromHome(before)
	for _, spare := range sc.spareCells() {
		sc.isolate(spare)
	}
	sc.wait(8 * time.Second)
	sc.operator.failOver(failoverAtAnyCost(sc.home), func(adminapi.Failover, error) {})
	sc.expect("the first standby knew of the fence", func() bool {
		known, _ := sc.standby.stored.Span(id)
		return known.Phase == fleet.Fenced
	})
}

func (sc *scene) reconnect() {
	sc.routes.drop(sc.routes.all)
	sc.routes.heal()
	sc.wait(20 * time.Second)
}

func TestStoryAnAbandonedFailoverDoesNotGiveASpanBackToAFreedCopy(t *testing.T) {
	tellOfFleetJobsWith(t, fourCells(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		span := func() fleet.Span { return sc.docket(service) }
		first := span()
		before := sc.moveWithoutStandby(span)
		sc.expect("the old home had freed its copy", func() bool { return sc.home.latest.Abandons(first.Bounds(first.Home)) })
		sc.acceptJob(service)
		sc.fenceFormerHome(before, first.ID)
		sc.directory.each(restart)
		sc.reconnect()
		sc.mustHaveJob(service)
	})
}

// The simulation fails if the span serves in its first epoch again.
func TestStoryAnAbandonedFailoverDoesNotUndoAMove(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.fenceFormerHome(sc.moveWithoutStandby(sc.span), sc.span().ID)
		sc.directory.each(restart)
		sc.reconnect()
		sc.serve(sc.write())
	})
}

// The cells return while the directory waits for the old home's lease to end.
func TestStoryAFailoverIsCalledOffByNewsOfAMoveThatComesAfterItsFence(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.fenceFormerHome(sc.moveWithoutStandby(sc.span), sc.span().ID)
		sc.reconnect()
		sc.serve(sc.write())
	})
}

// Here the operator also vouches for the old home, which is alive.
func TestStoryASpanServesThoughAnOperatorOverrulesItsMoveFromAFreedCopy(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2421", Symptom: `cannot reach the record of its jobs`, Soak: true}) {
		return
	}
	tellOfFleetJobsWith(t, fourCells(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		span := func() fleet.Span { return sc.docket(service) }
		first := span()
		sc.acceptJob(service)
		before := sc.moveWithoutStandby(span)
		sc.expect("the old home had freed its copy", func() bool { return sc.home.latest.Abandons(first.Bounds(first.Home)) })
		sc.overrule(before, span, 0)
		sc.mustHaveJob(service)
	})
}
