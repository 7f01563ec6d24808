package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// In these, a home goes back to a time when it needed no lease, or restarts at such a time.
// See journal/3000-what-has-lost-its-memory-waits.md.

// mustRun has a copy acknowledge an operation on a watched order.
func (l *orderLog) mustRun(c fleet.Copy, name string, op kv.Op) {
	op.Key = []byte(watchedOrder + name)
	l.must(l.answersWithin(20*time.Second, c, op), "%s did not acknowledge an operation on %s", c.Cell, op.Key)
}

// watchedOrders returns the keys of some watched orders.
func watchedOrders(names ...string) (keys []string) {
	for _, name := range names {
		keys = append(keys, watchedOrder+name)
	}
	return keys
}

// mustListNothing fails if any cell's salvage lists a write, or a key that may have been deleted.
func (l *orderLog) mustListNothing() {
	listed, deletes := l.salvageable(), l.possibleDeletes()
	l.must(len(listed)+len(deletes) == 0, "the salvage lists %v, and as deleted %v", listed, deletes)
}

// mustListNoDeletes fails if any cell's salvage lists a delete, or the put that mustStayClosed was refused.
func (l *orderLog) mustListNoDeletes() {
	deletes := l.possibleDeletes()
	l.must(len(deletes) == 0, "the salvage lists as deleted %v", deletes)
	l.mustListNothingRefused()
}

// mustListNothingRefused fails if any cell's salvage lists the put or the delete that mustStayClosed was refused.
func (l *orderLog) mustListNothingRefused() {
	l.must(!l.salvageable()[watchedOrder+"alone"], "the salvage lists a put that was refused")
	l.must(!slices.Contains(l.possibleDeletes(), watchedOrder+"early"), "the salvage lists a delete that was refused")
}

// loseSpan takes the watched span from its home, and leaves that cell cut off.
func (l *orderLog) loseSpan(home *site, moves bool) {
	if moves {
		l.drain(home)
		l.wait(3 * time.Second)
	}
	l.routes.cut(l.routes.bothWays(home, l.sites()...))
	if !moves {
		l.failOverAtAnyLoss(home)
	}
}

func TestStoryAHomeRestoredToWhenItHadNoStandbyTakesNoDeletes(t *testing.T) {
	for _, meanwhile := range []string{"the span is failed over", "the span moves", "the clocks go back too"} {
		t.Run(meanwhile, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				bringBack := l.dropStandby(standby)
				restored := l.watched().Home
				for _, name := range []string{"early", "gone", "rewritten"} {
					l.placeAlone(restored, name)
				}
				l.mustRun(restored, "gone", kv.Op{Kind: kv.Delete})
				goBack := home.prepareRestore()
				bringBack()
				l.placeAndWait("later")
				l.loseSpan(home, meanwhile == "the span moves")
				for _, name := range []string{"gone", "new", "rewritten"} {
					l.placeAlone(l.watched().Home, name)
				}
				before := l.rows(l.watched(), l.watched().Home)

				goBack()
				if meanwhile == "the clocks go back too" {
					home.setTimeBack(10 * time.Minute)
				}
				l.mustStayClosed(restored)
				home.each(restart)
				l.mustStayClosed(restored)
				l.reconnect()
				l.mustListNoDeletes()
				l.must(maps.Equal(before, l.rows(l.watched(), l.watched().Home)), "the new home's rows have changed")
			})
		})
	}
}

// leaveTombstones has a copy store the rows that its deletes could leave in folder format 6, along with other operations on
// watched orders. It returns before a sweep can free them.
func (l *orderLog) leaveTombstones(c fleet.Copy, names []string, ops ...kv.Op) {
	for _, key := range watchedOrders(names...) {
		ops = append(ops, kv.Op{Kind: kv.Put, Key: []byte(key), TTL: eval.TombstoneTTL})
	}
	code := kv.NoQuorum
	var items []kv.Item
	l.send(c, kv.Command{Ops: ops}, func(result kv.Result) { code, items = result.Code, result.Items })
	l.must(l.until(time.Second, func() bool { return code == kv.OK }), "storing the tombstones ended in %v", code)
	for _, item := range items[len(ops)-len(names):] {
		l.must(item.Expires == 1, "the scene is not set: a row that expires at %d is no tombstone", item.Expires)
	}
}

