package inventory

import (
	"cmp"
	"errors"
	"hash/fnv"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A shop's own keys can commit with an order or its cancel. A transaction has one tag, so they are rows of the cart's shard.
// Each belongs to a customer, who has one shard in each cell. They all expire, because a shard never splits.

// Limits on a customer's keys.
const (
	MaxKeyOps   = 8
	MaxKeySize  = 512
	MaxKeyBytes = 64 << 10 // All the values of one call.
	MaxKeyTTL   = 30 * 24 * time.Hour
)

// A KeyOp is an operation on one of a customer's keys. Its Key is the shop's own name for that.
type KeyOp struct {
	Customer string
	kv.Op
}

// ShardOfCustomer returns the shard of a cell that has a customer's keys, and so must have the carts that use those.
func (l Layout) ShardOfCustomer(cell, customer string) (Shard, error) {
	if err := checkName("a customer's name", customer); err != nil {
		return Shard{}, err
	}
	return l.shardFor(cell, keyspace.PositionOf([]byte(customer)))
}

func (s Shard) ownKey(customer string, key []byte) ([]byte, error) {
	if len(key) == 0 || len(key) > MaxKeySize {
		return nil, failf(BadRequest, "a customer's key has 1 to %d bytes, not %d", MaxKeySize, len(key))
	}
	return append(s.key(rowOwn, customer, "/"), key...), nil
}

// storedOps checks the operations that are to commit with a cart, and gives them the keys of their rows.
func (c call) storedOps(id CartID, keys []KeyOp) (ops []kv.Op, _ error) {
	if len(keys) == 0 {
		return nil, nil
	} else if len(keys) > MaxKeyOps {
		return nil, failf(BadRequest, "a cart takes at most %d operations on keys, not %d", MaxKeyOps, len(keys))
	}
	shard, err := c.layout.ShardOf(id)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, k := range keys {
		assert(k.Customer == keys[0].Customer, "a cart has one customer")
		if own, err := c.layout.ShardOfCustomer(id.Cell, k.Customer); err != nil {
			return nil, err
		} else if own != shard {
			return nil, failf(BadRequest, "the keys of customer %q are in shard %v, and cart %v is in shard %v; make the cart's id for that customer", k.Customer, own, id, shard)
		}
		op := k.Op
		if op.Key, err = shard.ownKey(k.Customer, k.Key); err != nil {
			return nil, err
		}
		if err := checkKeyOp(op, c.Wall()); err != nil {
			return nil, failf(BadRequest, "the operation on key %.100q is invalid: %v", k.Key, err)
		}
		ops, size = append(ops, op), size+len(op.Value)+len(op.If.Value)
	}
	if size > MaxKeyBytes {
		return nil, failf(BadRequest, "the values of a cart's keys have at most %d bytes, not %d", MaxKeyBytes, size)
	}
	stamp := kv.Op{Kind: kv.Put, Key: shard.stampKey(keys[0].Customer), TTL: MaxKeyTTL}
	return append(ops, stamp), nil
}

// stampKey is written with every change of a customer's keys. Its version stands in for that of a key that is gone.
func (s Shard) stampKey(customer string) []byte { return s.key(rowOwn, customer, "/") }

func checkKeyOp(op kv.Op, now kv.Timestamp) error {
	keepsExpiry := op.Kind == kv.Add && op.If.Test != kv.Always && op.If.Test != kv.IfAbsent
	switch {
	case !slices.Contains([]kv.OpKind{kv.Check, kv.Put, kv.Delete, kv.Add}, op.Kind) || op.Separate:
		return errors.New("a cart takes only check, put, delete and add")
	case op.If.Test > kv.IfValue:
		return errors.New("a cart can test only a key's presence, version or value")
	case op.TTL > MaxKeyTTL || op.Until > now.Add(MaxKeyTTL):
		return errors.New("a customer's key lasts for at most 30 days")
	case op.Kind.Properties().TakesTTL && op.TTL == 0 && op.Until == 0 && !keepsExpiry:
		return errors.New("it may create the key, so it needs a ttl, of at most 30 days")
	}
	return (&kv.Command{Ops: []kv.Op{op}}).Validate()
}

// digestOf tells a repeat of an order from one with other writes. It leaves out what a caller may well work out afresh for
// each attempt, which is conditions and times. It is zero only for no operations.
func digestOf(ops []kv.Op) uint64 {
	if len(ops) == 0 {
		return 0
	}
	digest := fnv.New64a()
	for _, op := range ops {
		digest.Write(codec.AppendInt(codec.AppendBytes(codec.AppendBytes(codec.AppendUint(nil, op.Kind), op.Key), op.Value), op.By))
	}
	return digest.Sum64() | 1
}

func errConditionFailed(keys []KeyOp, index int) error {
	e := failf(ConditionFailed, "the condition on key %.100q of customer %q does not hold", keys[index].Key, keys[index].Customer)
	e.FailedOp = index
	return e
}

// Key reads one of a customer's keys in a cell. A durable shard shows a value, or that there is none, only once no failover
// can undo that.
func (inv *Inventory) Key(d Driver, cell, customer string, name []byte) (found kv.Item, _ error) {
	c := inv.begin(d)
	shard, err := c.layout.ShardOfCustomer(cell, customer)
	if err != nil {
		return found, err
	}
	key, err := shard.ownKey(customer, name)
	if err != nil {
		return found, err
	}
	err = c.persist(func() error {
		read, err := c.execInShard(shard, kv.Command{Ops: shard.whileOpen(get(key), get(shard.stampKey(customer)), get(shard.key(rowDurable)))})
		if err != nil {
			return err
		}
		found = read.Items[1]
		written := cmp.Or(found.Version, read.Items[2].Version)
		if !read.Items[3].Found || written == 0 {
			return nil
		}
		return c.awaitConfirmed(shard, shard.stampKey(customer), written, read.Epoch)
	})
	return found, err
}
