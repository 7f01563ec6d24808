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
	if o.owners == nil {
		return hastyPart{}
	}
	o.every(2*time.Second, func() bool {
		spec := o.owners.plainService(cell.PoolCheckout, 0).Spec
		submission := jobRequest{spec.Name, func(fleet.DroppedJob) bool { return true }, lostJobListed}
		o.requestJob(submission, scheduler.MethodSubmit, adminapi.SubmitRequest{Spec: spec, RequestID: spec.Name}, func() {
			o.after(o.around(100*ms, time.Minute), func() { pick(o.dice, o.updateJob, o.stopJob)(spec) })
		})
		return !o.quiet
	})
	if !o.mayGoBack() {
		return hastyPart{}
	}
	return hastyPart{steps: []func(*site){o.restoreBothEndsOfJobs, o.failOverToRestoredStandby}}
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
		r := &receipt{table: fleet.JobsTable, key: jobKey(req.name), position: engine.ShardOf(req.name).Position(), acked: o.now}
		r.shows = func(value []byte) bool { return req.isIn(o.parseJob(r.key, value)) }
		r.mustList = func() { o.mustListJob(r, req) }
		r.home, r.epoch = o.spanFor(r).Home, uint64(o.spanFor(r).Epoch)
		o.all = append(o.all, r)
		accepted()
	})
}

// standbyOfJobs returns the cell that stands by for some of a cell's jobs, or nil.
func (o *hastyOperator) standbyOfJobs(home *site) *site {
	for _, s := range o.chronicle.Map.Spans {
		if s.System() && s.Home.Cell == home.name && s.Standby != nil {
			return o.site(s.Standby.Cell)
		}
	}
	return nil
}

// restoreBothEndsOfJobs puts back a home of jobs and its standby, in either order, and to times that are seconds apart.
func (o *hastyOperator) restoreBothEndsOfJobs(home *site) {
	ends := []*site{home, o.standbyOfJobs(home)}
	if ends[1] == nil {
		return
	}
	if o.chance(0.3) {
		slices.Reverse(ends)
	}
	for _, s := range ends {
		o.snapshot(s)
		o.wait(o.between(2*time.Second, 10*time.Second))
	}
	if o.chance(0.6) {
		slices.Reverse(ends)
	}
	for _, s := range ends {
		o.restoreLast(s)
		o.wait(pick(o.dice, 0, o.around(100*ms, 5*time.Second)))
	}
}

// failOverToRestoredStandby leaves accepted jobs in the old home alone.
func (o *hastyOperator) failOverToRestoredStandby(home *site) {
	standby := o.standbyOfJobs(home)
	if standby == nil {
		return
	}
	o.snapshot(standby)
	o.wait(o.between(5*time.Second, 15*time.Second))
	o.cutPower(home)
	o.restoreLast(standby)
	o.wait(o.between(time.Second, 5*time.Second))
	o.failOverAs(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, Partial: true, AcceptUnknown: true})
}

func (o *hastyOperator) restoreLast(s *site) {
	if taken := o.snapshots[s]; len(taken) > 0 {
		o.restoreTo(s, taken[len(taken)-1])
	}
}

func (o *hastyOperator) parseJob(key string, value []byte) fleet.DroppedJob {
	stored, err := engine.ParseJob([]byte(key), value)
	o.must(err == nil, "a job cannot be read: %v", err)
	return stored.Dropped(0)
}

func (o *hastyOperator) mustListJob(r *receipt, req jobRequest) {
	listed := slices.ContainsFunc(o.jobs, func(j fleet.DroppedJob) bool {
		return j.Spec.Name == req.name && j.Outcome != fleet.OutcomeSwept && req.isIn(j)
	})
	o.must(listed, "a lost job: no home has, and no salvage listed, the request (%s) for %v", req.kind, r)
	o.tally[req.kind]++
}
