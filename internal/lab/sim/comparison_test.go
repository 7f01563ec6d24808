package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A cold home waits for its standby. In these stories that standby can copy nothing, or has been failed over, and the
// wait must end all the same. See journal/3070-a-home-that-is-behind-stays-closed.md.

// mustTakeWriteWithin offers a write to the watched span's home until it takes one.
func (sc *scene) mustTakeWriteWithin(limit time.Duration) {
	taken := false
	for deadline := sc.now + limit; !taken; sc.wait(50 * ms) {
		sc.must(sc.now < deadline, "the home took no write for %v", limit)
		sc.home.each(func(m *machine) {
			sc.write().present(sc.span().Home, m, func(result kv.Result) { taken = taken || result.Code == kv.OK })
		})
	}
}

// fill writes values that do not compress to a span.
func (g *globe) fill(s fleet.Span, values, size int) {
	c := newRangeClient(g.site(s.Home.Cell), nil)
	for i := 0; values > 0; i++ {
		put := kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "filler-%d", i)}
		if p := keyspace.PositionOf(put.Key); p < s.First || p > s.Last {
			continue
		}
		for len(put.Value) < size {
			put.Value = codec.AppendWord(put.Value, g.Uint64())
		}
		c.Exec(s.Home.Cell, kv.Command{Table: s.Home.Table, Ops: []kv.Op{put}}, time.Second, func(kv.Result) {})
		g.wait(10 * ms)
		values--
	}
}

func TestStoryAStandbyWithFullDisksOpensItsColdHome(t *testing.T) {
	for name, space := range map[string]multiraft.Space{"exhausted": multiraft.Exhausted, "depleted": multiraft.Depleted} {
		for how, restarts := range map[string]bool{"and runs on": false, "and restarts too": true} {
			t.Run(name+" "+how, func(t *testing.T) {
				tellOfFleet(t, plainFleet(), func(sc *scene) {
					sc.standby.setSpaceOfStores(space)
					sc.wait(20 * time.Second)
					sc.serve(sc.write())
					if restarts {
						powerCycle(sc.standby)
						sc.standby.setSpaceOfStores(space)
					}
					powerCycle(sc.home)
					sc.mustTakeWriteWithin(2 * time.Second)
					sc.standby.setSpaceOfStores(multiraft.Roomy)
				})
			})
		}
	}
}

// The cell that is to hold the next standby has no room, so that copy has no ranges.
func TestStoryABackfillThatCannotBeginOpensItsColdHome(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.splitHomeRange(sc.span())
		sc.third.setSpaceOfStores(multiraft.Exhausted)
		sc.wait(2 * time.Second)
		sc.drain(sc.standby)
		sc.expect("a backfill began", func() bool { return sc.span().Incoming != nil })
		sc.wait(time.Second)
		powerCycle(sc.home)
		sc.mustTakeWriteWithin(2 * time.Second)
		sc.third.setSpaceOfStores(multiraft.Roomy)
	})
}

// One range of the home sends nothing, so the others' entries pile up in the receiver until it pulls no more of them.
func TestStoryAStandbyWithAFullBacklogOpensItsColdHome(t *testing.T) {
	settings := plainFleet()
	settings.cell.policy.SplitSize = 1 << 30 // Half of the range would not fill the receiver's room for it.
	settings.cell.limits.streamMemory = 8 << 20
	tellOfFleet(t, settings, func(sc *scene) {
		sc.splitHomeRange(sc.span())
		watched := sc.watchedRange(sc.span().Home)
		var pulledAt time.Duration
		sc.routes.detained = func(p *rangeCall) bool {
			pull := pullIn(&p.cmd)
			if pull != nil && !pull.CompareOnly && p.within == watched {
				pulledAt = sc.now
			}
			return pull != nil && !pull.CompareOnly && p.to == sc.home && p.within != watched
		}
		part := sc.span()
		part.First, part.Last = watched.Bounds.First, watched.Bounds.Last
		sc.fill(part, 24, 256<<10)
		sc.expect("the receiver had stopped pulling", func() bool { return sc.now-pulledAt > 2*time.Second })
		powerCycle(sc.home)
		sc.mustTakeWriteWithin(2 * time.Second)
		sc.routes.detained = nil
	})
}

