package inventory

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// Most passes find few holds that are due, so the first page is small.
	firstExpiryPage = 64

	// expiryRead is how many carts one command reads. All could have become the largest orders since the scan.
	expiryRead = kv.MaxCommandSize/MaxOrderSize - 4
)

// A term is the time of a hold. The caller's clock dates it, unless the shard finds that date too early.
type term struct {
	from   kv.Timestamp
	length time.Duration
}

// isRecent fails if the term has lost more than wrong clocks may take from a ttl. A tighter bound would fail calls that are only slow.
func (t term) isRecent(s Shard) kv.Op {
	return kv.Op{Kind: kv.Check, Key: s.key(rowHorizon), If: kv.Condition{Test: kv.IfBefore, Version: t.from.Add(kv.TimeTolerance + t.length/10)}}
}

// A dueHold is one that is past its time.
type dueHold struct {
	id CartID
	storedCart
}

// ExpireHolds frees the units of a shard's holds that are past their time, until none is left or the deadline passes.
// Call it about once a second. Any number of callers may do so at once.
//
// It expires many holds in each transaction, and scans the next page meanwhile. So it keeps up with any rate at which the
// shard can take them. See journal/6321-carts-at-the-peak.md.
func (inv *Inventory) ExpireHolds(d Driver, shard Shard) error {
	c := inv.begin(d)
	due, next, err := c.scanDue(shard, nil, firstExpiryPage)
	for err == nil && (len(due) > 0 || next != nil) {
		groups, after := slices.Collect(slices.Chunk(due, expiryRead)), next
		due, next = nil, nil
		err = c.each(len(groups)+1, func(c call, i int) (err error) {
			if i < len(groups) {
				return c.expire(shard, groups[i])
			} else if after != nil {
				due, next, err = c.scanDue(shard, after, kv.MaxScanLimit)
			}
			return err
		})
	}
	return err
}

// scanDue returns a page of the carts whose holds are due. Unless it is the last, next is the key to go on from.
func (c call) scanDue(shard Shard, after []byte, limit int) (due []CartID, next []byte, _ error) {
	firstNotDue := shard.dueKey(CartID{}, c.Wall()+1)
	page, next, err := c.scan(Carts, shard.key(rowDue), after, limit)
	if err != nil {
		return nil, nil, err
	}
	for _, row := range page.Items {
		if bytes.Compare(row.Key, firstNotDue) >= 0 {
			return due, nil, nil
		}
		id, err := shard.cartAt(row.Key)
		if err != nil {
			return nil, nil, err
		}
		due = append(due, id)
	}
	return due, next, nil
}

// expire reads some carts, and expires those that have not been placed, canceled or renewed since the scan.
func (c call) expire(shard Shard, ids []CartID) error {
	now := c.Wall()
	ops := shard.whileOpen(shard.hasReached(now))
	firstCart := len(ops)
	for _, id := range ids {
		ops = append(ops, get(shard.cartKey(id)))
	}
	result, err := c.execInShard(shard, kv.Command{Ops: ops})
	if err = mustHaveReached(result, err); err != nil {
		return err
	}
	var groups [][]dueHold
	room := 0
	for i, id := range ids {
		cart, err := decodeCart(result.Items[firstCart+i])
		if err != nil {
			return err
		} else if cart.State != Held || cart.Expires > now {
			continue
		}
		needs := 2 + len(cart.Lines)
		if needs > room {
			groups, room = append(groups, nil), kv.MaxOps-1
		}
		groups[len(groups)-1], room = append(groups[len(groups)-1], dueHold{id, cart}), room-needs
	}
	return c.each(len(groups), func(c call, i int) error { return c.writeExpiries(shard, groups[i]) })
}

// hasReached lets the shard's range confirm a caller's clock, which may be one that its cell still doubts. So a hold ends, and a cart
// is archived, no sooner than a key would expire.
func (s Shard) hasReached(now kv.Timestamp) kv.Op {
	return kv.Op{Kind: kv.Check, Key: s.key(rowHorizon), If: kv.Condition{Test: kv.IfReached, Version: now.Add(-kv.TimeTolerance)}}
}

// mustHaveReached is given the result of a command in which only hasReached can fail.
func mustHaveReached(result kv.Result, err error) error {
	if err == nil && result.Code == kv.ConditionFailed {
		return failf(Unavailable, "this machine's clock is ahead of the time that the shard's cell has confirmed")
	}
	return err
}

// writeExpiries expires holds in one transaction. It leaves out any that has changed since it was read.
func (c call) writeExpiries(shard Shard, holds []dueHold) error {
	for len(holds) > 0 {
		ops, freed := shard.whileOpen(), map[string]int64{}
		for _, h := range holds {
			expired := Record{State: Expired, Lines: h.Lines, Expires: h.Expires}
			ops = append(ops,
				kv.Op{Kind: kv.Put, Key: shard.cartKey(h.id), If: unchanged(h.row), Value: expired.encode()},
				kv.Op{Kind: kv.Delete, Key: shard.dueKey(h.id, h.Expires)})
			for _, line := range h.Lines {
				freed[line.Item] += line.Quantity
			}
		}
		for _, item := range slices.Sorted(maps.Keys(freed)) {
			ops = append(ops, add(shard.itemKey(item, rowFree), freed[item]))
		}
		result, err := c.execInShard(shard, kv.Command{Ops: ops})
		if err != nil {
			return err
		} else if result.Code == kv.OK {
			for item := range freed {
				c.inventory.shortages.forget(item)
			}
			return nil
		}
		changed := (result.FailedOp - 1) / 2
		holds = slices.Delete(holds, changed, changed+1)
	}
	return nil
}
