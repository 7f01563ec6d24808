package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestALeaderThatRefusesClientsBelowTheSplitLoadIsRelievedUntilTheLoadFalls(t *testing.T) {
	v := viewOf([]int{0, 1, 2})
	for i := range 3 {
		r := cell.NewRange(cell.RangeID(2+i), keyspace.Whole(1).Slice(i, 3), []cell.NodeID{1, 2, 3})
		v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: 1, Age: time.Minute, HasRecentLoad: true})
	}
	planner, now := placement.NewPlanner(placement.Policy{}), time.Time{}
	for _, step := range []struct {
		load, leaders int
		refusing      bool
	}{{6000, 1, false}, {100, 1, true}, {6000, 3, true}, {6000, 3, false}, {1000, 1, false}} {
		v.Nodes[0].Refusing = step.refusing
		for i := range v.Ranges {
			v.Ranges[i].Load, v.Ranges[i].RecentLoad = step.load, step.load
		}
		now = now.Add(time.Minute)
		for _, order := range planner.Plan(now, v).Orders {
			v.Ranges[order.Range-2].Leader = order.Lead
		}
		leaders := map[cell.NodeID]bool{}
		for _, r := range v.Ranges {
			leaders[r.Leader] = true
		}
		if len(leaders) != step.leaders {
			t.Fatalf("after %+v, the leaders are %v", step, leaders)
		}
	}
}

func TestANodeIsRelievedIfItsCopysetsAreTooMuchTogether(t *testing.T) {
	v := viewOf([]int{0, 1, 2, 1, 2})
	for i, voters := range [][]cell.NodeID{{1, 2, 3}, {1, 4, 5}} {
		r := cell.NewRange(cell.RangeID(2+i), keyspace.Whole(1).Slice(i, 2), voters)
		v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: 1, RecentLoad: 40_000, HasRecentLoad: true})
	}
	if orders := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v).Orders; len(orders) != 1 || orders[0].Lead == 0 {
		t.Errorf("want one hand-over, got %+v", orders)
	}
}

func TestRefusalsInOneCopysetRelieveTheBusyLeadersOfTheOthers(t *testing.T) {
	for _, c := range []struct {
		load               int // Of each range of the second copyset.
		refusing, relieved bool
	}{{10_000, false, false}, {10_000, true, true}, {5000, true, false}} {
		v := viewOf([]int{0, 1, 2, 0, 1, 2})
		v.Nodes[0].Refusing = c.refusing
		for i, voters := range [][]cell.NodeID{{1, 2, 3}, {4, 5, 6}, {4, 5, 6}} {
			r := cell.NewRange(cell.RangeID(2+i), keyspace.Whole(1).Slice(i, 3), voters)
			v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: voters[0], RecentLoad: c.load, HasRecentLoad: true})
		}
		orders := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v).Orders
		if relieved := slices.ContainsFunc(orders, func(o cell.Order) bool { return o.Lead > 4 }); relieved != c.relieved {
			t.Errorf("with %+v, the orders are %+v", c, orders)
		}
	}
}

func TestASurgeSplitsNoRangeWithALargeBacklog(t *testing.T) {
	for _, backlog := range []uint64{0, 2 << 30} {
		v, whole := viewOf([]int{0, 1, 2}), keyspace.Whole(1)
		v.Ranges = []placement.Range{{
			Range: cell.NewRange(2, whole, []cell.NodeID{1, 2, 3}), Leader: 1,
			RecentLoad: 100_000, HasRecentLoad: true, LoadMiddle: whole.Middle(), LargeBacklog: backlog,
		}}
		if wantsSplit := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v).NeedsIDs; wantsSplit != (backlog == 0) {
			t.Errorf("with a backlog of %d bytes, a split is wanted: %v", backlog, wantsSplit)
		}
	}
}

func TestABusyCellIsNotEvenWhileALoadIsBeingMeasured(t *testing.T) {
	v := viewOf([]int{0, 1, 2})
	for i := range 2 {
		r := cell.NewRange(cell.RangeID(2+i), keyspace.Whole(1).Slice(i, 2), []cell.NodeID{1, 2, 3})
		v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: 1, Age: time.Minute, HasRecentLoad: true})
	}
	v.Ranges[0].RecentLoad = 40_000
	if !placement.Even(v, placement.Policy{}, placement.Experience{}) {
		t.Fatal("a cell whose leader can carry its load is not even")
	}
	if v.Ranges[1].HasRecentLoad = false; placement.Even(v, placement.Policy{}, placement.Experience{}) {
		t.Error("the cell is even, though its leader may turn out to have too much to do")
	}
}

