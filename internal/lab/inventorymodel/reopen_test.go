package inventorymodel

import "fmt"

func (sc *scenario) failoverSteps(all *steps, s int) {
	all.add(fmt.Sprintf("the standby of shard %d catches up", s), func(st *state) { st.shard[s].standby = st.shard[s].primary })
	all.add(fmt.Sprintf("shard %d fails over", s), func(st *state) {
		if sc.mayFailOver(st) {
			sc.failOver(&st.shard[s])
		}
	})
	if !sc.oldCells {
		return
	}
	for epoch := range sc.failovers {
		all.add(fmt.Sprintf("the old cell of shard %d, epoch %d, comes back", s, epoch), func(st *state) {
			st.shard[s].retired[epoch].away = false
		})
		all.add(fmt.Sprintf("the old copy of shard %d, epoch %d, is freed", s, epoch), func(st *state) {
			sh := &st.shard[s]
			if waitedFor(&sh.primary, &sh.standby, sc.mistake == freeCopyEarly).settled > epoch {
				sh.retired[epoch] = retiredCopy{}
			}
		})
	}
}

func (sc *scenario) failOver(sh *shard) {
	old := retiredCopy{away: sc.oldCells}
	for r, value := range sh.primary.row {
		if value != sh.standby.row[r] {
			old.row[r] = value
			old.dropped |= 1 << r
		}
	}
	sh.retired[sh.lossEpoch] = old
	sh.primary, sh.failedOverIn = sh.standby, sh.generation
	sh.lossEpoch++
	if sc.mistake == staysOpen {
		sh.primary.open = sh.lossEpoch
		sh.primary.settled = sh.lossEpoch
		sh.standby = sh.primary
	}
}

// reopenSteps need no operator, except to accept a loss. A reopening may begin again at any point, and the writes of an
// earlier one may arrive however late.
func (sc *scenario) reopenSteps(all *steps, s int) {
	add := func(name string, take func(*shard)) {
		all.add(fmt.Sprintf("shard %d: %s", s, name), func(st *state) { take(&st.shard[s]) })
	}
	add("a reopening begins", func(sh *shard) {
		if sh.primary.settled < sh.lossEpoch {
			sh.reopening = reopening{lossEpoch: sh.lossEpoch, settled: sh.primary.settled}
		}
	})
	for epoch := range sc.failovers {
		for r := range rowCart + sc.carts[s] {
			add(fmt.Sprintf("row %d of epoch %d is replayed", r, epoch), func(sh *shard) { sc.replay(sh, epoch, r) })
		}
	}
	add("the replay is complete, so it is marked settled", func(sh *shard) {
		old := &sh.retired[sh.reopening.settled]
		if !old.away && sh.reopening.replayed == old.dropped || old.away && sc.mistake == silenceMeansNoLoss {
			sc.settle(sh)
		}
	})
	if sc.acceptLoss {
		add("an operator accepts the loss, so it is marked settled", func(sh *shard) {
			if !sh.primary.replaying || sc.mistake == acceptLossInMidReplay {
				sc.settle(sh)
			}
		})
	}
	if sc.durable {
		add("it is durable, so it is marked settled at once", func(sh *shard) {
			if sh.maySkipReplay() || sh.primary.durability != plain && sc.mistake == anyGenerationOpens {
				sc.settle(sh)
			}
		})
	}
	add("it opens", func(sh *shard) {
		if waitedFor(&sh.primary, &sh.standby, sc.mistake == openWithoutStandby).settled == sh.lossEpoch {
			sh.primary.open = sh.lossEpoch
		}
	})
}

func (sc *scenario) replay(sh *shard, epoch int8, r int) {
	old := &sh.retired[epoch]
	if !sh.mayReplay() || old.away || old.dropped&(1<<r) == 0 || sh.primary.settled != epoch && sc.mistake != unguardedReplay {
		return
	}
	sh.primary.row[r] = old.row[r]
	sh.primary.replaying = sc.acceptLoss || sh.primary.durability != plain // Nothing else reads it, and it would only multiply the states.
	if sh.reopening.lossEpoch > 0 && sh.reopening.settled == epoch {
		sh.reopening.replayed |= 1 << r
	}
}

func (sc *scenario) settle(sh *shard) {
	attempt := sh.reopening
	current := attempt.lossEpoch == sh.lossEpoch || sc.mistake == unguardedSettle
	if attempt.lossEpoch > 0 && attempt.settled == sh.primary.settled && current {
		sh.primary.settled = sh.lossEpoch
		sh.primary.replaying = false
		sh.reopening = reopening{}
	}
}
