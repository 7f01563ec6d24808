package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestElasticSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, RunElastic, seedsToRun(4), enoughJobSeeds, jobHappenings)
}

func TestFleetElasticSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, RunFleetElastic, seedsToRun(2), enoughJobSeeds, jobHappenings)
}

// fillUp returns once the filler has every slot that some other tasks do not. Its tasks would take a minute to stop.
func (o *owners) fillUp(others int) {
	o.fill(time.Minute)
	o.must(o.until(time.Minute, func() bool { return len(o.filler.Running()) == o.filler.Spec.Count-others }), "the filler runs only %v", o.filler.Running())
}

// stopping counts the filler's tasks that have had notice.
func (o *owners) stopping() int {
	return len(slices.DeleteFunc(o.filler.Running(), func(in *jobcheck.Instance) bool { return !in.Noticed }))
}

// dismissFiller keeps its long grace out of the final checks.
func (o *owners) dismissFiller() {
	o.filler.Stopped = true
	name := adminapi.JobRequest{Name: o.filler.Spec.Name}
	o.await("stopping the filler", func() error { _, err := ask[struct{}](o.home(name.Name), scheduler.MethodStop, name); return err })
	o.wait(time.Minute)
}

func TestStoryALostCheckoutTaskRunsAgainThoughEveryPoolIsFullAndItsSchedulerDiesInMidPreemption(t *testing.T) {
	tellOfJobs(t, 5, func(sh *shift) {
		o := sh.owners
		shop := o.serve(cell.PoolCheckout, 1)
		o.fillUp(sh.service.Spec.Count + 1)
		lost := sh.those(func(m *machine) bool { return m.runner == shop.Running()[0].Machine })[0]
		fault := sh.now
		lost.cutPower()
		sh.until(rerunLimit, func() bool { return o.stopping() > 0 || len(shop.Running()) > 0 })
		sh.wait(sh.between(0, 2*time.Second))
		leader := sh.cellLeader()
		leader.kill()
		leader.start()
		o.expectReruns(shop, fault, lost)
		o.dismissFiller()
	})
}

func TestStoryCheckoutGrowsOverAFullFleetThoughItsCellFailsInMidPreemption(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, _ *jobcheck.Order) {
		o := sc.owners
		o.fillUp(0)
		began := sc.now
		o.expectReruns(o.place(o.plainService(cell.PoolCheckout, 7)), began) // No one cell has room for it.

		more := o.place(o.plainService(cell.PoolCheckout, 2))
		sc.until(rerunLimit, func() bool { return more.Accepted && (o.stopping() > 0 || len(more.Running()) > 0) })
		home := o.home(more.Spec.Name)
		home.destroy()
		command := sc.now
		sc.failOver(home, anyLoss)
		o.expectReruns(more, command, home.machines...)
		o.dismissFiller()
	})
}

func TestStoryATeamStaysWithinItsQuotaInAllCellsThoughSchedulersDie(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, _ *jobcheck.Order) {
		const quota = 3
		o, most := sc.owners, 0
		o.setQuota("search", quota)
		var jobs []*order
		for range 4 {
			spec := o.spec(o.name("batch"), cell.PoolBatch, 6)
			spec.Team = "search"
			jobs = append(jobs, o.place(o.floor.NewOrder(spec, jobcheck.Work{Lasts: sc.between(time.Second, 3*time.Second)})))
		}
		for second := range 40 {
			if second%10 == 5 {
				leader := pick(sc.dice, sc.cells...).cellLeader()
				leader.kill()
				leader.start()
			}
			sc.until(time.Second, func() bool {
				running := o.floor.Running(func(*jobcheck.Instance) bool { return true })
				most = max(most, len(running))
				sc.must(most <= quota, "these run at once: %v", running)
				return false
			})
		}
		sc.must(most == quota, "no more than %d ran at once", most)
		for _, j := range jobs {
			o.await("running "+j.Spec.Name, func() error { return o.unmet(j) })
		}
	})
}

func TestStoryAnUpdateWithASurgeKeepsAllTasksInServiceThoughItsSchedulerDies(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		o := sc.owners
		service.Spec.Spread, service.Spec.Update.Surge = job.List[job.Spread]{job.OverCells}, 1+sc.IntN(2)
		j := o.place(service)
		o.await("starting a service", func() error { return o.unmet(j) })
		old := j.Running()
		j.requestID = o.name("request")
		j.Change(jobcheck.Work{Writes: true, Version: 2})
		o.submit(j)
		sc.after(sc.between(time.Second, 15*time.Second), func() {
			leader := sc.home.cellLeader()
			leader.kill()
			leader.start()
		})
		sc.until(80*time.Second, func() bool {
			serving := slices.DeleteFunc(j.Running(), func(in *jobcheck.Instance) bool { return in.Noticed })
			sc.must(len(serving) >= j.Spec.Count, "only these serve: %v", serving)
			return false
		})
		sc.must(len(j.Running()) == j.Spec.Count && !slices.Contains(j.Running(), old[0]), "the update has not ended: %v", j.Running())
	})
}

func TestStoryEachScheduledRunIsAcceptedOnceThoughItsHomeIsLostAsItBegins(t *testing.T) {
	tellOfFleetJobs(t, func(sc *scene, service *jobcheck.Order) {
		o, name := sc.owners, adminapi.JobRequest{Name: service.Spec.Name}
		spec := o.spec(name.Name, cell.PoolBatch, 1)
		spec.Schedule = &job.Schedule{Cron: "* * * * *"}
		nightly := o.floor.NewOrder(spec, jobcheck.Work{Lasts: time.Second})
		_, err := ask[adminapi.Acceptance](sc.home, scheduler.MethodSubmit, adminapi.SubmitRequest{Spec: nightly.Spec})
		sc.must(err == nil, "%v", err)

		sc.must(sc.until(130*time.Second, func() bool { return o.floor.Begun() == 2 }), "it has run %d times", o.floor.Begun())
		before, _ := ask[adminapi.JobStatus](sc.home, scheduler.MethodStatus, name)
		sc.home.destroy()
		sc.failOver(sc.home, anyLoss)
		sc.wait(25 * time.Second)
		after, err := ask[adminapi.JobStatus](sc.standby, scheduler.MethodStatus, name)
		sc.must(err == nil && len(before.Runs) == 2 && (after.FirstEpoch == before.FirstEpoch || len(after.Runs) > 2), "it was %+v, and is %+v: %v", before, after, err)

		sc.wait(time.Minute)
		after, err = ask[adminapi.JobStatus](sc.standby, scheduler.MethodStatus, name)
		sc.must(err == nil && len(after.Runs) >= 3 && after.Runs[1].State == adminapi.Succeeded, "its runs are %+v: %v", after.Runs, err)
		for i, r := range after.Runs {
			sc.must(r.Scheduled.Sub(after.Runs[0].Scheduled) == time.Duration(i)*time.Minute, "its runs are %+v", after.Runs)
		}
		o.await("stopping it", func() error { _, err := ask[struct{}](sc.standby, scheduler.MethodStop, name); return err })
	})
}