// The disks are those of a home that had been restored under folder format 6, and had taken deletes since. No comparison of
// the two copies could give this list: "rewritten" and "new" are both missing there, and were both last written at the new home.
func TestStoryASalvageListsJustTheTombstonesThatARestoredHomeHadStored(t *testing.T) {
	for _, meanwhile := range []string{"the span is failed over", "the span moves"} {
		t.Run(meanwhile, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				bringBack := l.dropStandby(standby)
				restored := l.watched().Home
				for _, name := range []string{"deleted", "expiring", "gone", "kept", "rewritten"} {
					l.placeAlone(restored, name)
				}
				l.mustRun(restored, "gone", kv.Op{Kind: kv.Delete})
				undo := home.prepareRestore()
				l.leaveTombstones(restored, []string{"deleted", "rewritten"},
					kv.Op{Kind: kv.Put, Key: []byte(watchedOrder + "recreated"), Value: []byte("again")},
					kv.Op{Kind: kv.Expire, Key: []byte(watchedOrder + "expiring"), TTL: time.Second})
				goBack := home.prepareRestore()
				undo()
				l.mustRun(restored, "kept", kv.Op{Kind: kv.Get})
				bringBack()
				l.placeAndWait("later")
				l.loseSpan(home, meanwhile == "the span moves")
				for _, name := range []string{"gone", "new", "rewritten"} {
					l.placeAlone(l.watched().Home, name)
				}

				goBack()
				l.wait(30 * time.Second) // Long enough for a sweep.
				l.reconnect()
				deletes, listed := l.possibleDeletes(), l.salvageable()
				slices.Sort(deletes)
				l.must(slices.Equal(deletes, watchedOrders("deleted", "rewritten")), "the salvage lists as deleted %v", deletes)
				for _, key := range watchedOrders("deleted", "expiring", "recreated", "rewritten") {
					l.must(listed[key], "the last write of %s is not among the salvaged writes", key)
				}
			})
		})
	}
}

// hasRow reports whether a copy stores a row for a watched order, even an expired one.
func (l *orderLog) hasRow(c fleet.Copy, name string) bool {
	_, found := l.rows(l.watched(), c)[watchedOrder+name]
	return found
}

func TestStoryAHomeWithNoStandbyIsClosedOnlyFromAPowerCutUntilItReachesTheDirectory(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		bringBack := l.dropStandby(standby)
		sole := l.watched().Home
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		restart(home.cellLeader())
		l.wait(10 * time.Second)
		l.placeAlone(sole, "1")
		l.mustRun(sole, "1", kv.Op{Kind: kv.Delete})
		l.must(!l.hasRow(sole, "1"), "a delete left a row")

		l.leaveTombstones(sole, []string{"old"})
		powerCycle(home)
		l.mustStayClosed(sole)
		l.must(l.hasRow(sole, "old"), "a cold home freed a tombstone")

		l.routes.mend(away)
		l.mustRun(sole, "2", kv.Op{Kind: kv.Put})
		l.mustRun(sole, "2", kv.Op{Kind: kv.Delete})
		l.must(!l.hasRow(sole, "2"), "a delete left a row")
		l.wait(20 * time.Second)
		l.must(!l.hasRow(sole, "old"), "the tombstone was not freed")
		l.mustBeUntouched()
		bringBack()
	})
}

// failOverAfterRestore restores a home to a time with or without a standby, and fails it over 30 s later. The home does not
// reach its standby, and if it knows of none, it reaches the directory only after reachesAfter. It must answer nothing.
func (l *orderLog) failOverAfterRestore(home, standby *site, hadStandby bool, clocksBack, reachesAfter time.Duration) {
	l.victim = home
	l.placeAndWait("early")
	bringBack := func() {}
	if !hadStandby {
		bringBack = l.dropStandby(standby)
	}
	restored := l.watched().Home
	goBack := home.prepareRestore()
	bringBack()
	l.wait(time.Minute)
	l.placeAndWait("later")
	l.routes.cut(l.routes.bothWays(home, standby))
	if !hadStandby {
		away := l.routes.cut(l.routes.bothWays(home, l.directory))
		l.after(reachesAfter, func() {
			l.routes.drop(away)
			l.routes.mend(away)
		})
	}
	goBack()
	home.setTimeBack(clocksBack)
	l.mustStayClosed(restored)
	l.failOverAtAnyLoss(home)
	l.mustStayClosed(restored)
	l.reconnect()

	l.mustBeUntouched()
	l.mustBeAtHome(watchedOrder + "later")
	l.mustListNothing()
}

