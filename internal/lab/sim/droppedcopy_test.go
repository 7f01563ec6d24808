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

// In these stories a copy that loses its place has writes that its home has lost, and no mark shows that.
// See journal/6031-a-copy-is-freed-only-on-proof.md.

// overtakeStandby has the watched span's next standby alone copy the order "lost" and the delete of "spent". It returns that
// copy's cell, and the function that restores the home to before those. The directory is down, and the standby is cut off.
func (l *orderLog) overtakeStandby(home, standby *site) (next *site, goBack func()) {
	l.victim = home
	l.placeAndWait("early")
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Put, Value: []byte("50")})
	l.wait(2 * time.Second)
	goBack = home.prepareRestore()
	l.routes.cut(l.routes.bothWays(home, standby))
	l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
	l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "the span has no next standby")
	next = l.site(l.watched().Incoming.Cell)
	l.wait(100 * ms)
	l.directory.each((*machine).cutPower)
	l.wait(2 * time.Second)
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Delete})
	l.mustRun(l.watched().Home, "lost", kv.Op{Kind: kv.Put, Value: []byte("1")})
	l.wait(time.Second)
	l.must(l.watched().Incoming != nil && l.hasRow(l.watched().Incoming.Copy, "lost"), "the scene is not set: %+v", l.watched())
	return next, goBack
}

func (l *orderLog) mustListLostAndSpent(s *site) {
	list := l.salvageOf(s)
	l.must(slices.Contains(list.written, "lost") && slices.Contains(slices.Concat(list.deleted, list.maybeDeleted), "spent"), "the salvage lists %+v", list)
}

func TestStoryAHomeThatIsBehindItsNextStandbyStaysClosed(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		next, goBack := l.overtakeStandby(home, standby)
		goBack()
		l.directory.calm()
		l.wait(5 * time.Second)
		l.routes.heal()
		l.wait(10 * time.Second)
		l.mustStayClosed(l.watched().Home)
		l.mustWaitFor(l.watched().Home, fleet.CodeWentBack, "`cellstone cell adopt "+home.name+"`")

		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Put, Value: []byte("40")})
		l.mustListLostAndSpent(next)
	})
}

// The next standby is given up because its home is silent, and so is never compared with the restored disks.
func TestStoryANextStandbyThatIsGivenUpUncomparedIsFreedOnlyOnProof(t *testing.T) {
	for name, restored := range map[string]bool{"the home is restored": true, "the home only restarts": false} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				next, goBack := l.overtakeStandby(home, standby)
				dropped := l.watched().Bounds(l.watched().Incoming.Copy)
				home.each((*machine).cutPower)
				l.routes.drop(l.routes.all) // No late mark reaches the directory.
				l.directory.calm()
				l.wait(5 * time.Second)
				l.vouchFor(home)
				l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming == nil }), "the next standby was not given up")
				l.wait(10 * time.Second)
				l.must(next.latest.KeepsAll(dropped), "the copy is freed, although its home has not answered")
				if restored {
					goBack()
				} else {
					home.calm()
				}
				l.routes.heal()
				l.wait(20 * time.Second)
				if restored {
					l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Put, Value: []byte("40")})
					l.mustListLostAndSpent(next)
				} else {
					l.must(next.latest.Abandons(dropped), "the copy is still kept: %+v", l.watched())
				}
			})
		})
	}
}

func TestStoryAForgottenCellKeepsWhatAnAdoptedHomeHasLost(t *testing.T) {
	for name, wasHome := range map[string]bool{"it was the standby": false, "it was the home": true} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				forgotten, restored := standby, home
				if wasHome {
					forgotten, restored = home, standby
				}
				l.victim = restored
				l.placeAndWait("early")
				l.placeAndWait("spent")
				goBack := restored.prepareRestore()
				l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Delete})
				l.placeAndWait("lost")
				l.giveUp(forgotten)
				l.mustRun(l.watched().Home, "later", kv.Op{Kind: kv.Put})
				l.wait(3 * time.Second)
				goBack()
				l.wait(10 * time.Second)
				l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: restored.name})
				l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Get})
				forgotten.calm()
				l.wait(20 * time.Second)
				l.mustListLostAndSpent(forgotten)
			})
		})
	}
}

