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

// In these stories a standby lacks writes from before the cut-off that a failover would state.
// See journal/bugs/5202-a-failover-dropped-more-than-it-stated.md.

func TestStoryAStandbyThatIsDownDuringAFailoverServesOnlyWithAllThatWasStated(t *testing.T) {
	for name, c := range map[string]struct{ unverified, restored bool }{
		"it returns on old disks":                       {restored: true},
		"it only restarts":                              {},
		"it was unverified, and returns on older disks": {unverified: true, restored: true},
		"it was unverified, and only restarts":          {unverified: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby
				l.placeAndWait("early")
				goBack := standby.prepareRestore()
				l.placeAndWait("late")
				home.each((*machine).cutPower)
				if c.unverified {
					powerCycle(standby)
					l.wait(5 * time.Second)
				}
				req := adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: c.unverified}
				l.operator.failOver(req, func(adminapi.Failover, error) {})
				l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Fenced }), "the span was not fenced")
				l.wait(fleet.LeaseWait / 2)
				standby.each((*machine).cutPower)
				l.wait(15 * time.Second)
				if c.restored {
					goBack()
				} else {
					standby.each((*machine).start)
				}
				l.wait(10 * time.Second)
				promoted := l.watched().Home
				l.must(promoted.Cell == standby.name, "the scene is not set: %+v", l.watched())

				req.Watch = true
				f, err := l.operator.awaitFailover(req)
				l.must(err == nil && slices.Contains(f.Opening, standby.name) == c.restored && slices.Equal(f.NeedAdoption, f.Opening), "the failover says %+v: %v", f, err)
				if c.restored {
					l.mustStayClosed(promoted)
					l.mustWaitFor(promoted, fleet.CodeWentBack, "`cellstone cell adopt "+standby.name+"`")
					l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
				}
				l.mustRun(promoted, "early", kv.Op{Kind: kv.Get})
				if !c.restored {
					l.mustBeAtHome(watchedOrder + "late")
				}
			})
		})
	}
}

func TestStoryAFailoverStatesNoCutOffForAStandbyThatWentBackToBeforeItsBackfill(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, first, _ *site) {
		l.placeAndWait("early")
		l.drain(first)
		l.settle()
		home, standby := l.site(l.watched().Home.Cell), l.site(l.watched().Standby.Cell)
		l.victim = first
		goBack := first.prepareRestore()
		standby.each((*machine).cutPower)
		l.replaceSilentStandby(standby) // Only the drained cell is left to hold one.
		backfilled := l.watched()
		l.must(backfilled.Epoch > 1 && backfilled.Standby.Cell == first.name && backfilled.Standby.Backfill, "the scene is not set: %+v", backfilled)
		l.wait(5 * time.Second)
		home.each((*machine).cutPower)
		goBack()
		l.wait(15 * time.Second)

		req := adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true, Partial: true, OthersStopped: true, DryRun: true}
		f, err := ask[adminapi.Failover](l.directory, directory.MethodFailover, req)
		unbounded := func(s adminapi.StreamStatus) bool { return !s.OfJobs() && s.Loss == nil && s.CutOff.IsZero() }
		l.must(err == nil && slices.ContainsFunc(f.Streams, unbounded), "the failover says %+v: %v", f, err)
	})
}

// The range has no majority until after the promotion, so no audit reaches it.
func TestStoryAPromotedRangeThatHasGoneBackAloneStaysClosed(t *testing.T) {
	tellOfGoingBack(t, 6, func(l *orderLog, home, standby *site) {
		l.victim = standby
		l.placeAndWait("early")
		promoted := l.watched().Standby.Copy
		goBack := standby.prepareTrust(l.rangeOf(promoted))
		l.placeAndWait("late")
		home.each((*machine).cutPower)
		l.operator.failOver(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss}, func(adminapi.Failover, error) {})
		l.must(l.until(fleetPatience, func() bool { return l.watched().Phase == fleet.Fenced }), "the span was not fenced")
		l.wait(fleet.LeaseWait - time.Second)
		goBack()
		l.wait(20 * time.Second)
		l.must(l.watched().Home == promoted, "the scene is not set: %+v", l.watched())
		l.mustStayClosed(promoted)
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
		l.mustRun(promoted, "early", kv.Op{Kind: kv.Get})
	})
}
