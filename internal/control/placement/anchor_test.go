package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func wantLeaders(t *testing.T, planner *placement.Planner, at time.Duration, v placement.View, want ...cell.NodeID) {
	t.Helper()
	if _, leaders := handOver(planner, time.Time{}.Add(at), v); !slices.Equal(leaders, want) {
		t.Fatalf("at %v the leaders are %v, and not %v", at, leaders, want)
	}
}

func newPlanner() *placement.Planner { return placement.NewPlanner(placement.Policy{}) }

func makeReceiver(r *placement.Range) { r.Bounds.Table, r.LoadMiddle = fleet.StreamTable, 0 }

func TestAHotTagStaysAndItsNeighborsLeave(t *testing.T) {
	v := ledByOne(120_000, 45_000, 45_000, 9000)
	v.Ranges[0].LoadMiddle = 0
	wantLeaders(t, newPlanner(), 0, v, 1, 2, 3, 2)
}

func TestAHotTagLeavesASickNode(t *testing.T) {
	v := ledByOne(120_000)
	v.Ranges[0].LoadMiddle, v.Nodes[0].Sick = 0, true
	wantLeaders(t, newPlanner(), 0, v, 2)
}

func TestTheLeaderOfAHotTagIsHandedNothingThoughItIsTheLeastBusy(t *testing.T) {
	v := ledByOne(40_000, 45_000, 45_000, 20_000, 45_000, 45_000)
	for i, leader := range []cell.NodeID{1, 2, 2, 2, 3, 3} {
		v.Ranges[i].Leader = leader
	}
	v.Ranges[0].LoadMiddle = 0
	wantLeaders(t, newPlanner(), 0, v, 1, 2, 2, 2, 3, 3)
}

func TestABusyLeaderIsRelievedThoughAHotTagIsBusier(t *testing.T) {
	v := ledByOne(150_000, 45_000, 45_000)
	v.Ranges[0].LoadMiddle, v.Ranges[1].Leader, v.Ranges[2].Leader = 0, 2, 2
	wantLeaders(t, newPlanner(), 0, v, 1, 3, 2)
}

func TestTheSidesOfASplitAreEstimatedByWhereItsTopTagIs(t *testing.T) {
	v, planner := ledByOne(200_000), newPlanner()
	planner.Grant(3, 9)
	whole := v.Ranges[0].Bounds
	tag := whole.Last / 10
	v.Ranges[0].TopTag, v.Ranges[0].LoadMiddle = cell.TagShare{Position: tag, Percent: 60}, tag+1
	orders := planner.Plan(time.Time{}, v).Orders
	if len(orders) != 1 || orders[0].Split == nil || orders[0].Split.At != tag+1 {
		t.Fatalf("want a split just after the tag, got %+v", orders)
	}
	left, right := whole.SplitAt(tag + 1)
	v.Ranges = nil
	for i, bounds := range []keyspace.Bounds{left, right} {
		r := cell.NewRange(cell.RangeID(2+i), bounds, []cell.NodeID{1, 2, 3})
		r.Generation++
		v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: 1})
	}
	wantLeaders(t, planner, time.Second, v, 1, 2)
}

func TestNewNodesWaitForARangeThatOneTagKeepsBusy(t *testing.T) {
	for _, load := range []int{1000, 120_000} {
		v := ledByOne(load)
		v.Nodes, v.Ranges[0].LoadMiddle = viewOf([]int{0, 1, 2, 0, 1, 2}).Nodes, 0
		if plan := newPlanner().Plan(time.Time{}, v); (plan.NeedsIDs || len(plan.Orders) > 0) != (load == 1000) {
			t.Errorf("at a load of %d, the plan is %+v", load, plan)
		}
	}
}

func TestLeadersAreEvenedOutByWhatTheyAreOffered(t *testing.T) {
	v := ledByOne(40_000, 20_000, 20_000, 25_000)
	v.Ranges[2].Leader, v.Ranges[3].Leader = 2, 3
	v.Nodes[1].Refused = 20_000
	wantLeaders(t, newPlanner(), 0, v, 1, 3, 2, 3)
}

func TestAReceiverStaysAndItsNeighborsLeave(t *testing.T) {
	v := ledByOne(20_000, 20_000, 24_000)
	makeReceiver(&v.Ranges[2])
	wantLeaders(t, newPlanner(), 0, v, 2, 3, 1)
}

func TestQuietLeadersGatherWhereAReceiverRuns(t *testing.T) {
	v := ledByOne(100, 100, 10)
	makeReceiver(&v.Ranges[2])
	v.Ranges[2].Leader = 3
	wantLeaders(t, newPlanner(), 0, v, 3, 3, 3)
}

// twoCopysets returns six nodes on five machines. The first and the fourth share one, and each leads a range.
func twoCopysets(load int) placement.View {
	v := ledByOne(load, load)
	v.Nodes = viewOf([]int{0, 1, 2, 0, 1, 2}).Nodes
	for i, addr := range []string{"a:1", "b:1", "c:1", "a:2", "e:1", "f:1"} {
		v.Nodes[i].Addr = addr
	}
	v.Ranges[1].Range, v.Ranges[1].Leader = cell.NewRange(3, v.Ranges[1].Bounds, []cell.NodeID{4, 5, 6}), 4
	return v
}

func TestBusyReceiversAndQuietLeadersAreSpreadOverMachines(t *testing.T) {
	receivers := twoCopysets(30_000)
	makeReceiver(&receivers.Ranges[0])
	makeReceiver(&receivers.Ranges[1])
	for _, v := range []placement.View{receivers, twoCopysets(0)} {
		planner := newPlanner()
		for i := range 3 {
			wantLeaders(t, planner, time.Duration(i)*time.Minute, v, 2, 4)
		}
	}
}
