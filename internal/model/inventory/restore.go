package inventory

import "github.com/cellstone/cellstone/internal/model/kv"

// A restore of a backup closes the shards, loads the rows, and ends with a repair. It never replaces a row.

// IsCartOrOwnKey reports whether a key is a cart's row in its shard, or a customer's. No repair could tell that one had been deleted.
func IsCartOrOwnKey(key []byte) bool { return DescribesCart(key) || isOwnKey(key) }

// A Claim reports whether a run of a restore may still act, by what the fleet says after the call has begun.
type Claim func() bool

// isUnused is a restore's lossRule. A shard that has been opened since the restore began may have taken orders.
func isUnused(open kv.Item) bool { return !open.Found }

// CloseForRestore closes every shard until a repair has run. It fails with ShardClosed if a failover may have dropped carts, as
// when a restore is repeated after it had opened the shards.
func (inv *Inventory) CloseForRestore(d Driver, claim Claim) error {
	return inv.newRepair(d, claim).closeShards(isUnused)
}

// FinishRestore is the Repair that ends a restore. It gives up no cart.
func (inv *Inventory) FinishRestore(d Driver, list Lister, claim Claim) (Report, error) {
	return inv.newRepair(d, claim).checkAndRun(list, isUnused)
}

// fence returns a guard for a write that closes a shard, which fails once the run has lost its claim. Whoever takes the claim
// then voids the fences of the shard's range, or closes the shard, which the write's other guards see.
func (r *repair) fence(c call, shard Shard) ([]kv.Op, error) {
	if r.claim == nil {
		return nil, nil
	}
	key := shard.key(rowFence)
	watched, err := c.exec(Carts, kv.Command{Ops: []kv.Op{{Kind: kv.Watch, Key: key}}})
	if err != nil {
		return nil, err
	}
	if !r.claim() {
		return nil, failf(Rejected, "the restore cannot show that it still has its claim")
	}
	return []kv.Op{{Kind: kv.Check, Key: key, If: kv.Condition{Test: kv.IfAbsentSince, Version: watched.Items[0].Version}}}, nil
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
