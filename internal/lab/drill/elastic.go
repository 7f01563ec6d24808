package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The ways in which a fleet that is shared can break its word.
const (
	OverQuota   history.Check = "over_quota"   // More of a team's tasks ran at once than its quota allows.
	RunRepeated history.Check = "run_repeated" // A time of a schedule was accepted twice, or is not on record.
)

const surgeTarget = time.Minute

var elastic = Drill{
	Name: "elastic", Summary: "Fail schedulers and a cell in mid preemption, release, scaling and schedule",
	Defaults: cellsWithJobs(Options{}), hurried: true, jobs: true,
	Scenes: []Scene{
		{Name: "preempt", needs: canLend, play: growCheckoutOverPreemptibleWork},
		{Name: "quota", play: holdATeamToItsQuota},
		{Name: "release", play: interruptARelease},
		{Name: "scale", play: interruptASurge},
		{Name: "failover", play: failOverInMidChange},
	},
}

// administer repeats a request that is safe to repeat, until it has succeeded.
func administer[Request, Reply any](s *stage, method adminapi.Method[Request, Reply], request Request) (reply Reply) {
	s.insist(method.Name, s.cells(), func(ctx context.Context, node adminapi.Client) (err error) {
		ctx, cancel := context.WithTimeout(ctx, jobload.CallTimeout)
		defer cancel()
		reply, err = method.Call(ctx, node, request)
		return err
	})
	return reply
}

// fillWithPreemptibleWork returns a service that has taken some slots. Its tasks ignore notice. They get only idle CPU,
// and on a busy machine may never report. So the scenes go by its status, and need no work of it.
func (s *stage) fillWithPreemptibleWork(count int, grace time.Duration) *jobload.Job {
	plan := jobload.Standing("filler", count)
	plan.Preemptible, plan.Priority, plan.Stubborn, plan.Grace = true, 0, true, job.Duration(grace)
	plan.Kind = job.Service
	filler := s.submit(plan)
	s.until(func() string { return unless(filler.Status().Counts.Running == count, "the tasks of "+filler.String()) })
	return filler
}

// awaitPreemption runs a cause, and returns once one of a job's tasks is giving way, or has done so.
func (s *stage) awaitPreemption(j *jobload.Job, cause func()) {
	before := administer(s, adminapi.MethodJobStatus, adminapi.JobRequest{Name: j.Name}).Counts.Preemptions
	cause()
	s.until(func() string {
		status := j.Status()
		stopping := slices.ContainsFunc(status.Tasks, func(t adminapi.TaskStatus) bool { return strings.HasPrefix(t.Reason, "stopping") })
		return unless(stopping || status.Counts.Preemptions > before, "notice to a task of "+j.String())
	})
}

// growCheckoutOverPreemptibleWork lends one node more than the shop needs. A lost task of the shop then finds that one full.
func growCheckoutOverPreemptibleWork(s *stage) {
	s.complete(s.standing)
	administer(s, adminapi.MethodSetPool, adminapi.Pool{Name: cell.PoolCheckout, Open: true})
	more, own := nodesToLend(s.Options), s.Cells*s.Nodes
	plan := jobload.Shop(own+more, shopMemory)
	plan.CPU = slots * job.Core
	shop := s.submit(plan)
	s.awaitRunning(shop, own)
	filler := s.fillWithPreemptibleWork(slots*len(s.workers()), rerunTarget) // So the targets are missed unless checkout cuts the grace short.

	name := fmt.Sprint("sale-", len(s.rounds))
	l := &lending{stage: s, request: adminapi.LoanRequest{ID: name, Name: name, From: cell.PoolBatch, To: cell.PoolCheckout, CPU: job.CPU(more+1) * nodeCPU}}
	s.awaitPreemption(filler, func() { l.create(time.Hour) })
	s.killLenders()
	s.awaitRunning(shop, own+more)
	s.measureIn(fmt.Sprintf("seconds until checkout had %d more nodes", more), (s.jobs.Now() - l.lent).Seconds(), new(rerunTarget.Seconds()))

	s.settle()
	dead := pick(s.dice, among(s.workers(), nodesUnder(shop.Running())))
	lost := s.aboutToLose(dead)
	lost.tasks = slices.DeleteFunc(lost.tasks, func(p jobhistory.Process) bool { return p.Job != shop.Name })
	s.awaitPreemption(filler, func() { s.killMachines(dead) })
	s.killLenders()
	s.expectReruns(lost)

	s.liftAll()
	s.complete(shop, filler)
	l.giveBack()
	s.until(func() string { return unless(l.look().State == adminapi.Returned, "the return of the loan") })
	administer(s, adminapi.MethodSetPool, adminapi.Pool{Name: cell.PoolCheckout})
}

