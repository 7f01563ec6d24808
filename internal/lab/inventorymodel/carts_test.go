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
	if sc.refunds {
		change("takes back the unit of", placed, returned, -1)
		change("cancels returned", returned, ended, sc.cancelOfReturned())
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
			if found := row[rowCart+c]; placed <= found && found <= ended {
				row[rowCart+c] += sealed
			}
		})
		for _, value := range sealedStates {
			all.add(fmt.Sprintf("cart %d is copied to the archive in state %d", c, value), func(st *state) {
				if st.told.mayCopy[c].has(value) && (st.archive[c] <= value || sc.mistake == copyReplacesLater) {
					st.archive[c] = value
				}
			})
		}
		all.addInShard(0, fmt.Sprintf("deletes cart %d", c), func(st *state, row *[rowCount]int8) {
			if !st.told.archived[c].has(row[rowCart+c]) && (sc.mistake != deleteIgnoresChange || st.told.archived[c] == 0) {
				return
			}
			row[rowCart+c] = absent
			if sc.mistake == horizonFalls {
				row[rowHorizon] = dateOf(c)
			} else if sc.mistake != horizonAfterDelete {
				row[rowHorizon] = max(row[rowHorizon], dateOf(c))
			}
		})
		if sc.lateChanges {
			sc.lateChangeSteps(all, c)
		}
		if sc.mistake == horizonAfterDelete {
			all.addInShard(0, fmt.Sprintf("raises its horizon to cart %d", c), func(_ *state, row *[rowCount]int8) {
				row[rowHorizon] = max(row[rowHorizon], dateOf(c))
			})
		}
	}
}

// cancelOfReturned is what the cancel of an order takes from the stock, once its unit has been returned.
func (sc *scenario) cancelOfReturned() int8 {
	if sc.mistake == cancelFreesReturned {
		return -1
	}
	return 0
}

// lateChangeSteps change an order that is sealed or archived. That makes it an ordinary row of its shard again. The write may
// come however long after the read.
func (sc *scenario) lateChangeSteps(all *steps, c int) {
	for _, each := range []struct {
		from, to cartState
		takes    int8
	}{{placed, returned, -1}, {placed, ended, -1}, {returned, ended, sc.cancelOfReturned()}} {
		all.addInShard(0, fmt.Sprintf("takes sealed cart %d from state %d to %d", c, each.from, each.to), func(st *state, row *[rowCount]int8) {
			found := row[rowCart+c]
			inArchive := st.told.foundArchived[c].has(each.from+sealed) && (found == absent || sc.mistake == lateChangeIgnoresCart)
			if found == each.from+sealed || inArchive {
				row[rowCart+c] = each.to
				row[rowFree] -= each.takes
				st.acknowledged[0][c] = false
			}
		})
	}
}

var sealedStates = [...]cartState{placed + sealed, returned + sealed, ended + sealed}

func (sc *scenario) noteArchiveAnswers(st *state) {
	sh := &st.shard[0]
	rows := waitedFor(&sh.primary, &sh.standby, sc.mistake == sealWithoutStandby)
	archive := waitedFor(&st.archive, &st.archiveStandby, sc.mistake == copyWithoutStandby)
	for c := range cartsEach {
		switch found := sh.primary.row[rowCart+c]; { // A read waits for no standby.
		case found != absent && sc.mistake != absentIsEnough && sc.mistake != lateChangeIgnoresCart:
			st.told.foundArchived[c] = 0
		case found == absent && sc.lateChanges && sh.isOpen() && dateOf(c) <= sh.primary.row[rowHorizon]:
			st.told.foundArchived[c].add(st.archive[c])
		}
		for _, value := range sealedStates {
			if rows.open == sh.lossEpoch && rows.row[rowCart+c] == value {
				st.told.mayCopy[c].add(value)
			}
			if archive[c] == value {
				st.told.archived[c].add(value)
			}
		}
	}
}