func TestStoryAStandbyBeyondASlowLinkOpensItsColdHome(t *testing.T) {
	t.Run("it is saturated", func(t *testing.T) {
		tellOfFleet(t, plainFleet(), func(sc *scene) {
			_, stop := sc.saturateBothWays(2, 16<<10)
			sc.wait(12 * time.Second)
			stop()
			powerCycle(sc.home)
			sc.mustTakeWriteWithin(linkQueue)
		})
	})
	t.Run("a round trip takes 6s", func(t *testing.T) {
		tellOfFleet(t, plainFleet(), func(sc *scene) {
			for _, r := range sc.routes.bothWays(sc.home, sc.standby) {
				r.delay = 3 * time.Second
			}
			sc.wait(10 * time.Second)
			powerCycle(sc.home)
			sc.mustTakeWriteWithin(24 * time.Second) // A broken connection, a redirect, and two pulls.
		})
	})
}

// The next standby's backfill takes minutes, and the home must not wait for it. If the home has lost nothing, the old copy
// goes once that backfill has ended. Otherwise it lists what the home lost.
func TestStoryAColdHomeIsAdoptedWheneverItsStandbyIsFailedOver(t *testing.T) {
	for _, order := range []string{"before", "after"} {
		for _, fault := range []string{"a power cut", "a restore"} {
			t.Run(fault+" "+order+" the failover", func(t *testing.T) {
				tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
					l.victim = home
					l.holdMarksBack()
					old := l.watched()
					l.fill(old, 400, 8<<10)
					l.placeAndWait("early")
					strike := func() { powerCycle(home) }
					if fault == "a restore" {
						strike = home.prepareRestore()
					}
					l.placeAndWait("late")
					for _, r := range l.routes.linking([]*site{home}, l.cells) {
						r.rate = 32 << 10
					}
					standby.each((*machine).cutPower)
					if order == "before" {
						strike()
						l.mustStayClosed(old.Home)
					}
					l.failOverAtAnyLoss(standby)
					if order == "after" {
						l.wait(5 * time.Second)
						l.must(l.watched().Epoch == old.Epoch && l.watched().Incoming != nil, "the scene is not set: %+v", l.watched())
						strike()
					}
					giveUp := l.now + 7*time.Second
					l.must(l.until(giveUp-l.now, func() bool { return l.watched().Epoch > old.Epoch }), "the home was not adopted unasked")
					for !l.answersWithin(min(time.Second, giveUp-l.now), old.Home, kv.Op{Kind: kv.Get, Key: []byte(lateOrder)}) {
						l.must(l.now < giveUp, "the home is still closed")
						if fault != "a restore" {
							continue
						}
						l.adoptHomesThatWentBack() // Its other spans may have found a restore, and then hold the whole cell closed.
					}
					l.mustHaveAdopted(old)

					standby.each((*machine).start)
					l.wait(10 * time.Second)
					l.must(l.watched().Standby == nil && l.keeps(old.Standby.Copy), "the old copy has gone before the backfill has ended")
					l.routes.heal()
					l.must(l.until(fleetPatience, func() bool { return l.watched().Standby != nil }), "the span has no standby")
					l.wait(10 * time.Second)
					lost := fault == "a restore"
					l.must(l.keeps(old.Standby.Copy) == lost, "the old copy is kept: %v", !lost)
					page, err := listDropped(standby, false)
					listsLate := slices.ContainsFunc(page.Writes, func(w fleet.DroppedWrite) bool { return string(w.Key) == lateOrder })
					l.must(err == nil && listsLate == lost && len(page.Writes) <= 1, "the salvage lists %d writes: %v", len(page.Writes), err)
				})
			})
		}
	}
}

// The power cut comes first, so the restore is the only one. The old standby has the only copy of the order by then.
func TestStoryAnAdoptedHomeIsRestoredBeforeItHasAnotherStandby(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.holdMarksBack()
		old := l.watched()
		goBack := home.prepareRestore()
		l.placeAndWait("late")
		standby.each((*machine).cutPower)
		powerCycle(home)
		l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil && p.cmd.Table == old.Home.Table }
		l.failOverAtAnyLoss(standby)
		standby.each((*machine).start)
		l.wait(10 * time.Second)
		l.mustHaveAdopted(old)
		goBack()
		l.mustKeepOrListLateOrder()
	})
}