// ledByOne returns a copyset whose first node leads ranges with these loads.
func ledByOne(loads ...int) placement.View {
	v := viewOf([]int{0, 1, 2})
	for i, load := range loads {
		bounds := keyspace.Whole(1).Slice(i, len(loads))
		v.Ranges = append(v.Ranges, placement.Range{
			Range: cell.NewRange(cell.RangeID(2+i), bounds, []cell.NodeID{1, 2, 3}), Leader: 1,
			Age: time.Minute, Load: load, RecentLoad: load, HasRecentLoad: true, LoadMiddle: bounds.Middle(),
		})
	}
	return v
}

// handOver makes a plan, carries out its hand-overs, and returns it with the leaders that the ranges then have.
func handOver(planner *placement.Planner, now time.Time, v placement.View) (plan placement.Plan, leaders []cell.NodeID) {
	plan = planner.Plan(now, v)
	for _, order := range plan.Orders {
		v.Ranges[order.Range-2].Leader = order.Lead
	}
	for _, r := range v.Ranges {
		leaders = append(leaders, r.Leader)
	}
	return plan, leaders
}

func TestACellIsEvenWhileItsLeadersAreKeptApartForAnEarlierOverload(t *testing.T) {
	v, planner := ledByOne(6000, 6000, 6000), placement.NewPlanner(placement.Policy{})
	v.Nodes[0].Refusing = true
	handOver(planner, time.Time{}, v)
	v.Nodes[0].Refusing = false
	plan, leaders := handOver(planner, time.Time{}.Add(time.Minute), v)
	if len(plan.Orders) > 0 || !placement.Even(v, placement.Policy{}, plan.Experience) {
		t.Errorf("the cell is not even, with the leaders %v and the orders %+v", leaders, plan.Orders)
	}
}

func TestALeaderWithABusyLoopIsRelievedBeforeItRefusesAndStaysSo(t *testing.T) {
	v, planner := ledByOne(6000, 6000, 6000), placement.NewPlanner(placement.Policy{})
	for i, step := range []struct {
		loopCapacity int
		leaders      []cell.NodeID
	}{{0, []cell.NodeID{1, 1, 1}}, {2000, []cell.NodeID{1, 1, 1}}, {28_000, []cell.NodeID{2, 3, 1}}, {0, []cell.NodeID{2, 3, 1}}} {
		v.Nodes[0].LoopCapacity = step.loopCapacity
		if _, leaders := handOver(planner, time.Time{}.Add(time.Duration(i)*time.Minute), v); !slices.Equal(leaders, step.leaders) {
			t.Fatalf("after %+v, the leaders are %v", step, leaders)
		}
	}
}

func TestTheLeaderOfAHotTagLeadsNothingElse(t *testing.T) {
	for _, oneTag := range []bool{false, true} {
		v, planner := ledByOne(30_000, 6000, 6000), placement.NewPlanner(placement.Policy{})
		want := []cell.NodeID{1, 1, 1}
		if oneTag {
			v.Ranges[0].LoadMiddle, want = 0, []cell.NodeID{1, 2, 3}
		}
		for i := range 3 {
			if _, leaders := handOver(planner, time.Time{}.Add(time.Duration(i)*time.Minute), v); !slices.Equal(leaders, want) {
				t.Fatalf("the leaders are %v, and not %v", leaders, want)
			}
		}
	}
}

func TestALeaderKeepsTheRangesWhoseLoadIsNegligible(t *testing.T) {
	_, leaders := handOver(placement.NewPlanner(placement.Policy{}), time.Time{}, ledByOne(30_000, 30_000, 20, 20))
	if want := []cell.NodeID{2, 1, 1, 1}; !slices.Equal(leaders, want) {
		t.Errorf("the leaders are %v, and not %v", leaders, want)
	}
}

func TestANodeThatRefusesClientsIsHandedNoRange(t *testing.T) {
	v := ledByOne(30_000, 30_000)
	v.Nodes[1].Refusing = true
	if _, leaders := handOver(placement.NewPlanner(placement.Policy{}), time.Time{}, v); !slices.Equal(leaders, []cell.NodeID{3, 1}) {
		t.Errorf("the leaders are %v", leaders)
	}
}

func TestABurstDoesNotUndoAHandOver(t *testing.T) {
	v, planner := ledByOne(15_000, 40_000, 20_000, 40_000), placement.NewPlanner(placement.Policy{})
	v.Ranges[2].Leader, v.Ranges[3].Leader = 2, 3
	if _, leaders := handOver(planner, time.Time{}, v); leaders[0] != 2 {
		t.Fatalf("the leaders are %v", leaders)
	}
	v.Ranges[1].RecentLoad, v.Ranges[2].RecentLoad = 20_000, 40_000
	for _, step := range []struct {
		after  time.Duration
		leader cell.NodeID
	}{{3 * time.Second, 2}, {time.Minute, 1}} {
		if _, leaders := handOver(planner, time.Time{}.Add(step.after), v); leaders[0] != step.leader {
			t.Errorf("after %v, the leaders are %v", step.after, leaders)
		}
	}
}
