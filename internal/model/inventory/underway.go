package inventory

import (
	"slices"
	"sync"
)

// callsUnderWay counts this process's unanswered calls in each shard. They pile up in a shard whose leader is overloaded, or
// whose writes wait long for another cell. A new cart can live in any shard, so it goes elsewhere, and the carts that are
// held there get through. See journal/7000-a-lost-cell-at-the-peak.md.
type callsUnderWay struct {
	mu     sync.Mutex
	byCell map[string]*[MaxShardsPerCell]int
}

// usualExcess is how many calls a shard may have by chance, beyond a quarter more than the median.
const usualExcess = 8

// CountCall tells NewCartID that a call about a cart is under way, until done is called.
func (inv *Inventory) CountCall(id CartID) (done func()) {
	shard, err := inv.layout().ShardOf(id)
	if err != nil {
		return func() {}
	}
	inv.underWay.add(shard, 1)
	return func() { inv.underWay.add(shard, -1) }
}

func (c *callsUnderWay) add(shard Shard, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.of(shard.Cell)[shard.Number] += n
}

// of needs the lock.
func (c *callsUnderWay) of(cell string) *[MaxShardsPerCell]int {
	if c.byCell == nil {
		c.byCell = map[string]*[MaxShardsPerCell]int{}
	}
	if c.byCell[cell] == nil {
		c.byCell[cell] = new([MaxShardsPerCell]int)
	}
	return c.byCell[cell]
}

// withoutBusiest deletes those of one cell's shards that have clearly more calls than most. It goes by the median and not by the
// fewest, so a shard that fails its calls at once cannot draw all the carts.
func (c *callsUnderWay) withoutBusiest(shards []Shard) []Shard {
	c.mu.Lock()
	calls := *c.of(shards[0].Cell)
	c.mu.Unlock()
	sorted := make([]int, 0, MaxShardsPerCell)
	for _, shard := range shards {
		sorted = append(sorted, calls[shard.Number])
	}
	slices.Sort(sorted)
	median := sorted[(len(sorted)-1)/2]
	return slices.DeleteFunc(shards, func(shard Shard) bool { return calls[shard.Number] > median+median/4+usualExcess })
}