// holdATeamToItsQuota lets its work arrive in every cell while two cannot reach each other, and then kills the schedulers.
func holdATeamToItsQuota(s *stage) {
	const quota, team = 3, "search"
	plan := jobload.Standing(team, quota)
	plan.Team, plan.CPU = team, job.Core/2
	s.until(func() string {
		change := administer(s, adminapi.MethodSetQuota, adminapi.Quota{Team: team, Quota: job.Quota{CPU: new(quota * plan.CPU)}})
		return unless(len(change.Unreached) == 0, fmt.Sprint("the quota to reach ", change.Unreached))
	})
	cells := shuffled(s.dice, s.cells())
	s.sever(cells[0], cells[1])
	var jobs []*jobload.Job
	for range 2 * s.Cells {
		jobs = append(jobs, s.submit(plan))
	}
	s.hold(s.Duration)
	s.heal()
	s.killLenders()
	s.hold(s.Duration)
	s.complete(jobs...)

	tasks := s.jobs.Processes(func(p jobhistory.Process) bool {
		return !p.Child && slices.ContainsFunc(jobs, func(j *jobload.Job) bool { return j.Name == p.Job })
	})
	for _, p := range tasks {
		beside := slices.DeleteFunc(slices.Clone(tasks), func(q jobhistory.Process) bool { return q.Began >= p.Began || q.Alive < p.Began })
		if len(beside) >= quota {
			s.fail(OverQuota, "%v began beside %d other tasks of its team, whose quota is for %d", &p, len(beside), quota)
		}
	}
	administer(s, adminapi.MethodDeleteQuota, adminapi.TeamName{Team: team})
}

// serveForRelease returns a service with a task in each cell, whose updates start extra tasks first.
func (s *stage) serveForRelease(canaries int) *jobload.Job {
	plan := jobload.Shop(s.Cells, 0)
	plan.Update = job.Update{Parallel: 1, Surge: 2, Canary: canaries}
	return s.employ(plan)
}

// awaitVersion returns once a service's update has ended with some version.
func (s *stage) awaitVersion(j *jobload.Job, test func(version string) bool) {
	s.until(func() string {
		status := j.Status()
		return unless(test(status.Version) && !status.Updating && status.Counts.Healthy == status.Count, "the end of the update of "+j.String())
	})
}

// interruptARelease kills the schedulers before the canary is healthy, after the promotion and after the rollback.
func interruptARelease(s *stage) {
	shop := s.serveForRelease(1)
	name, first := adminapi.JobRequest{Name: shop.Name}, administer(s, adminapi.MethodJobStatus, adminapi.JobRequest{Name: shop.Name}).Version
	calm := s.jobs.Begin(jobhistory.Period{Kind: jobhistory.Calm, Job: shop.Name, Nodes: s.nodes()})
	defer calm()
	administer(s, adminapi.MethodSubmitJob, shop.NextVersion())
	s.killLenders()
	s.until(func() string { return unless(shop.Status().Phase == adminapi.Paused, "the canary of "+shop.String()) })
	calm()

	s.settle()
	administer(s, adminapi.MethodPromoteJob, name)
	s.killLenders()
	s.awaitVersion(shop, func(version string) bool { return version != first })

	s.settle()
	administer(s, adminapi.MethodRollBackJob, name)
	s.killLenders()
	s.awaitVersion(shop, func(version string) bool { return version == first })
}

