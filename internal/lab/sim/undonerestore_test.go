package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// These stories give a home disks whose answers never reached its standby, after the standby has copied other disks of
// that home. See journal/bugs/1901-a-standby-missed-a-restore-that-was-undone.md.

// tellOfUndoneRestore tells a story twice. Once the standby can compare itself with the disks that the story's result puts
// back, and once it is silent from then until it has been replaced. The salvage must list one order, and not another.
func tellOfUndoneRestore(t *testing.T, lost, neverCopied string, story func(l *orderLog, home, standby *site) (undo func())) {
	for _, ending := range []string{"reachable", "silent"} {
		t.Run(ending, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				undo := story(l, home, standby)
				if ending == "silent" {
					standby.each((*machine).cutPower)
					undo()
					l.replaceSilentStandby(standby)
					l.failBackEveryCell()
				} else {
					undo()
					l.mustNeedAdoption(home)
				}
				l.wait(10 * time.Second)
				l.settle()
				listed := l.salvageable()
				l.must(listed[watchedOrder+lost], "the salvage lacks order %s", lost)
				l.must(!listed[watchedOrder+neverCopied], "the salvage lists a delete of order %s, which nobody made", neverCopied)
			})
		})
	}
}

func (l *orderLog) failBackEveryCell() {
	l.heal()
	for _, s := range l.cells {
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
	}
}

// The standby is plainly ahead of the returning disks, but it also differs from them before their last answer.
func TestStoryASalvageBeginsAtTheLastAcknowledgmentAfterARestoreIsUndoneLate(t *testing.T) {
	tellOfUndoneRestore(t, "3", "2", func(l *orderLog, home, standby *site) (undo func()) {
		undo = l.followRestoredHomeWithEarlierClocks(home, standby)
		l.wait(70 * time.Second)
		l.placeAndWait("4")
		return undo
	})
}

// The write that only the standby has is from a leader that both sets of disks know, so no first write shows the loss.
func TestStoryAStandbyIsKeptThoughARestoreIsUndoneAndThenRepeated(t *testing.T) {
	for name, clockStep := range map[string]time.Duration{"with true clocks": 0, "with earlier clocks": time.Minute} {
		t.Run(name, func(t *testing.T) {
			tellOfUndoneRestore(t, "2", "3", func(l *orderLog, home, standby *site) (repeat func()) {
				l.victim = home
				l.holdMarksBack()
				l.placeAndWait("1")
				l.routes.cut(l.routes.bothWays(home, standby))
				l.wait(time.Second)
				goBack := home.prepareRestore()
				l.place(watchedOrder+"2", false)
				l.wait(time.Second)
				undo := home.prepareRestore()

				goBack()
				l.letCompare(home, standby)
				l.wait(30 * time.Second)
				l.placeAlone(l.watched().Home, "3")
				l.loseAnswers(home, standby)
				goBackAgain := home.prepareRestore()

				undo()
				home.setTimeBack(clockStep)
				l.routes.drop(l.routes.all)
				l.routes.heal()
				l.wait(10 * time.Second)
				return func() {
					goBackAgain()
					home.each(func(m *machine) { m.stepClock(clockStep) })
					l.wait(10 * time.Second)
				}
			})
		})
	}
}

// The copied disks have a full list of first writes, so no later leader has a name in either history.
func TestStoryAStandbyIsKeptThoughARestoreIsUndoneAfterManyElections(t *testing.T) {
	for name, followFor := range map[string]time.Duration{"soon": 0, "late": 70 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfUndoneRestore(t, "3", "2", func(l *orderLog, home, standby *site) (undo func()) {
				l.victim = home
				l.holdMarksBack()
				l.placeAndWait("1")
				l.routes.cut(l.routes.bothWays(home, standby))
				l.writeUnderNewLeaders(eval.MaxFirstWrites)
				goBack := home.prepareRestore()
				l.wait(30 * time.Second)
				l.place(watchedOrder+"2", false)
				l.loseAnswers(home, standby)
				goForward := home.prepareRestore()

				goBack()
				home.setTimeBack(time.Minute)
				l.letCompare(home, standby)
				l.placeAlone(l.watched().Home, "3")
				l.routes.drop(l.routes.all)
				l.routes.heal()
				l.wait(5*time.Second + followFor)
				l.placeAndWait("4")
				return func() {
					goForward()
					home.each(func(m *machine) { m.stepClock(time.Minute) })
					l.wait(10 * time.Second)
				}
			})
		})
	}
}

// No answer is lost, and no clock is wrong. The standby has followed the restored home past an order of the former disks.
func TestStoryASalvageListsNoDeleteOfAKeyThatTheStandbySkippedDuringARestore(t *testing.T) {
	tellOfUndoneRestore(t, "3", "2", func(l *orderLog, home, standby *site) (undo func()) {
		l.victim = home
		l.holdMarksBack()
		l.placeAndWait("1")
		l.routes.cut(l.routes.bothWays(home, standby))
		l.wait(time.Second)
		goBack := home.prepareRestore()
		l.place(watchedOrder+"2", false)
		l.wait(time.Second)
		undo = home.prepareRestore()
		goBack()
		l.routes.drop(l.routes.all)
		l.routes.heal()
		l.wait(5 * time.Second)
		l.placeAndWait("3")
		return undo
	})
}

