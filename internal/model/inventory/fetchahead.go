package inventory

import (
	"slices"
	"time"
)

// A fetch brings what the waiting carts need, and a top-up an equal part of what the home has left. Neither keeps up with a
// flash sale whose shoppers are in few cells, or whose home is empty. So a shard that sells fast also fetches ahead of its
// sales, from the home and from the shards that sell nothing. See journal/3960-a-flash-item.md.

const (
	// A share sells fast if carts take or wait for so many of its units in so long.
	leastSample = 16
	sampleTime  = 50 * time.Millisecond

	// lookahead is for how long such a share should last. It is refilled when a half or a quarter is left, and a recall
	// takes up to a second.
	lookahead = 4 * time.Second
)

// fetchAhead is given what a cart has just left in a share.
func (c call) fetchAhead(shard Shard, item string, left int64) error {
	c.Wait(nil, sampleTime)
	waiting := c.inventory.fetches.demandFor(shareID{shard, item})
	if left+waiting < leastSample {
		return nil
	}
	shares, err := c.readShares(shard, 0, item)
	if err != nil {
		return err
	}
	sample := left - shares[0].free + waiting
	sales := holding{perSecond: float64(sample) / max(sampleTime, c.Now()-c.began).Seconds()}
	if sample < leastSample || shares[0].free > sales.salesIn(lookahead/2) {
		return nil
	}
	n, err := c.count(item)
	if err != nil {
		return err
	}
	c.measureSales(&n, shard)
	own := n.holdingOf(shard)
	own.perSecond = sales.perSecond
	amount, donors := planAhead(n, *own)
	if amount == 0 {
		return nil
	}
	c.reclaimEach(c.collect(item, donors))
	granted, err := c.grantUpTo(shard, item, 1, amount)
	if err != nil {
		return err
	}
	return c.receive(shard, []credit{receiveCredit(shard, item, own.received, granted.total)})
}

// planAhead decides how many units a shard takes: enough for the lookahead, or until the whole fleet will have sold out. So all
// shards run dry together. The others may be making the same plan, so each asks every source for its own part only.
func planAhead(n count, own holding) (amount int64, donors []donor) {
	others := slices.DeleteFunc(slices.Clone(n.holdings), func(h holding) bool { return h.shard == own.shard || !h.reached })
	allSales := own.perSecond
	for _, h := range others {
		if h.ranDry {
			h.perSecond = max(h.perSecond, own.perSecond)
		}
		allSales += h.perSecond
	}
	partOf := func(units int64) int64 { return int64(float64(units) * own.perSecond / allSales) }
	target, has := min(own.salesIn(lookahead), partOf(n.available())), own.free+max(0, own.incoming())
	if target <= 0 || has > target/2 {
		return 0, nil
	}
	if amount = target - has; amount <= partOf(n.free) {
		return amount, nil
	}
	surplusOf := func(h holding) int64 {
		if h.ranDry || h.active && h.lag > maxDonorLag {
			return 0
		}
		if h.active && h.inCarts() > h.free { // A hiccup during the sample must not cost a busy shard its share.
			h.perSecond = max(h.perSecond, own.perSecond/2)
		}
		return max(0, h.free-h.salesIn(2*lookahead))
	}
	surplus := n.free
	for _, h := range others {
		surplus += surplusOf(h)
	}
	if amount = min(amount, surplus); amount == 0 {
		return 0, nil
	}
	for _, h := range others {
		if asked := int64(float64(surplusOf(h)) * (float64(amount) / float64(surplus))); asked > 0 {
			donors = append(donors, donor{holding: h, asked: min(asked+1, surplusOf(h))})
		}
	}
	return amount, donors
}
