package inventorymodel

// A durability is a shard's row `durable`.
type durability int8

const (
	plain durability = iota
	durable
	ending // Orders still wait, but a failover is followed by a replay.
)

// durabilitySteps change the setting of shard 0, any number of times.
func (sc *scenario) durabilitySteps(all *steps) {
	change := func(name string, to durability, may func(*shard) bool) {
		all.addInShard(0, name, func(st *state, _ *[rowCount]int8) {
			if sh := &st.shard[0]; may(sh) {
				sh.primary.durability = to
				sh.endingConfirmed = false
			}
		})
	}
	change("becomes durable", durable, func(*shard) bool { return true })
	change("begins to end that", ending, func(sh *shard) bool { return sh.primary.durability == durable })
	change("becomes plain", plain, func(sh *shard) bool {
		return sh.primary.durability == ending && (sh.endingConfirmed || sc.mistake == endsWithoutStandby)
	})
}

// answersAtOnce reports whether a write that gives a cart a state is answered before the standby has it.
func (sc *scenario) answersAtOnce(sh *shard, to cartState) bool {
	return sh.primary.durability == plain || to == placed && sc.mistake == orderSkipsDurableRow || to == ended && sc.mistake == cancelSkipsDurableRow
}

// show tells somebody of a cart as its shard has it.
func (sc *scenario) show(st *state, s, c int) {
	found := st.shard[s].primary.row[rowCart+c]
	st.acknowledged[s][c] = found == placed
	if sc.durable && s == 0 && found == ended {
		st.refunded[c] = true
	}
}

// noteConfirmedCarts shows each cart that the standby has: to its caller, to a reader or in the feed.
func (sc *scenario) noteConfirmedCarts(st *state) {
	sh := &st.shard[0]
	if !sh.isOpen() {
		return
	}
	sh.endingConfirmed = sh.endingConfirmed || sh.primary.durability == ending && sh.standby == sh.primary
	for c := range cartsEach {
		found := sh.primary.row[rowCart+c]
		if found == sh.standby.row[rowCart+c] || found == placed && sc.mistake == readsShowUnconfirmed {
			sc.show(st, 0, c)
		}
	}
}
