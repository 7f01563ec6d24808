package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file has the jobs of a hasty operator's fleet. They have no tasks, and each is updated or stopped at most once.

const (
	lostJobListed    Happening = "lost job listed"
	lostChangeListed Happening = "lost update or stop listed"
)

// A jobRequest is a submission, an update or a stop that was accepted.
type jobRequest struct {
	name string
	isIn func(fleet.DroppedJob) bool
	kind Happening
}

func (o *hastyOperator) submitJobs() hastyPart {
	o.every(2*time.Second, func() bool {
		spec := o.owners.plainService(cell.PoolCheckout, 0).Spec
		submission := jobRequest{spec.Name, func(fleet.DroppedJob) bool { return true }, lostJobListed}
		o.requestJob(submission, scheduler.MethodSubmit, adminapi.SubmitRequest{Spec: spec, RequestID: spec.Name}, func() {
			o.after(o.around(100*ms, time.Minute), func() { pick(o.dice, o.updateJob, o.stopJob)(spec) })
		})
		return !o.quiet
	})
	return hastyPart{steps: []func(*site){o.restoreBothEndsOfJobs}}
}

func (o *hastyOperator) updateJob(spec job.Spec) {
	spec.Priority++
	update := jobRequest{spec.Name, func(j fleet.DroppedJob) bool { return j.Spec.Priority == spec.Priority }, lostChangeListed}
	o.requestJob(update, scheduler.MethodSubmit, adminapi.SubmitRequest{Spec: spec, RequestID: spec.Name + "-update"}, func() {})
}

func (o *hastyOperator) stopJob(spec job.Spec) {
	stop := jobRequest{spec.Name, func(j fleet.DroppedJob) bool { return j.Outcome == string(adminapi.Stopped) }, lostChangeListed}
	o.requestJob(stop, scheduler.MethodStop, adminapi.JobRequest{Name: spec.Name}, func() {})
}

func jobKey(name string) string { return string(engine.ShardOf(name).Prefix()) + name }

// requestJob sends a request once. Its receipt is the job's row.
func (o *hastyOperator) requestJob(req jobRequest, method string, body any, accepted func()) {
	if o.quiet {
		return
	}
	call(o.owners.home(req.name), method, body, time.Second, func(_ struct{}, err error) {
		if err != nil {
			return
		}
		r := &receipt{table: fleet.JobsTable, key: jobKey(req.name), position: engine.ShardOf(req.name).Position(), acked: o.now, job: &req}
		r.home, r.epoch = o.spanFor(r).Home, uint64(o.spanFor(r).Epoch)
		o.all = append(o.all, r)
		accepted()
	})
}

// restoreBothEndsOfJobs puts back a home of jobs and its standby, to times that are some seconds apart in either order.
func (o *hastyOperator) restoreBothEndsOfJobs(home *site) {
	spans := o.chronicle.Map.Spans
	i := slices.IndexFunc(spans, func(s fleet.Span) bool { return s.System() && s.Home.Cell == home.name && s.Standby != nil })
	if i < 0 || !o.mayGoBack() {
		return
	}
	ends := []*site{home, o.site(spans[i].Standby.Cell)}
	if o.chance(0.3) {
		slices.Reverse(ends)
	}
	for _, s := range ends {
		o.snapshot(s)
		o.wait(o.between(2*time.Second, 10*time.Second))
	}
	for _, s := range ends {
		if taken := o.snapshots[s]; len(taken) > 0 {
			o.restoreTo(s, taken[len(taken)-1])
			o.wait(pick(o.dice, 0, o.between(0, 5*time.Second)))
		}
	}
}

// shows reports whether the value of a receipt's key shows its write.
func (rs *receipts) shows(r *receipt, value []byte) bool {
	if r.job == nil {
		return true
	}
	stored, err := engine.ParseJob([]byte(r.key), value)
	rs.must(err == nil, "a job cannot be read: %v", err)
	return r.job.isIn(stored.Dropped(0))
}

func (rs *receipts) mustListJob(r *receipt) {
	listed := slices.ContainsFunc(rs.jobs, func(j fleet.DroppedJob) bool { return j.Spec.Name == r.job.name && r.job.isIn(j) })
	rs.must(listed, "a lost job: no home has, and no salvage listed, the request (%s) for %v", r.job.kind, r)
	rs.tally[r.job.kind]++
}
