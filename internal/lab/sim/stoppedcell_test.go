package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories the fleet restarts beside cells that are lost. See journal/bugs/5302-a-power-cut-beside-a-lost-cell.md.

func (l *orderLog) powerCycleBesides(lost ...*site) {
	for _, s := range append(slices.Clone(l.cells), l.directory) {
		if !slices.Contains(lost, s) {
			powerCycle(s)
		}
	}
	l.wait(15 * time.Second)
}

func (l *orderLog) sayStopped(s *site) {
	reply, err := ask[adminapi.Failover](l.directory, directory.MethodFailover, adminapi.FailoverRequest{Cell: s.name, Stopped: true})
	l.must(err == nil && reply.Retired && !reply.Awaited, "the failover says %+v: %v", reply, err)
}

func TestStoryNoRestartWaitsForAStoppedCellAndItsWritesCanStillBeSalvaged(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby // So no order of the home's is excused.
		l.placeAndWait("early")
		l.routes.cut(l.routes.bothWays(home, standby))
		l.placeAlone(l.watched().Home, "late")
		home.each((*machine).cutPower)
		l.failOverAtAnyLoss(home)
		l.sayStopped(home)
		for range 2 {
			l.powerCycleBesides(home)
			l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Get})
		}
		l.heal()
		l.wait(15 * time.Second)
		l.must(l.salvageable()[lateOrder], "the cell that has returned does not list %s", lateOrder)
	})
}

func TestStoryAFailoverSaysThatARestartedDirectoryStillWaitsForItsCell(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, _, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		standby.each((*machine).cutPower)
		l.powerCycleBesides(standby)
		reply, err := l.operator.awaitFailover(failoverAtAnyCost(standby))
		l.must(err == nil && reply.Awaited && !reply.Retired, "the failover says %+v: %v", reply, err)
		l.mustStayClosed(l.watched().Home)
		l.sayStopped(standby)
		l.mustReopen()
	})
}

func TestStoryALagLimitWaitsForAStoppedCellThoughAnotherIsForgotten(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		awaitsStandby := func() bool {
			return slices.ContainsFunc(l.chronicle.Map.Spans, func(s fleet.Span) bool { return s.Home.Cell == home.name && s.AwaitsStandby })
		}
		l.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: "limited", Replicas: 3, LagLimit: adminapi.MillisOf(2 * time.Second)})
		l.wait(10 * time.Second)
		third := l.cellBesides(home, standby)
		for _, s := range []*site{third, standby} {
			s.each((*machine).cutPower)
			l.failOverAtAnyLoss(s)
			l.wait(30 * time.Second)
		}
		l.sayStopped(standby)
		l.must(awaitsStandby(), "the scene is not set")
		l.forget(third)
		l.wait(2 * time.Second)
		l.must(awaitsStandby(), "the lag limit was waived")
	})
}

func TestStoryACellThatReportsIsNotTakenForStopped(t *testing.T) {
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		_, err := ask[adminapi.Failover](sc.directory, directory.MethodFailover, adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, Stopped: true})
		sc.must(refusalCode(err) == adminapi.CodeNotReady && sc.decided().Epoch == 1, "the failover ended in %v", err)
	})
}

func TestStoryARestartedFleetForgetsTwoLostCells(t *testing.T) {
	tellOfFleetGoingBack(t, 4, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		lost := slices.DeleteFunc(l.cellsBesides(home), func(s *site) bool { return s == standby })
		for _, s := range lost {
			s.each((*machine).cutPower)
			l.failOverAtAnyLoss(s)
			l.wait(30 * time.Second)
		}
		l.powerCycleBesides(lost...)
		for _, step := range []struct {
			cell     *site
			waitsFor []string
		}{{lost[0], []string{lost[1].name}}, {lost[1], nil}, {lost[0], nil}} {
			reply, err := ask[adminapi.Forgotten](l.directory, directory.MethodForget, adminapi.ForgetRequest{Cell: step.cell.name, All: true})
			l.must(err == nil && slices.Equal(reply.WaitsFor, step.waitsFor), "forgetting %s says %+v: %v", step.cell.name, reply, err)
		}
		l.mustReopen()
	})
}
