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
	expiryRead = kv.MaxCommandSize / maxRecordSize
)

// A duePage has the carts whose holds were due at some time.
type duePage struct {
	now   kv.Timestamp
	carts []dueCart
	next  []byte // The key to go on from, unless it is the last.
}

type dueCart struct {
	id   CartID
	owed time.Duration // If it is positive, the hold was taken in doubt, and may have lasted this much too little.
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
	due, err := c.scanDue(shard, nil, firstExpiryPage)
	for err == nil && (len(due.carts) > 0 || due.next != nil) {
		groups, now, after := slices.Collect(slices.Chunk(due.carts, expiryRead)), due.now, due.next
		due = duePage{}
		err = c.each(len(groups)+1, func(c call, i int) (err error) {
			if i < len(groups) {
				return c.expire(shard, groups[i], now)
			} else if after != nil {
				due, err = c.scanDue(shard, after, kv.MaxScanLimit)
			}
			return err
		})
	}
	return err
}

func (c call) scanDue(shard Shard, after []byte, limit int) (due duePage, _ error) {
	due.now = c.Wall()
	watched, firstNotDue := c.inventory.leaps.timeSince(due.now, c.Now()), shard.dueKey(CartID{}, due.now+1)
	page, next, err := c.scan(Carts, shard.key(rowDue), after, limit)
	if err != nil {
		return due, err
	}
	for _, row := range page.Items {
		if bytes.Compare(row.Key, firstNotDue) >= 0 {
			return due, nil
		}
		id, err := shard.cartAt(row.Key)
		if err != nil {
			return due, err
		}
		length, err := doubtedLengthIn(row)
		if err != nil {
			return due, err
		}
		due.carts = append(due.carts, dueCart{id: id, owed: length - watched})
	}
	due.next = next
	return due, nil
}

// expire reads some carts, and expires those that have not been placed, canceled or renewed since the scan. It renews any that is owed time.
func (c call) expire(shard Shard, carts []dueCart, now kv.Timestamp) error {
	ops := shard.whileOpen(shard.hasReached(now))
	firstCart := len(ops)
	for _, due := range carts {
		ops = append(ops, get(shard.cartKey(due.id)))
	}
	result, err := c.execInShard(shard, kv.Command{Ops: ops})
	if err = mustHaveReached(result, err); err != nil {
		return err
	}
	var groups [][]dueHold
	room := 0
	for i, due := range carts {
		cart, err := decodeCart(result.Items[firstCart+i])
		if err != nil {
			return err
		} else if cart.State != Held || cart.Expires > now {
			continue
		} else if due.owed > 0 {
			if err := c.renew(due.id, cart.Expires, &term{from: now, length: due.owed}); err != nil {
				return err
			}
			continue
		}
		needs := 2 + len(cart.Lines)
		if needs > room {
			groups, room = append(groups, nil), kv.MaxOps-1
		}
		groups[len(groups)-1], room = append(groups[len(groups)-1], dueHold{due.id, cart}), room-needs
	}
	return c.each(len(groups), func(c call, i int) error { return c.writeExpiries(shard, groups[i]) })
}

// renew gives a hold another term, unless it has changed since it was read.
func (c call) renew(id CartID, expires kv.Timestamp, t *term) error {
	_, err := c.update(id, change{term: t, apply: func(r Record) (Record, error) {
		if r.State == Held && r.Expires == expires {
			r.Expires = t.from.Add(t.length)
		}
		return r, nil
	}})
	return err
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
			expired := Record{State: Expired, Lines: h.Lines, Expires: h.Expires, owner: h.owner}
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
