package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs backfills have a small budget, so each takes many pages and many seconds. Their rows are overwritten
// and deleted meanwhile, and faults strike both of their ends. In most runs one end also goes back to older disks. The end
// of a run compares each standby with its home, row by row.

const quickBackfillSeeds = 6

func TestBackfillSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runBackfills, seedsToRun(quickBackfillSeeds), 0, nil)
}

func slowBackfills() fleetSettings {
	settings := plainFleet()
	settings.cell.limits.backfillRate = 24 << 10
	return settings
}

func runBackfills(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := slowBackfills()
	settings.farDelay = pick(w.dice, 2*ms, 40*ms, 100*ms)
	settings.cell.limits.streamMemory = pick(w.dice, 0, 32<<10)
	return playFleet(w, settings, func(g *globe) {
		lost := pick(g.dice, g.cells...)
		ends := g.cellsBesides(lost)
		orders := newOrderLog(g, pick(g.dice, ends...))
		orders.storeCatalog()
		orders.keepBusy(200 * ms)
		orders.keepChangingCatalog()
		g.insist(directory.MethodDrain, adminapi.CellRequest{Cell: lost.name})
		g.must(g.until(fleetPatience, func() bool { return len(g.backfillsBetween(ends)) > 0 }), "no backfill began")

		g.routes.unruliness = pick(g.dice, 0, 0.02)
		others := &fate{globe: g, longest: 4 * time.Second, troubled: map[*site]bool{}}
		others.often(time.Second, func() {
			blows := []blow{(*fate).splitBackfill, (*fate).splitBackfill, (*fate).killLeader, (*fate).cutPair, (*fate).slow, (*fate).pauseAll}
			if g.chance(0.6) {
				pick(g.dice, blows...)(others, pick(g.dice, ends...))
			}
		})
		g.wait(g.between(0, 5*time.Second))
		if victim := orders.victim; g.chance(0.7) && g.until(fleetPatience, func() bool { return !others.troubled[victim] }) {
			others.troubled[victim] = true
			g.until(fleetPatience, victim.sound)
			if g.chance(0.5) { // Only pages then show what the victim is about to lose, so no stream notices the restore.
				g.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil && pullIn(&p.cmd).Page == nil }
				g.wait(time.Second)
			}
			goBack := victim.prepareRestore()
			g.wait(g.between(0, pick(g.dice, 300*ms, 4*time.Second)))
			goBack()
			g.routes.detained = nil
		}
		g.wait(8 * time.Second)
		others.over = true
		orders.check()
	})
}

// backfillsBetween returns the spans that are being backfilled from one of some cells to another.
func (g *globe) backfillsBetween(ends []*site) []fleet.Span {
	return slices.DeleteFunc(slices.Clone(fleet.OfUsers(g.chronicle.Map.Spans)), func(s fleet.Span) bool {
		return s.Incoming == nil || !slices.Contains(ends, g.site(s.Home.Cell)) || !slices.Contains(ends, g.site(s.Incoming.Cell))
	})
}

// splitBackfill splits a range at either end of some backfill.
func (f *fate) splitBackfill(*site) {
	if spans := f.backfillsBetween(f.survivors()); len(spans) > 0 {
		s := pick(f.dice, spans...)
		end := pick(f.dice, s.Home, s.Incoming.Copy)
		if h := f.site(end.Cell).rangeAt(end.Table, s.First+keyspace.Position(f.Uint64N(uint64(s.Last-s.First)))); h != nil {
			newMeddler(f.site(end.Cell)).split(h, h.Bounds.Middle())
		}
	}
}

// The catalog is rows that an orderLog does not track.
const catalogRows = 900

func (l *orderLog) changeCatalog(kind kv.OpKind, row int) {
	op := kv.Op{Kind: kind, Key: fmt.Append(nil, "catalog-", row)}
	if kind == kv.Put {
		op.Value, op.TTL = fmt.Appendf(nil, "%400d", l.Uint64()), pick(l.dice, 0, 0, time.Hour)
	}
	l.send(l.spanOf(op.Key).Home, kv.Command{Ops: []kv.Op{op}}, func(kv.Result) {})
}