func TestStoryAFailoverKeepsANextStandbyThatHadMoreThanThePromotedOne(t *testing.T) {
	for name, outage := range map[string]time.Duration{"at once": 0, "once its backfill is given up": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				next, _ := l.overtakeStandby(home, standby)
				home.each((*machine).cutPower)
				l.directory.calm()
				l.wait(5 * time.Second)
				l.vouchFor(home)
				l.wait(outage)
				l.failOverAtAnyLoss(home)
				l.placeAndWait("early") // The home no longer has the copy's version of it.
				l.wait(10 * time.Second)
				l.mustListLostAndSpent(next)
				list := l.salvageOf(next)
				l.must(len(list.written)+len(list.deleted)+len(list.maybeDeleted) == 2, "the salvage lists what was kept: %+v", list)
			})
		})
	}
}

// failOverInMidBackfill loses the home while the watched range of its next standby has one page, or none. That copy alone has
// the order "lost", and two deletes that are ahead of its backfill: of "spent", which it never had, and of "taken", which its
// stream had brought. It returns that copy's cell.
func (l *orderLog) failOverInMidBackfill(home, standby *site, hasPage bool) (next *site) {
	l.victim = home
	for i := range 60 {
		l.mustRun(l.watched().Home, fmt.Sprintf("item-%02d", i), kv.Op{Kind: kv.Put, Value: make([]byte, 400)})
	}
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Put, Value: []byte("50")})
	l.routes.detained = func(p *rangeCall) bool {
		pull := pullIn(&p.cmd)
		return pull != nil && pull.Page != nil && (!hasPage || pull.Page.Start.Place != "")
	}
	l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
	l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "the span has no next standby")
	incoming := l.watched().Incoming.Copy
	l.wait(3 * time.Second)
	l.mustRun(l.watched().Home, "taken", kv.Op{Kind: kv.Put, Value: []byte("50")})
	l.wait(time.Second)
	l.must(l.hasRow(incoming, "taken") && l.hasRow(incoming, "item-00") == hasPage && !l.hasRow(incoming, "item-59"), "the backfill is not under way")
	l.routes.cut(l.routes.bothWays(home, standby))
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Delete})
	l.mustRun(l.watched().Home, "taken", kv.Op{Kind: kv.Delete})
	l.mustRun(l.watched().Home, "lost", kv.Op{Kind: kv.Put, Value: []byte("1")})
	l.wait(time.Second)
	l.must(l.hasRow(incoming, "lost"), "the scene is not set: %+v", l.watched())
	home.each((*machine).cutPower)
	l.failOverAtAnyLoss(home)
	l.routes.detained = nil
	l.wait(10 * time.Second)
	return l.site(incoming.Cell)
}

func TestStoryANextStandbyListsTheDeletesThatWereAheadOfItsBackfill(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		next := l.failOverInMidBackfill(home, standby, true)
		l.mustListLostAndSpent(next)
		list := l.salvageOf(next)
		l.must(slices.Contains(slices.Concat(list.deleted, list.maybeDeleted), "taken"), "the salvage lists %+v", list)
	})
}

func TestStoryANextStandbyDoubtsNoKeyThatItsBackfillHadYetToCopy(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		list := l.salvageOf(l.failOverInMidBackfill(home, standby, true))
		isLive := func(name string) bool { return strings.HasPrefix(name, "item-") }
		l.must(!slices.ContainsFunc(list.maybeDeleted, isLive), "the salvage doubts live keys: %v", list.maybeDeleted)
	})
}

func TestStoryANextStandbyListsADeleteInARangeThatItsBackfillHadNotBegun(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		list := l.salvageOf(l.failOverInMidBackfill(home, standby, false))
		l.must(slices.Contains(slices.Concat(list.deleted, list.maybeDeleted), "taken"), "the salvage leaves out a delete: %+v", list)
	})
}

