package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A home goes back, perhaps with its clocks, and then writes, splits and elects at random before it is compared.
func TestStoryASalvageListsJustTheLostDeletesWhateverFollowsARestore(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		watched := func() *history { return l.rangeOf(l.spanOf([]byte(watchedOrder)).Home) }
		l.placeAndWait("1")
		l.placeEverywhere("order-")
		goBack := home.prepareRestore()
		l.wait(20 * time.Second)
		l.placeAndWait("2")
		l.deleteAndWait(watchedOrder + "1")
		l.routes.cut(l.routes.bothWays(home, standby))
		goBack()
		back := pick(l.dice, 0, 20*time.Second, time.Minute, 10*time.Minute, 10*time.Minute)
		home.setTimeBack(back)
		l.wait(8 * time.Second)
		disturb := func(round int) {
			for i := range pick(l.dice, 0, 3, 30) {
				l.place(fmt.Sprint("later-", round, "-", i), false)
			}
			l.wait(time.Second)
			pick(l.dice,
				func() { home.each(restart) },
				func() { standby.each(restart) },
				func() { restart(home.leaderOf(watched())) },
				func() { newMeddler(home).split(watched(), watched().Bounds.Middle()) },
			)()
			l.wait(5 * time.Second)
		}
		for round := range l.IntN(4) {
			disturb(round)
		}
		if l.chance(0.5) {
			l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
			l.wait(30 * time.Second)
		} else {
			l.routes.heal()
		}
		disturb(4)
		l.heal()
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: standby.name})
		l.wait(5 * time.Second)
		l.settle()

		var deleted []string
		for cursor := new(fleet.SalvageCursor); cursor != nil; {
			l.await("the salvage", func() error {
				page, err := ask[fleet.SalvagePage](standby, fleet.MethodSalvage, cursor)
				if err != nil {
					return err
				}
				for _, w := range page.Writes {
					if w.Deleted {
						deleted = append(deleted, string(w.Key))
					}
				}
				l.must(back > 0 || len(page.MaybeDeleted) == 0, "no clock went back, and it lists as maybe deleted %v", page.MaybeDeleted)
				cursor = page.Next
				return nil
			})
		}
		l.must(strings.Join(deleted, " ") == watchedOrder+"1", "with the clocks %v behind, the salvage lists as deleted %v", back, deleted)
	})
}

// The disks are from before any standby had a new leader's first write, and the standby that then saw it has been replaced.
// Its successor cannot tell that leader from one that began after the restore, so the delete is listed as a possible one.
func TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatOnlyAnEarlierStandbySaw(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.routes.cut(l.routes.bothWays(home, standby))
		l.restartLeader()
		l.wait(8 * time.Second)
		l.place(watchedOrder+"1", false)
		l.wait(time.Second)
		l.must(len(l.placed) == 1, "the home took no write")
		l.placed = nil
		goBack := home.prepareRestore()
		l.routes.heal()
		l.wait(5 * time.Second)
		l.drain(standby)
		l.settle()
		l.deleteAndWait(watchedOrder + "1")
		goBack()
		l.mustNeedAdoption(home)
		l.settle()
		deletes := l.possibleDeletes()
		l.must(slices.Equal(deletes, []string{watchedOrder + "1"}), "the salvage lacks the delete, or has others: %v", deletes)
	})
}

// The disks are from after more leaders than a range remembers had written while the standby was cut off.
func TestStoryASalvageListsALostDeleteOfAKeyFromALeaderThatTheHomeLeftOut(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.routes.cut(l.routes.bothWays(home, standby))
		var last string
		for i := range eval.MaxFirstWrites + 1 {
			restart(home.leaderOf(l.rangeOf(l.spanOf([]byte(watchedOrder)).Home)))
			l.wait(3 * time.Second)
			last = fmt.Sprint(watchedOrder, i)
			l.place(last, false)
			l.wait(time.Second)
		}
		l.must(len(l.placed) == eval.MaxFirstWrites+1, "the home took only %d writes", len(l.placed))
		l.placed = nil
		goBack := home.prepareRestore()
		l.routes.heal()
		l.wait(10 * time.Second)
		l.settle()
		l.deleteAndWait(last)
		goBack()
		l.wait(10 * time.Second)
		l.settle()
		deletes := l.possibleDeletes()
		l.must(slices.Equal(deletes, []string{last}), "the salvage lacks the delete, or has others: %v", deletes)
	})
}

