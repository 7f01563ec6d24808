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
//
// The row holds the Layout.Generation that made it. A reopening trusts it only in that generation, so a shard can delete it
// without its standby. See journal/6712-a-shard-is-made-plain-without-its-standby.md.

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

// IsGateKey reports whether a key of the table of carts says whether its shard is open, or durable. A restore leaves those out,
// as their epochs and generation are another table's.
func IsGateKey(key []byte) bool {
	_, row := rowOf(key)
	return string(row) == rowDurable || string(row) == rowOpen || string(row) == rowSettled
}

// SetDurable gives an open shard the layout's setting, unless it has a later one. If it has had to make the shard durable, or
// is asked to confirm, it returns only once no failover can undo that. Any number of callers may run it at once.
func (inv *Inventory) SetDurable(d Driver, shard Shard, confirm bool) error {
	c, key := inv.begin(d), shard.key(rowDurable)
	return c.persist(func() error {
		found, err := c.execInShard(shard, kv.Command{Ops: shard.whileOpen(get(key))})
		if err != nil {
			return err
		}
		row := found.Items[1]
		switch generation, err := numberIn(row); {
		case err != nil:
			return err
		case uint64(generation) > c.layout.Generation:
			return failf(Unavailable, "the setting of shard %v has changed again", shard)
		case c.layout.Durable && (confirm || !c.isPresentSetting(row)):
			set := put(key, decimal(int64(c.layout.Generation)))
			set.If = hasVersion(row.Version)
			return mustHold(c.execInShard(shard, c.protected(shard.whileOpen(set)...)))
		case !c.layout.Durable && row.Found:
			unset := kv.Op{Kind: kv.Delete, Key: key, If: hasVersion(row.Version)}
			return mustHold(c.execInShard(shard, kv.Command{Ops: shard.whileOpen(unset)}))
		}
		return nil
	})
}

// isPresentSetting reports whether a row `durable` is of the layout's generation. Nobody has then deleted it in any copy.
func (c call) isPresentSetting(row kv.Item) bool {
	return c.layout.Durable && row.Found && bytes.Equal(row.Value, decimal(int64(c.layout.Generation)))
}

// checkShowable returns nil if a cart may be shown as it was found. In a durable shard, one that has finished may be shown only
// once no failover to a standby can drop that. It only reads, as its caller may have no right to write.
func (c call) checkShowable(shard Shard, id CartID, found storedCart) error {
	if !found.durable || found.State == 0 || found.State == Held {
		return nil
	}
	asRead := kv.Op{Kind: kv.Check, Key: shard.cartKey(id), If: unchanged(found.row)}
	confirmed := kv.Op{Kind: kv.Check, Key: asRead.Key, If: kv.Condition{Test: kv.IfConfirmed}}
	result, err := c.execInShard(shard, kv.Command{Ops: shard.whileOpen(asRead, confirmed)})
	if err == nil && result.Code == kv.ConditionFailed {
		return errUnconfirmed
	}
	return err
}

// awaitConfirmed returns once no failover can drop a version that was read in some epoch, however much has been written since.
// The witness is a row that is written with it. A node of a70e083e tests that row's latest version instead.
func (c call) awaitConfirmed(shard Shard, witness []byte, version kv.Version, epoch uint64) error {
	confirmed := kv.Op{Kind: kv.Check, Key: witness, If: kv.Condition{Test: kv.IfConfirmed, Version: version}}
	var result kv.Result
	err := c.persist(func() (err error) {
		result, err = c.execInShard(shard, kv.Command{Ops: shard.whileOpen(confirmed)})
		if err == nil && result.Epoch == epoch && result.Code == kv.ConditionFailed {
			return errUnconfirmed
		}
		return err
	})
	if err == nil && result.Epoch != epoch { // A failover may have dropped it.
		return errUnconfirmed
	}
	return err
}
