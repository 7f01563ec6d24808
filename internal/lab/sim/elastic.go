package sim

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// RunElastic is RunJobs in a cell whose every idle slot is filled with preemptible work.
func RunElastic(seed uint64, trace io.Writer) Outcome {
	return runJobs(newWorld(seed, trace).withJobs().withFiller())
}

// RunFleetElastic is the same for RunFleetJobs.
func RunFleetElastic(seed uint64, trace io.Writer) Outcome {
	return runFleetJobs(newWorld(seed, trace).withJobs().withFiller())
}

func (w *world) withFiller() *world {
	w.owners.elastic = true
	return w
}

// setPools opens or closes each. All schedulers hear of it at once.
func (o *owners) setPools(batch, checkout bool) {
	o.policy.Pools = map[string]bool{cell.PoolBatch: batch, cell.PoolCheckout: checkout}
}

func (o *owners) setQuota(team string, tasks int) {
	o.policy.Quotas = map[string]job.Quota{team: {CPU: new(job.CPU(tasks) * job.Core)}}
}

// fill opens both pools, and submits a preemptible service that has a task for every slot.
func (o *owners) fill(grace time.Duration) {
	o.setPools(true, true)
	slots := 0
	for _, s := range o.cells() {
		slots += jobcheck.Slots * len(s.machines)
	}
	spec := o.spec(o.name("filler"), cell.PoolBatch, slots)
	spec.Priority, spec.Preemptible, spec.Grace = 0, true, job.Duration(grace)
	o.filler = o.place(o.floor.NewOrder(spec, jobcheck.Work{}))
}

// startFilling leaves the filler running to the end, so all other work must get by through preemption.
func (o *owners) startFilling() {
	o.fill(pick(o.dice, 0, time.Second, 5*time.Second))
	o.often(20*time.Second, func() { o.setQuota("search", o.IntN(4)) })
	o.often(15*time.Second, func() { o.setPools(o.chance(0.8), o.chance(0.7)) })
}

// steer chooses how a service's next update goes, and may promote it or roll it back a little later.
func (o *owners) steer(j *order) {
	j.Spec.Update.Surge, j.Spec.Update.Canary = o.IntN(3), o.IntN(2)
	j.Spec.Scale = pick(o.dice, nil, nil, &job.Scale{Min: 1, Max: 2, CPU: 50})
	o.after(o.around(500*ms, 10*time.Second), func() {
		if o.running {
			o.command(o.home(j.Spec.Name), pick(o.dice, scheduler.MethodPromote, scheduler.MethodRollBack), adminapi.JobRequest{Name: j.Spec.Name})
		}
	})
}

// timeBatch may give a batch job a time limit, or another to wait for.
func (o *owners) timeBatch(spec *job.Spec) {
	if other := pick(o.dice, o.orders...); other.Accepted && other.Spec.Kind == job.Batch && o.chance(0.5) {
		spec.After = job.List[string]{other.Spec.Name}
	}
	if o.chance(0.15) {
		spec.TimeLimit = job.Duration(o.around(time.Second, 20*time.Second))
	}
}

// startSchedule submits a job that runs every minute, sometimes for longer, and watches its runs. It returns so late
// that the first one falls among the faults.
func (o *owners) startSchedule() {
	spec := o.spec(o.name("nightly"), cell.PoolBatch, 1+o.IntN(2))
	spec.Schedule = &job.Schedule{Cron: jobcheck.EveryMinute, Overlap: pick(o.dice, job.Skip, job.Wait)}
	work := jobcheck.Work{Lasts: pick(o.dice, 200*ms, 5*time.Second, 70*time.Second)}
	o.nightly = &order{Order: o.floor.NewOrder(spec, work), requestID: o.name("request")}
	o.submit(o.nightly)
	o.often(time.Second, func() {
		if o.nightly.Accepted {
			call(o.home(spec.Name), scheduler.MethodStatus, adminapi.JobRequest{Name: spec.Name}, jobTimeout, o.nightly.SeenRuns)
		}
	})
	o.wait(o.between(15*time.Second, 45*time.Second))
}

// endSchedule demands that the schedule has caught up, and stops it.
func (o *owners) endSchedule() {
	if o.nightly == nil {
		return
	}
	name := adminapi.JobRequest{Name: o.nightly.Spec.Name}
	o.await("catching up with "+name.Name, func() error {
		if !o.nightly.Accepted {
			return errors.New("it has not been accepted")
		}
		status, err := ask[adminapi.JobStatus](o.home(name.Name), scheduler.MethodStatus, name)
		if o.nightly.SeenRuns(status, err); err == nil && (status.NextRun.IsZero() || status.State == adminapi.Queued && len(status.Runs) > 0) {
			return fmt.Errorf("it is %s: %s", status.State, status.Reason)
		}
		return err
	})
	o.await("stopping "+name.Name, func() error { _, err := ask[struct{}](o.home(name.Name), scheduler.MethodStop, name); return err })
}
