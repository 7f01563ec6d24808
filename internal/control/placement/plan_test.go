package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// BenchmarkPlan plans for 1,500 nodes with 450 GB each, which are still in disjoint copysets.
func BenchmarkPlan(b *testing.B) {
	const nodes, copysets = 1500, 500
	for _, ranges := range []int{4000, 210_000} {
		v := placement.View{Tables: []cell.Table{{ID: 1, Replicas: 3}}}
		for i := range nodes {
			n := cell.Node{ID: cell.NodeID(i + 1), Domain: fmt.Sprint(i % 30), Pool: cell.PoolCheckout}
			v.Nodes = append(v.Nodes, placement.Node{Node: n, Health: placement.Steady})
		}
		for i := range ranges {
			first := cell.NodeID(i*copysets/ranges*3 + 1)
			r := cell.NewRange(cell.RangeID(i+2), keyspace.Whole(1).Slice(i, ranges), []cell.NodeID{first, first + 1, first + 2})
			v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: first, Age: time.Hour, Bytes: 450e9 * copysets / uint64(ranges)})
		}
		b.Run(fmt.Sprint(ranges), func(b *testing.B) {
			for b.Loop() {
				if plan := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v); len(plan.Orders) == 0 {
					b.Fatal("no trade was ordered")
				}
			}
		})
	}
}