func (l *orderLog) reconnect() {
	l.routes.drop(l.routes.all)
	l.routes.heal()
	l.wait(20 * time.Second)
}

// The directory's word is not enough, since only the standby knows what the home wrote.
func TestStoryARestoredHomeWritesNothingBeforeOrAfterItLearnsOfItsStandby(t *testing.T) {
	for name, reachesAfter := range map[string]time.Duration{"before the failover": 10 * time.Second, "during it": 33 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.failOverAfterRestore(home, standby, false, 0, reachesAfter)
			})
		})
	}
}

func TestStoryARestoredHomeWritesNothingWithItsClocksBehindTheCutoff(t *testing.T) {
	for name, hadStandby := range map[string]bool{"it had a standby": true, "it had none": false} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.failOverAfterRestore(home, standby, hadStandby, 10*time.Minute, 0)
			})
		})
	}
}

// The restored home has all that its standby has, so it reopens. But its clocks are behind the time up to which the standby
// was told that it had every write. See journal/bugs/2621-a-cut-off-from-a-lost-history.md.
func TestStoryASalvageListsWhatAReopenedHomeWroteWithItsClocksBehindTheCutoff(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("deleted")
		restored := l.watched().Home
		goBack := home.prepareRestore()
		l.wait(time.Minute)
		l.routes.cut(l.routes.bothWays(home, standby))
		goBack()
		home.setTimeBack(10 * time.Minute)
		l.letCompare(home, standby)
		l.mustRun(restored, "deleted", kv.Op{Kind: kv.Delete})
		l.placeAlone(restored, "put")
		l.wait(30 * time.Second) // Long enough for a sweep.
		l.failOverAtAnyLoss(home)
		l.must(l.watched().Home.Cell == standby.name, "the scene is not set: the span was left behind")
		l.reconnect()

		deletes, listed := l.possibleDeletes(), l.salvageable()
		l.must(listed[watchedOrder+"put"], "the put is not listed")
		l.must(slices.Equal(deletes, watchedOrders("deleted")), "the salvage lists as deleted %v", deletes)
		l.must(len(listed) == 2, "the salvage also lists writes that were kept: %v", listed)
	})
}

// See journal/bugs/2622-a-restored-directory-confirmed-a-restored-home.md.
func TestStoryASalvageListsTheDeletesOfAHomeThatWasRestoredWithTheDirectory(t *testing.T) {
	for _, meanwhile := range []string{"the span is failed over", "the span moves"} {
		t.Run(meanwhile, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.placeAndWait("deleted")
				l.placeAndWait("kept")
				bringBack := l.dropStandby(standby)
				restored := l.spanOf([]byte(watchedOrder)).Home
				goBack, directoryGoesBack := home.prepareRestore(), l.directory.prepareRestore()
				bringBack()
				l.placeAndWait("new")
				if meanwhile == "the span moves" {
					l.drain(home)
					l.wait(3 * time.Second)
				}
				away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
				if meanwhile != "the span moves" {
					_, err := l.operator.awaitFailover(failoverAtAnyCost(home))
					l.must(err == nil, "the failover of the home ended in %v", err)
				}
				l.routes.cut(l.routes.bothWays(standby, l.sites()...))
				goBack()
				directoryGoesBack()
				l.routes.drop(away)
				l.routes.mend(away)
				l.wait(20 * time.Second)
				l.mustRun(restored, "deleted", kv.Op{Kind: kv.Delete})
				l.reconnect()
				l.wait(20 * time.Second)

				deletes := l.possibleDeletes()
				l.must(slices.Contains(deletes, watchedOrder+"deleted"), "the delete is not listed")
				l.must(!slices.Contains(deletes, watchedOrder+"kept"), "a key that both copies have is listed as deleted")
				l.must(!l.salvageable()[watchedOrder+"new"], "a new order is among the dropped writes")
			})
		})
	}
}

