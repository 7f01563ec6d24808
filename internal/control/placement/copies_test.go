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

// cellOfAFleet returns 30 nodes that hold two homes of a table, and then two standbys.
func cellOfAFleet(t *testing.T) placement.View {
	v := viewOf(slices.Repeat([]int{0, 1, 2}, 10))
	for i := range 4 {
		id := fleet.FirstCopy + keyspace.TableID(i)
		table := cell.Table{ID: id, Name: "orders", Replicas: 3, Copy: true, Parts: []keyspace.Bounds{keyspace.Whole(id).Slice(i, 6)}}
		ranges, err := placement.LayoutCopy(v, placement.Policy{}, table, 0.25, 0, cell.RangeID(2+len(v.Ranges)))
		if err != nil {
			t.Fatal(err)
		}
		v.Tables = append(v.Tables, table)
		for _, r := range ranges {
			v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: r.Replicas[0].ID.Node()})
		}
	}
	return v
}

func TestEveryNodeOfACellHoldsAHome(t *testing.T) {
	homes := map[cell.NodeID]int{}
	for _, r := range cellOfAFleet(t).Ranges {
		for _, id := range r.Voters() {
			if r.Bounds.Table < fleet.FirstCopy+2 {
				homes[id.Node()]++
			}
		}
	}
	if len(homes) != 30 {
		t.Errorf("only %d nodes do: %v", len(homes), homes)
	}
}

func TestTheSplitsOfASurgeInOneCopyMoveNoReplica(t *testing.T) {
	v := cellOfAFleet(t)
	var thirds []placement.Range
	for v.Ranges[0].Bounds.Table == fleet.FirstCopy {
		for i := range 3 {
			third := v.Ranges[0]
			third.ID, third.Bounds = cell.RangeID(100+len(thirds)), third.Bounds.Slice(i, 3)
			thirds = append(thirds, third)
		}
		v.Ranges = v.Ranges[1:]
	}
	v.Ranges = append(thirds, v.Ranges...)
	if plan := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v); len(plan.Orders) > 0 {
		t.Errorf("it ordered %+v", plan.Orders)
	}
}

func TestShardsCountAlikeHoweverWideTheyAre(t *testing.T) {
	v := viewOf(slices.Repeat([]int{0, 1, 2}, 2))
	table := cell.Table{ID: fleet.FirstCopy, Name: "shop:carts", Replicas: 3, Copy: true}
	for i := range 8 {
		part := keyspace.Whole(table.ID).Slice(i, 64)
		if i%2 == 0 {
			part.Last = part.First + 1000
		}
		table.Parts = append(table.Parts, part)
	}
	ranges, err := placement.LayoutCopy(v, placement.Policy{}, table, 0, 0, 2)
	if err != nil {
		t.Fatal(err)
	}
	v.Tables = append(v.Tables, table)
	for _, r := range ranges {
		v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: r.Replicas[0].ID.Node()})
	}
	if plan := placement.NewPlanner(placement.Policy{}).Plan(time.Time{}, v); len(plan.Orders) > 0 || plan.NeedsIDs {
		t.Errorf("it planned %+v", plan)
	}
}
