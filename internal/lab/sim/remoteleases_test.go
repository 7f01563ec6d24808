package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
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
func TestStoryTasksOnRemoteLeasesEndBeforeANewHomeStartsThem(t *testing.T) {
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

func TestStoryLostTasksRunInACellThatTakesFourSecondsToAnswer(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) { sc.loseTasksWithoutTheStandby(service, 4*time.Second) })
}

func TestStoryLostTasksRunInACellThatIsSlowToAnswerWhileTheStandbyIsOutOfReach(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) { sc.loseTasksWithoutTheStandby(service, time.Second) })
}

// loseTasksBehindASlowStandby takes the power from the home's machines that run tasks. It returns 17 s later, when the
// home has decided to pass the tasks on, and waits for its standby to know of that.
func (sc *scene) loseTasksBehindASlowStandby(service *jobcheck.Order, delay time.Duration) (j *order, lost []*machine) {
	j = sc.owners.place(service)
	sc.owners.expectReruns(j, sc.now)
	sc.routes.between(sc.home, sc.standby).delay = delay
	lost = sc.home.machines[3:]
	for _, m := range lost {
		m.cutPower()
	}
	sc.wait(17 * time.Second)
	return j, lost
}

// The restored records say that the tasks have not been sent, and the standby is not there to show that they are old.
func TestStoryARestoredHomeTakesBackNoTaskThatHasSinceRunElsewhere(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j, lost := sc.loseTasksBehindASlowStandby(service, 2*time.Second)
		fault := sc.now - 17*time.Second
		goBack := sc.home.prepareRestore()
		sc.routes.between(sc.home, sc.standby).delay = 0
		sc.owners.expectReruns(j, fault, lost...)
		sc.part(sc.home, sc.standby)
		goBack()
		sc.wait(20 * time.Second)
		sc.reconnectAll()
	})
}

func TestStoryLostTasksRunAgainThoughTheirSchedulerDiesWhileItWaitsForTheStandby(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		j, lost := sc.loseTasksBehindASlowStandby(service, 5*time.Second)
		fault := sc.now - 17*time.Second
		sc.part(sc.home, sc.standby)
		leader := sc.home.leaderOf(sc.home.rangeAt(cell.GroupTable, 0))
		leader.kill()
		leader.start()
		sc.owners.expectReruns(j, fault, lost...)
	})
}
