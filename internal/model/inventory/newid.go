package inventory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// NewCartID makes an id that belongs to one of some shards of one cell.
//
// It avoids a shard in which many of this process's carts wait for units. Otherwise every caller would soon be waiting in the
// first shard to run out of a flash item, and the cell's other shards would stop selling theirs.
// Among the rest it avoids the slowest; see callsUnderWay.
func (inv *Inventory) NewCartID(usable []Shard, born kv.Timestamp, random func() uint64) (CartID, error) {
	if len(usable) > 1 {
		usable = inv.fetches.leastAwaited(usable, make([]Shard, 0, MaxShardsPerCell))
		usable = inv.underWay.withoutBusiest(usable)
	}
	for layout := inv.layout(); ; {
		id := CartID{Cell: usable[0].Cell, Born: born, Random: random()}
		if len(usable) < layout.ShardsPerCell {
			if shard, err := layout.ShardOf(id); err != nil {
				return id, err
			} else if !slices.Contains(usable, shard) {
				continue
			}
		}
		inv.unused.remember(id)
		return id, nil
	}
}

// leastAwaited appends the shards that have at most twice as many waiting carts as the one with the fewest.
func (f *fetches) leastAwaited(shards, chosen []Shard) []Shard {
	f.mu.Lock()
	defer f.mu.Unlock()
	fewest := f.waiting[shards[0]]
	for _, shard := range shards[1:] {
		fewest = min(fewest, f.waiting[shard])
	}
	for _, shard := range shards {
		if f.waiting[shard] <= 2*fewest {
			chosen = append(chosen, shard)
		}
	}
	return chosen
}
