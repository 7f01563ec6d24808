package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// The first standby is cut off and replaced, and the span moves to the replacement. The old home is then restored to
// before all that. It reaches only the first standby, which renews its lease.
// See journal/2742-a-restored-home-beside-a-former-standby-loses-writes.md.
func TestStoryAHomeRestoredBesideAFormerStandbyKeepsOrListsItsWritesToASpanThatHasMoved(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2742", Symptom: `\S+alone is neither kept nor listed`}) {
		return
	}
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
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
		l.drain(home)
		l.wait(3 * time.Second)

		l.routes.cut(l.routes.bothWays(home, l.sites()...))
		goBack()
		between := l.routes.bothWays(home, standby)
		l.routes.drop(between)
		l.routes.mend(between)
		l.routes.mend(between) // Each of the two cells was cut off from the other.
		key := watchedOrder + "alone"
		put := kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(key)}
		acknowledged := l.answersWithin(10*time.Second, restored, put)

		l.routes.drop(l.routes.all)
		l.routes.heal()
		l.wait(20 * time.Second)
		_, kept := l.rows(span(), span().Home)[key]
		l.must(!acknowledged || kept || l.salvageable()[key], "%s is neither kept nor listed", key)
	})
}

// A home is cut off and failed over, and never restarts. Its heir is then restored to when it was still the standby, and
// reaches only that home. See journal/2743-a-failed-home-beside-its-restored-heir-loses-jobs.md.
func TestStoryAFailedHomeBesideItsRestoredHeirLosesNoJob(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2743", Symptom: `there is no job named "alone`}) {
		return
	}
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
