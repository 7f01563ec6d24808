package jobcheck

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// EveryMinute is the schedule that SeenRuns can check.
const EveryMinute = "* * * * *"

// SeenRuns is Seen for an order with a schedule. Each time is on record once, and no two runs that have started share one.
func (o *Order) SeenRuns(status adminapi.JobStatus, err error) {
	if o.checkKept(err); err != nil {
		return
	}
	for i, r := range status.Runs {
		if r.Scheduled.Sub(status.Runs[0].Scheduled) != time.Duration(i)*time.Minute {
			o.floor.world.Failf("a time of %s is missing, or is there twice: %+v", o.Spec.Name, status.Runs)
		}
	}
	for at := range o.runs {
		if !slices.ContainsFunc(status.Runs, func(r adminapi.JobRun) bool { return r.Scheduled.Equal(at) && r.Ran() }) {
			o.floor.world.Failf("the run of %s at %v is forgotten: %+v", o.Spec.Name, at, status.Runs)
		}
	}
	ran := slices.DeleteFunc(slices.Clone(status.Runs), func(r adminapi.JobRun) bool { return !r.Ran() })
	if status.Counts.Running+status.Counts.Succeeded == 0 || len(ran) == 0 {
		return
	}
	at := ran[len(ran)-1].Scheduled
	if first, seen := o.runs[at]; seen && first != status.FirstEpoch {
		o.floor.world.Failf("the run of %s at %v was accepted at epoch %d, and again: %+v", o.Spec.Name, at, first, status)
	}
	o.runs[at] = status.FirstEpoch
}

// checkTurn fails a task that has not waited for the jobs that its own names.
func (o *Order) checkTurn(in *Instance) {
	for _, name := range o.Spec.After {
		if !slices.ContainsFunc(o.floor.orders, func(other *Order) bool { return other.Spec.Name == name && other.earned(adminapi.Succeeded) }) {
			o.floor.world.Failf("a task has not waited: %v, before %s has succeeded", in, name)
		}
	}
}

// mayFailByItsTiming reports whether an order can fail with retries left.
func (o *Order) mayFailByItsTiming() bool {
	begun := slices.ContainsFunc(o.floor.all, func(in *Instance) bool { return in.order == o.number })
	return o.Spec.TimeLimit != 0 || len(o.Spec.After) > 0 && (!begun || o.floor.FailedOver)
}
