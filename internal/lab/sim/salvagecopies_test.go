package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories the map's record of a loss is wrong or incomplete, so only a comparison of the copies gives the right list.

// A salvageList has the names of the watched orders that a salvage lists, in order.
type salvageList struct{ written, deleted, maybeDeleted []string }

func (s salvageList) possibleDeletes() []string { return slices.Concat(s.deleted, s.maybeDeleted) }

func (l *orderLog) salvageOf(s *site) (list salvageList) {
	add := func(names *[]string, w fleet.DroppedWrite) {
		if name, watched := strings.CutPrefix(string(w.Key), watchedOrder); watched {
			*names = append(*names, name)
			slices.Sort(*names)
		}
	}
	for _, page := range l.salvagePages(s) {
		for _, w := range page.Writes {
			if w.Deleted {
				add(&list.deleted, w)
			} else {
				add(&list.written, w)
			}
		}
		for _, w := range page.MaybeDeleted {
			add(&list.maybeDeleted, w)
		}
	}
	return list
}

func (l *orderLog) salvagePages(s *site) (pages []fleet.SalvagePage) {
	for cursor := new(fleet.SalvageCursor); cursor != nil; {
		l.await("the salvage of "+s.name, func() error {
			page, err := ask[fleet.SalvagePage](s, fleet.MethodSalvage, cursor)
			if err == nil {
				pages, cursor = append(pages, page), page.Next
			}
			return err
		})
	}
	return pages
}

// adoptWithEarlierDisks has the directory adopt a home for what one copy of its disks has lost, and then puts back another.
// A report that is out of date, or a comparison that has missed a range, leaves the same record in the map.
func (l *orderLog) adoptWithEarlierDisks(home *site, compared, served func()) {
	compared()
	l.mustStayClosed(l.watched().Home)
	l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil }
	l.adopt(home)
	served()
	l.routes.detained = nil
	l.wait(10 * time.Second)
}

func TestStoryASalvageListsWhatTheServingDisksLackWhicheverWereAdopted(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("kept")
		l.placeAndWait("kept-and-rewritten")
		early := home.prepareRestore()
		l.placeAndWait("between")
		l.placeAndWait("between-and-rewritten")
		late := home.prepareRestore()
		l.placeAndWait("last")
		l.adoptWithEarlierDisks(home, late, early)
		l.placeAndWait("kept-and-rewritten")
		l.placeAndWait("between-and-rewritten")
		l.settle()
		list := l.salvageOf(standby)
		l.must(slices.Equal(list.written, []string{"between", "between-and-rewritten", "last"}), "the salvage lists %+v", list)
	})
}

func TestStoryASalvageListsALostDeleteAfterTwoRestores(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("before")
		early := home.prepareRestore()
		l.wait(5 * time.Second)
		l.placeAndWait("between")
		late := home.prepareRestore()
		l.deleteAndWait(watchedOrder + "before")
		l.deleteAndWait(watchedOrder + "between")
		early()
		l.mustStayClosed(l.watched().Home)
		late()
		l.mustNeedAdoption(home)
		l.placeAndWait("new")
		l.settle()
		list := l.salvageOf(standby)
		l.must(slices.Equal(list.possibleDeletes(), []string{"before", "between"}), "the salvage lists %+v", list)
	})
}

func TestStoryASalvageListsNoFalseDeleteAfterTwoAdoptions(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		early := home.prepareRestore()
		l.placeAndWait("never-deleted")
		late := home.prepareRestore()
		early()
		l.mustNeedAdoption(home)
		l.placeAndWait("adopted")
		l.settle()
		standby := l.site(l.watched().Standby.Cell)
		late()
		l.mustNeedAdoption(home)
		l.settle()
		list := l.salvageOf(standby)
		l.must(len(list.deleted) == 0 && slices.Contains(list.written, "adopted"), "the salvage lists %+v", list)
	})
}

// The old home's backlog has let go of the delete, because the standby had confirmed it.
func TestStoryASalvageListsADeleteThatAPromotedStandbyHasLost(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run("it is restored "+when+" the failover", func(t *testing.T) {
			tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby
				l.placeAndWait("canceled")
				l.placeAndWait("kept")
				goBack := standby.prepareRestore()
				l.deleteAndWait(watchedOrder + "canceled")
				away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
				if when == "before" {
					goBack()
				}
				l.failOverAtAnyLoss(home)
				l.wait(10 * time.Second)
				if when == "after" {
					goBack()
				}
				l.routes.mend(away)
				if when == "after" {
					l.wait(20 * time.Second)
					l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
				}
				l.placeAndWait("new")
				list := l.salvageOf(home)
				l.must(slices.Equal(list.possibleDeletes(), []string{"canceled"}), "the salvage lists %+v", list)
			})
		})
	}
}