// interruptASurge has a service whose target is below what an idle probe uses, so that it grows as far as it may.
func interruptASurge(s *stage) {
	const factor = 10
	plan := jobload.Shop(1, 0)
	plan.CPU, plan.Scale = job.Core/10, &job.Scale{Min: 1, Max: factor, CPU: 5}
	shop := s.employ(plan)
	began := s.jobs.Now()
	s.until(func() string { return unless(shop.Status().Count > 1, "more tasks for "+shop.String()) })
	s.killLenders()
	s.awaitRunning(shop, factor)
	s.measureIn("seconds until a service had ten times its tasks", (s.jobs.Now() - began).Seconds(), new(surgeTarget.Seconds()))
}

// failOverInMidChange cuts off the home of a scheduled run that has just started, as a preemption and an update begin in every cell.
func failOverInMidChange(s *stage) {
	spec := job.Defaults()
	spec.Name, spec.Command, spec.Retries = fmt.Sprint("minutely-", len(s.rounds)), job.Command{"sleep", "15"}, 0
	spec.Schedule = &job.Schedule{Cron: "* * * * *"}
	name := adminapi.JobRequest{Name: spec.Name}
	filler, shop := s.fillWithPreemptibleWork((slots-1)*len(s.workers()), s.Duration), s.serveForRelease(0)
	home := administer(s, adminapi.MethodSubmitJob, adminapi.SubmitRequest{Spec: spec}).Home
	var before adminapi.JobStatus
	s.until(func() string {
		before = administer(s, adminapi.MethodJobStatus, name)
		return unless(before.Counts.Running > 0, fmt.Sprintf("a run of %s: %s", name.Name, before.Reason))
	})

	first := administer(s, adminapi.MethodJobStatus, adminapi.JobRequest{Name: shop.Name}).Version
	administer(s, adminapi.MethodSubmitJob, shop.NextVersion())
	var urgent *jobload.Job
	s.awaitPreemption(filler, func() { urgent = s.submit(jobload.Standing("urgent", s.Cells)) })
	s.isolate(home)
	s.failOver(home)
	s.bringBack(home)
	s.awaitRunning(urgent, s.Cells)
	s.awaitVersion(shop, func(version string) bool { return version != first })

	at := len(before.Runs) - 1
	s.until(func() string {
		after := administer(s, adminapi.MethodJobStatus, name)
		s.checkRuns(before, after)
		return unless(after.Runs[at].State == adminapi.Succeeded, fmt.Sprintf("the success of %s: %s", name.Name, after.Reason))
	})
	administer(s, adminapi.MethodStopJob, name)
}

// checkRuns holds a later status of a job that runs every minute against one in which its last run had started.
func (s *stage) checkRuns(before, after adminapi.JobStatus) {
	if len(after.Runs) < len(before.Runs) {
		s.must(fmt.Errorf("%s had the runs %v, and has %v", after.Name, before.Runs, after.Runs))
	}
	for i, r := range after.Runs {
		if !r.Scheduled.Equal(before.Runs[0].Scheduled.Add(time.Duration(i) * time.Minute)) {
			s.fail(RunRepeated, "%s has the runs %v", after.Name, after.Runs)
		}
	}
	if after.FirstEpoch != before.FirstEpoch && !slices.ContainsFunc(after.Runs[len(before.Runs):], adminapi.JobRun.Ran) {
		s.fail(RunRepeated, "the last of the runs %v of %s was accepted at epoch %d, and at %d", before.Runs, after.Name, before.FirstEpoch, after.FirstEpoch)
	}
}
