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

// In these, a home with no standby takes deletes before it knows whether its disks are old.
// See journal/2520-a-restored-home-with-no-standby-is-not-fenced.md.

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

// No comparison of the two copies could give this list. "rewritten" and "new" are both missing at the restored home, and
// were both last written at the new one.
func TestStoryASalvageListsJustTheDeletesOfAHomeRestoredToWhenItHadNoStandby(t *testing.T) {
	for _, meanwhile := range []string{"the span is failed over", "the span moves", "the clocks go back too"} {
		t.Run(meanwhile, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
				bringBack := l.dropStandby(standby)
				restored := span().Home
				for _, name := range []string{"deleted", "expiring", "gone", "kept", "recreated", "rewritten"} {
					l.placeAlone(restored, name)
				}
				l.mustRun(restored, "gone", kv.Op{Kind: kv.Delete})
				goBack := home.prepareRestore()
				bringBack()
				l.placeAndWait("later")
				if meanwhile == "the span moves" {
					l.drain(home)
					l.wait(3 * time.Second)
				}
				l.routes.cut(l.routes.bothWays(home, l.sites()...))
				if meanwhile != "the span moves" {
					_, err := l.operator.awaitFailover(failoverAtAnyCost(home))
					l.must(err == nil, "the failover of the home ended in %v", err)
				}
				for _, name := range []string{"gone", "new", "rewritten"} {
					l.placeAlone(span().Home, name)
				}

				goBack()
				if meanwhile == "the clocks go back too" {
					home.each(func(m *machine) { m.stepClock(-10 * time.Minute) })
				}
				for _, name := range []string{"deleted", "recreated", "rewritten"} {
					l.mustRun(restored, name, kv.Op{Kind: kv.Delete})
				}
				l.placeAlone(restored, "recreated")
				l.mustRun(restored, "expiring", kv.Op{Kind: kv.Expire, TTL: time.Second})
				home.each(restart)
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

func TestStoryAHomeWithNoStandbyKeepsTombstonesOnlyUntilItReachesTheDirectory(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		bringBack := l.dropStandby(standby)
		span := l.spanOf([]byte(watchedOrder))
		rowOf := func(name string) (eval.Row, bool) {
			encoded, found := l.rows(span, span.Home)[watchedOrder+name]
			row, _ := eval.ParseRow([]byte(encoded))
			return row, found
		}
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		restart(home.chief())
		l.wait(10 * time.Second)
		l.placeAlone(span.Home, "1")
		l.mustRun(span.Home, "1", kv.Op{Kind: kv.Delete})
		_, found := rowOf("1")
		l.must(!found, "a delete left a row, although some nodes have run since they heard from the directory")

		powerCycle(home)
		l.placeAlone(span.Home, "2")
		l.mustRun(span.Home, "2", kv.Op{Kind: kv.Delete})
		l.mustRun(span.Home, "2", kv.Op{Kind: kv.Check, If: kv.Condition{Test: kv.IfAbsent}})
		l.wait(30 * time.Second)
		row, found := rowOf("2")
		l.must(found && len(row.Value) == 0, "the delete left no tombstone")

		l.routes.mend(away)
		l.wait(20 * time.Second)
		_, found = rowOf("2")
		l.must(!found, "the tombstone was not freed")
		bringBack()
	})
}

// failOverAfterRestore restores a home to a time with or without a standby, has it acknowledge a put and a delete, and
// fails it over 30 s later. The salvage must list both. The home does not reach its standby, and if it knows of none, it
// reaches the directory only reachesAfter those writes.
func (l *orderLog) failOverAfterRestore(home, standby *site, hadStandby bool, clocksBack, reachesAfter time.Duration) {
	l.victim = home
	l.placeAndWait("deleted")
	bringBack := func() {}
	if !hadStandby {
		bringBack = l.dropStandby(standby)
	}
	restored := l.spanOf([]byte(watchedOrder)).Home
	goBack := home.prepareRestore()
	bringBack()
	l.wait(time.Minute)
	l.placeAndWait("later")
	l.routes.cut(l.routes.bothWays(home, standby))
	reachDirectory := func() {}
	if !hadStandby { // A home that knows of a standby would take no write without a lease.
		away := l.routes.cut(l.routes.bothWays(home, l.directory))
		reachDirectory = func() {
			l.routes.drop(away)
			l.routes.mend(away)
		}
	}
	goBack()
	home.each(func(m *machine) { m.stepClock(-clocksBack) })
	l.mustRun(restored, "deleted", kv.Op{Kind: kv.Delete})
	l.placeAlone(restored, "put")
	l.after(reachesAfter, reachDirectory)
	l.wait(30 * time.Second) // Long enough for a sweep.
	_, err := l.operator.awaitFailover(failoverAtAnyCost(home))
	l.must(err == nil, "the failover of the home ended in %v", err)
	l.reconnect()

	deletes, listed := l.possibleDeletes(), l.salvageable()
	l.must(listed[watchedOrder+"put"], "the put is not listed")
	l.must(slices.Equal(deletes, watchedOrders("deleted")), "the salvage lists as deleted %v", deletes)
	page, err := listDropped(home, false)
	l.must(err == nil && (page.Uncertain || clocksBack == 0), "the salvage does not say that it is uncertain: %v", err)
	l.must(len(listed) == 2, "the salvage also lists writes that were kept: %v", listed)
}

func (l *orderLog) reconnect() {
	l.routes.drop(l.routes.all)
	l.routes.heal()
	l.wait(20 * time.Second)
}

// See journal/2620-a-failover-after-a-restored-home-learned-of-its-standby.md.
func TestStoryASalvageListsWhatARestoredHomeWroteBeforeItLearnedOfItsStandby(t *testing.T) {
	for name, reachesAfter := range map[string]time.Duration{"before the failover": 0, "during it": 33 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.failOverAfterRestore(home, standby, false, 0, reachesAfter)
			})
		})
	}
}

