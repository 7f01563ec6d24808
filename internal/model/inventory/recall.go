package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// transitGrace is how long units in transit are left to the caller that moved them. After that it is presumed dead.
	transitGrace = time.Second

	// maxDonors keeps the reclaims of one recall within a command.
	maxDonors = 32

	// idleAfter is how long a share must be unchanged before it is taken not to be selling.
	idleAfter = time.Second

	// A share that will be sold within sellOutGrace is not recalled. A busy shard's standby may be seconds behind, and nobody
	// could buy the units, or be told that they are sold out, until it had the debit.
	sellOutGrace = 2 * time.Second

	// Nor is an active share recalled while its standby is further behind than this.
	maxDonorLag = 2 * time.Second
)

// measureSales reads the active shares of a count again, except that of one shard, to learn how fast they sell.
func (c call) measureSales(n *count, except Shard) {
	began := c.Now()
	_ = c.each(len(n.holdings), func(c call, i int) error {
		h := &n.holdings[i]
		gaveAllBack := h.free == 0 && h.returnedAt == h.revision.latest
		h.active = h.reached && (h.incoming() > 0 || c.Wall().Sub(h.revision.latest) < idleAfter && !gaveAllBack)
		if !h.active || h.shard == except {
			return nil
		}
		if h.ranDry = h.free == 0; h.ranDry {
			return nil
		}
		c.Wait(nil, sampleTime)
		if shares, err := c.readShares(h.shard, farReadTimeout, n.item); err == nil {
			sold := max(0, holding{share: shares[0]}.inCarts()-h.inCarts())
			h.perSecond, h.ranDry = float64(sold)/max(sampleTime, c.Now()-began).Seconds(), shares[0].free == 0
		}
		return nil
	})
}

// salesIn forecasts how many units a shard will sell in some time.
func (h holding) salesIn(d time.Duration) int64 { return int64(h.perSecond * d.Seconds()) }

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
	reclaims = c.collect(n.item, c.chooseDonors(n, wanted-n.free, needy))
	atHome = n.free
	for _, cr := range reclaims {
		atHome += cr.total.units - cr.known
	}
	return reclaims, atHome
}

// collect has donors give back what they are asked for, or else what they have left, and returns the credits.
func (c call) collect(item string, donors []donor) []credit {
	reclaims := make([]credit, len(donors))
	_ = c.each(len(donors), func(c call, i int) error {
		d := donors[i]
		var receipts []credit
		if d.asked > d.free {
			granted, err := c.grant(d.shard, item, 0)
			if err != nil {
				return err
			}
			receipts = append(receipts, receiveCredit(d.shard, item, d.received, granted.total))
		}
		returned, err := c.giveBack(d.shard, item, d.asked, d.lag, receipts...)
		if err == nil && !returned.done && returned.free > 0 { // It has sold some since the count.
			returned, err = c.giveBack(d.shard, item, returned.free, d.lag)
		}
		reclaims[i] = reclaimCredit(d.shard, item, d.reclaimed, returned.total)
		return err
	})
	return slices.DeleteFunc(reclaims, credit.isDelivered)
}

// chooseDonors asks each for what is still missing, or for half of what it has if that is more and it is idle.
func (c call) chooseDonors(n count, missing int64, needy *Shard) (chosen []donor) {
	isAbandoned := func(since kv.Version) bool {
		age := c.Wall().Sub(since)
		if age < -transitGrace { // This machine's clock is behind.
			age = c.Now() - c.began
		}
		return age >= transitGrace
	}
	var soonSold int64
	for _, h := range n.holdings {
		soonSold += h.salesIn(sellOutGrace)
	}
	allSoonSold := n.available() <= soonSold
	var donors []donor
	for _, h := range n.holdings {
		d := donor{holding: h}
		if isAbandoned(h.grantedAt) {
			d.abandoned = max(0, h.incoming())
		}
		if isAbandoned(h.returnedAt) {
			d.returning = max(0, h.outgoing())
		}
		if h.ranDry || h.free <= h.salesIn(sellOutGrace) || h.active && (allSoonSold || h.lag > maxDonorLag) {
			d.free = 0
		}
		if needy != nil && h.shard == *needy {
			d.free, d.abandoned = 0, 0
		}
		if inTime := h.lag <= max(maxDonorLag, c.Remaining()); h.reached && inTime && d.spare()+d.returning > 0 {
			donors = append(donors, d)
		}
	}
	slices.SortStableFunc(donors, func(a, b donor) int { return cmp.Compare(b.spare()+b.returning, a.spare()+a.returning) })
	for _, d := range donors {
		if missing <= 0 || len(chosen) == maxDonors {
			break
		}
		if missing -= d.returning; missing > 0 {
			if d.asked = min(d.spare(), missing); !d.active {
				d.asked = max(d.asked, d.spare()/2)
			}
			missing -= d.asked
		}
		chosen = append(chosen, d)
	}
	return chosen
}
