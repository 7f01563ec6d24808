package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs a cell's disks are copied, and often the directory's too. The fleet then makes decisions that some cell
// misses. The copies are put back behind a partition, beside whoever is still out of date. Nobody vouches for a cell, so the
// orderLog must see no answer from an old home, and none that lacks an order.

const quickRestoreSeeds = 8

func TestRestoreSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runRestore, seedsToRun(quickRestoreSeeds), 0, nil)
}

func runRestore(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := plainFleet()
	settings.cells = pick(w.dice, 3, 3, 4)
	settings.farDelay = pick(w.dice, 2*ms, 40*ms)
	return playFleet(w, settings, func(g *globe) {
		victim := pick(g.dice, g.cells...)
		stale := pick(g.dice, g.cellsBesides(victim)...)
		informed := slices.DeleteFunc(g.cellsBesides(victim), func(s *site) bool { return s == stale })
		orders := newOrderLog(g, victim)
		orders.keepBusy(pick(g.dice, 50*ms, 300*ms))

		returnFailed := func() {}
		if g.chance(0.4) {
			returnFailed = g.failOverForAWhile(informed[0])
		}
		g.wait(g.between(0, 2*time.Second))
		restored := []*site{victim}
		if g.chance(0.6) {
			restored = append(restored, g.directory)
		}
		var goBack []func()
		for _, s := range restored {
			goBack = append(goBack, s.prepareRestore())
		}
		orders.watchPresentHomes()

		g.cutOff(stale)
		returnFailed()
		g.failOverAndWait(stale)
		switch g.IntN(3) {
		case 0:
			g.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: victim.name})
			g.wait(g.between(0, 10*time.Second))
		case 1:
			g.failOverAndWait(victim)
		}

		// The stale cell is reconnected to those that go back. Most often, the others are then out of their reach.
		g.routes.drop(g.routes.all)
		g.routes.heal()
		for _, s := range informed {
			if g.chance(0.8) {
				g.routes.cut(g.routes.bothWays(s, victim, stale, g.directory))
			}
		}
		if !slices.Contains(restored, g.directory) {
			g.routes.cut(g.routes.bothWays(g.directory, victim, stale))
		}
		for _, restore := range goBack {
			restore()
		}
		g.wait(15 * time.Second)
		orders.mustServeOutsideVictim()
		orders.check()
	})
}

// failOverAndWait fails a cell over, unless that is refused, and leaves some time for its standbys to be replaced.
// It accepts an unknown loss only from standbys that have started cold.
func (g *globe) failOverAndWait(s *site) {
	req := adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true}
	if _, err := g.operator.awaitFailover(req); refusalCode(err) == adminapi.CodeUnknownLoss {
		req.AcceptUnknown, req.DryRun = true, true
		plan, err := ask[adminapi.Failover](g.directory, directory.MethodFailover, req)
		otherwiseUnknown := func(st adminapi.StreamStatus) bool { return st.Loss == nil && (st.Damaged || !st.Unverified) }
		if req.DryRun = false; err == nil && !slices.ContainsFunc(plan.Streams, otherwiseUnknown) {
			g.operator.awaitFailover(req)
		}
	}
	g.until(g.between(time.Second, 20*time.Second), func() bool {
		return !slices.ContainsFunc(g.chronicle.Map.Spans, func(span fleet.Span) bool { return span.Standby == nil || span.Standby.Cell == s.name })
	})
	g.wait(g.between(0, 3*time.Second))
}

// failOverForAWhile stops a cell and fails it over. It returns the function that brings it back.
func (g *globe) failOverForAWhile(s *site) (bringBack func()) {
	s.each((*machine).cutPower)
	g.failOverAndWait(s)
	return func() {
		s.each((*machine).start)
		g.insist(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
	}
}
