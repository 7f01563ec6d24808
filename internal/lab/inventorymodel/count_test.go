package inventorymodel

import "fmt"

// A count is one caller that is finding out whether the item is sold out. It reads the home, then each shard that may have
// units, and then all of those again, in any order.
type count struct {
	running bool

	// These have a bit for each shard, and one for the home.
	unread, unconfirmed uint8 // It has yet to make its first read, and its second.
	changed             uint8 // There has been a write or a failover since its first read.

	outstanding [shards]int8 // Granted and not reclaimed, as the home said.
	found       int8

	// For the checker.
	wasSoldOut bool // No unit was free at some moment since it began.
	lied       bool
}

const homeBit = 1 << shards

// noteChanges stands in for versions and epochs, by which a second read notices any change since the first.
func (sc *scenario) noteChanges(before, after *state) {
	c := &after.count
	if !c.running {
		return
	}
	c.wasSoldOut = c.wasSoldOut || after.unsold() == 0
	if sc.mistake == oneRoundOfReads {
		return
	}
	if after.home != before.home {
		c.changed |= homeBit
	}
	for s := range shards {
		if after.shard[s].primary != before.shard[s].primary || after.shard[s].lossEpoch != before.shard[s].lossEpoch {
			c.changed |= 1 << s &^ c.unread
		}
	}
	c.changed &= c.unconfirmed
}

// promising reports whether a count may still end in sold_out.
func (c *count) promising() bool { return c.running && c.found <= 0 && c.changed == 0 }

func (sc *scenario) countSteps(all *steps) {
	all.add("a caller reads the home", func(st *state) {
		if st.count.running || st.home.free > 0 {
			return
		}
		st.count = count{running: true, unconfirmed: homeBit}
		for s := range shards {
			if out := st.home.granted[s] - st.home.reclaimed[s]; out > 0 {
				st.count.outstanding[s] = out
				st.count.unread |= 1 << s
				st.count.unconfirmed |= 1 << s
			}
		}
	})
	for s := range shards {
		all.add(fmt.Sprintf("the caller reads shard %d", s), func(st *state) {
			if c := &st.count; c.promising() && c.unread&(1<<s) != 0 {
				c.found += sc.unitsFound(&st.shard[s], c.outstanding[s])
				c.unread &^= 1 << s
				c.outstanding[s] = 0
			}
		})
	}
	for bit, place := range []string{"shard 0", "shard 1", "the home"} {
		all.add("the caller reads "+place+" again", func(st *state) {
			if c := &st.count; c.promising() && c.unread == 0 && sc.mistake != oneRoundOfReads {
				c.unconfirmed &^= 1 << bit
			}
		})
	}
	all.add("the caller has found units or a change, and starts again", func(st *state) {
		if st.count.running && !st.count.promising() {
			st.count = count{}
		}
	})
	all.add("the caller answers sold_out", func(st *state) {
		if c := &st.count; c.promising() && c.unread == 0 && (c.unconfirmed == 0 || sc.mistake == oneRoundOfReads) {
			*c = count{lied: !c.wasSoldOut}
		}
	})
}

// unitsFound returns how many of a shard's outstanding units are in no cart.
func (sc *scenario) unitsFound(sh *shard, outstanding int8) int8 {
	row := &sh.primary.row
	switch {
	case !sh.isOpen() && sc.mistake == closedMeansEmpty:
		return 0
	case !sh.isOpen():
		return 1 // It cannot tell, so the answer is unavailable.
	case sc.mistake == ignoreTransit:
		return row[rowFree]
	}
	inCarts := row[rowReceived] - row[rowReturned] - row[rowFree]
	return outstanding - inCarts
}