// The standby copies the writes of several leaders, and fails before any pull has acknowledged them.
func TestStoryASilentStandbyIsFreedThoughItHadNotAcknowledgedSeveralLeaders(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("1")
		l.routes.cut(l.routes.bothWays(home, standby))
		l.place(watchedOrder+"2", false)
		l.wait(time.Second)
		l.writeUnderNewLeaders(3)
		h := l.rangeOf(l.spanOf([]byte(watchedOrder)).Home)
		newMeddler(home).split(h, h.Bounds.Middle())
		l.wait(3 * time.Second)
		l.placeEverywhere("order-")

		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		l.routes.drop(l.routes.all)
		l.routes.heal()
		l.routes.detained = reportsProgress(span().Home)
		l.wait(5 * time.Second)
		_, copied := l.rows(span(), span().Standby.Copy)[watchedOrder+"2"]
		l.must(copied, "the standby has copied nothing")
		standby.each((*machine).cutPower)
		l.routes.drop(l.routes.all)
		l.routes.detained = nil
		home.each(restart)
		l.replaceSilentStandby(standby)
		l.wait(5 * time.Second)
		l.must(len(span().RetiredCopies) == 1, "the standby was not kept")
		named := func(t fleet.RangeTail) bool { return t.Runs[3].FirstWrite != 0 }
		l.must(slices.ContainsFunc(span().RetiredCopies[0].History.Tails(), named), "the standby had acknowledged its leaders")
		l.heal()
		l.must(l.until(fleetPatience, func() bool { return len(span().RetiredCopies) == 0 }), "the standby was not freed")
		l.must(len(l.salvageable()) == 0, "the salvage lists %v", l.salvageable())
	})
}

// loseAnswers lets a standby's pulls reach its home for a while, over a link that is cut. No answer has arrived yet.
func (l *orderLog) loseAnswers(home, standby *site) {
	l.wait(time.Second)
	l.routes.drop(l.routes.all)
	l.routes.mend([]*route{l.routes.between(standby, home)})
	l.wait(3 * time.Second)
}

// writeUnderNewLeaders restarts the watched range's leader several times, and has the range take an order after each.
func (l *orderLog) writeUnderNewLeaders(count int) {
	for i := range count {
		l.restartLeader()
		before := len(l.placed)
		l.await("placing an order", func() error {
			l.place(fmt.Sprint(watchedOrder, "-leader-", i), false)
			if !l.until(2*time.Second, func() bool { return len(l.placed) > before }) {
				return errors.New("it was not acknowledged")
			}
			return nil
		})
	}
	l.wait(time.Second)
}

// The former disks have sent the standby an order, and have sent its successor later answers that never arrived. So when
// they return after a failover, they seem to be from the history that the successor has copied.
func TestStoryAReplacedStandbyIsKeptThoughTheReturningDisksHadAnsweredItsSuccessor(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.holdMarksBack()
		span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
		l.placeAndWait("1")
		l.routes.cut(l.routes.bothWays(standby, l.directory))
		l.routes.detained = func(p *rangeCall) bool { return bytes.Contains(p.cmd.Ops[0].Value, []byte(`"Page":`)) }
		l.failOverAtAnyLoss(standby)
		l.must(l.until(fleetPatience, func() bool { return span().Incoming != nil }), "no backfill began")
		l.wait(time.Second)
		successor, old := l.site(span().Incoming.Cell), span().Standby.Copy

		l.routes.cut(l.routes.bothWays(home, successor))
		l.wait(100 * ms)
		goBack := home.prepareRestore()
		l.place(watchedOrder+"2", false)
		l.wait(1500 * ms)
		_, copied := l.rows(span(), old)[watchedOrder+"2"]
		l.must(copied, "the standby lacks the order")
		standby.each((*machine).cutPower)
		l.wait(time.Second)
		l.routes.detained = nil
		l.routes.drop(l.routes.all)
		l.routes.mend([]*route{l.routes.between(successor, home)})
		l.wait(1500 * ms)
		undo := home.prepareRestore()

		goBack()
		home.setTimeBack(time.Minute)
		l.routes.drop(l.routes.all)
		l.routes.heal()
		l.routes.detained = nil
		l.awaitReplacement(standby)
		l.routes.cut(l.routes.bothWays(home, l.sites()...))
		l.failOverAtAnyLoss(home)
		undo()
		home.each(func(m *machine) { m.stepClock(time.Minute) })
		l.failBackEveryCell()
		l.wait(10 * time.Second)
		l.settle()
		l.must(l.salvageable()[watchedOrder+"2"], "the salvage lacks order 2")
	})
}
