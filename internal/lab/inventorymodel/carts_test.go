package inventorymodel

import "fmt"

func dateOf(c int) int8 { return int8(c + 1) }

// cartSteps are all that can happen to one cart. Each may be a retry, however late.
func (sc *scenario) cartSteps(all *steps, s, c int) {
	// change lists a step from one state to another, which takes units from the shard, or with a negative number frees them.
	change := func(verb string, from, to cartState, takes int8) {
		ignoresHorizon := sc.mistake == undatedIDs || sc.mistake == cancelIgnoresDate && to == ended
		all.addInShard(s, fmt.Sprintf("%s cart %d", verb, c), func(st *state, row *[rowCount]int8) {
			tooOld := from == absent && dateOf(c) <= row[rowHorizon] && !ignoresHorizon
			if row[rowCart+c] != from || row[rowFree] < takes || tooOld {
				return
			}
			row[rowCart+c] = to
			row[rowFree] -= takes
			st.acknowledged[s][c] = false
			if sc.answersAtOnce(&st.shard[s], to) && verb != "expires" {
				sc.show(st, s, c)
			}
			if to == held && sc.mistake == unguardedExpiry {
				st.told.everHeld[s][c] = true
			}
		})
	}
	change("places", absent, placed, 1)
	if sc.holds {
		change("holds", absent, held, 1)
		change("places held", held, placed, 0)
		change("expires", held, ended, -1)
	}
	if sc.cancels {
		change("cancels placed", placed, ended, -1)
		change("cancels absent", absent, ended, 0)
	}
	switch sc.mistake {
	case retryIgnoresCart:
		change("again places", placed, placed, 1)
	case holdWithTTL:
		change("lets the ttl pass of", held, absent, 0)
	case unguardedExpiry:
		all.addInShard(s, fmt.Sprintf("expires cart %d, which was held when it was read", c), func(st *state, row *[rowCount]int8) {
			if row[rowCart+c] == placed && st.told.everHeld[s][c] {
				row[rowCart+c] = ended
				row[rowFree]++
			}
		})
	}
}

// archiveSteps move a finished cart of shard 0 in three writes: seal it, copy it, and delete it. The first two wait for
// their standbys. No step looks at a clock, so a cart may move at any age.
func (sc *scenario) archiveSteps(all *steps) {
	all.add("the archive's standby catches up", func(st *state) { st.archiveStandby = st.archive })
	all.add("the archive fails over", func(st *state) {
		if sc.mayFailOver(st) {
			st.archive = st.archiveStandby
		}
	})
	for c := range sc.carts[0] {
		all.addInShard(0, fmt.Sprintf("seals cart %d", c), func(_ *state, row *[rowCount]int8) {
			if found := row[rowCart+c]; (found == placed || found == ended) && sc.mistake != copyUnsealed {
				row[rowCart+c] += sealed
			}
		})
		for _, value := range sc.copiedStates() {
			all.add(fmt.Sprintf("cart %d is copied to the archive in state %d", c, value), func(st *state) {
				if st.told.mayCopy[c].has(value) {
					st.archive[c] = value
				}
			})
		}
		all.addInShard(0, fmt.Sprintf("deletes cart %d", c), func(st *state, row *[rowCount]int8) {
			if !st.told.archived[c].has(row[rowCart+c]) {
				return
			}
			row[rowCart+c] = absent
			if sc.mistake == lateCancelIsDeleted {
				row[rowCanceled] &^= 1 << c
			}
			if sc.mistake == horizonFalls {
				row[rowHorizon] = dateOf(c)
			} else if sc.mistake != horizonAfterDelete {
				row[rowHorizon] = max(row[rowHorizon], dateOf(c))
			}
		})
		if sc.lateCancels {
			sc.lateCancelSteps(all, c)
		}
		if sc.mistake == horizonAfterDelete {
			all.addInShard(0, fmt.Sprintf("raises its horizon to cart %d", c), func(_ *state, row *[rowCount]int8) {
				row[rowHorizon] = max(row[rowHorizon], dateOf(c))
			})
		}
	}
}

// lateCancelSteps cancel a sealed order with a row of their own. The write may come however long after the read.
func (sc *scenario) lateCancelSteps(all *steps, c int) {
	all.addInShard(0, fmt.Sprintf("cancels sealed cart %d", c), func(st *state, row *[rowCount]int8) {
		found := st.told.foundSealed[c]
		asRead := found.has(row[rowCart+c]) || found != 0 && sc.mistake == lateCancelIgnoresCart
		if asRead && (row[rowCanceled]&(1<<c) == 0 || sc.mistake == lateCancelRepeats) {
			row[rowCanceled] |= 1 << c
			row[rowFree]++
			st.acknowledged[0][c] = false
		}
	})
}

// copiedStates returns the states in which a cart is copied to the archive.
func (sc *scenario) copiedStates() [2]cartState {
	if sc.mistake == copyUnsealed {
		return [2]cartState{placed, ended}
	}
	return [2]cartState{placed + sealed, ended + sealed}
}

func (sc *scenario) noteArchiveAnswers(st *state) {
	sh := &st.shard[0]
	rows := waitedFor(&sh.primary, &sh.standby, sc.mistake == sealWithoutStandby)
	archive := waitedFor(&st.archive, &st.archiveStandby, sc.mistake == copyWithoutStandby)
	for c := range cartsEach {
		found := sh.primary.row[rowCart+c] // A read waits for no standby.
		inArchive := found == absent && dateOf(c) <= sh.primary.row[rowHorizon] && st.archive[c] == placed+sealed
		if sc.lateCancels && sh.isOpen() && (found == placed+sealed || inArchive) {
			st.told.foundSealed[c].add(found)
		}
		for _, value := range sc.copiedStates() {
			if rows.open == sh.lossEpoch && rows.row[rowCart+c] == value {
				st.told.mayCopy[c].add(value)
			}
			if archive[c] == value {
				st.told.archived[c].add(value)
			}
		}
	}
}
