package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// restoreBesideFormerStandby cuts off the first standby and has it replaced. Then leave takes the span from its home, which
// is restored to before all that. It reaches only the first standby, which renews its lease. It acknowledges a put and a
// delete, and neither may be lost without a word.
// See journal/2742-a-restored-home-beside-a-former-standby-loses-writes.md.
func (l *orderLog) restoreBesideFormerStandby(home, standby *site, leave func()) {
	l.victim = home
	span := func() fleet.Span { return l.spanOf([]byte(watchedOrder)) }
	l.placeAndWait("early")
	restored := span().Home
	l.routes.cut(l.routes.bothWays(standby, l.sites()...))
	l.wait(2 * time.Second)
	goBack := home.prepareRestore()
	_, err := l.operator.awaitFailover(failoverAtAnyCost(standby))
	l.must(err == nil, "the failover of the standby ended in %v", err)
	replaced := func() bool { return span().Standby != nil && span().Standby.Cell != standby.name }
	l.must(l.until(fleetPatience, replaced), "the standby was not replaced")
	leave()

	goBack()
	between := l.routes.bothWays(home, standby)
	l.routes.drop(between)
	l.routes.mend(between)
	l.routes.mend(between) // Each of the two cells was cut off from the other.
	key := watchedOrder + "alone"
	l.mustRun(restored, "alone", kv.Op{Kind: kv.Put, Value: []byte(key)})
	l.mustRun(restored, "early", kv.Op{Kind: kv.Delete})
	l.wait(10 * time.Second) // The former standby copies both, so they leave the outbox.

	l.routes.drop(l.routes.all)
	l.routes.heal()
	l.wait(20 * time.Second)
	_, kept := l.rows(span(), span().Home)[key]
	l.must(kept || l.salvageable()[key], "%s is neither kept nor listed", key)
	l.must(slices.Contains(l.possibleDeletes(), watchedOrder+"early"), "the delete is not listed")
}

func TestStoryAHomeRestoredBesideAFormerStandbyKeepsOrListsItsWritesToASpanThatHasMoved(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.restoreBesideFormerStandby(home, standby, func() {
			l.drain(home)
			l.wait(3 * time.Second)
			l.routes.cut(l.routes.bothWays(home, l.sites()...))
		})
	})
}

func TestStoryAHomeRestoredBesideAFormerStandbyListsItsWritesToASpanThatWasFailedOver(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.restoreBesideFormerStandby(home, standby, func() {
			l.wait(3 * time.Second)
			l.routes.cut(l.routes.bothWays(home, l.sites()...))
			_, err := l.operator.awaitFailover(failoverAtAnyCost(home))
			l.must(err == nil, "the failover of the home ended in %v", err)
		})
	})
}

// A home is cut off and failed over, and never restarts. Its heir is then restored to when it was still the standby, and
// reaches only that home. See journal/2743-a-failed-home-beside-its-restored-heir-loses-jobs.md.
func TestStoryAFailedHomeBesideItsRestoredHeirLosesNoJob(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.isolate(sc.home)
		sc.wait(2 * time.Second)
		goBack := sc.standby.prepareRestore()
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.home))
		sc.must(err == nil, "the failover of the home ended in %v", err)
		sc.expect("the heir has a standby", func() bool { return sc.docket(service).Standby != nil })
		sc.acceptJob(service)

		sc.part(sc.standby, sc.third, sc.directory)
		goBack()
		between := sc.routes.bothWays(sc.home, sc.standby)
		sc.routes.drop(between)
		sc.routes.mend(between)
		sc.wait(5 * time.Second)
		alone := sc.jobBeside(service, "alone")
		accepted := sc.offerJobToHome(alone)

		sc.reconnectAll()
		sc.wait(20 * time.Second)
		sc.mustHaveJob(service)
		if accepted {
			sc.mustHaveJob(alone)
		}
	})
}
