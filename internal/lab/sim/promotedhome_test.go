package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A failover leaves a span with no standby to compare with its new home. In these stories that home then goes back to before
// the late order, which the old home counts as kept. See journal/3170-a-review-of-the-rules-for-restores.md.

// promoteAndGoBack returns the span as the failover left it.
func (l *orderLog) promoteAndGoBack(home, standby *site, prepare func() (goBack func())) fleet.Span {
	l.victim = standby
	l.placeAndWait("early")
	goBack := prepare()
	l.placeAndWait("late")
	home.each((*machine).cutPower)
	l.failOverAtAnyLoss(home)
	promoted := l.watched()
	l.must(promoted.Standby == nil && promoted.Predecessor() >= 0, "the scene is not set: %+v", promoted)
	goBack()
	l.mustStayClosed(promoted.Home)
	return promoted
}

func TestStoryAPromotedHomeThatGoesBackToBeforeItsFailoverStaysClosed(t *testing.T) {
	for _, cells := range []int{2, 3} {
		for _, how := range []string{"restore", "trust"} {
			t.Run(fmt.Sprintf("%s in a fleet of %d", how, cells), func(t *testing.T) {
				tellOfFleetGoingBack(t, cells, 3, func(l *orderLog, home, standby *site) {
					prepare := standby.prepareRestore
					if how == "trust" {
						prepare = func() func() { return standby.prepareTrust(l.rangeOf(l.watched().Standby.Copy)) }
					}
					promoted := l.promoteAndGoBack(home, standby, prepare)
					l.mustWaitFor(promoted.Home, fleet.CodeWentBack, "`cellstone cell adopt "+standby.name+"`")

					// The old home's copy must not be freed on the strength of a short list, so that does not wait for the adoption.
					home.each((*machine).start)
					l.wait(5 * time.Second)
					l.must(l.salvageable()[lateOrder], "the old home does not list %s", lateOrder)

					l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
					l.must(l.watched().Epoch > promoted.Epoch, "the span is now %+v", l.watched())
					l.mustRun(promoted.Home, "early", kv.Op{Kind: kv.Get})
				})
			})
		}
	}
}

// The list is made while the new home has the late order, and so leaves it out. The directory has heard nothing else by the
// time that it is asked to free the old home.
func TestStoryAnOldHomeIsNotFreedUntilTheNewOneHasShownThatItIsOpen(t *testing.T) {
	for name, silence := range map[string]time.Duration{"just restored": 0, "restored and silent": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetGoingBack(t, 2, 3, func(l *orderLog, home, standby *site) {
				l.victim = standby
				l.placeAndWait("early")
				goBack := standby.prepareRestore()
				l.placeAndWait("late")
				backfills := func(p *rangeCall) bool { return pullIn(&p.cmd) != nil }
				l.routes.detained = backfills
				l.failOverAtAnyLoss(home)
				l.wait(markTime)
				l.must(l.watched().Standby == nil && !l.salvageable()[lateOrder], "the scene is not set: %+v", l.watched())
				listed := l.salvagedFrom(home)

				if silence > 0 {
					l.routes.detained = func(p *rangeCall) bool { return p.site != p.to && (p.site == standby || p.to == standby) }
				}
				goBack()
				l.wait(silence)
				_, err := ask[adminapi.Forgotten](l.directory, directory.MethodForget, listed)
				l.routes.detained = backfills
				l.wait(20 * time.Second)
				l.must(l.salvageable()[lateOrder], "the last copy of %s was freed, with the answer %v", lateOrder, err)

				l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: standby.name})
				l.insist(directory.MethodForget, listed)
				l.wait(5 * time.Second)
				l.must(l.salvageable()[lateOrder], "an outdated list has freed the last copy of %s", lateOrder)
				l.routes.detained = nil
			})
		})
	}
}

func TestStoryAPromotedHomeReopensWhenItsNewerDisksArePutBack(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		var undo func()
		promoted := l.promoteAndGoBack(home, standby, func() func() {
			goBack := standby.prepareRestore()
			return func() {
				undo = standby.prepareRestore()
				goBack()
			}
		})
		undo()
		l.mustReopen()
		l.mustBeAtHome(lateOrder)
		l.must(l.watched().Epoch == promoted.Epoch, "the span is now %+v", l.watched())
	})
}

// The cell's own span has lost its standby too, and only the promoted one shows that the disks are old.
// See journal/bugs/5203-status-advised-a-change-of-disks.md.
func TestStoryACellThatWentBackToBeforeItsPromotionOpensNoSpanUnasked(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("early")
		own := l.watched().Home
		goBack := home.prepareRestore()
		l.placeAndWait("late")
		standby.each((*machine).cutPower)
		l.failOverAtAnyLoss(standby)
		goBack()
		l.mustStayClosed(own)
		l.mustWaitFor(own, fleet.CodeWentBack, "`cellstone cell adopt "+home.name+"`")
		reply, err := ask[adminapi.Adopted](l.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		l.must(err == nil && reply.Serving, "the adoption says %+v: %v", reply, err)
		l.mustRun(own, "early", kv.Op{Kind: kv.Get})
	})
}