// The former standby has nothing that the restored home lacks, and would renew its lease. Its word is not enough.
func TestStoryARestoredHomeSendsNothingToAFormerStandby(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, former *site) {
		l.victim = home
		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		restored := span().Home
		l.placeAndWait("early")
		l.routes.cut(l.routes.bothWays(former, l.sites()...))
		l.wait(5 * time.Second)
		goBack := home.prepareRestore()
		_, err := l.operator.awaitFailover(failoverAtAnyCost(former))
		l.must(err == nil, "the failover of the standby ended in %v", err)
		replaced := func() bool { return span().Standby != nil && span().Standby.Cell != former.name }
		l.must(l.until(fleetPatience, replaced), "the standby was not replaced")
		l.wait(time.Minute)
		l.placeAndWait("later")
		l.routes.cut(l.routes.bothWays(home, l.directory, l.site(span().Standby.Cell)))
		goBack()
		home.setTimeBack(10 * time.Minute)
		between := l.routes.bothWays(home, former)
		l.routes.drop(between)
		l.routes.mend(between)
		l.mustStayClosed(restored)
		l.routes.cut(between)
		_, err = l.operator.awaitFailover(failoverAtAnyCost(home))
		l.must(err == nil, "the failover of the home ended in %v", err)
		l.reconnect()
		l.mustBeUntouched()
		l.mustBeAtHome(watchedOrder + "later")
		l.mustListNothingRefused()

		// The copy does not record that it answered nothing, so its salvage is that of any restored home. It must say that it
		// is uncertain, and may only suspect that the order which it lacks was deleted.
		page, err := listDropped(home, false)
		isDelete := func(w fleet.DroppedWrite) bool { return w.Deleted }
		l.must(err == nil && page.Uncertain && !slices.ContainsFunc(page.Writes, isDelete), "the salvage gave %+v, %v", page, err)
		listed, deletes := l.salvageable(), l.possibleDeletes()
		delete(listed, watchedOrder+"early")
		deletes = slices.DeleteFunc(deletes, func(key string) bool { return key == watchedOrder+"later" })
		l.must(len(listed)+len(deletes) == 0, "the salvage also lists %v, and as deleted %v", listed, deletes)
	})
}

// One node is cut off, and never restarts. So its replicas are warm until they are trusted.
func TestStoryAHomeTrustedBackToWhenItHadNoStandbyAnswersNothing(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		bringBack := l.dropStandby(standby)
		restored := l.watched().Home
		survivor := home.besides(home.cellLeader())[0]
		home.unguided = true
		apart := home.network.isolate(survivor)
		bringBack()
		l.routes.cut(l.routes.bothWays(home, l.sites()...))
		l.failOverAtAnyLoss(home)

		for _, m := range home.besides(survivor) {
			m.wipe()
			m.boots += 2 // No frame of the lost future gets through.
		}
		home.network.reconnect(apart)
		l.cellWentBack = true
		home.forgetHistory()
		home.calm()
		for range 2 {
			l.wait(3 * time.Second)
			home.each(func(m *machine) { m.process.post(m.process.host.Trust) })
		}
		st := &stage{site: home, meddler: newMeddler(home)}
		st.lead(l.rangeOf(restored), survivor)
		l.mustStayClosed(restored)
		home.unguided = false
		l.reconnect()
		l.mustBeUntouched()
		l.mustListNoDeletes()
	})
}

// No replica was waiting, so none becomes cold.
func TestStoryANeedlessTrustLeavesNoTombstones(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		bringBack := l.dropStandby(standby)
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		home.each(func(m *machine) { m.process.post(m.process.host.Trust) })
		l.wait(5 * time.Second)
		l.mustRun(l.watched().Home, "deleted", kv.Op{Kind: kv.Put})
		l.mustRun(l.watched().Home, "deleted", kv.Op{Kind: kv.Delete})
		_, found := l.rows(l.watched(), l.watched().Home)[watchedOrder+"deleted"]
		l.must(!found, "the delete left a row")
		l.routes.mend(away)
		bringBack()
	})
}

