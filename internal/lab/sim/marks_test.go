package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a cold home has no follower to ask, so only the directory's marks can show that it has gone back.
// See journal/5300-a-restored-home-with-no-follower-to-ask.md.

// markTime is how long a write may take to be marked in the directory.
const markTime = 3 * fleet.RenewEvery

// holdMarksBack sets the scene for a restore that no mark shows, so that only the home's followers can.
func (g *globe) holdMarksBack() { g.routes.marksHeld = true }

// loseStandbyForGood leaves the watched span in its home, with no other copy.
func (l *orderLog) loseStandbyForGood(home, standby *site) {
	l.victim = home
	l.placeAndWait("early")
	l.giveUp(standby)
	l.must(len(l.watched().Copies()) == 1, "the scene is not set: %+v", l.watched())
}

func (l *orderLog) mustOpenOnlyByAdoption() {
	closed := l.watched()
	l.mustStayClosed(closed.Home)
	l.mustWaitFor(closed.Home, fleet.CodeWentBack, "`cellstone cell adopt "+closed.Home.Cell+"`")
	reply, err := ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: closed.Home.Cell})
	l.must(err == nil && reply.Serving, "the adoption says %+v: %v", reply, err)
	l.must(l.watched().LossEpoch > closed.Epoch, "the span is now %+v", l.watched())
	l.mustRun(closed.Home, "early", kv.Op{Kind: kv.Get})
}

func TestStoryARestoredHomeWithNoStandbyStaysClosed(t *testing.T) {
	for name, loss := range map[string]struct {
		op        kv.Op
		meanwhile func(l *orderLog, home *site)
	}{
		"it lacks a write":                       {kv.Op{Kind: kv.Put, Value: []byte("paid")}, func(*orderLog, *site) {}},
		"it lacks a delete":                      {kv.Op{Kind: kv.Delete}, func(*orderLog, *site) {}},
		"the directory has restarted since then": {kv.Op{Kind: kv.Delete}, func(l *orderLog, _ *site) { powerCycle(l.directory) }},
		"it has restarted since then":            {kv.Op{Kind: kv.Delete}, func(l *orderLog, home *site) { powerCycle(home); l.wait(10 * time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.loseStandbyForGood(home, standby)
				l.mustRun(l.watched().Home, "late", kv.Op{Kind: kv.Put, Value: []byte("open")})
				goBack := home.prepareRestore()
				l.mustRun(l.watched().Home, "late", loss.op)
				l.wait(markTime)
				loss.meanwhile(l, home)
				goBack()
				l.mustOpenOnlyByAdoption()

				powerCycle(home) // The adoption has put an end to the old marks.
				l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Get})
			})
		})
	}
}

func TestStoryAHomeWithNoStandbyReopensAfterAPowerCut(t *testing.T) {
	for name, strikeDirectory := range map[string]func(*site){
		"of the cell":                 func(*site) {},
		"of the fleet":                powerCycle,
		"while the directory is down": func(s *site) { s.each((*machine).cutPower) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, _, _ *site) {
				alone := l.createTableWithNoStandby()
				busy := true
				l.every(10*ms, func() bool {
					l.send(alone, kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: []byte(watchedOrder)}}}, func(kv.Result) {})
					return busy
				})
				l.wait(markTime + l.between(0, time.Second))
				busy = false
				strikeDirectory(l.directory)
				powerCycle(l.site(alone.Cell))
				l.mustRun(alone, "", kv.Op{Kind: kv.Get})
			})
		})
	}
}

// createTableWithNoStandby returns the home of the watched order in such a table.
func (l *orderLog) createTableWithNoStandby() fleet.Copy {
	const name = "alone"
	l.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: name, Replicas: 3, NoStandby: true})
	p := keyspace.PositionOf([]byte(watchedOrder))
	holdsOrder := func(s fleet.Span) bool { return s.Table == name && s.First <= p && p <= s.Last }
	l.must(l.until(fleetPatience, func() bool { return slices.ContainsFunc(l.chronicle.Map.Spans, holdsOrder) }), "the table was not created")
	home := l.chronicle.Map.Spans[slices.IndexFunc(l.chronicle.Map.Spans, holdsOrder)].Home
	l.mustRun(home, "early", kv.Op{Kind: kv.Put})
	return home
}

// The other cells confirm its map, so it opens unchecked.
func TestStoryARestoredHomeClosesWhenTheDirectoryReturnsWithItsMarks(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, _, _ *site) {
		alone := l.createTableWithNoStandby()
		l.victim = l.site(alone.Cell)
		goBack := l.victim.prepareRestore()
		l.mustRun(alone, "late", kv.Op{Kind: kv.Put})
		l.wait(markTime)
		l.directory.each((*machine).cutPower)
		goBack()
		l.mustRun(alone, "early", kv.Op{Kind: kv.Get})
		l.directory.each((*machine).start)
		l.wait(15 * time.Second)
		l.mustStayClosed(alone)
	})
}

