package inventory

import (
	"math/rand/v2"
	"testing"
)

func TestNewCartsAvoidTheShardsInWhichCallsPileUp(t *testing.T) {
	layout := Layout{Cells: []string{"east-1"}, ShardsPerCell: 4, Keep: DefaultKeep}
	shards, _ := layout.ShardsOf("east-1")
	for _, c := range []struct {
		calls [4]int
		used  [4]bool
	}{
		{[4]int{0, 8, 0, 0}, [4]bool{true, true, true, true}},
		{[4]int{100, 120, 400, 100}, [4]bool{true, true, false, true}},
		{[4]int{0, 100, 100, 100}, [4]bool{true, true, true, true}}, // The first fails its calls at once.
	} {
		inv, dice := New(func() Layout { return layout }), rand.New(rand.NewPCG(1, 2))
		usedShards := func() (used [4]bool) {
			for range 200 {
				id, _ := inv.NewCartID(shards, 1, dice.Uint64)
				shard, _ := layout.ShardOf(id)
				used[shard.Number] = true
			}
			return used
		}
		var ids [4]CartID
		for number := range ids {
			ids[number], _ = inv.NewCartID(shards[number:number+1], 1, dice.Uint64)
		}
		var ends []func()
		for number, calls := range c.calls {
			for range calls {
				ends = append(ends, inv.CountCall(ids[number]))
			}
		}
		if used := usedShards(); used != c.used {
			t.Errorf("with %v calls under way, carts went to %v", c.calls, used)
		}
		for _, end := range ends {
			end()
		}
		if used := usedShards(); used != [4]bool{true, true, true, true} {
			t.Errorf("after %v calls have ended, carts went to %v", c.calls, used)
		}
	}
}
