package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// fetch obtains credits for the needs that a shard cannot meet, in parallel. It may return some together with an error.
func (c call) fetch(shard Shard, needs []Line) ([]credit, error) {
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
		granted, err := c.shareFetch(shard, need, func(demand int64) (safeTotal, error) {
			return c.replenish(shard, need, need.Quantity-have.free, demand-have.free)
		})
		credits[i] = receiveCredit(shard, need.Item, have.received, granted)
		return err
	})
	return slices.DeleteFunc(credits, credit.isDelivered), err
}

// replenish has an item's home grant a shard the units that are missing for one need, and if it can, all that are wanted.
func (c call) replenish(shard Shard, need Line, missing, wanted int64) (safeTotal, error) {
	granted, err := c.grant(shard, need.Item, wanted)
	if err == nil && !granted.done && granted.free >= missing {
		granted, err = c.grant(shard, need.Item, granted.free)
	}
	if err != nil || granted.done {
		return granted.total, err
	}

	n, err := c.countFor(need)
	if err != nil {
		return safeTotal{}, err
	}
	var own holding // What it has gained since it was read, or has on the way, need not be fetched.
	if i := n.indexOf(shard); i >= 0 {
		own = n.holdings[i]
	}
	gained := own.free + max(0, own.incoming()) - (need.Quantity - missing)
	missing -= gained
	wanted -= gained
	reclaims, atHome := c.recall(n, wanted, &shard)
	amount := min(wanted, atHome)
	if amount < max(1, missing) {
		amount = 0 // That still reclaims, and obtains the total of the units that are on their way to the shard.
	}
	if amount == 0 && len(reclaims) == 0 && own.incoming() <= 0 {
		return safeTotal{}, errChanged
	}
	granted, err = c.grant(shard, need.Item, amount, reclaims...)
	return granted.total, err
}

const (
	// transitGrace is how long units in transit are left to the caller that moved them. After that it is presumed dead.
	transitGrace = time.Second

	// maxDonors keeps the reclaims of one recall within a command.
	maxDonors = 32
)

// A donor is a shard that is asked to give units back.
type donor struct {
	holding
	abandoned int64 // Units on their way to it, which nobody seems to be delivering.
	returning int64 // Likewise, on their way from it.
	asked     int64
}

func (d donor) spare() int64 { return d.free + d.abandoned }

// recall has the richest shards give units back, until the home would have as many as are wanted there. It returns the
// credits, and what the home will have with them. A shard that fails is left out. The needy shard keeps its units.
func (c call) recall(n count, wanted int64, needy *Shard) (reclaims []credit, atHome int64) {
	donors := c.chooseDonors(n, wanted-n.free, needy)
	reclaims = make([]credit, len(donors))
	_ = c.each(len(donors), func(c call, i int) error {
		d := donors[i]
		var receipts []credit
		if d.asked > d.free {
			granted, err := c.grant(d.shard, n.item, 0)
			if err != nil {
				return err
			}
			receipts = append(receipts, receiveCredit(d.shard, n.item, d.received, granted.total))
		}
		returned, err := c.giveBack(d.shard, n.item, d.asked, receipts...)
		if err == nil && !returned.done && returned.free > 0 { // It has sold some since the count.
			returned, err = c.giveBack(d.shard, n.item, returned.free)
		}
		reclaims[i] = reclaimCredit(d.shard, n.item, d.reclaimed, returned.total)
		return err
	})
	reclaims = slices.DeleteFunc(reclaims, credit.isDelivered)
	atHome = n.free
	for _, cr := range reclaims {
		atHome += cr.total.units - cr.known
	}
	return reclaims, atHome
}

// chooseDonors asks each for what is still missing, or for half of what it has if that is more.
func (c call) chooseDonors(n count, missing int64, needy *Shard) (chosen []donor) {
	// A wrong wall clock only changes who waits: the call's own age is the second test.
	isAbandoned := func(since kv.Version) bool { return max(c.Wall().Sub(since), c.Now()-c.began) >= transitGrace }
	var donors []donor
	for _, h := range n.holdings {
		d := donor{holding: h}
		if isAbandoned(h.grantedAt) {
			d.abandoned = max(0, h.incoming())
		}
		if isAbandoned(h.returnedAt) {
			d.returning = max(0, h.outgoing())
		}
		if needy != nil && h.shard == *needy {
			d.free, d.abandoned = 0, 0
		}
		if h.reached && d.spare()+d.returning > 0 {
			donors = append(donors, d)
		}
	}
	slices.SortStableFunc(donors, func(a, b donor) int { return cmp.Compare(b.spare()+b.returning, a.spare()+a.returning) })
	for _, d := range donors {
		if missing <= 0 || len(chosen) == maxDonors {
			break
		}
		if missing -= d.returning; missing > 0 {
			d.asked = min(d.spare(), max(missing, d.spare()/2))
			missing -= d.asked
		}
		chosen = append(chosen, d)
	}
	return chosen
}
