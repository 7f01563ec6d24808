package inventory

import (
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// mostUnshared leaves the units that a few carts can sell out at their home, where any shard can fetch them with one grant.
const mostUnshared = 10

// firstShare returns what each shard gets of a restock: an equal part of half. That is rounded up, since even one unit makes
// some carts local. But the home keeps a third, so that the next fetches need no recall. See journal/3961-small-shares.md.
func firstShare(added, shards int64) int64 {
	if added <= mostUnshared {
		return 0
	}
	return min((added+2*shards-1)/(2*shards), added*2/3/shards)
}

// shareOut gives the shards their parts of a restock. One that fails is tried once more, in the background, and may then get
// two parts. If it goes without, it fetches units as it needs them.
func (c call) shareOut(item string, added int64) {
	shards := c.layout.Shards()
	each := firstShare(added, int64(len(shards)))
	if each == 0 {
		return
	}
	_ = c.each(len(shards), func(c call, i int) error {
		if err := c.giveShare(shards[i], item, each, farReadTimeout); CodeOf(err) == Unavailable {
			inv := c.inventory
			c.Go(func(d Driver) { _ = inv.begin(d).giveShare(shards[i], item, each, 0) })
		}
		return nil
	})
}

// giveShare reads the shard first, which also keeps units from being sent to one that is closed or dead.
func (c call) giveShare(shard Shard, item string, n int64, readTimeout time.Duration) error {
	shares, err := c.readShares(shard, readTimeout, item)
	if err != nil {
		return err
	}
	return c.supply(shard, item, shares[0], n)
}

// supply moves n units from an item's home to a shard, if the home has them.
func (c call) supply(shard Shard, item string, have share, n int64) error {
	granted, err := c.grant(shard, item, n)
	if err != nil {
		return err
	}
	return c.receive(shard, []credit{receiveCredit(shard, item, have.received, granted.total)})
}

// refillIfLow follows a cart. Only one that takes a share below a power of two asks, so a share of n units costs log n reads.
// If a refill fails, a later cart fetches for itself.
func (c call) refillIfLow(shard Shard, item string, before, after int64, homeIsLow bool) {
	if bits.Len64(uint64(before)) == bits.Len64(uint64(after)) {
		return
	}
	inv, id := c.inventory, shareID{shard, item}
	c.Go(func(d Driver) {
		if _, running := inv.fetchingAhead.LoadOrStore(id, nil); !running {
			defer inv.fetchingAhead.Delete(id)
			_ = inv.begin(d).fetchAhead(shard, item, after)
		}
	})
	if homeIsLow {
		return
	}
	c.Go(func(d Driver) {
		if _, began, _ := inv.fetches.join(id, 0); began {
			defer inv.fetches.finish(id)
			_ = inv.begin(d).topUp(shard, item, after)
		}
	})
}

// topUpTarget is an equal part of the home's free units.
func (c call) topUpTarget(atHome int64) int64 {
	if atHome <= mostUnshared {
		return 0
	}
	return atHome / int64(len(c.layout.Cells)*c.layout.ShardsPerCell)
}

// topUp raises a share to its target, if it has at most half of that. It is given what a cart has just left there.
func (c call) topUp(shard Shard, item string, left int64) error {
	result, err := c.exec(Items, kv.Command{Ops: []kv.Op{get(homeKey(item, rowFree))}})
	if err != nil {
		return err
	}
	atHome, err := numberIn(result.Items[0])
	target := c.topUpTarget(atHome)
	if err != nil || target == 0 || left > target/2 {
		return err
	}
	shares, err := c.readShares(shard, 0, item)
	if err != nil || shares[0].free > target/2 {
		return err
	}
	return c.supply(shard, item, shares[0], target-shares[0].free)
}
