package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a stream that is flowing gains a span, and its home is lost just after.

// listIn opens a list in a span.
func (sc *scene) listIn(s fleet.Span) *fleetcheck.List {
	for {
		if l := sc.chronicle.NewList(s.Table); l.In(s) {
			return l
		}
	}
}

// loseHomeAfterBoth has one shopper write to a newcomer and then to a span that was
// in its stream before, and fails their home over. Neither write may need the standby.
func (sc *scene) loseHomeAfterBoth(newcomer fleet.Span) {
	i := slices.IndexFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool {
		return s.ID != newcomer.ID && s.Table == plainTable.Name && s.Epoch == 1 && s.Standby != nil && s.Standby.Stream == newcomer.Standby.Stream
	})
	sc.must(i >= 0, "the newcomer has its stream to itself")
	home := sc.site(newcomer.Home.Cell)
	shopper := sc.shoppers.newShopper(home) // Another cell may be kept from hearing of the newcomer, and has no route to it.
	for _, s := range []fleet.Span{newcomer, sc.chronicle.Map.Spans[i]} {
		answer := sc.answerTo(shopper.write(sc.listIn(s), false))
		sc.must(answer.Code == kv.OK, "a write ended in %v", answer.Code)
	}
	sc.wait(400 * ms)
	sc.routes.heal()
	sc.isolate(home)
	sc.wait(time.Second)
	sc.failOver(home, anyLoss)
}

// deafen keeps all news of the map from a cell, and lets its streams flow.
func (sc *scene) deafen(s *site) {
	sc.routes.cut(sc.routes.linking([]*site{sc.directory}, []*site{s})) // For an answer that is on its way.
	sc.routes.detained = func(p *rangeCall) bool {
		return p.cmd.Ops[0].Kind == kv.Call && p.cmd.Table == cell.GroupTable && (p.site == s) != (p.to == s)
	}
}

func (sc *scene) moveOut() {
	sc.part(sc.standby, sc.third) // Or the drained cell would soon stand by for nothing.
	sc.drain(sc.home)
	sc.expect("the directory had moved the span", func() bool { return sc.decided().Epoch == 2 })
}

func TestStoryAStreamWaitsForASpanThatHasMovedIntoIt(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.moveOut()
		moved := sc.decided()
		sc.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == moved.Standby.Table } // It cannot be made a follower.
		sc.expect("the span had moved", func() bool { return sc.span().Epoch == 2 })
		sc.loseHomeAfterBoth(moved)
	})
}

func TestStoryAStreamWaitsForAMoveThatItHasNotHeardOf(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.moveOut()
		moved := sc.decided()
		sc.deafen(sc.site(moved.Standby.Cell))
		sc.expect("the span had moved", func() bool { return sc.span().Epoch == 2 })
		sc.loseHomeAfterBoth(moved)
	})
}

// A new table joins a stream by a backfill. Until the stream has heard of it, it has no standby that could be promoted
// without its writes. Afterwards a failover keeps a prefix of both tables.
func TestStoryANewTableHasNoStandbyUntilItsStreamHasHeardOfIt(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		stream := sc.span().Standby.Stream
		find := func(match func(fleet.Span) bool) int {
			return slices.IndexFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Table == "late" && match(s) })
		}
		inStream := func(s fleet.Span) bool { return s.Standby != nil && s.Standby.Stream == stream }
		sc.deafen(sc.standby)
		sc.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: "late", Replicas: 3, Regions: sc.regionsOf(sc.home, sc.standby)})
		sc.expect("the table was laid out", func() bool { return find(func(fleet.Span) bool { return true }) >= 0 })
		joined := sc.until(5*time.Second, func() bool { return find(inStream) >= 0 })
		sc.must(!joined, "the table has a standby in a stream that has not heard of it")

		sc.routes.heal()
		sc.expect("the table had joined the stream", func() bool { return find(inStream) >= 0 })
		sc.deafen(sc.standby)
		sc.loseHomeAfterBoth(sc.chronicle.Map.Spans[find(inStream)])
	})
}

// A backfill copies what a span held when it was first followed. That may be later than its stream has come, and with no
// write since then, no entry says so.
func TestStoryABackfillBringsNoWriteThatItsStreamHasYetToReach(t *testing.T) {
	settings := plainFleet()
	settings.cells = 2
	tellOfFleet(t, settings, func(sc *scene) {
		late := func() (s fleet.Span) {
			isLate := func(s fleet.Span) bool { return s.Table == "late" && s.Home.Cell == sc.home.name }
			if i := slices.IndexFunc(sc.chronicle.Map.Spans, isLate); i >= 0 {
				s = sc.chronicle.Map.Spans[i]
			}
			return s
		}
		sc.shoppers.running = false
		cut := sc.isolate(sc.standby)
		sc.wait(5 * time.Second) // No backfill begins into a silent cell.
		sc.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: "late", Replicas: 3})
		sc.expect("the table was laid out", func() bool { return late().ID != 0 })
		shopper, second := sc.shoppers.newShopper(sc.home), sc.listIn(late())
		sc.serve(shopper.write(sc.list, false))
		sc.serve(shopper.write(second, false))
		sc.must(late().Incoming == nil, "the new table had a follower before its write")

		stalled := sc.span().Home.Table
		sc.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == stalled && pullIn(&p.cmd) != nil }
		sc.routes.mend(cut)
		sc.expect("a backfill began", func() bool { return late().Incoming != nil })
		sc.until(10*time.Second, func() bool { return late().Standby != nil })
		sc.isolate(sc.home)
		sc.wait(time.Second)
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.home))
		sc.must(err == nil, "the failover ended in %v", err)
		sc.routes.detained = nil
	})
}

func (g *globe) regionsOf(sites ...*site) (regions []string) {
	for _, s := range sites {
		c, _ := g.chronicle.Map.Cell(s.name)
		regions = append(regions, c.Region)
	}
	return regions
}

func TestStoryAStreamWaitsForALostCopyThatMayBeTheStandby(t *testing.T) {
	tellOfFleet(t, withShortBacklog(), func(sc *scene) {
		sc.shoppers.running = false // No other backlog must overflow.
		sc.drain(sc.standby)
		sc.expect("a seed began", func() bool { return sc.span().Incoming != nil })
		incoming := *sc.span().Incoming
		sc.expect("the copy's cell knew", func() bool { return sc.third.rangeAt(incoming.Table, sc.list.Position) != nil })
		sc.hideReplacement()
		sc.expect("the directory had made it the standby", func() bool { return sc.decided().Standby.Copy == incoming.Copy })
		sc.must(sc.span().Incoming != nil, "a cell has heard the outcome")

		stream := sc.routes.between(sc.home, sc.third)
		stream.rate = 1
		for range 40 {
			sc.serve(sc.write())
		}
		stream.rate = 0
		sc.wait(time.Second)
		sc.loseHomeAfterBoth(sc.decided())
	})
}

func TestStoryASpanIsNotMovedWhereItCouldNotOpen(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		i := slices.IndexFunc(sc.chronicle.Map.Spans, func(s fleet.Span) bool {
			return s.Home.Cell == sc.standby.name && s.Standby.Cell == sc.home.name
		})
		dark := sc.chronicle.Map.Spans[i].Home.Table // The span would share its stream.
		sc.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == dark }
		sc.wait(5 * time.Second)
		sc.drain(sc.home)
		for range 10 {
			sc.wait(time.Second)
			sc.serve(sc.write())
		}
	})
}
