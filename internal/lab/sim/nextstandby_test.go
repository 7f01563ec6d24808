package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a standby's cell is drained, and something goes wrong with the copy that is to replace it.

// backfillNextStandby returns once the third cell has a complete copy, which is too far behind to become the standby.
func (sc *scene) backfillNextStandby() {
	sc.routes.between(sc.home, sc.third).delay = 1500 * ms
	sc.drain(sc.standby)
	sc.expect("a backfill began", func() bool { return sc.span().Incoming != nil })
	sc.wait(12 * time.Second)
	sc.must(sc.span().Incoming != nil, "the backfill is over")
}

func (sc *scene) expectNomination() {
	sc.expect("the next standby was nominated", func() bool {
		next := sc.decided().Incoming
		return next != nil && next.Candidacy == fleet.Nominee
	})
}

// mustConfirmWritesFor has each write wait for the standby.
func (sc *scene) mustConfirmWritesFor(d time.Duration) {
	for end := sc.now + d; sc.now < end; sc.wait(500 * ms) {
		began := sc.now
		code := sc.answerTo(sc.shoppers.newShopper(nil).write(sc.list, true)).Code
		sc.must(code == kv.OK && sc.now-began < time.Second, "a write that waits for the standby got %v after %v", code, sc.now-began)
	}
}

func TestStoryAWriteDoesNotWaitForANextStandbyThatIsBehind(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.backfillNextStandby()
		sc.mustConfirmWritesFor(2 * time.Second)
		sc.directory.each((*machine).cutPower)
		sc.isolate(sc.third)
		sc.mustConfirmWritesFor(pastEveryLease)
	})
}

func TestStoryARangeRenewsItsOwnLeaseWithoutItsNextStandby(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleet(t, largeCells(3), func(sc *scene) {
		sc.backfillNextStandby()
		victims, _ := sc.spareWatchedRange()
		sc.directory.each((*machine).cutPower)
		sc.isolate(sc.third)
		sc.home.stopMetadataRange(victims, (*machine).cutPower)
		sc.wait(pastEveryLease)
		sc.serve(sc.write())
	})
}

func TestStoryANomineeThatFallsBehindHoldsUpNoWriteAndReplacesTheStandbyLater(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.drain(sc.standby)
		sc.expectNomination()
		next, link := sc.decided().Incoming.Copy, sc.routes.between(sc.home, sc.third)
		link.delay = 6 * time.Second
		sc.wait(6 * time.Second)
		sc.mustConfirmWritesFor(5 * time.Second)

		link.delay = 0
		sc.expect("that copy was the standby", func() bool { return sc.decided().Standby.Copy == next })
		sc.isolate(sc.home)
		sc.failOver(sc.home, anyLoss)
	})
}

// The home cannot tell whether the directory has replaced the standby, and is now promoting the new one.
func TestStoryAHomeServesThoughTheDirectoryAndItsNomineeGoTogether(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "fleet-6", Symptom: `a request for the span ended in`}) {
		return
	}
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.drain(sc.standby)
		sc.hideReplacement()
		sc.directory.each((*machine).cutPower)
		sc.isolate(sc.third)
		sc.wait(pastEveryLease)
		sc.serve(sc.write())
	})
}

// The loss is first found in another span of the nominee's stream, which breaks it.
// See journal/bugs/5745-an-incoming-copy-was-dropped-before-its-comparison.md.
func TestStoryANomineeKeepsTheWritesThatOnlyItHasWhenItsHomeGoesBack(t *testing.T) {
	tellOnAllStreamSettings(t)
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("kept")
		goBack := home.prepareRestore()
		away := l.routes.cut(l.routes.bothWays(home, standby))
		l.mustRun(l.watched().Home, "lost", kv.Op{Kind: kv.Put, Value: []byte("1")})
		l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: standby.name})
		var nominee *fleet.Follower
		l.must(l.until(fleetPatience, func() bool {
			s, _ := l.directory.stored.Span(l.watched().ID)
			nominee = s.Incoming
			return nominee != nil && nominee.Candidacy == fleet.Nominee
		}), "the span has no nominee")
		l.routes.detained = func(p *rangeCall) bool { return pullIn(&p.cmd) != nil && pullIn(&p.cmd).Follower == nominee.Table }
		goBack()
		l.wait(5 * time.Second)
		l.routes.detained = nil
		l.routes.mend(away)
		l.wait(10 * time.Second)
		l.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
		list := l.salvageOf(l.site(nominee.Cell))
		l.must(slices.Contains(list.written, "lost"), "the salvage lists %+v", list)
	})
}