func TestStoryARestoredHomeWhoseStandbyHasNoMoreOpensByAdoption(t *testing.T) {
	for name, loseLateOrder := range map[string]func(l *orderLog, home, standby *site){
		"the standby never had the write": func(l *orderLog, home, standby *site) {
			cut := l.routes.cut(l.routes.bothWays(home, standby))
			goBack := home.prepareRestore()
			l.placeAlone(l.watched().Home, "late")
			l.wait(markTime)
			goBack()
			l.routes.drop(cut)
			l.routes.mend(cut)
		},
		"the standby is restored too": func(l *orderLog, home, standby *site) {
			goBack, standbyGoesBack := home.prepareRestore(), standby.prepareRestore()
			l.placeAlone(l.watched().Home, "late")
			l.wait(markTime)
			goBack()
			standbyGoesBack()
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.placeAndWait("early")
				loseLateOrder(l, home, standby)
				l.mustOpenOnlyByAdoption()
			})
		})
	}
}

func TestStoryATrustOpensAHomeWithNoStandby(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.loseStandbyForGood(home, standby)
		goBack := home.prepareTrust(l.rangeOf(l.watched().Home))
		l.placeAlone(l.watched().Home, "late")
		l.wait(markTime)
		goBack()
		l.wait(15 * time.Second)
		l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Get})
	})
}

func TestStoryFailingAStandbyOverDoesNotOpenItsRestoredHome(t *testing.T) {
	for name, forgotten := range map[string]bool{"failed over": false, "and forgotten": true} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.placeAndWait("early")
				goBack := home.prepareRestore()
				l.placeAndWait("late")
				l.wait(markTime)
				standby.each((*machine).cutPower)
				goBack()
				l.wait(8 * time.Second)
				reply, err := l.operator.awaitFailover(failoverAtAnyCost(standby))
				l.must(err == nil && slices.Equal(reply.WentBack, []string{home.name}), "the failover says %+v: %v", reply, err)
				if forgotten {
					l.forget(standby)
				}
				l.mustOpenOnlyByAdoption()
			})
		})
	}
}

func TestStoryARestoredHomeKeepsItsJobsThoughTheStandbyThatHasThemIsFailedOver(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		goBack := sc.home.prepareRestore()
		sc.acceptJob(service)
		sc.wait(markTime)
		sc.standby.each((*machine).cutPower)
		goBack()
		sc.wait(8 * time.Second)
		sc.mustFailOverAtAnyCost(sc.standby)
		sc.wait(10 * time.Second)
		sc.heal()
		sc.mustHaveJob(service)
	})
}

func TestStoryOnlyAConfirmedChangeMarksTheJobs(t *testing.T) {
	tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		withoutJob := sc.home.backUp()
		sc.acceptJob(service)
		sc.standby.each((*machine).cutPower)
		sc.mustFailOverAtAnyCost(sc.standby)
		sc.forget(sc.standby)
		sc.wait(markTime)

		older, newer := sc.home.backUp(), sc.home.backUp()
		for _, disks := range []backup{older, newer} {
			sc.home.restore(disks)
			sc.home.calm()
			sc.wait(5 * time.Second)
			sc.mustHaveJob(service)
			sc.wait(markTime)
		}

		sc.home.restore(withoutJob)
		sc.home.calm()
		sc.wait(10 * time.Second)
		reply, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
		named := slices.ContainsFunc(reply.Spans, func(s adminapi.SpanStatus) bool { return s.ID == uint32(sc.jobShard(service).ID) })
		sc.must(err == nil && named, "the adoption does not name the lost job's span: %+v, %v", reply, err)
	})
}

func TestStoryAPromotedHomeThatGoesBackStaysClosedThoughItsOldHomeIsForgotten(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		goBack := standby.prepareRestore()
		l.placeAndWait("late")
		l.giveUp(home)
		l.wait(markTime)
		goBack()
		l.mustOpenOnlyByAdoption()
		l.placed = l.placed[:1] // The operator has given up both copies of the late order.
	})
}

// See journal/bugs/5301-a-restart-while-the-standby-is-down.md.
func TestStoryOneCommandOpensAHomeThatRestartedWhileItsStandbyIsDown(t *testing.T) {
	for name, cells := range map[string]int{"in a fleet of two": 2, "in a fleet of three": 3} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, cells, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby // So no order of the home's is excused.
				l.placeAndWait("early")
				standby.each((*machine).cutPower)
				l.placeAlone(l.watched().Home, "late")
				powerCycle(home)
				l.wait(5 * time.Second)
				l.mustWaitFor(l.watched().Home, fleet.CodeCold, "`cellstone cell adopt "+home.name+" --not-restored`")
				reply, err := ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, NotRestored: true})
				l.must(err == nil && reply.Serving, "the adoption says %+v: %v", reply, err)
				l.mustReopen()

				standby.each((*machine).start)
				l.settle()
				l.mustBeAtHome(lateOrder)
				l.must(l.until(fleetPatience, func() bool {
					return !slices.ContainsFunc(l.chronicle.Map.Spans, func(s fleet.Span) bool { return len(s.RetiredCopies) > 0 })
				}), "a copy is kept for a salvage")
				l.settle()
				reply, err = ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
				l.must(err == nil && reply.Repeat && reply.Serving, "a repeat of the adoption says %+v: %v", reply, err)
			})
		})
	}
}