// undoMoveByFailover moves the watched span, and promotes its old home before that has copied anything back. The cut-off is
// then zero. It returns the cell of the next standby, which alone has the order "lost" and the delete of "spent".
func (l *orderLog) undoMoveByFailover(home, standby *site) *site {
	l.victim = standby
	l.placeAndWait("early")
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Put, Value: []byte("50")})
	first, next := l.watched().Home, l.cellBesides(home, standby)
	l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil && pullIn(&p.cmd).Follower == first.Table }
	l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
	l.must(l.until(fleetPatience, func() bool { return l.watched().Home != first && l.watched().Incoming != nil }), "the span has not moved")
	l.wait(100 * ms)
	l.directory.each((*machine).cutPower)
	l.wait(2 * time.Second)
	l.mustRun(l.watched().Home, "spent", kv.Op{Kind: kv.Delete})
	l.mustRun(l.watched().Home, "lost", kv.Op{Kind: kv.Put, Value: []byte("1")})
	l.wait(time.Second)
	l.must(l.watched().Incoming != nil && l.hasRow(l.watched().Incoming.Copy, "lost"), "the scene is not set: %+v", l.watched())
	standby.each((*machine).cutPower)
	l.directory.calm()
	l.wait(5 * time.Second)
	l.vouchFor(standby)
	l.failOverAtAnyLoss(standby)
	l.wait(10 * time.Second)
	overtook := func(r fleet.RetiredCopy) bool { return r.Overtook }
	cutAtZero := func(r fleet.RetiredCopy) bool { return r.Failover != 0 && r.CutKnown && r.Cut == 0 }
	l.must(slices.ContainsFunc(l.watched().RetiredCopies, overtook) && slices.ContainsFunc(l.watched().RetiredCopies, cutAtZero), "the scene is not set: %+v", l.watched())
	return next
}

func TestStoryANextStandbyListsNoWriteFromBeforeAMoveThatAFailoverUndid(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		next := l.undoMoveByFailover(home, standby)
		l.mustListLostAndSpent(next)
		list := l.salvageOf(next)
		l.must(len(list.written)+len(list.deleted)+len(list.maybeDeleted) == 2, "the salvage lists what was kept: %+v", list)
	})
}

func TestStoryANextStandbyListsNoWriteFromBeforeAnUndoneMoveThatHasBeenOverwritten(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		next := l.undoMoveByFailover(home, standby)
		l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Put, Value: []byte("again")})
		l.mustListLostAndSpent(next)
		list := l.salvageOf(next)
		l.must(!slices.Contains(list.written, "early"), "the salvage lists a write that was kept: %v", list.written)
	})
}

func TestStoryAFailoverFreesANextStandbyThatHadLess(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		next := l.cellBesides(home, standby)
		l.routes.between(home, next).delay = 1500 * ms
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "the span has no next standby")
		dropped := l.watched().Bounds(l.watched().Incoming.Copy)
		l.must(l.until(fleetPatience, func() bool { return l.hasRow(l.watched().Incoming.Copy, "early") }), "it has no row")
		l.routes.cut(l.routes.bothWays(home, next))
		l.placeAndWait("late")
		home.each((*machine).cutPower)
		l.failOverAtAnyLoss(home)
		l.must(l.until(fleetPatience, func() bool { return next.latest.Abandons(dropped) }), "the copy is still kept: %+v", l.watched())
	})
}

// The standby goes on to follow the restored disks, so its cut-off is later than the writes that only the next standby has.
func TestStoryANextStandbyThatARestoredHomeDroppedUncomparedOutlastsThatHome(t *testing.T) {
	for name, story := range map[string]struct{ moves, hearsOfIt bool }{
		"a failover": {hearsOfIt: true},
		"a move":     {hearsOfIt: true, moves: true},
		"a failover of a home that never heard of the copy": {},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				next, goBack := l.overtakeStandby(home, standby)
				next.each((*machine).cutPower)
				home.each((*machine).cutPower)
				l.routes.drop(l.routes.all) // No late mark reaches the directory.
				if l.routes.heal(); story.hearsOfIt {
					goBack()
				}
				l.directory.calm()
				l.wait(5 * time.Second)
				if l.vouchFor(next); !story.hearsOfIt {
					l.vouchFor(home)
				}
				l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming == nil }), "the next standby was not given up")
				if !story.hearsOfIt {
					goBack()
				}
				l.wait(5 * time.Second)
				l.placeAndWait("later")
				if story.moves {
					l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: standby.name})
					l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: home.name})
				} else {
					l.failOverAtAnyLoss(home)
				}
				l.must(l.until(fleetPatience, func() bool { return l.watched().Home.Cell == standby.name }), "the span has not left")
				next.calm()
				l.wait(20 * time.Second)
				l.mustListLostAndSpent(next)
			})
		})
	}
}
