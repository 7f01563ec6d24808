package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func leaves(node cell.NodeID) func(cell.Order) bool {
	return func(o cell.Order) bool { return len(o.Voters) > 0 && !slices.Contains(o.Voters, node) }
}

func TestAFullNodeGetsTimeToFreeSpaceIfAMoveWouldEvenNothingOut(t *testing.T) {
	for _, policy := range []placement.Policy{{}, {RangesPerNode: 2}} {
		v := viewOf([]int{0, 1, 2, 2})
		v.Nodes[2].DiskFull = true
		v.Ranges = []placement.Range{{Range: cell.NewRange(2, keyspace.Whole(1), []cell.NodeID{1, 2, 3}), Leader: 1}}
		planner, now := placement.NewPlanner(policy), time.Time{}
		if orders := planner.Plan(now, v).Orders; slices.ContainsFunc(orders, leaves(3)) {
			t.Errorf("with %d ranges for each node, the first orders are %+v", policy.RangesPerNode, orders)
		}
		if orders := planner.Plan(now.Add(time.Minute), v).Orders; !slices.ContainsFunc(orders, leaves(3)) {
			t.Errorf("with %d ranges for each node, the orders after a minute are %+v", policy.RangesPerNode, orders)
		}
	}
}

// A table may have only one range, and then no move evens it out.
func TestARangeThatRefusesWritesLeavesAFullNodeAtOnce(t *testing.T) {
	v := viewOf([]int{0, 1, 2, 2})
	v.Nodes[1].DiskFull, v.Nodes[2].DiskFull = true, true
	v.Ranges = []placement.Range{{Range: cell.NewRange(2, keyspace.Whole(1), []cell.NodeID{1, 2, 3}), Leader: 1}}
	if orders := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v).Orders; !slices.ContainsFunc(orders, leaves(3)) {
		t.Errorf("the first orders are %+v", orders)
	}
}

func TestARangeThatFitsNowhereIsSplitToLeaveANodeThatKeepsRestarting(t *testing.T) {
	v := viewOf([]int{0, 1, 2, 2})
	v.Nodes[2].Health, v.Nodes[2].Restarting, v.Nodes[2].Failing = placement.Recovering, true, true
	v.Nodes[3].Room = 4 << 30
	v.Ranges = []placement.Range{{Range: cell.NewRange(2, keyspace.Whole(1), []cell.NodeID{1, 2, 3}), Leader: 1, Age: time.Hour, Bytes: 8 << 30}}
	if plan := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v); !plan.NeedsIDs {
		t.Errorf("no split is wanted: %+v", plan)
	}
}