// The map takes the copy for an old home, because its first restore had made it that.
// See journal/bugs/5742-a-replaced-standby-came-back-with-later-disks.md.
func TestStoryASalvageListsWhatAReplacedStandbysLaterDisksHave(t *testing.T) {
	tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, oldHome, home *site) {
		l.victim = home
		l.placeAndWait("canceled")
		backToHome := oldHome.prepareRestore()
		l.drain(oldHome)
		l.wait(5 * time.Second)
		loseWrites := home.prepareRestore()
		l.placeAndWait("lost")
		l.deleteAndWait(watchedOrder + "canceled")
		replaced, backToStandby := l.watched().Standby.Copy, oldHome.prepareRestore()
		backToHome()
		l.must(l.until(fleetPatience, func() bool { return l.keeps(replaced) }), "the standby was not replaced")
		l.wait(5 * time.Second)
		loseWrites()
		backToStandby()
		l.wait(15 * time.Second)
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		l.settle()
		list := l.salvageOf(oldHome)
		l.must(slices.Contains(list.written, "lost") && slices.Contains(list.possibleDeletes(), "canceled"), "the salvage lists %+v", list)
	})
}

// The old home goes back to when it was the standby, so it has the write in no backlog.
// See journal/bugs/5744-an-old-home-that-was-restored-to-a-standby-listed-nothing.md.
func TestStoryASalvageListsTheRowsOfAnOldHomeThatWasRestoredToBeingTheStandby(t *testing.T) {
	tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, first, second *site) {
		l.victim = first
		loseWrite := first.prepareRestore()
		l.placeAndWait("lost")
		backToStandby := second.prepareRestore()
		l.drain(first)
		l.wait(5 * time.Second)
		away := l.routes.cut(l.routes.bothWays(second, l.sites()...))
		l.failOverAtAnyLoss(second)
		backToStandby()
		loseWrite()
		l.routes.mend(away)
		l.wait(15 * time.Second)
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: first.name})
		list := l.salvageOf(second)
		l.must(slices.Contains(list.written, "lost"), "the salvage lists %+v", list)
	})
}

// dropDeletesByOverflow fails a home over after its backlog has lost some deletes, and 8 later writes.
func (l *orderLog) dropDeletesByOverflow(home *site, names ...string) {
	l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil }
	l.wait(5 * time.Second)
	for _, name := range names {
		l.mustRun(l.watched().Home, name, kv.Op{Kind: kv.Delete})
	}
	for i := range 8 {
		l.mustRun(l.watched().Home, fmt.Sprint("filler-", i), kv.Op{Kind: kv.Put, Value: make([]byte, l.settings.backlog/4)})
	}
	away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
	l.routes.detained = nil
	l.failOverAtAnyLoss(home)
	l.routes.mend(away)
}

func TestStoryASalvageListsADeleteThatAnOverflowDropped(t *testing.T) {
	tellOfOrders(t, withShortBacklog(), func(l *orderLog, home, _ *site) {
		l.victim = home
		l.placeAndWait("canceled")
		l.placeAndWait("kept")
		l.dropDeletesByOverflow(home, "canceled")
		l.placeAndWait("new")
		list := l.salvageOf(home)
		l.must(len(list.written) == 8 && slices.Equal(list.deleted, []string{"canceled"}) && len(list.maybeDeleted) == 0, "the salvage lists %+v", list)
	})
}

// dropDeletesByRestore fails a home over to a standby that had confirmed some deletes, and has lost them. No log has
// those, so only a comparison finds them.
func (l *orderLog) dropDeletesByRestore(home *site, names ...string) {
	standby := l.site(l.watched().Standby.Cell)
	l.victim = standby
	goBack := standby.prepareRestore()
	for _, name := range names {
		l.deleteAndWait(watchedOrder + name)
	}
	l.wait(5 * time.Second)
	away := l.routes.cut(l.routes.bothWays(home, l.sites()...))
	goBack()
	l.failOverAtAnyLoss(home)
	l.routes.mend(away)
}

