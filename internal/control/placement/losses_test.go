package placement_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
)

// stalledTwice returns a copyset whose third node has been deposed twice, and was handed its range back the first time.
func stalledTwice(t *testing.T) (placement.View, *placement.Planner) {
	v, planner := ledByOne(40_000, 40_000, 40_000), newPlanner()
	v.Ranges[1].Leader, v.Ranges[2].Leader = 2, 3
	wantLeaders(t, planner, 0, v, 1, 2, 3)
	v.Ranges[2].Leader = 2
	wantLeaders(t, planner, time.Second, v, 1, 3, 2)
	wantLeaders(t, planner, 2*time.Second, v, 1, 3, 2)
	v.Ranges[1].Leader = 1
	wantLeaders(t, planner, 40*time.Second, v, 1, 1, 2)
	return v, planner
}

func TestANodeThatKeepsLosingItsLeadershipsIsHandedNoneForAWhile(t *testing.T) {
	v, planner := stalledTwice(t)
	if plan, _ := handOver(planner, time.Time{}.Add(2*time.Minute), v); len(plan.Orders) > 0 || !placement.Even(v, placement.Policy{}, plan.Experience) {
		t.Errorf("the cell is not even, and has the orders %+v", plan.Orders)
	}
	wantLeaders(t, planner, 3*time.Minute, v, 3, 1, 2)
}

func TestALeaderThatCannotCopeIsRelievedEvenByAnUnreliableNode(t *testing.T) {
	v, planner := stalledTwice(t)
	v.Nodes[0].LoopCapacity = 110_000
	wantLeaders(t, planner, 42*time.Second, v, 3, 1, 2)
}
