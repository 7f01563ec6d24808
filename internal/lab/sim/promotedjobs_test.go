package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A standby has an accepted job, is promoted, and goes back to before that job while it has no standby of its own.
// See journal/3180-a-review-of-jobs-and-trusts-after-a-restore.md.
func TestStoryAPromotedHomeThatGoesBackDropsNoJobUnasked(t *testing.T) {
	adopt := func(sc *scene) { sc.insist(directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.standby.name}) }
	for name, story := range map[string]struct {
		followed bool // A next standby has pulled entries from the promoted home, though no rows.
		end      func(sc *scene, accepted *jobcheck.Order, undo func())
	}{
		"its newer disks are put back": {end: func(sc *scene, accepted *jobcheck.Order, undo func()) {
			undo()
			sc.mustHaveJob(accepted)
		}},
		"its newer disks are put back and adopted": {followed: true, end: func(sc *scene, accepted *jobcheck.Order, undo func()) {
			undo()
			sc.wait(10 * time.Second)
			adopt(sc)
			sc.mustHaveJob(accepted)
		}},
		"it is adopted without its old home": {followed: true, end: func(sc *scene, accepted *jobcheck.Order, _ func()) {
			_, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: sc.home.name, Stopped: true, Partial: true})
			sc.must(err == nil, "the old home's retirement ended in %v", err)
			adopt(sc)
			sc.acceptJob(accepted)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				service.Spec.Count = 0
				goBack := sc.standby.prepareRestore()
				sc.acceptJob(service)
				promoted := sc.jobShard(service).Standby.Table
				sc.routes.detained = func(p *rangeCall) bool {
					return bytes.Contains(p.cmd.Ops[0].Value, []byte(`"Page":`)) || !story.followed && p.cmd.Table == promoted && pullIn(&p.cmd) != nil
				}
				sc.home.each((*machine).cutPower)
				sc.failOver(sc.home, anyLoss)
				sc.mustHaveJob(service)
				sc.wait(2 * time.Second)
				sc.must(sc.jobShard(service).Standby == nil, "the scene is not set: %+v", sc.jobShard(service))
				undo := sc.standby.prepareRestore()
				goBack()
				sc.routes.detained = nil
				sc.wait(20 * time.Second)

				_, err := ask[adminapi.JobStatus](sc.standby, scheduler.MethodStatus, adminapi.JobRequest{Name: service.Spec.Name})
				closed := refusalCode(err) == adminapi.CodeNoScheduler && strings.Contains(err.Error(), "accepted jobs")
				sc.must(closed, "the status of the accepted job is answered: %v", err)
				story.end(sc, service, undo)
			})
		})
	}
}
