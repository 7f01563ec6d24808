package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/job"
)

// loseTasksWithoutTheStandby cuts the home from its standby, and takes the power from all of its machines that run tasks.
// It returns once the tasks run again, which they can only do in the third cell, on remote leases.
func (sc *scene) loseTasksWithoutTheStandby(service *jobcheck.Order, roundTripToThird time.Duration) *order {
	j := sc.owners.place(service)
	sc.owners.expectReruns(j, sc.now)
	sc.part(sc.home, sc.standby)
	sc.routes.between(sc.home, sc.third).delay = roundTripToThird / 2
	sc.routes.between(sc.third, sc.home).delay = roundTripToThird / 2
	lost := sc.home.machines[3:]
	for _, m := range lost {
		m.cutPower()
	}
	sc.owners.expectReruns(j, sc.now, lost...)
	return j
}

func TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsOutOfReach(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.loseTasksWithoutTheStandby(service, 300*ms)
		sc.mustKeepItsTasks(j, j.Running())
	})
}

// The standby knows nothing of the remote leases. The floor checks that no task runs twice, and that no old one writes.
func TestStoryTasksOnRemoteLeasesEndBeforeAnHeirStartsThem(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j := sc.loseTasksWithoutTheStandby(service, 0)
		remote := j.Running()
		command := sc.now
		sc.failOver(sc.home, anyLoss) // The home is well, and still reaches the third cell.
		sc.must(sc.until(rerunLimit-(sc.now-command), func() bool {
			running := j.Running()
			return len(running) == j.Spec.Count && !slices.ContainsFunc(running, func(in *jobcheck.Instance) bool { return slices.Contains(remote, in) })
		}), "after the failover, these run: %v", j.Running())
		sc.wait(job.LeaseWait)
	})
}

func TestStoryLostTasksRunInACellThatIsSlowToAnswerWhileTheStandbyIsOutOfReach(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) { sc.loseTasksWithoutTheStandby(service, time.Second) })
}
