package jobload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/examples/saga"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// CallTimeout bounds a call to a node that may be paused or cut off.
	CallTimeout = 5 * time.Second

	lookEvery = 500 * time.Millisecond
)

// A Plan is a job of probes. Its name is a prefix, and it has no command yet.
type Plan struct {
	job.Spec
	Brief    bool // Its tasks finish at once. Others work until they are told.
	Stubborn bool // They ignore notice.

	// If the Load has an image, the jobs of one name run in it and outside it by turns. With PreferImage, all run in it.
	PreferImage bool
}

// Brief is a job of one small task.
func Brief() Plan {
	p := Plan{Spec: job.Defaults(), Brief: true}
	// With no retry to spare, a job that is charged for a lost machine fails.
	p.Name, p.Retries, p.Grace = "brief", 0, job.Duration(time.Second)
	return p
}

// Standing is a batch job whose tasks take a core each, have a child, and write.
func Standing(name string, count int) Plan {
	p := Brief()
	p.Name, p.Count, p.CPU, p.Brief = name, count, job.Core, false
	p.Spread = []job.Spread{job.OverCells, job.OverDomains}
	return p
}

// Shop is the shop of examples/saga, as a service. It asks for memory and hardly any CPU,
// so that it would fit beside Standing tasks if nothing kept the pools apart.
func Shop(count int, memory job.Bytes) Plan {
	p := Standing("shop", count)
	p.Kind, p.Pool, p.CPU, p.Memory = job.Service, cell.PoolCheckout, 0, memory
	p.Ports, p.Health = []string{"http"}, &job.Health{HTTP: saga.HealthPath}
	return p
}

// A Job is one that a Load has submitted, and follows to its end.
type Job struct {
	Name    string
	load    *Load
	plan    Plan
	request adminapi.SubmitRequest
	record  *jobhistory.Job // Under the observer's lock.

	acceptance atomic.Pointer[adminapi.Acceptance]
	status     atomic.Pointer[adminapi.JobStatus]
	released   atomic.Bool
	over       atomic.Bool
}

// Submit returns at once. The job is sent until it is accepted or refused, and once
// more after that, and once more when it has ended.
func (l *Load) Submit(plan Plan) *Job {
	l.mu.Lock()
	defer l.mu.Unlock()
	program := l.program
	l.counts[plan.Name]++
	if l.cfg.Image != "" && (plan.PreferImage || l.counts[plan.Name]%2 == 1) {
		plan.Image, program = l.cfg.Image, programInImage
	} else {
		plan.Env = map[string]string{canary.ReceiptsVariable: l.receiptsDir()}
	}
	plan.Name, plan.Command = fmt.Sprintf("%s-%d", plan.Name, len(l.jobs)+1), job.Command{program, "drill", "probe", l.Addr()}
	j := &Job{Name: plan.Name, load: l, plan: plan, request: adminapi.SubmitRequest{Spec: plan.Spec, RequestID: rand.Text()}}
	j.record = &jobhistory.Job{Name: plan.Name, Pool: plan.Pool, Tasks: plan.Count, Service: plan.Kind == job.Service, Preemptible: plan.Preemptible}
	l.jobs[j.Name] = j
	l.With(func(r *jobhistory.Record) { r.Jobs = append(r.Jobs, j.record) })
	l.working.Go(j.follow)
	return j
}

// Run returns a job that has been accepted. One that is refused is never sent again,
// so that it can be looked for, and another takes its place.
func (l *Load) Run(ctx context.Context, plan Plan) (*Job, error) {
	j := l.Submit(plan)
	err := Await(ctx, func() string {
		if j.acceptance.Load() != nil {
			return ""
		}
		waitsFor := j.String()
		if j.Over() && sleep(ctx, lookEvery) {
			j = l.Submit(plan)
		}
		return waitsFor
	})
	return j, err
}

func (j *Job) follow() {
	defer j.over.Store(true)
	life := j.load.life
	outcome := j.submit()
	for unsure := outcome == history.Unknown; unsure && outcome != history.OK && sleep(life, lookEvery); {
		outcome = j.submit()
	}
	if outcome != history.OK {
		return
	}
	j.submit()
	for !j.look().Ended() && sleep(life, lookEvery) {
		j.stopIfReleased()
	}
	j.submit()
}

func (j *Job) call(do func(context.Context, adminapi.Client) error) (sent, returned time.Duration, err error) {
	ctx, cancel := context.WithTimeout(j.load.life, CallTimeout)
	defer cancel()
	listener := j.load.listener()
	sent = j.load.Now()
	err = do(ctx, listener)
	return sent, j.load.Now(), err
}

func (j *Job) submit() history.Outcome {
	var accepted adminapi.Acceptance
	sent, returned, err := j.call(func(ctx context.Context, listener adminapi.Client) (err error) {
		accepted, err = listener.SubmitJob(ctx, j.request)
		return err
	})
	s := jobhistory.Submission{Sent: sent, Returned: returned, Outcome: outcomeOf(err)}
	if err != nil {
		s.Error = err.Error()
	} else {
		j.acceptance.Store(&accepted)
	}
	j.load.With(func(*jobhistory.Record) { j.record.Submissions = append(j.record.Submissions, s) })
	return s.Outcome
}