// See journal/2621-a-cut-off-from-a-lost-history.md.
func TestStoryASalvageListsWhatARestoredHomeWroteWithItsClocksBehindTheCutoff(t *testing.T) {
	for name, hadStandby := range map[string]bool{"it had a standby": true, "it had none": false} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.failOverAfterRestore(home, standby, hadStandby, 10*time.Minute, 0)
			})
		})
	}
}

// See journal/2622-a-restored-directory-confirmed-a-restored-home.md.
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

// The restored home streams its writes to a former standby, and so forgets which leader made them.
// See journal/2621-a-cut-off-from-a-lost-history.md.
func TestStoryASalvageListsWhatARestoredHomeSentOnlyToAFormerStandby(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, former *site) {
		l.victim = home
		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		restored := span().Home
		l.placeAndWait("deleted")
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
		home.each(func(m *machine) { m.stepClock(-10 * time.Minute) })
		between := l.routes.bothWays(home, former)
		l.routes.drop(between)
		l.routes.mend(between)
		l.mustRun(restored, "deleted", kv.Op{Kind: kv.Delete})
		l.placeAlone(restored, "put")
		l.wait(10 * time.Second)
		l.routes.cut(between)
		_, err = l.operator.awaitFailover(failoverAtAnyCost(home))
		l.must(err == nil, "the failover of the home ended in %v", err)
		l.reconnect()
		listed := l.salvageable()
		l.must(listed[watchedOrder+"put"], "the put is not listed")
		l.must(slices.Contains(l.possibleDeletes(), watchedOrder+"deleted"), "the delete is not listed")
	})
}

// One node is cut off, and never restarts. So it still remembers that the directory confirmed that the span had no standby.
// See journal/2900-a-trusted-node-kept-a-stale-confirmation.md.
func TestStoryASalvageListsTheDeletesOfAHomeTrustedBackToWhenItHadNoStandby(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("deleted")
		bringBack := l.dropStandby(standby)
		restored := l.watched().Home
		survivor := home.besides(home.chief())[0]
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
		l.mustRun(restored, "deleted", kv.Op{Kind: kv.Delete})
		home.unguided = false
		l.reconnect()
		l.mustListDelete(home, watchedOrder+"deleted")
	})
}

// The map does not change, so the node must be told again of the one that it has.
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

func TestStoryAnUnconfirmedHomeTakesDeletesOnNearlyFullDisks(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		bringBack := l.dropStandby(standby)
		span := l.watched()
		l.mustRun(span.Home, "large", kv.Op{Kind: kv.Put, Value: make([]byte, 4096)})
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		powerCycle(home)
		l.wait(5 * time.Second)
		home.each(func(m *machine) { m.setSpace(multiraft.Low) })
		l.wait(2 * time.Second)
		put := kv.Op{Kind: kv.Put, Key: []byte(watchedOrder + "refused")}
		l.must(!l.answersWithin(2*time.Second, span.Home, put), "the scene is not set: a put was accepted")
		l.mustRun(span.Home, "large", kv.Op{Kind: kv.Delete})
		l.must(len(l.rows(span, span.Home)[watchedOrder+"large"]) < 32, "the value was not freed")

		l.routes.mend(away)
		l.wait(20 * time.Second)
		_, found := l.rows(span, span.Home)[watchedOrder+"large"]
		l.must(!found, "the tombstone was not freed")
		home.each(func(m *machine) { m.setSpace(multiraft.Roomy) })
		bringBack()
	})
}

// A backfill copies the tombstones too, and the sweep must then free them at both ends.
func TestStoryTombstonesThatABackfillHasCopiedAreFreed(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		bringBack := l.dropStandby(standby)
		away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		powerCycle(home)
		for _, name := range []string{"deleted", "recreated"} {
			l.mustRun(l.watched().Home, name, kv.Op{Kind: kv.Put, Value: []byte("first")})
			l.mustRun(l.watched().Home, name, kv.Op{Kind: kv.Delete})
		}
		l.after(5*time.Second, func() { l.routes.mend(away) }) // The first map that it gets already has the follower.
		bringBack()
		l.mustRun(l.watched().Home, "recreated", kv.Op{Kind: kv.Add, By: 1})
		l.wait(30 * time.Second)
		for _, c := range []fleet.Copy{l.watched().Home, l.watched().Standby.Copy} {
			rows := l.rows(l.watched(), c)
			_, found := rows[watchedOrder+"deleted"]
			l.must(!found, "%s still has the tombstone", c.Cell)
			row, _ := eval.ParseRow([]byte(rows[watchedOrder+"recreated"]))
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
			powerCycle(home)
			l.mustRun(l.watched().Home, "old", kv.Op{Kind: kv.Put})
			l.mustRun(l.watched().Home, "old", kv.Op{Kind: kv.Delete})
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
