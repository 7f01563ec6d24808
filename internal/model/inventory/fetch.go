package inventory

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// fetch obtains credits for the needs that a shard cannot meet, in parallel. It may return some together with an error.
func (c call) fetch(shard Shard, needs []Line) ([]credit, error) {
	if len(needs) == 1 { // Its share is too low, so it need not be read just to join a fetch.
		if running := c.inventory.fetches.follow(shareID{shard, needs[0].Item}); running != nil {
			return nil, c.awaitFetch(running, needs[0])
		}
	}
	items := make([]string, len(needs))
	for i, need := range needs {
		items[i] = need.Item
	}
	shares, err := c.readShares(shard, 0, items...)
	if err != nil {
		return nil, err
	}
	credits := make([]credit, len(needs))
	err = c.each(len(needs), func(c call, i int) error {
		need, have := needs[i], shares[i]
		if have.free >= need.Quantity {
			return nil
		}
		granted, err := c.shareFetch(shard, need, have, func(demand int64) (safeTotal, error) {
			return c.replenish(shard, need, have, demand)
		})
		credits[i] = receiveCredit(shard, need.Item, have.received, granted)
		return err
	})
	return slices.DeleteFunc(credits, credit.isDelivered), err
}

// replenish has an item's home grant a shard the units that are missing for one need, and if it can, for the whole demand.
//
// A grant waits for the standby even if it fails. So the home is read meanwhile, and if it has too few, the recall begins at once.
func (c call) replenish(shard Shard, need Line, have share, demand int64) (safeTotal, error) {
	if watcher, ok := c.Driver.(HomeWatcher); ok && watcher.IsSilent(homeKey(need.Item, rowFree)) {
		return safeTotal{}, failf(Unavailable, "more units of %q are needed, and its home does not answer; try again later", need.Item)
	}
	missing := need.Quantity - have.free
	var granted debit
	var needless atomic.Bool // The grant has succeeded, or no other could.
	var found *gathering
	err := c.each(2, func(c call, i int) (err error) {
		if i == 0 {
			granted, err = c.grantUpTo(shard, need.Item, missing, demand-have.free)
			needless.Store(err != nil || granted.done)
		} else if n, err := c.readHome(need.Item); err == nil && n.free+n.grantedSince(shard, have.received) < missing {
			found = c.gather(n, shard, need, demand, needless.Load)
		}
		return err
	})
	if needless.Load() {
		if found != nil {
			c.reclaimEach(found.reclaims)
		}
		return granted.total, err
	}
	if found == nil {
		n, err := c.readHome(need.Item)
		if err != nil {
			return safeTotal{}, err
		}
		found = c.gather(n, shard, need, demand, needless.Load)
	}
	if found.err != nil {
		return safeTotal{}, found.err
	}
	granted, err = c.grant(shard, need.Item, found.amount, found.reclaims...)
	return granted.total, err
}

// grantUpTo grants a shard the most units, or else all that the home has if those are at least the least.
func (c call) grantUpTo(shard Shard, item string, least, most int64) (debit, error) {
	granted, err := c.grant(shard, item, most)
	if e, ok := errors.AsType[*Error](err); ok && e.Cause == kv.Lagging {
		e.transient = false // The standby has been behind for seconds.
	}
	if err == nil && !granted.done && granted.free >= least {
		return c.grant(shard, item, granted.free)
	}
	return granted, err
}

// A gathering is the grant that should follow a recall, or the reason why there is none.
type gathering struct {
	amount   int64
	reclaims []credit
	err      error
}

// gather completes a count, of which it is given the home's rows, and recalls the units that a shard lacks for its demand.
func (c call) gather(n count, shard Shard, need Line, demand int64, isNeedless func() bool) *gathering {
	err := c.readHoldings(&n)
	if err == nil {
		err = c.checkEnough(n, need)
	}
	if err == nil {
		c.measureSales(&n, shard)
	}
	if err != nil || isNeedless() {
		return &gathering{err: err}
	}
	var has int64 // What it has on the way need not be fetched.
	var incoming bool
	if i := n.indexOf(shard); i >= 0 {
		own := n.holdings[i]
		has, incoming = own.free+max(0, own.incoming()), own.incoming() > 0
	}
	reclaims, atHome := c.recall(n, demand-has, &shard)
	amount := min(demand-has, atHome)
	if amount < max(1, need.Quantity-has) {
		amount = 0 // That still reclaims, and obtains the total of the units that are on their way to the shard.
	}
	if amount == 0 && len(reclaims) == 0 && !incoming {
		err = errChanged
	}
	return &gathering{amount, reclaims, err}
}
