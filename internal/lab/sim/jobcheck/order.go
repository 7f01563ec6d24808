package jobcheck

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Work says how a job's tasks behave.
type Work struct {
	Lasts   time.Duration // Zero for a service.
	Flaky   bool          // Half of its runs fail.
	Writes  bool
	Version int
}

// A program is all that an instance knows. It travels in its job's command, so the
// checks depend on nothing else that a scheduler says.
type program struct {
	order, version int
	pool           string
	lasts          time.Duration
	flaky, writer  bool
}

// anyPool is that of a preemptible program.
const anyPool = "any"

const programFormat = "order %d version %d pool %s lasts %d flaky %t writes %t"

func programOf(t job.Template) (p program) {
	if _, err := fmt.Sscanf(t.Command[0], programFormat, &p.order, &p.version, &p.pool, &p.lasts, &p.flaky, &p.writer); err != nil {
		panic(err)
	}
	return p
}

// An Order is one job, as its owner knows it.
type Order struct {
	Spec     job.Spec
	Accepted bool
	Stopped  bool // Its owner has asked for that, or tried to.

	floor  *Floor
	number int
	serial job.LeaseEpoch
	ended  bool
	runs   map[time.Time]job.LeaseEpoch // The serials of those that have been seen to start, if it has a schedule.
}

// NewOrder completes a Spec.
func (f *Floor) NewOrder(spec job.Spec, w Work) *Order {
	o := &Order{Spec: spec, floor: f, number: len(f.orders), runs: map[time.Time]job.LeaseEpoch{}}
	if o.Spec.CPU = job.Core; w.Lasts == 0 {
		o.Spec.Kind = job.Service
	}
	o.Change(w)
	f.orders = append(f.orders, o)
	return o
}

// Change gives the order's Spec another command.
func (o *Order) Change(w Work) {
	pool := o.Spec.Pool
	if o.Spec.Preemptible {
		pool = anyPool
	}
	o.Spec.Command = job.Command{fmt.Sprintf(programFormat, o.number, w.Version, pool, w.Lasts, w.Flaky, w.Writes)}
}

// Ended reports whether any status has said so.
func (o *Order) Ended() bool { return o.ended }

// Running returns the order's instances that have not ended.
func (o *Order) Running() []*Instance {
	return o.floor.Running(func(in *Instance) bool { return in.order == o.number })
}

func (o *Order) checkWanted(in *Instance) {
	if o.ended && !o.floor.FailedOver && !in.Machine.dazed() {
		o.floor.world.Failf("a job runs twice: %v, after it had ended", in)
	}
}

func (o *Order) checkKept(err error) {
	if refusal, ok := errors.AsType[*adminapi.Error](err); ok && refusal.Code == adminapi.CodeUnknownJob {
		o.floor.world.Failf("an accepted job is dropped: %v", err)
	}
}

// Seen is P12. It takes the answer to a question that was put after the job was accepted.
func (o *Order) Seen(status adminapi.JobStatus, err error) {
	if o.checkKept(err); err != nil {
		return
	}
	if programOf(status.Spec.Template).order != o.number || o.serial != 0 && o.serial != status.FirstEpoch {
		o.floor.world.Failf("another job has taken the place of %s, which began at epoch %d: %+v", o.Spec.Name, o.serial, status)
	}
	if o.serial = status.FirstEpoch; status.State.Ended() && !o.earned(status.State) {
		o.floor.world.Failf("%s has not %s, whatever its status says: %+v", o.Spec.Name, status.State, status)
	}
	o.ended = o.ended || !status.Ended.IsZero()
}

// earned reports whether what the tasks really did bears a job's end out.
func (o *Order) earned(end adminapi.JobState) bool {
	succeeded, outOfRetries := 0, false
	for index := range o.Spec.Count {
		outcomes := map[job.Outcome]int{}
		for _, in := range o.floor.byTask[job.TaskID{Job: o.Spec.Name, Index: index}] {
			if in.order == o.number {
				outcomes[in.Outcome]++
			}
		}
		succeeded, outOfRetries = succeeded+min(outcomes[job.Succeeded], 1), outOfRetries || outcomes[job.Failed] > o.Spec.Retries
	}
	return end == adminapi.Stopped && o.Stopped || end == adminapi.Failed && (outOfRetries || o.mayFailByItsTiming()) ||
		end == adminapi.Succeeded && succeeded == o.Spec.Count
}

// Unmet says what a job still lacks, if it has neither ended nor is a service that
// runs just as its status describes it.
func (o *Order) Unmet(status adminapi.JobStatus) error {
	running, want := o.Running(), status.Spec.Count
	if !status.Ended.IsZero() {
		want = 0
	} else if o.Spec.Kind == job.Batch || status.State.Ended() || status.Updating || status.Counts.Healthy != want {
		return fmt.Errorf("%s is %s: %s %+v", o.Spec.Name, status.State, status.Reason, status.Tasks)
	}
	stray := func(in *Instance) bool { return in.Task.Index >= want || in.program != programOf(status.Spec.Template) }
	if len(running) != want || slices.ContainsFunc(running, stray) {
		return fmt.Errorf("%s should have %d of %v, and has %v", o.Spec.Name, want, status.Spec.Command, running)
	}
	return nil
}
