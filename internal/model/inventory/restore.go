package inventory

import "github.com/cellstone/cellstone/internal/model/kv"

// A restore of a backup closes the shards, loads the rows, and ends with a repair. It never replaces a row.

// CloseForRepair closes every shard until Repair has run. It fails with ShardClosed if a failover may have dropped carts, as
// when a restore is repeated after it had opened the shards.
func (inv *Inventory) CloseForRepair(d Driver) error {
	return inv.newRepair(d).closeShards(func(open kv.Item) bool { return !open.Found })
}

// checkNotRestoring fails if a restore may have yet to load some items. To create one of those would lose its stock.
// It cannot tell a restore from any other repair.
func (c call) checkNotRestoring() (err error) {
	if c.inventory.hasStock.Load() { // A restore begins only in an empty inventory.
		return nil
	}
	for _, shard := range c.layout.Shards() {
		var result kv.Result
		result, err = c.exec(Carts, kv.Command{Ops: []kv.Op{get(shard.key(rowOpen))}, Timeout: farReadTimeout})
		switch {
		case err != nil:
		case isRepairMark(result.Items[0]):
			return errInRepair(shard)
		case result.Items[0].Found || !c.layout.Restored:
			return nil
		default: // The restore has yet to close it, or its cell has joined since.
			err = errInRepair(shard)
		}
	}
	return err
}