// The standby was replaced while it was silent. It returns and is retired, but its receiver is then slow to say which
// leaders it has seen. Meanwhile an operator asks with --allow-uncertain.
func TestStoryASalvageListsNoFalseDeleteBeforeTheOldStandbyIsChecked(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.holdMarksBack()
		l.placeAndWait("1")
		goBack := home.prepareRestore()
		l.wait(30 * time.Second)
		l.placeAndWait("2")
		l.deleteAndWait(watchedOrder + "1")
		l.routes.cut(l.routes.bothWays(home, standby))
		standby.each((*machine).cutPower)
		l.goBackWithClocksAndWrite(home, goBack, func() { l.failOverAtAnyLoss(standby) })
		l.awaitReplacement(standby)
		l.heal()
		l.routes.detained = func(p *rangeCall) bool { return bytes.Contains(p.command, []byte("seen-writes")) }
		l.wait(15 * time.Second)
		retiredCopies := l.spanOf([]byte(watchedOrder)).RetiredCopies
		l.must(len(retiredCopies) == 1 && retiredCopies[0].Unchecked != 0, "no copy waits for its check: %v", retiredCopies)
		var listed []string
		for cursor := new(fleet.SalvageCursor); cursor != nil; {
			l.await("the salvage", func() error {
				cursor.AllowUncertain = true
				page, err := ask[fleet.SalvagePage](standby, fleet.MethodSalvage, cursor)
				if err != nil {
					return err
				}
				for _, w := range page.Writes {
					l.must(string(w.Key) != watchedOrder+"3", "the salvage lists a delete that nobody made")
				}
				for _, w := range slices.Concat(page.Writes, page.MaybeDeleted) {
					listed = append(listed, string(w.Key))
				}
				cursor = page.Next
				return nil
			})
		}
		l.must(slices.Contains(listed, watchedOrder+"1"), "the salvage lacks the delete")

		l.routes.detained = nil
		l.wait(15 * time.Second)
		l.must(l.salvageable()[watchedOrder+"1"], "after the check, the delete is not among the writes")
	})
}

// No mark shows the deletes, because the directory was down for them. A key with a ttl is listed for as long as it is back.
func TestStoryASalvageListsTheDeletesThatAHomeLostUnseen(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		const briefly = 2 * time.Minute
		brief, lasting, plain := watchedOrder+"brief", watchedOrder+"lasting", watchedOrder+"plain"
		put := func(key string, ttl time.Duration) kv.Op { return kv.Op{Kind: kv.Put, Key: []byte(key), TTL: ttl} }
		l.send(l.watched().Home, kv.Command{Ops: []kv.Op{put(brief, briefly), put(lasting, time.Hour), put(plain, 0)}}, func(kv.Result) {})
		expiry := l.now + briefly
		l.wait(2 * time.Second)
		goBack := home.prepareRestore()
		l.directory.each((*machine).cutPower)
		remove := func(key string) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte(key)} }
		l.send(l.watched().Home, kv.Command{Ops: []kv.Op{remove(brief), remove(lasting), remove(plain)}}, func(kv.Result) {})
		l.wait(2 * time.Second)
		goBack()
		l.directory.calm()
		l.mustNeedAdoption(home)
		l.settle()
		deletes := l.possibleDeletes()
		l.must(slices.Equal(deletes, []string{brief, lasting, plain}), "at first, the salvage lists as deleted %v", deletes)

		l.wait(expiry + time.Second - l.now)
		deletes = l.possibleDeletes()
		l.must(slices.Equal(deletes, []string{lasting, plain}), "after one key's ttl, the salvage lists as deleted %v", deletes)
		var read kv.Result
		l.send(l.watched().Home, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(brief)}}}, func(result kv.Result) { read = result })
		l.wait(time.Second)
		l.must(len(read.Items) == 1 && !read.Items[0].Found, "a key that is no longer listed reads as %+v", read)
	})
}

// possibleDeletes returns the keys that any cell's salvage lists as deleted, or as maybe deleted.
func (l *orderLog) possibleDeletes() (keys []string) {
	for _, s := range l.cells {
		for _, page := range l.salvagePages(s) {
			for _, w := range slices.Concat(page.Writes, page.MaybeDeleted) {
				if w.Deleted {
					keys = append(keys, string(w.Key))
				}
			}
		}
	}
	return keys
}
