package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// See journal/2381-a-restored-home-beside-cells-that-are-as-stale.md.

// A provisional request is also written to the metadata range, which must have room for it.
func TestStoryAProvisionalRequestIsAcceptedOnExhaustedDisks(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 1
		service.Spec.Env = map[string]string{"PADDING": strings.Repeat("x", job.MaxSize-2000)}
		away := sc.isolate(sc.directory)
		powerCycle(sc.home)
		sc.acceptJob(service)
		sc.home.setSpaceOfStores(multiraft.Exhausted)
		sc.wait(3 * time.Second)
		sc.acceptJob(service) // A repeat needs no space.
		h := staleHome{scene: sc}
		h.accept(scheduler.MethodScale, adminapi.ScaleRequest{Name: service.Spec.Name, Count: 0})
		h.stop(service)
		sc.routes.mend(away)
		sc.wait(30 * time.Second)
		h.mustBeStopped(service, true)
		sc.home.setSpaceOfStores(multiraft.Roomy)
	})
}

// The job has more tasks than the restored cell has room for. The floor checks that none of them runs twice at once.
func TestStoryAReplayedJobTakesOverTheTasksThatWerePassedOn(t *testing.T) {
	tellOfAStaleHome(t, restoreHome, func(staleHome) {}, func(h staleHome) {
		spread := h.jobBeside(h.old, "spread")
		spread.Spec.Count, spread.Spec.Spread = 6, job.List[job.Spread]{job.OverCells}
		h.submit(spread)
		h.wait(20 * time.Second)
		h.reconnect()
		h.wait(20 * time.Second)
		h.must(len(spread.Running()) == spread.Spec.Count, "these tasks run: %v", spread.Running())
		h.stop(spread)
		h.wait(20 * time.Second)
		h.must(len(spread.Running()) == 0, "these tasks outlive their job: %v", spread.Running())
	})
}
