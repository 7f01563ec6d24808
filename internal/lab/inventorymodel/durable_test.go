package inventorymodel

import "fmt"

// A generation counts the changes of the map's setting, so the odd ones are durable. A shard's row `durable` holds the one that
// made it, or is absent.
type generation int8

const (
	plain          generation = 0 // The row is absent.
	lastGeneration generation = 3
)

// durabilitySteps change the setting of shard 0. A keeper may act on any map that there has been.
func (sc *scenario) durabilitySteps(all *steps) {
	all.add("an operator changes the setting", func(st *state) { st.shard[0].generation = min(st.shard[0].generation+1, lastGeneration) })
	for known := range lastGeneration + 1 {
		all.addInShard(0, fmt.Sprintf("takes the setting of generation %d", known), func(st *state, _ *[rowCount]int8) {
			sh := &st.shard[0]
			if known <= sh.generation && (sh.primary.durability <= known || sc.mistake == staleKeeperObeyed) {
				sh.primary.durability = known * (known % 2)
			}
		})
	}
}

// maySkipReplay reports whether the map of some reopening, which is no older than the failover, has the row's generation.
func (s *shard) maySkipReplay() bool {
	return s.primary.durability != plain && s.primary.durability == s.failedOverIn && !s.primary.replaying
}

// mayReplay reports whether the map of some reopening has another.
func (s *shard) mayReplay() bool { return !s.maySkipReplay() || s.generation != s.failedOverIn }

// answersAtOnce reports whether a write that gives a cart a state is answered before the standby has it.
func (sc *scenario) answersAtOnce(sh *shard, to cartState) bool {
	return sh.primary.durability == plain || to == placed && sc.mistake == orderSkipsDurableRow || to == ended && sc.mistake == cancelSkipsDurableRow ||
		to == returned && sc.mistake == returnSkipsDurableRow
}

// show tells somebody of a cart as its shard has it.
func (sc *scenario) show(st *state, s, c int) {
	found := st.shard[s].primary.row[rowCart+c]
	st.acknowledged[s][c] = found == placed
	if sc.durable && s == 0 && found >= returned {
		st.refunded[c] = max(st.refunded[c], found)
	}
}

// noteConfirmedCarts shows each cart that the standby has: to its caller, to a reader or in the feed.
func (sc *scenario) noteConfirmedCarts(st *state) {
	sh := &st.shard[0]
	if !sh.isOpen() {
		return
	}
	for c := range cartsEach {
		found := sh.primary.row[rowCart+c]
		if found == sh.standby.row[rowCart+c] || found == placed && sc.mistake == readsShowUnconfirmed {
			sc.show(st, 0, c)
		}
	}
}