func outcomeOf(err error) history.Outcome {
	failure, answered := errors.AsType[*adminapi.Error](err)
	switch {
	case err == nil:
		return history.OK
	case !answered || failure.Kind == adminapi.Unknown:
		return history.Unknown
	case failure.Kind == adminapi.Refused:
		return history.Refused
	}
	return history.Invalid
}

// look returns no state if it got no answer.
func (j *Job) look() jobhistory.State {
	var status adminapi.JobStatus
	sent, returned, err := j.call(func(ctx context.Context, listener adminapi.Client) (err error) {
		status, err = listener.JobStatus(ctx, j.Name)
		return err
	})
	state := jobhistory.State(status.State)
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind == adminapi.NotFound {
		state = jobhistory.Missing
	} else if err != nil {
		return ""
	}
	j.status.Store(&status)
	j.load.With(func(*jobhistory.Record) {
		if state != j.record.State() {
			j.record.Looks = append(j.record.Looks, jobhistory.Look{Sent: sent, Returned: returned, State: state})
		}
		for _, t := range status.Tasks {
			if t.State == adminapi.Succeeded {
				success := jobhistory.Success{Task: t.Index, Epoch: uint64(t.LeaseEpoch), Node: t.Node, Returned: returned}
				j.record.NoteSuccess(success)
			}
		}
	})
	return state
}

// lookAgain waits for an answer. A failover may have dropped the news of an end.
func (j *Job) lookAgain() (waitsFor string) {
	if state := j.look(); state == jobhistory.Missing || state.Ended() {
		return ""
	}
	j.stopIfReleased()
	return j.String()
}

func (j *Job) stopIfReleased() {
	if j.plan.Kind != job.Service || !j.released.Load() {
		return
	}
	j.load.With(func(*jobhistory.Record) { j.record.Stopped = cmp.Or(j.record.Stopped, j.load.Now()) })
	j.call(func(ctx context.Context, listener adminapi.Client) error { return listener.StopJob(ctx, j.Name) }) // The next look will tell.
}

// Complete tells the tasks of batch jobs to finish, stops services, and waits until
// each job has been refused or has ended.
func Complete(ctx context.Context, jobs ...*Job) error {
	for _, j := range jobs {
		j.released.Store(true)
	}
	return Await(ctx, func() string {
		if i := slices.IndexFunc(jobs, func(j *Job) bool { return !j.Over() }); i >= 0 {
			return "the end of " + jobs[i].String()
		}
		return ""
	})
}

// NextVersion returns a request that updates a service, and changes nothing that its probes notice.
func (j *Job) NextVersion() adminapi.SubmitRequest {
	req := adminapi.SubmitRequest{Spec: j.plan.Spec, RequestID: rand.Text()}
	req.Spec.Env = map[string]string{"VERSION": req.RequestID}
	maps.Copy(req.Spec.Env, j.plan.Env)
	return req
}

// Over reports whether the job was refused, or has been seen to end.
func (j *Job) Over() bool { return j.over.Load() }

// Brief reports whether the job's tasks finish by themselves.
func (j *Job) Brief() bool { return j.plan.Brief }

// Home returns the cell that accepted the job, if one has.
func (j *Job) Home() string { return cmp.Or(j.acceptance.Load(), &adminapi.Acceptance{}).Home }

// Status returns the last that was seen.
func (j *Job) Status() adminapi.JobStatus { return *cmp.Or(j.status.Load(), &adminapi.JobStatus{}) }

// Running returns the job's probes that have not exited, without their children.
func (j *Job) Running() []jobhistory.Process {
	return j.load.Processes(func(p jobhistory.Process) bool { return p.Job == j.Name && !p.Child && p.Gone == 0 })
}

// StartedAfter returns the time from the first submission to the first process.
func (j *Job) StartedAfter() (d time.Duration, started bool) {
	processes := j.load.Processes(func(p jobhistory.Process) bool { return p.Job == j.Name })
	j.load.With(func(*jobhistory.Record) {
		if started = len(processes) > 0 && len(j.record.Submissions) > 0; started {
			d = processes[0].Began - j.record.Submissions[0].Sent
		}
	})
	return d, started
}

// String says what the fleet last said of the job.
func (j *Job) String() string {
	status, said := j.Status(), "nothing"
	j.load.With(func(*jobhistory.Record) {
		if n := len(j.record.Submissions); n > 0 {
			said = strings.TrimSpace(fmt.Sprint(j.record.Submissions[n-1].Outcome, " ", j.record.Submissions[n-1].Error))
		}
	})
	text := fmt.Sprintf("job %s (submission: %s; status: %s %s", j.Name, said, status.State, status.Reason)
	if i := slices.IndexFunc(status.Tasks, func(t adminapi.TaskStatus) bool { return t.Reason != "" }); i >= 0 {
		text += fmt.Sprintf("; task %d: %s %s", status.Tasks[i].Index, status.Tasks[i].State, status.Tasks[i].Reason)
	}
	return text + ")"
}