// To reopen takes a few entries, for which full disks must leave room. Otherwise no delete could ever free any.
func TestStoryAColdHomeReopensOnNearlyFullDisks(t *testing.T) {
	for name, space := range map[string]multiraft.Space{"low": multiraft.Low, "exhausted": multiraft.Exhausted} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.placeAndWait("early")
				bringBack := l.dropStandby(standby)
				sole := l.watched().Home
				l.mustRun(sole, "large", kv.Op{Kind: kv.Put, Value: make([]byte, 4096)})
				away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
				powerCycle(home)
				l.wait(5 * time.Second)
				home.setSpaceOfStores(space)
				l.mustStayClosed(sole)

				l.routes.mend(away)
				l.mustRun(sole, "large", kv.Op{Kind: kv.Get})
				put := kv.Op{Kind: kv.Put, Key: []byte(watchedOrder + "refused")}
				l.must(!l.answersWithin(2*time.Second, sole, put), "the scene is not set: a put was accepted")
				if space == multiraft.Low {
					l.mustRun(sole, "large", kv.Op{Kind: kv.Delete})
					l.must(!l.hasRow(sole, "large"), "the row was not freed")
				}
				home.setSpaceOfStores(multiraft.Roomy)
				bringBack()
			})
		})
	}
}

// The home is still closed when its backfill begins, so that may copy the tombstones. They must be freed at both ends.
func TestStoryStoredTombstonesAreFreedAtBothEndsOfABackfill(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		bringBack := l.dropStandby(standby)
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		l.leaveTombstones(l.watched().Home, []string{"deleted", "recreated"})
		powerCycle(home)
		l.wait(5 * time.Second)
		l.must(l.hasRow(l.watched().Home, "deleted"), "the scene is not set: there is no tombstone")
		l.after(5*time.Second, func() { l.routes.mend(away) }) // The first map that it gets already has the follower.
		bringBack()
		l.mustRun(l.watched().Home, "recreated", kv.Op{Kind: kv.Add, By: 1})
		l.wait(30 * time.Second)
		for _, c := range []fleet.Copy{l.watched().Home, l.watched().Standby.Copy} {
			l.must(!l.hasRow(c, "deleted"), "%s still has the tombstone", c.Cell)
			row, _ := eval.ParseRow([]byte(l.rows(l.watched(), c)[watchedOrder+"recreated"]))
			l.must(string(row.Value) == "1" && row.Expires == 0, "%s has %+v for the counter", c.Cell, row)
		}
	})
}

// No cell goes back in these, so a salvage has no reason for doubt.
func TestStoryASalvageOfAHealthyHomeListsJustWhatWasDropped(t *testing.T) {
	pasts := map[string]func(l *orderLog, home, standby *site){
		"nothing": func(*orderLog, *site, *site) {},
		"tombstones": func(l *orderLog, home, standby *site) {
			bringBack := l.dropStandby(standby)
			away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
			l.leaveTombstones(l.watched().Home, []string{"old"})
			powerCycle(home)
			l.wait(5 * time.Second)
			l.routes.mend(away)
			bringBack()
		},
		"a drain and a failback": func(l *orderLog, home, _ *site) {
			l.drain(home)
			l.failBackEveryCell()
			l.settle()
		},
		"a restart of the directory": func(l *orderLog, _, _ *site) {
			powerCycle(l.directory)
			l.wait(10 * time.Second)
		},
	}
	for name, past := range pasts {
		t.Run("after "+name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				past(l, home, standby)
				home, standby = l.site(l.watched().Home.Cell), l.site(l.watched().Standby.Cell)
				l.victim = home
				l.mustRun(l.watched().Home, "deleted", kv.Op{Kind: kv.Put})
				l.placeAndWait("kept")
				l.routes.cut(l.routes.bothWays(home, standby))
				want := watchedOrders("deleted")
				l.mustRun(l.watched().Home, "deleted", kv.Op{Kind: kv.Delete})
				for i := range eval.MaxFirstWrites + 1 {
					restart(home.leaderOf(l.rangeOf(l.watched().Home)))
					l.wait(3 * time.Second)
					l.placeAlone(l.watched().Home, fmt.Sprint("dropped", i))
					want = append(want, fmt.Sprint(watchedOrder, "dropped", i))
				}
				l.routes.cut(l.routes.bothWays(home, l.sites()...))
				l.failOverAtAnyLoss(home)
				l.placeAlone(l.watched().Home, "new")
				l.reconnect()

				listed := slices.Sorted(maps.Keys(l.salvageable()))
				l.must(slices.Equal(listed, want), "the salvage lists %v", listed)
				deletes := l.possibleDeletes()
				l.must(slices.Equal(deletes, want[:1]), "the salvage lists as deleted %v", deletes)
				page, err := listDropped(home, false)
				l.must(err == nil && !page.Uncertain, "the salvage is uncertain, or failed: %v", err)
			})
		})
	}
}