func (l *orderLog) storeCatalog() {
	for row := range catalogRows {
		if l.changeCatalog(kv.Put, row); row%50 == 0 {
			l.wait(50 * ms)
		}
	}
	l.wait(time.Second)
}

func (l *orderLog) keepChangingCatalog() {
	l.every(40*ms, func() bool {
		if !l.quiet {
			l.changeCatalog(pick(l.dice, kv.Put, kv.Put, kv.Delete), l.IntN(catalogRows))
		}
		return !l.quiet
	})
}

// The pause is three times as long as the silence after which the directory gives up other incoming copies.
func TestStoryABackfillGoesOnFromWhereItWasInterrupted(t *testing.T) {
	for name, interrupt := range map[string]func(home, standby *site){
		"the standby is paused":   func(_, standby *site) { standby.each((*machine).pause) },
		"the standby loses power": func(_, standby *site) { standby.each((*machine).cutPower) },
		"the home loses power":    func(home, _ *site) { home.each((*machine).cutPower) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleet(t, slowBackfills(), func(sc *scene) {
				sc.shoppers.running = false
				newOrderLog(sc.globe, nil).storeCatalog()
				sc.home.destroy()
				sc.failOver(sc.home, anyLoss)
				sc.expect("a backfill had begun", func() bool { return sc.span().Incoming != nil })
				incoming := *sc.span().Incoming
				var before fleet.MemberReport
				for before.Backfilled < 0.4 {
					sc.wait(200 * ms)
					before = sc.reportOf(incoming)
				}
				sc.must(before.Backfilled < 1 && before.TimeLeft > 0, "the scene is not set: the backfill is at %s", before.BackfillProgress())

				interrupt(sc.standby, sc.third)
				sc.wait(3 * fleetPace.Silence)
				sc.routes.detained = func(p *rangeCall) bool {
					pull := pullIn(&p.cmd)
					again := pull != nil && pull.Follower == incoming.Table && pull.Page != nil && pull.Page.Start.Reached == sc.span().First
					sc.must(!again, "the backfill asked for its first page again")
					return false
				}
				sc.standby.calm()
				sc.third.calm()
				sc.expect("the span had a standby", func() bool { return sc.span().Standby != nil })
				sc.must(sc.span().Standby.Copy == incoming.Copy, "the backfill was given up, and begun again")
			})
		})
	}
}

// Pages leave out the rows that the stream is to carry. No stream or mark hears of these, so nothing notices the restore.
func TestStoryABackfillKeepsNoPageFromAHistoryThatItsHomeLoses(t *testing.T) {
	tellOfFleet(t, slowBackfills(), func(sc *scene) {
		sc.shoppers.running = false
		catalog := newOrderLog(sc.globe, sc.home)
		catalog.storeCatalog()
		sc.drain(sc.standby)
		sc.expect("a backfill had begun", func() bool { return sc.span().Incoming != nil })
		incoming := *sc.span().Incoming
		for sc.reportOf(incoming).Backfilled == 0 {
			sc.wait(100 * ms)
		}
		sc.holdMarksBack()
		sc.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil && pullIn(&p.cmd).Page == nil }
		sc.wait(500 * ms)
		disks := sc.home.backUp()
		sc.must(sc.reportOf(incoming).Backfilled < 0.8, "the scene is not set: the backfill is nearly over")
		for row := range catalogRows {
			if catalog.spanOf(fmt.Append(nil, "catalog-", row)).ID == sc.span().ID {
				catalog.changeCatalog(kv.Put, row)
			}
		}
		sc.wait(2 * time.Second)
		sc.home.restore(disks)
		sc.routes.detained = nil
		sc.home.calm()
		sc.expect("the copy was the standby", func() bool { return sc.span().Standby != nil && sc.span().Standby.Copy == incoming.Copy })
	})
}

// reportOf asks a follower's receiver about it. The report is zero if there is none yet.
func (sc *scene) reportOf(f fleet.Follower) (member fleet.MemberReport) {
	sc.runActor(sc.site(f.Cell), func(t *actor.Task) {
		report, _ := stream.Report(t, f.Cell, f.Stream, 0, stream.Clocks{})
		if i := slices.IndexFunc(report.Members, func(m fleet.MemberReport) bool { return m.Copy == f.Table }); i >= 0 {
			member = report.Members[i]
		}
	})
	return member
}
