package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// checkShards fails unless each shard enters the layout with its span's loss so far, and keeps just that. After a restart, the
// directory may not know that the shard is new, and excuses less.
func (w *world) checkShards(before, after *fleet.Map) {
	inherited := map[string]fleet.Epoch{}
	for _, s := range before.Shards() {
		inherited[s.Name()] = s.Inherited
	}
	for _, s := range after.Shards() {
		switch was, known := inherited[s.Name()]; {
		case w.restored:
		case known && s.Inherited != was:
			w.failf("shard %s began with the loss epoch %d, and is now excused up to %d", s.Name(), was, s.Inherited)
		case !known && s.Inherited != s.Span.LossEpoch && w.boot == 1:
			w.failf("shard %s begins with the loss epoch %d, and is excused up to %d", s.Name(), s.Span.LossEpoch, s.Inherited)
		}
	}
}

func (w *world) shardsOf(cellName string) []fleet.PlacedShard {
	return slices.DeleteFunc(w.stored.Shards(), func(s fleet.PlacedShard) bool { return s.Cell != cellName })
}

// createShop makes an inventory with so many shards that every cell is home to some of a newcomer's.
func (w *world) createShop(restored inventory.CellList) {
	w.mustAsk(MethodCreateInventory, adminapi.InventorySpec{Name: "shop", Shards: 8, RestoredCells: restored})
	w.mustSettle(10 * time.Minute)
}

func (w *world) failOverDead(cellName string) {
	w.cell(cellName).down = true
	w.mustAsk(MethodFailover, adminapi.FailoverRequest{Cell: cellName, MaxLoss: time.Hour, AcceptUnknown: true, OthersStopped: true})
}

// mustHaveLostShards fails unless a cell gets its shards, some in spans that were failed over, which are all excused or all not.
func (w *world) mustHaveLostShards(cellName string, excused bool) {
	w.until(time.Minute, func() bool { c, known := w.stored.Cell(cellName); return known && !c.Newcomer })
	lost := slices.DeleteFunc(w.shardsOf(cellName), func(s fleet.PlacedShard) bool { return s.Span.LossEpoch == 0 })
	if len(lost) == 0 {
		w.failf("no shard of %s is in a span that was failed over", cellName)
	}
	for _, s := range lost {
		if old, left := s.DroppedSince(0); (old == nil && left == fleet.LeftWhole) != excused {
			w.failf("shard %s is excused up to %d, and its span's loss epoch is %d", s.Name(), s.Inherited, s.Span.LossEpoch)
		}
	}
}

func TestARestoredShardInheritsNoLossWhenItsCellIsAdded(t *testing.T) {
	w := settledWorld(t, 1)
	w.createShop("south-1")
	w.failOverDead("east-1")
	w.addCell("south-1", 6)
	w.mustHaveLostShards("south-1", false)
}

func TestANewShardInheritsAFailoverFromWhileItsCellWasJoining(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"plainly": func(*world) {}, "under a new leader": (*world).elect,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1, t.Errorf)
			defer w.scheduler.Close()
			w.fleetOf("east-1", "west-1")
			w.createShop("")
			w.cell("east-1").down = true
			w.addCell("north-1", 6)
			w.run(10 * time.Second)
			meanwhile(w)
			w.run(10 * time.Second)
			w.failOverDead("east-1")
			w.mustAsk(MethodFailover, adminapi.FailoverRequest{Cell: "east-1", Stopped: true})
			w.mustHaveLostShards("north-1", true)
		})
	}
}

func TestNoShardBeginsInADeadCell(t *testing.T) {
	for name, before := range map[string]func(*world){
		"plainly": func(*world) {}, "after a restart of the directory": func(w *world) { w.restart(); w.run(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 1)
			w.createShop("")
			w.cell("north-1").down = true
			before(w)
			w.addCell("east-2", 6)
			w.run(25 * time.Second)
			o, _ := perform[Overview](w, MethodOverview, nil)
			explained := slices.ContainsFunc(o.Problems, func(p adminapi.Problem) bool { return p.Code == CodeJoining || p.Code == CodeUnconfirmed })
			if shards := w.shardsOf("east-2"); len(shards) > 0 || !explained {
				t.Errorf("the new cell has %d shards, and the problems are %v", len(shards), o.Problems)
			}
			w.failOverDead("north-1")
			w.mustHaveLostShards("east-2", true)
		})
	}
}

// The dead cell may have been alone in knowing that the shards had begun, and may have their orders.
func TestARestoredDirectoryExcusesNoLossOfACellThatItHasNotHeard(t *testing.T) {
	w := settledWorld(t, 1)
	w.createShop("")
	w.cell("north-1").down = true
	w.addCell("east-2", 6)
	w.run(25 * time.Second)
	w.restore(w.rows)
	w.run(10 * time.Second)
	w.failOverDead("north-1")
	w.mustHaveLostShards("east-2", false)
}
