package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// In these, a restored directory overrules the record that dropped a standby of jobs.
// See journal/2080-a-restored-directory-brought-back-a-former-standby.md.

func failoverAtAnyCost(s *site) adminapi.FailoverRequest {
	return adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, AcceptUnknown: true, Partial: true}
}

// dropStandbyOf leaves a job's span without a standby, and only its home and the directory know that.
func (sc *scene) dropStandbyOf(o *jobcheck.Order) {
	sc.isolate(sc.standby)
	sc.isolate(sc.third)
	sc.wait(5 * time.Second)
	for _, away := range []*site{sc.standby, sc.third} {
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(away))
		sc.must(err == nil, "the failover of %s ended in %v", away.name, err)
	}
	sc.expect("the standby was dropped", func() bool { return sc.docket(o).Standby == nil })
}

// obstructBackfills has the directory hear the third cell, which hears nobody. So backfills there are given up, and
// only the home knows of them.
func (sc *scene) obstructBackfills() {
	sc.isolate(sc.standby)
	sc.part(sc.home, sc.third)
	sc.routes.cut([]*route{sc.routes.between(sc.directory, sc.third)})
}

// expectBackfillsGivenUp waits for the start and the end of each, counting from an earlier revision of a job's span.
func (sc *scene) expectBackfillsGivenUp(o *jobcheck.Order, since fleet.Revision, backfills int) {
	for i := range uint64(backfills) {
		sc.expect("a backfill was given up", func() bool { return sc.docket(o).Revision.Count() >= since.Count()+2*(i+1) })
	}
}

// submitToHome submits a job, whether or not it has a standby.
func (sc *scene) submitToHome(o *jobcheck.Order) {
	sc.await("the submission of a job", func() error {
		req := adminapi.SubmitRequest{Spec: o.Spec, RequestID: o.Spec.Name}
		_, err := ask[adminapi.Acceptance](sc.home, scheduler.MethodSubmit, req)
		return err
	})
}

// restoreDirectoryAwayFromHome leaves the restored directory in touch with every cell but the home.
func (sc *scene) restoreDirectoryAwayFromHome(before backup) {
	sc.directory.restore(before)
	sc.routes.drop(sc.routes.all)
	sc.routes.heal()
	sc.isolate(sc.home)
	sc.directory.calm()
}

// abandonFailoverOfHome has the directory fence a job's span, and then forget the failover in a restart.
func (sc *scene) abandonFailoverOfHome(o *jobcheck.Order) {
	sc.wait(8 * time.Second)
	before := sc.docket(o).Revision
	sc.operator.failOver(failoverAtAnyCost(sc.home), func(adminapi.Failover, error) {})
	sc.expect("the span was fenced", func() bool { return sc.docket(o).Phase == fleet.Fenced && sc.docket(o).Revision != before })
	sc.directory.each(restart)
}

func TestStoryAHomeThatMissesRevisionsLosesNoJobToAFormerStandby(t *testing.T) {
	tellOfMissedRevisions(t, func(*scene) {})
}

func TestStoryARestartedHomeThatMissesRevisionsLosesNoJobToAFormerStandby(t *testing.T) {
	tellOfMissedRevisions(t, func(sc *scene) { sc.home.each(restart) })
}

func TestStoryAHomeThatHasDroppedManyFollowersLosesNoJobToAFormerStandby(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2100", Symptom: `finding the job .* there is no job named`, ByChance: true, Soak: true}) {
		return
	}
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		before := sc.directory.backUp()
		sc.dropStandbyOf(service)
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.obstructBackfills()
		sc.expectBackfillsGivenUp(service, sc.docket(service).Revision, len(eval.Former{})+1)
		sc.submitToHome(service)
		known := sc.docket(service).Revision.Count()
		sc.restoreDirectoryAwayFromHome(before)
		sc.cellWentBack = true // This lets the story go on from a false report of a loss to the loss of the job.
		sc.abandonFailoverOfHome(service)
		for sc.docket(service).Revision.Count() <= known+1 {
			sc.abandonFailoverOfHome(service)
		}
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.wait(20 * time.Second)
		sc.mustHaveJob(service)
	})
}

// tellOfMissedRevisions has the restored directory revise a span three times before its home hears of any of them.
func tellOfMissedRevisions(t *testing.T, meanwhile func(*scene)) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		before := sc.directory.backUp()
		sc.dropStandbyOf(service)
		sc.submitToHome(service)
		sc.restoreDirectoryAwayFromHome(before)
		meanwhile(sc)
		sc.cellWentBack = true // This lets the story go on from a false report of a loss to the loss of the job.
		for range 3 {
			sc.abandonFailoverOfHome(service)
		}
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.wait(20 * time.Second)
		sc.mustHaveJob(service)
	})
}

func TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistory(t *testing.T) {
	tellOfHomeInForgottenHistory(t, 2, func(*scene, *jobcheck.Order) {})
}

func TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryAndARestart(t *testing.T) {
	tellOfHomeInForgottenHistory(t, 2, (*scene).writeAndRestartAlone)
}

func TestStoryAJobOutlivesARestoreOfItsHomeToAForgottenHistoryOfManyBackfills(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2101", Symptom: `finding the job .* there is no job named`, ByChance: true, Soak: true}) {
		return
	}
	tellOfHomeInForgottenHistory(t, len(eval.Former{})+1, (*scene).writeAndRestartAlone)
}

// writeAndRestartAlone has the home write to a job's span and restart, before it hears any other cell.
func (sc *scene) writeAndRestartAlone(service *jobcheck.Order) {
	away := sc.isolate(sc.home)
	sc.wait(3 * time.Second)
	other := sc.owners.plainService(cell.PoolBatch, 0)
	for i := 0; i == 0 || sc.docket(other).ID != sc.docket(service).ID; i++ {
		other.Spec.Name = fmt.Sprint("other", i)
	}
	sc.submitToHome(other) // This moves the range's clock past all that the standby has.
	sc.home.each(restart)
	sc.wait(3 * time.Second)
	sc.routes.mend(away)
}

// tellOfHomeInForgottenHistory restores a home to a record that counts more revisions than the one with its present standby.
func tellOfHomeInForgottenHistory(t *testing.T, backfills int, afterRestore func(*scene, *jobcheck.Order)) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		before := sc.directory.backUp()
		first := sc.docket(service)
		sc.obstructBackfills()
		sc.wait(5 * time.Second)
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.standby))
		sc.must(err == nil, "the failover of the standby ended in %v", err)
		sc.expectBackfillsGivenUp(service, first.Revision, backfills)
		sc.dropStandbyOf(service)
		sc.wait(3 * time.Second)
		goBack := sc.home.prepareRestore()
		sc.restoreDirectoryAwayFromHome(before)
		sc.abandonFailoverOfHome(service)
		sc.routes.drop(sc.routes.all)
		sc.routes.heal()
		sc.expect("the span had a new standby", func() bool {
			s := sc.docket(service)
			return s.Standby != nil && s.Standby.Copy != first.Standby.Copy && s.Incoming == nil
		})
		sc.acceptJob(service)
		goBack()
		afterRestore(sc, service)
		sc.wait(20 * time.Second)
		sc.mustHaveJob(service)
	})
}
