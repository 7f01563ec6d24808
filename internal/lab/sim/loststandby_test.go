package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a span loses its standby within its epoch, and its home gets no marks.
// See journal/bugs/6204-a-home-restored-to-before-it-lost-its-standby.md.

// removeStandby returns as soon as the directory has decided.
func (l *orderLog) removeStandby() {
	l.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, NoStandby: new(true)})
	l.must(l.until(fleetPatience, func() bool { return l.watched().Standby == nil }), "the standby was not removed")
}

func TestStoryAHomeRestoredToBeforeItsStandbyWasRemovedStaysClosed(t *testing.T) {
	for name, remove := range map[string]func(l *orderLog, standby *site){
		"the directory stops at once": func(l *orderLog, _ *site) { l.removeStandby() },
		"the standby was being replaced": func(l *orderLog, standby *site) {
			l.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
			l.must(l.until(fleetPatience, func() bool { return l.watched().Incoming != nil }), "no backfill began")
			l.removeStandby()
			l.wait(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.placeAndWait("early")
				goBack := home.prepareRestore()
				l.placeAndWait("late")
				remove(l, standby)
				l.wait(500 * ms) // Another cell hears of it.
				l.directory.each((*machine).cutPower)
				goBack()
				l.mustStayClosed(l.watched().Home)
				l.directory.each((*machine).start)
				l.wait(10 * time.Second)
				l.mustOpenOnlyByAdoption()
				l.placed = l.placed[:1] // The operator has given up both copies of the late order.
			})
		})
	}
}

// The home has had only one record with that standby.
func TestStoryAHomeRestoredToBeforeItsStandbyWasForgottenStaysClosed(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.holdMarksBack()
		l.placeAndWait("early")
		goBack := home.prepareRestore()
		l.placeAndWait("late")
		l.giveUp(standby)
		goBack()
		l.mustOpenOnlyByAdoption()
		l.placed = l.placed[:1]
	})
}

func TestStoryAHomeReopensAfterAPowerCutAsItsStandbyIsRemoved(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby // So no order of the home's is excused.
		l.placeAndWait("early")
		l.operator.command(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, NoStandby: new(true)})
		l.wait(l.between(0, fleet.RenewEvery/2))
		powerCycle(home)
		l.mustRun(l.watched().Home, "early", kv.Op{Kind: kv.Get})
		l.settle()
		l.must(l.watched().Standby == nil && l.watched().LossEpoch == 0, "the span is now %+v", l.watched())
	})
}

// The snapshot has the last record with the standby, so no later record can tell it from the disks after a power cut.
func TestStoryNoWriteWaitsForAStandbyThatIsBeingRemoved(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		l.holdReportsOf(standby)
		l.routes.cut(l.routes.bothWays(standby, l.directory))
		l.operator.command(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, NoStandby: new(true)})
		l.wait(2 * time.Second)
		goBack := home.prepareRestore()
		l.place(watchedOrder+"late", true)
		l.wait(time.Second)
		l.must(l.watched().Standby != nil, "the scene is not set: the standby is gone")
		l.routes.detained = func(p *rangeCall) bool { return p.site == home && p.callsMethod(fleet.MethodStoreMarks) }
		l.routes.heal()
		l.must(l.until(fleetPatience, func() bool { return l.watched().Standby == nil }), "the standby was not removed")
		l.directory.each((*machine).cutPower)
		goBack()
		l.wait(15 * time.Second)
		l.must(len(l.placed) == 1 || !l.answersWithin(5*time.Second, l.watched().Home, kv.Op{Kind: kv.Get, Key: []byte(watchedOrder)}),
			"the home serves without a write that had waited")
	})
}
