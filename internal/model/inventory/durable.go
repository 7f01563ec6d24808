package inventory

import (
	"bytes"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// In a durable shard every order and cancel waits for the standby, and nobody is shown one that the standby lacks. So a
// whole failover drops nothing that anybody has relied on, and the shard reopens with no replay.
//
// The shard itself holds the setting, in its row `durable`. A write that finishes a cart without waiting checks that the row
// is absent, whatever its caller's layout says. So a promoted copy that has the row has every order that did not wait.

// The values of the row `durable`.
var (
	durableOn = []byte("on")

	// Orders still wait, but a failover is followed by a replay, since it may have dropped the row's deletion and orders after that.
	durableEnding = []byte("ending")
)

var (
	errUnconfirmed = &Error{Code: Unavailable, Detail: "its last change has yet to reach a second cell; try again", transient: true}
	errNeedsLines  = failf(BadRequest, "the inventory is durable, so an order must give its lines, since a failover may undo the last change of a hold")
)

// DurableKey returns the key of the row `durable` in the shard that has a key. While that row exists, the feed withholds
// the shard's changes that a failover could drop.
func DurableKey(key []byte) []byte {
	shard, _ := rowOf(key)
	return []byte("{" + string(shard) + "}/" + rowDurable)
}

// SetDurable gives an open shard a setting. If it has had to change that, or is asked to confirm, it returns only once no
// failover can undo the setting. Any number of callers may run it at once.
func (inv *Inventory) SetDurable(d Driver, shard Shard, durable, confirm bool) error {
	c, key := inv.begin(d), shard.key(rowDurable)
	return c.persist(func() error {
		found, err := c.execInShard(shard, kv.Command{Ops: shard.whileOpen(get(key))})
		if err != nil {
			return err
		}
		row := found.Items[1]
		set := func(op kv.Op) error {
			op.If = hasVersion(row.Version)
			result, err := c.execInShard(shard, c.protected(shard.whileOpen(op)...))
			if err = mustHold(result, err); err == nil {
				row = result.Items[1]
			}
			return err
		}
		switch {
		case durable && (confirm || !bytes.Equal(row.Value, durableOn)):
			return set(put(key, durableOn))
		case durable || !row.Found:
			return nil // If a failover drops the row's deletion, the keeper repeats it.
		}
		if err := set(put(key, durableEnding)); err != nil {
			return err
		}
		return set(kv.Op{Kind: kv.Delete, Key: key})
	})
}

// checkShowable returns nil if a cart may be shown as it was found. In a durable shard, one that has finished may be shown only
// once no failover to a standby can drop that. It only reads, as its caller may have no right to write.
func (c call) checkShowable(shard Shard, id CartID, found storedCart) error {
	if !found.durable || found.State == 0 || found.State == Held {
		return nil
	}
	keys, ops := [][]byte{shard.cartKey(id)}, []kv.Op{{Kind: kv.Check, Key: shard.cartKey(id), If: unchanged(found.row)}}
	if found.canceledApart {
		keys = append(keys, shard.canceledKey(id))
		ops = append(ops, kv.Op{Kind: kv.Check, Key: keys[1], If: kv.Condition{Test: kv.IfPresent}})
	}
	return c.checkConfirmed(shard, ops, keys...)
}

// checkConfirmed tests that some rows are as they were read, and that no failover to a standby can drop their values.
func (c call) checkConfirmed(shard Shard, asRead []kv.Op, keys ...[]byte) error {
	ops := shard.whileOpen(asRead...)
	for _, key := range keys {
		ops = append(ops, kv.Op{Kind: kv.Check, Key: key, If: kv.Condition{Test: kv.IfConfirmed}})
	}
	result, err := c.execInShard(shard, kv.Command{Ops: ops})
	if err == nil && result.Code == kv.ConditionFailed {
		return errUnconfirmed
	}
	return err
}
