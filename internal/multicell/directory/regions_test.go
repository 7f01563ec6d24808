package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// checkRegions fails if a span's copies in two regions have become copies in one, although a cell elsewhere could hold one.
func (w *world) checkRegions(before, after *fleet.Map) {
	region := func(c fleet.Copy) string { holder, _ := after.Cell(c.Cell); return holder.Region }
	for _, s := range after.Spans {
		old, _ := before.SpanAt(s.Table, s.First)
		table, _ := after.Table(s.Table)
		if old.Standby == nil || s.Standby == nil || region(old.Home) == region(old.Standby.Copy) || region(s.Home) != region(s.Standby.Copy) {
			continue
		}
		mayHold := func(c fleet.Cell) bool {
			return c.Region != region(s.Home) && c.Duty != fleet.Failed && c.Admitted() && suits(table, c.Region, w.cell(c.Name).nodes)
		}
		if gaveUp, _ := after.Cell(old.Standby.Cell); gaveUp.Duty != fleet.Failed && table.Revision == 0 && slices.ContainsFunc(after.Cells, mayHold) {
			w.failf("a span is left in one region: %+v, which was %+v", describeSpan(s), describeSpan(old))
		}
	}
}

func (w *world) fleetOf(names ...string) {
	for _, name := range names {
		w.addCell(name, 6)
	}
	w.mustSettle(time.Minute)
}

func TestNoDrainLeavesASpanInOneRegion(t *testing.T) {
	for name, c := range map[string]struct{ cells, drained []string }{
		"a standby's cell and its home": {[]string{"east-1", "east-2", "north-1", "west-1"}, []string{"north-1", "east-1"}},
		"the only other region":         {[]string{"east-1", "east-2", "west-1"}, []string{"west-1"}},
		"both other regions":            {[]string{"east-1", "east-2", "north-1", "west-1"}, []string{"north-1", "west-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			eachBackfill(t, 2, func(t *testing.T, w *world) {
				w.fleetOf(c.cells...)
				for _, drained := range c.drained {
					w.mustAsk(MethodDrain, adminapi.CellRequest{Cell: drained})
				}
				w.mustSettle(10 * time.Minute)
				for _, drained := range c.drained {
					if p, err := perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: drained}); err != nil || !p.Done() || p.Homes > 0 {
						t.Errorf("the drain of %s gives %+v, %v", drained, p, err)
					}
				}
			})
		})
	}
}

func TestTheCopyOfAForgottenMoveDoesNotReplaceAStandbyInAnotherRegion(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.fleetOf("east-1", "east-2", "west-1")
	w.mustAsk(MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	w.mustSettle(10 * time.Minute)
	before := w.rows
	w.mustAsk(MethodDrain, adminapi.CellRequest{Cell: "east-1"})
	movesToNeighbor := func(s fleet.Span) bool {
		return s.Home.Cell == "east-1" && s.Incoming != nil && s.Incoming.Cell == "east-2"
	}
	if !w.until(time.Minute, func() bool { return slices.ContainsFunc(w.cell("east-1").homes, movesToNeighbor) }) {
		t.Fatal("no span began to move")
	}
	w.restore(before)
	w.mustSettle(10 * time.Minute)
}

func TestAnInventoryIsDurableThoughARegionIsOutOfService(t *testing.T) {
	for name, c := range map[string]struct {
		drained []string
		failed  string
		forget  bool
	}{
		"drained": {drained: []string{"north-1"}}, "two drained": {drained: []string{"north-1", "west-1"}},
		"failed over": {failed: "north-1"}, "forgotten": {failed: "north-1", forget: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 1)
			for _, drained := range c.drained {
				w.mustAsk(MethodDrain, adminapi.CellRequest{Cell: drained})
			}
			if c.failed != "" {
				w.cell(c.failed).down = true
				w.mustAsk(MethodFailover, adminapi.FailoverRequest{Cell: c.failed, MaxLoss: time.Hour})
			}
			if w.run(20 * time.Second); c.forget {
				w.mustAsk(MethodForget, adminapi.ForgetRequest{Cell: c.failed, All: true})
			}
			w.mustAsk(MethodCreateInventory, adminapi.InventorySpec{Name: "shop", ChooseWait: true})
			if layout, exists := w.stored.InventoryLayout("shop"); !exists || layout.Durable == c.forget {
				t.Errorf("the inventory is %+v", layout)
			}
		})
	}
}
