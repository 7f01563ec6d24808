package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/cell/celltest"
)

// busyWorld returns a cell of some nodes that has had a load for a while.
func busyWorld(t *testing.T, nodes, load int) *world {
	w := settledWorld(t, nodes, 3, placement.Policy{SplitSize: 1 << 30})
	for _, r := range w.model.Ranges {
		if r.ID != cell.GroupRange {
			r.Load = load / (len(w.model.Ranges) - 1)
		}
	}
	w.run(30 * time.Second)
	return w
}

// grow adds nodes at some interval.
func (w *world) grow(from, to int, interval time.Duration) {
	for i := from; i < to; i++ {
		w.must(w.join(fmt.Sprint("rack", i%3), cell.PoolCheckout))
		w.run(interval)
	}
}

// settledLayout counts the ranges and the copysets of the table, and returns the most load that any node holds replicas of.
func (w *world) settledLayout() (ranges, copysets, most int) {
	w.run(5 * time.Minute)
	sets, held := map[string]bool{}, map[cell.NodeID]int{}
	for _, r := range w.model.Ranges {
		if r.ID != cell.GroupRange {
			ranges++
			sets[fmt.Sprint(votingNodes(r.Range))] = true
			for _, id := range votingNodes(r.Range) {
				held[id] += r.Load
				most = max(most, held[id])
			}
		}
	}
	return ranges, len(sets), most
}

func TestABusyCellThatGrowsEndsInTheLayoutOfAFreshOne(t *testing.T) {
	for _, c := range []struct {
		from, to, load int
		interval       time.Duration
		spareRanges    int // Ranges never merge, so some shares can be reached only with more pieces.
	}{
		{3, 6, 480_000, 0, 0}, {3, 6, 480_000, 20 * time.Second, 0}, {3, 9, 720_000, 0, 0},
		{6, 9, 720_000, time.Second, 3}, {9, 30, 1_800_000, 0, 2},
	} {
		freshRanges, freshSets, freshMost := busyWorld(t, c.to, c.load).settledLayout()
		w := busyWorld(t, c.from, c.load)
		w.grow(c.from, c.to, c.interval)
		ranges, sets, most := w.settledLayout()
		if ranges > freshRanges+c.spareRanges || sets > freshSets || most > freshMost*9/8 {
			t.Errorf("%+v: the grown cell has %d ranges in %d copysets and a load of %d on a node, and a fresh one %d in %d and %d",
				c, ranges, sets, most, freshRanges, freshSets, freshMost)
		}
	}
}

func TestABusyCellUsesNewNodesThatMakeNoWholeCopyset(t *testing.T) {
	const load = 480_000
	for _, nodes := range []int{4, 7} {
		w := busyWorld(t, 3, load)
		w.grow(3, nodes, 0)
		w.settledLayout()
		for id := range cell.NodeID(nodes) {
			if !slices.ContainsFunc(w.model.Ranges, func(r *celltest.Range) bool { return r.Load > 0 && slices.Contains(votingNodes(r.Range), id+1) }) {
				t.Errorf("node %d of %d holds nothing of the table", id+1, nodes)
			}
		}
	}
}
