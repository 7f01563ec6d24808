package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a restored directory fences a span that has moved since, and the failover is never finished.
// See journal/bugs/2420-an-abandoned-failover-undid-a-move.md.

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

// fenceFormerHome restores the directory where only a span's first standby hears it, and fences the span there. That
// takes a vouch for each spare cell, although they had been failed over.
func (sc *scene) fenceFormerHome(before backup, id fleet.SpanID) {
	sc.restoreDirectoryAwayFromHome(before)
	for _, spare := range sc.spareCells() {
		sc.isolate(spare)
	}
	sc.wait(8 * time.Second)
	sc.waitAndVouchFor(sc.spareCells()...)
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
		span := func() fleet.Span { return sc.jobShard(service) }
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
	tellOfFleetJobsWith(t, fourCells(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		span := func() fleet.Span { return sc.jobShard(service) }
		first := span()
		sc.acceptJob(service)
		before := sc.moveWithoutStandby(span)
		sc.expect("the old home had freed its copy", func() bool { return sc.home.latest.Abandons(first.Bounds(first.Home)) })
		later := sc.jobBeside(service, "later")
		sc.acceptJob(later)
		sc.overrule(before, span, 0)
		sc.mustHaveJob(service)
		sc.mustHaveJob(later)
	})
}

func TestStoryATableKeepsItsWritesThoughAnOperatorOverrulesItsMoveFromAFreedCopy(t *testing.T) {
	settings := plainFleet()
	settings.cells = 4
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false // The operator gives other spans two homes, as docs/operations/recovery.md warns.
		first := sc.span()
		before := sc.moveWithoutStandby(sc.span)
		sc.expect("the old home had freed its copy", func() bool { return sc.home.latest.Abandons(first.Bounds(first.Home)) })
		later := sc.span().Home
		sc.serve(sc.write())
		sc.overrule(before, sc.span, 0)
		sc.expect("the later home had the span again", func() bool { return sc.span().Home == later && sc.span().Epoch == 3 })
		isOldStandby := func(r fleet.RetiredCopy) bool { return r.Fallback && r.Copy == first.Standby.Copy }
		sc.must(slices.ContainsFunc(sc.span().RetiredCopies, isOldStandby), "the span has no other copy: %+v", sc.span())
		sc.serve(sc.write())
	})
}

// The home is gone for good, and a cell that returns during the wait knows a later record.
func TestStoryAFailoverThatNewsHasCalledOffCanBeRepeated(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		before := sc.replaceStandby(sc.span)
		sc.fenceFormerHome(before, sc.span().ID)
		sc.routes.mend(sc.routes.bothWays(sc.third, sc.directory, sc.standby))
		sc.wait(15 * time.Second)
		sc.must(sc.decided().Epoch == 1, "the former standby was promoted")
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.home))
		sc.must(err == nil && sc.decided().Home.Cell == sc.third.name, "the second failover ended in %v, with %v", err, sc.decided())
		sc.serve(sc.write())
	})
}

// A third cell is restored with the directory, and is heard. Its restore is then undone, and it tells the standby of a
// record that is later than the fence, while neither can reach the directory.
func TestStoryAFenceHoldsThoughACellThatWasHeardRegainsALaterRecord(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.shoppers.running = false // The checker cannot follow their writes through the third cell's restores.
		sc.wait(3 * time.Second)
		id, old := sc.span().ID, sc.span().Home
		knownIn := func(s *site) fleet.Span { known, _ := s.stored.Span(id); return known }
		directoryBefore, thirdBefore := sc.directory.backUp(), sc.third.backUp()
		sc.drain(sc.home)
		sc.expect("the directory had frozen the span", func() bool { return sc.decided().Phase == fleet.Frozen })
		sc.isolate(sc.standby)
		sc.expect("the move was put off", func() bool { return sc.decided().Phase == fleet.Serving })
		sc.wait(time.Second)
		thirdAfter := sc.third.backUp()
		sc.isolate(sc.home)
		sc.third.restore(thirdBefore)
		sc.restoreDirectoryAwayFromHome(directoryBefore)
		sc.third.calm()
		sc.wait(8 * time.Second)

		gossip := sc.part(sc.third, sc.standby)
		sc.routes.cut([]*route{sc.routes.between(sc.third, sc.directory)})
		sc.third.restore(thirdAfter)
		sc.third.calm()
		sc.operator.failOver(failoverAtAnyCost(sc.home), func(adminapi.Failover, error) {})
		sc.expect("the standby knew of the fence", func() bool { return knownIn(sc.standby).Phase == fleet.Fenced })
		sc.wait(500 * ms)
		sc.expect("the third cell had stored the new era", func() bool { return sc.third.stored.Era == sc.standby.stored.Era })
		sc.must(sc.third.stored.Hears(sc.third.name), "the scene is not set")
		sc.routes.cut([]*route{sc.routes.between(sc.directory, sc.third)})
		news := sc.part(sc.standby, sc.directory)
		sc.routes.mend(gossip)
		renewals := sc.routes.bothWays(sc.home, sc.standby)
		sc.routes.mend(renewals)
		sc.expect("the directory had promoted the span", func() bool { return sc.decided().Epoch == 2 })
		sc.wait(5 * time.Second)
		sc.routes.cut(renewals)
		sc.routes.mend(news)
		sc.expect("the standby knew of its promotion", func() bool { return knownIn(sc.standby).Epoch == 2 })
		sc.mustNotServe(old)
		sc.serve(sc.write())
		sc.reconnect()
	})
}