// tellOfDroppedDeletes tells a story with each way to drop deletes.
func tellOfDroppedDeletes(t *testing.T, story func(l *orderLog, home *site, drop func(names ...string))) {
	t.Run("by an overflow", func(t *testing.T) {
		tellOfOrders(t, withShortBacklog(), func(l *orderLog, home, _ *site) {
			l.victim = home
			story(l, home, func(names ...string) { l.dropDeletesByOverflow(home, names...) })
		})
	})
	t.Run("by a restore", func(t *testing.T) {
		tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, home, _ *site) {
			story(l, home, func(names ...string) { l.dropDeletesByRestore(home, names...) })
		})
	})
}

func TestStoryASalvageListsADroppedDeleteOfAKeyThatHasBeenWrittenSince(t *testing.T) {
	tellOfDroppedDeletes(t, func(l *orderLog, home *site, drop func(...string)) {
		l.placeAndWait("canceled")
		l.placeAndWait("kept")
		drop("canceled")
		for range 2 {
			for _, name := range []string{"canceled", "kept", "new"} {
				l.placeAndWait(name)
			}
		}
		list := l.salvageOf(home)
		l.must(slices.Equal(list.possibleDeletes(), []string{"canceled"}), "the salvage lists %+v", list)
	})
}

// See journal/bugs/5741-new-keys-stay-new-after-a-move.md.
func TestStoryASalvageTellsNewKeysFromDroppedDeletesAfterAFailback(t *testing.T) {
	tellOfDroppedDeletes(t, func(l *orderLog, home *site, drop func(...string)) {
		canceled := []string{"canceled", "canceled-and-written-after", "canceled-and-written-before"}
		for _, name := range canceled {
			l.placeAndWait(name)
		}
		drop(canceled...)
		for _, name := range []string{"canceled-and-written-before", "new", "new-and-written-after"} {
			l.placeAndWait(name)
		}
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Home.Cell == home.name }), "the span has not moved back")
		l.settle()
		l.placeAndWait("canceled-and-written-after")
		l.placeAndWait("new-and-written-after")
		list := l.salvageOf(home)
		l.must(slices.Equal(list.possibleDeletes(), canceled), "the salvage lists %+v", list)
	})
}

// Neither copy has either key when the salvage runs.
func TestStoryASalvageListsTheDroppedDeletesOfAnExpiredCouponAndAQueuedOrder(t *testing.T) {
	tellOfOrders(t, withShortBacklog(), func(l *orderLog, home, _ *site) {
		l.victim = home
		l.mustRun(l.watched().Home, "coupon", kv.Op{Kind: kv.Put, Value: []byte("10% off"), TTL: time.Minute})
		l.placeAndWait("kept")
		l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil }
		l.wait(5 * time.Second)
		l.mustRun(l.watched().Home, "queued", kv.Op{Kind: kv.Put, Value: []byte("paid")})
		l.dropDeletesByOverflow(home, "coupon", "queued")
		l.wait(time.Minute)
		list := l.salvageOf(home)
		l.must(slices.Equal(list.deleted, []string{"coupon", "queued"}) && slices.Contains(list.written, "queued"), "the salvage lists %+v", list)
	})
}

// A voucher that is redeemed by deleting it has then been redeemed twice.
func TestStoryASalvageListsADroppedDeleteOfAKeyThatHasBeenDeletedSince(t *testing.T) {
	tellOfOrders(t, withShortBacklog(), func(l *orderLog, home, _ *site) {
		l.victim = home
		l.placeAndWait("voucher")
		l.dropDeletesByOverflow(home, "voucher")
		l.placeAndWait("new")
		l.deleteAndWait(watchedOrder + "voucher")
		deletes := l.salvageOf(home).possibleDeletes()
		l.must(slices.Equal(deletes, []string{"voucher"}), "the salvage lists the deletes %v", deletes)
	})
}

func TestStoryASalvageListsADroppedWriteThatExpiredBeforeAnOverflow(t *testing.T) {
	tellOfOrders(t, withShortBacklog(), func(l *orderLog, home, _ *site) {
		l.victim = home
		l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil }
		l.wait(5 * time.Second)
		l.mustRun(l.watched().Home, "hold", kv.Op{Kind: kv.Put, Value: []byte("1"), TTL: time.Second})
		l.wait(15 * time.Second)
		l.dropDeletesByOverflow(home)
		l.placeAndWait("new")
		list := l.salvageOf(home)
		l.must(slices.Contains(list.written, "hold"), "the salvage leaves out the expired write: %+v", list)
	})
}
