package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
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
	tellOfFleet(t, plainFleet(), func(sc *scene) {
		sc.backfillNextStandby()
		sc.mustConfirmWritesFor(2 * time.Second)
		sc.directory.each((*machine).cutPower)
		sc.isolate(sc.third)
		sc.mustConfirmWritesFor(pastEveryLease)
	})
}

func TestStoryARangeRenewsItsOwnLeaseWithoutItsNextStandby(t *testing.T) {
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
