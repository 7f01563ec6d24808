package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A home has lost an accepted job, and knows that from its standby, which the directory cannot hear.
// See journal/bugs/5200-an-adoption-dropped-jobs-that-a-standby-had.md.
func TestStoryAJobWaitsForASilentStandbyThatHasIt(t *testing.T) {
	failOverStandby := func(sc *scene) {
		sc.standby.each((*machine).cutPower)
		_, err := sc.operator.awaitFailover(failoverAtAnyCost(sc.standby))
		sc.must(err == nil, "the failover ended in %v", err)
		sc.wait(10 * time.Second)
	}
	for name, end := range map[string]func(*scene, *jobcheck.Order){
		"the home is adopted": func(sc *scene, accepted *jobcheck.Order) {
			_, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
			sc.must(refusalCode(err) == adminapi.CodeNotReady, "the adoption ended in %v", err)
			sc.heal()
			sc.mustHaveJob(accepted)
		},
		"the standby is failed over, and returns": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			sc.heal()
			sc.mustHaveJob(accepted)
		},
		"the standby is failed over, and the home is adopted": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			reply, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: sc.home.name})
			named := slices.ContainsFunc(reply.Spans, func(s adminapi.SpanStatus) bool { return s.ID == uint32(sc.jobShard(accepted).ID) })
			sc.must(err == nil && !reply.Repeat && named, "the adoption says %+v: %v", reply, err)
			sc.acceptJob(accepted)
		},
		"the standby is forgotten": func(sc *scene, accepted *jobcheck.Order) {
			failOverStandby(sc)
			closed := sc.jobShard(accepted)
			sc.insist(directory.MethodForget, adminapi.ForgetRequest{Cell: sc.standby.name, All: true})
			sc.acceptJob(accepted)
			sc.must(sc.jobShard(accepted).Epoch > closed.Epoch, "the home goes on in its epoch: %+v", sc.jobShard(accepted))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
				service.Spec.Count = 0
				goBack := sc.home.prepareRestore()
				sc.acceptJob(service)
				sc.routes.cut(sc.routes.bothWays(sc.standby, sc.directory))
				sc.wait(5 * time.Second)
				goBack()
				sc.wait(15 * time.Second)
				end(sc, service)
			})
		})
	}
}

// A cell is failed over in a fleet of two, and returns only after the other has been restored.
// See journal/bugs/5720-an-adoption-dropped-jobs-that-a-retired-copy-had.md.
func TestStoryAnAdoptionTakesJobsFromTheLaterOfTwoCopies(t *testing.T) {
	for name, c := range map[string]struct{ homeIsLost, restoredIsLater bool }{
		"the old standby is later": {},
		"the old home is later":    {homeIsLost: true},
		"the restored is later":    {restoredIsLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
				restored, lost := sc.home, sc.standby
				if c.homeIsLost {
					restored, lost = lost, restored
				}
				service.Spec.Count = 0
				disks, count := restored.backUp(), 0
				sc.acceptJob(service)
				lost.each((*machine).cutPower)
				sc.mustFailOverAtAnyCost(lost)
				sc.wait(20 * time.Second)
				if sc.scaleJob(service, 1); c.restoredIsLater {
					disks, count = restored.backUp(), 1
				}
				sc.scaleJob(service, 2)
				sc.wait(markTime)
				restored.restore(disks)
				restored.calm()
				sc.wait(10 * time.Second)
				reply, err := ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: restored.name})
				sc.must(err != nil || !reply.Serving, "the jobs were adopted before %s had returned: %+v", lost.name, reply)
				lost.each((*machine).start)
				sc.wait(10 * time.Second)

				sc.await("the adoption", func() (err error) {
					reply, err = ask[adminapi.Adopted](sc.directory, directory.MethodAdopt, adminapi.AdoptRequest{Cell: restored.name})
					return err
				})
				sc.mustHaveJobOf(service, count)
				sc.must(c.restoredIsLater || slices.Contains(reply.JobsMovedTo, lost.name), "the adoption says %+v", reply)
				sc.settle()
				sc.mustHaveJobOf(service, count)
			})
		})
	}
}

func (sc *scene) scaleJob(o *jobcheck.Order, count int) {
	sc.await("scaling the job", func() error {
		_, err := ask[struct{}](sc.owners.home(o.Spec.Name), scheduler.MethodScale, adminapi.ScaleRequest{Name: o.Spec.Name, Count: count})
		return err
	})
}

func (sc *scene) mustHaveJobOf(o *jobcheck.Order, count int) {
	sc.await("finding the job", func() error {
		status, err := ask[adminapi.JobStatus](sc.owners.home(o.Spec.Name), scheduler.MethodStatus, adminapi.JobRequest{Name: o.Spec.Name})
		sc.must(err != nil || status.Count == count, "the job is %+v, and its count should be %d", status, count)
		return err
	})
}

// The directory has had no account of the standby's streams since before the disks that are put back.
// See journal/bugs/5724-a-restored-standby-dropped-jobs-with-no-warning.md.
func TestStoryAFailoverSaysThatJobsMayBeLostIfTheRestoredStandbyWasOutOfSight(t *testing.T) {
	tellOfStandbyOutOfSight(t, func(sc *scene) []*site { return []*site{sc.standby} })
}

func TestStoryAFailoverSaysThatJobsMayBeLostIfBothCellsWereOutOfSight(t *testing.T) {
	tellOfStandbyOutOfSight(t, func(sc *scene) []*site { return []*site{sc.standby, sc.home} })
}

func tellOfStandbyOutOfSight(t *testing.T, cutOff func(*scene) []*site) {
	tellOfFleetJobsWith(t, twoCellsWithJobs(), func(sc *scene, service *jobcheck.Order) {
		service.Spec.Count = 0
		sc.routes.cut(sc.routes.bothWays(sc.directory, cutOff(sc)...))
		sc.wait(5 * time.Second)
		sc.acceptJob(service) // So the disks have more than was last reported.
		disks := sc.standby.backUp()
		sc.wait(2 * time.Second)
		sc.scaleJob(service, 1)
		sc.home.each((*machine).cutPower)
		sc.standby.restore(disks)
		if slices.Contains(cutOff(sc), sc.home) {
			sc.routes.drop(sc.routes.all) // A late report from the home would bring the directory up to date.
		}
		sc.standby.calm()
		sc.routes.heal()
		sc.wait(10 * time.Second)

		req := adminapi.FailoverRequest{Cell: sc.home.name, MaxLoss: anyLoss, AcceptUnknown: true, DryRun: true}
		f, err := ask[adminapi.Failover](sc.directory, directory.MethodFailover, req)
		sc.must(err == nil && f.Loss == nil && slices.ContainsFunc(f.Streams, adminapi.StreamStatus.OfJobs), "the failover says %+v: %v", f, err)
	})
}