func TestStoryAFalseWordThatAHomeWasNotRestoredIsRefused(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		goBack := home.prepareRestore()
		l.placeAndWait("late")
		l.wait(markTime)
		standby.each((*machine).cutPower)
		goBack()
		l.wait(10 * time.Second)
		_, err := ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name, NotRestored: true})
		l.must(refusalCode(err) == fleet.CodeWentBack, "the adoption ended in %v", err)
		l.mustStayClosed(l.watched().Home)
	})
}

// createIdleTableIn returns the home of a new table that has all its spans in one cell.
func (l *orderLog) createIdleTableIn(s *site, name string, noStandby bool) fleet.Copy {
	l.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: name, Replicas: 3, Home: s.name, NoStandby: noStandby})
	l.settle()
	span, _ := l.chronicle.Map.SpanAt(name, keyspace.PositionOf([]byte(watchedOrder)))
	l.mustRun(span.Home, "early", kv.Op{Kind: kv.Put})
	l.wait(markTime)
	return span.Home
}

// The later disks could be put back, and would erase what those spans had taken. See journal/8503.
func TestStoryARestoredCellClosesTheSpansThatLackNothing(t *testing.T) {
	for name, c := range map[string]struct{ before, after func(l *orderLog, home *site) }{
		"its marks show the loss": {},
		"only a standby shows it": {before: func(l *orderLog, _ *site) { l.holdMarksBack() }},
		"its span manager dies":   {after: func(_ *orderLog, home *site) { m := home.cellLeader(); m.kill(); m.start() }},
		"it restarts":             {after: func(_ *orderLog, home *site) { powerCycle(home) }},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
				alone, followed := l.createIdleTableIn(home, "alone", true), l.createIdleTableIn(home, "followed", false)
				if l.victim = home; c.before != nil {
					c.before(l, home)
				}
				goBack := home.prepareRestore()
				l.placeAndWait("late")
				l.wait(markTime)
				goBack()
				l.mustStayClosed(alone)
				if c.after != nil {
					c.after(l, home)
					l.mustStayClosed(alone)
				}
				l.mustStayClosed(followed)
				l.mustWaitFor(alone, fleet.CodeWentBack, "`cellstone cell adopt "+home.name+"`")

				reply, err := ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
				l.must(err == nil && reply.Serving, "the adoption says %+v: %v", reply, err)
				for _, idle := range []fleet.Copy{alone, followed} {
					l.must(l.answersWithin(time.Second, idle, kv.Op{Kind: kv.Get, Key: []byte(watchedOrder)}), "%v is still closed", idle)
				}
			})
		})
	}
}

func TestStoryLaterDisksEraseNoWriteFromBeforeARestoreWasNoticed(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "shown-19", Symptom: `the later disks have erased a write`}) {
		return
	}
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, _ *site) {
		idle, busy := l.createIdleTableIn(home, "idle", true), l.createIdleTableIn(home, "busy", true)
		l.victim = home
		l.wait(markTime)
		goBack := home.prepareRestore()
		l.mustRun(busy, "late", kv.Op{Kind: kv.Put})
		l.wait(markTime)
		goForward := home.prepareRestore()
		l.directory.each((*machine).cutPower) // Only its marks could show the restore.
		goBack()
		if !l.answersWithin(10*time.Second, idle, kv.Op{Kind: kv.Put, Key: []byte(watchedOrder)}) {
			return
		}
		l.mustRun(idle, "unnoticed", kv.Op{Kind: kv.Put})
		l.wait(time.Second)
		l.must(l.hasRow(idle, "unnoticed"), "the scene is not set")
		goForward()
		l.wait(10 * time.Second)
		l.must(l.hasRow(idle, "unnoticed"), "the later disks have erased a write")
	})
}

func TestStoryATrustClosesOnlyTheSpansThatLackWrites(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		alone := l.createIdleTableIn(home, "alone", true)
		l.victim = home
		goBack := home.prepareTrust(l.rangeOf(l.watched().Home))
		l.placeAndWait("late")
		l.wait(markTime)
		goBack()
		l.wait(10 * time.Second)
		l.mustStayClosed(l.watched().Home)
		l.mustWaitFor(l.watched().Home, fleet.CodeWentBack)
		l.mustRun(alone, "later", kv.Op{Kind: kv.Put})
	})
}

func TestStoryAFailbackMovesNoSpanIntoACellThatIsHeld(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		alone := l.createIdleTableIn(home, "alone", true)
		l.victim = home
		goBack := home.prepareRestore()
		l.mustRun(alone, "lost", kv.Op{Kind: kv.Put})
		l.placeAndWait("late")
		l.wait(markTime)
		goBack()
		l.wait(10 * time.Second)
		l.failOverAndWait(home)
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: home.name})
		l.wait(time.Minute)
		l.mustStayClosed(alone)
		l.mustRun(l.watched().Home, "later", kv.Op{Kind: kv.Put})

		l.adoptHomesThatWentBack()
		l.must(l.until(fleetPatience, func() bool { return l.watched().Home.Cell == home.name }), "the span never came back")
	})
}
