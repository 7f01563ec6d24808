package runner

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/jobs/runner/fetch"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// killPatience is how long after a grace period a supervisor has to finish,
// before the node takes it for paused.
const killPatience = 10 * time.Second

// A run is one task under one lease. It has a goroutine until it has exited.
type run struct {
	site    *site
	id      runID
	record  record
	adopted bool
	user    *sandbox.User // Set only for the launch. It is nil if the task runs as the node does.
	handle  *supervisor.Handle
	amended chan struct{}
	exited  chan struct{} // Closed once its processes and its files are gone.

	// These are set only for the launch.
	threadLimit int
	image       *image.Image // Nil unless the task is a container.
	runtime     string
	secretEnv   map[string]string
	homeFiles   map[string]string // See sandbox.Spec.

	releaseImage func() // Nil unless the run holds an image in the cache.

	// supervised is true from the start of the supervisor until the task's files have been deleted. Once it has been
	// true, record and handle do not change, so other goroutines may read them.
	supervised atomic.Bool
	// finished is set once the task has no processes.
	finished atomic.Bool
	// fetched is the bytes that the run's preparation has written. It is zero again once the run is supervised, or its
	// files have been deleted.
	fetched atomic.Int64

	writes  writeMeter   // Only Runner.confinementEvictions uses it.
	samples [2]cpuSample // Only Runner.measureLoads uses them.
	metered atomic.Bool

	mu       sync.Mutex
	terms    supervisor.Terms // Until is zero while only an adopted supervisor knows it.
	grace    time.Duration    // The latest that the scheduler has given.
	assigned bool
	status   job.Report
}

func newRun(s *site, id runID, terms supervisor.Terms) *run {
	return &run{
		site: s, id: id, terms: terms, assigned: true, amended: make(chan struct{}, 1), exited: make(chan struct{}),
		status: job.Report{Task: id.Task, Epoch: id.Epoch, State: job.Preparing},
	}
}

func adoptRun(s *site, record record, handle *supervisor.Handle) *run {
	r := newRun(s, record.runID, supervisor.Terms{})
	r.record, r.handle, r.adopted, r.status.Ports = record, handle, true, record.Ports
	r.status.TokenDigest, r.grace = record.TokenDigest, record.Grace
	s.threads.add(record.Threads)
	r.releaseImage = s.images.Hold(record.Image)
	if status := handle.Status(); status.PID != 0 {
		r.status.State, r.status.PID, r.status.Healthy = job.Running, status.PID, record.Health == nil && status.Exit == nil
	}
	r.restoreLimits()
	if record.Addr != "" && record.Addr != s.Addr {
		r.giveNotice(supervisor.Dismissed, "its node has changed its address")
	}
	return r
}

func termsOf(lease job.Lease) supervisor.Terms {
	terms := supervisor.Terms{Until: lease.Until}
	if lease.Stop {
		terms.Cause, terms.KillAt = supervisor.Dismissed, supervisor.Now()+lease.Grace
	}
	return terms
}

// report also says whether anybody should still hear it.
func (r *run) report() (report job.Report, wanted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	report = r.status
	report.Healthy = report.Healthy && r.terms.Cause == ""
	return report, r.assigned || report.State != job.Exited
}

func (r *run) update(change func(*job.Report)) {
	r.mu.Lock()
	before := r.status
	change(&r.status)
	changed := r.status.State != before.State || r.status.Healthy != before.Healthy
	r.mu.Unlock()
	if changed {
		r.site.news()
	}
}

func (r *run) renew(lease job.Lease) {
	terms := termsOf(lease)
	if terms.Until <= supervisor.Now() {
		terms.Until = 0
	}
	r.amend(terms)
	r.setAssigned(true)
	r.metered.Store(lease.Meter)
	if lease.Until != 0 { // Otherwise no scheduler has spoken of it.
		r.setGrace(lease.Grace)
	}
}

func (r *run) setGrace(grace time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grace = grace
}

// giveNotice is for a stop that the node decides on.
func (r *run) giveNotice(cause supervisor.Cause, why string) {
	r.mu.Lock()
	killAt := supervisor.Now() + r.grace
	r.mu.Unlock()
	r.amend(supervisor.Terms{Cause: cause, Detail: why, KillAt: killAt})
}

func (r *run) revoke() {
	r.amend(supervisor.Terms{Cause: supervisor.Revoked, KillAt: supervisor.Now()})
	r.setAssigned(false)
}

func (r *run) setAssigned(assigned bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.assigned = assigned
}

func (r *run) amend(news supervisor.Terms) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.terms
	if r.terms = before.Merge(news); r.terms != before {
		select {
		case r.amended <- struct{}{}:
		default:
		}
	}
}

func (r *run) currentTerms() supervisor.Terms {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.terms
}

// heed calls look with the terms, whenever they change and a few times a second,
// until the function that it returns is called.
func (r *run) heed(ctx context.Context, look func(ctx context.Context, terms supervisor.Terms)) (stop func()) {
	return background(ctx, func(ctx context.Context) {
		for tick := time.Tick(supervisor.KillMargin); ctx.Err() == nil; {
			look(ctx, r.currentTerms())
			select {
			case <-r.amended:
			case <-tick:
			case <-ctx.Done():
			}
		}
	})
}

// background runs f until stop is called, which waits for it.
func background(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	return func() { cancel(); running.Wait() }
}

// begin takes a new run from its preparation to its end.
func (r *run) begin(ctx context.Context, order job.Assignment, earlier []*run) {
	r.setGrace(order.Grace)
	preparing, abandon := context.WithCancel(ctx)
	defer abandon()
	stop := r.heed(ctx, func(_ context.Context, terms supervisor.Terms) {
		if terms.Cause != "" || supervisor.Now() >= terms.Deadline() {
			abandon()
		}
	})
	err := r.launch(preparing, order, earlier)
	stop()
	defer r.fetched.Store(0)
	used := diskUse{bytes: job.Bytes(r.fetched.Load())}
	noRoom, lacksRoom := errors.AsType[*fetch.NoRoomError](err)
	switch {
	case err == nil:
		r.fetched.Store(0)
		r.follow(ctx)
	case ctx.Err() != nil:
	case preparing.Err() != nil:
		r.finish(r.currentTerms().Exit())
	case fetch.IsSources(err):
		r.finish(supervisor.Exit{Cause: supervisor.BadProgram, Detail: err.Error(), Code: supervisor.NoCode})
	case lacksRoom && r.site.worthFreeing(used, noRoom.Shortage):
		detail := describeDiskUse(used, noRoom.Shortage)
		r.finish(supervisor.Exit{Cause: supervisor.OutOfDisk, Detail: detail, Code: supervisor.NoCode})
	default:
		r.site.ail(err)
		r.finish(lost(err.Error()))
	}
}

// follow stays with a supervisor until its task has ended.
func (r *run) follow(ctx context.Context) {
	r.supervised.Store(true)
	defer r.handle.Close()
	defer r.heed(ctx, r.enforcer())()
	var stopChecks func()
	exit, err := r.handle.Wait(ctx, func(pid int) {
		r.update(func(report *job.Report) {
			report.State, report.PID, report.Reason = job.Running, pid, ""
			report.Healthy = report.Healthy || r.record.Health == nil
		})
		if stopChecks == nil && r.record.Health != nil {
			stopChecks = background(ctx, r.checkHealth)
		}
	})
	if stopChecks != nil {
		stopChecks()
	}
	if err != nil {
		return
	}
	pid := r.handle.Status().PID
	r.update(func(report *job.Report) { report.PID = pid })
	switch terms := r.currentTerms(); {
	case exit.Cause != supervisor.Broken:
	case terms.Cause != "" || overdue(terms):
		exit = terms.Exit()
	case pid == 0 && !r.adopted:
		r.site.ail(errors.New(exit.Detail))
	}
	r.finish(r.explainByDisk(exit))
}

// explainByDisk gives the true reason for a task that filled the disk and failed before it could be evicted.
func (r *run) explainByDisk(exit supervisor.Exit) supervisor.Exit {
	if exit.Cause != supervisor.Finished || exit.Code == 0 {
		return exit
	}
	shortage := r.site.Room()
	if shortage == nil {
		return exit
	}
	if used := r.diskUsage(); r.site.worthFreeing(used, shortage) {
		exit.Cause = supervisor.OutOfDisk
		exit.Detail = describeDiskUse(used, shortage) + "; " + describeCode(exit.Code)
	}
	return exit
}

// enforcer passes terms on, and steps in if both the supervisor and its guard fail
// to keep them.
func (r *run) enforcer() func(context.Context, supervisor.Terms) {
	var passed supervisor.Terms
	return func(ctx context.Context, terms supervisor.Terms) {
		if terms != passed {
			r.handle.Amend(terms)
			passed = terms
		}
		if overdue(terms) {
			r.handle.Kill(ctx)
		}
	}
}

func overdue(terms supervisor.Terms) bool {
	now := supervisor.Now()
	return terms.Until != 0 && now >= terms.Until || terms.Cause != "" && now >= terms.KillAt+killPatience
}

// isGone reports whether the run's processes have ended and its files have been deleted.
func (r *run) isGone() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}

func (r *run) finish(exit supervisor.Exit) {
	r.finished.Store(true)
	r.site.threads.add(-r.record.Threads)
	outcome, reason := judge(exit, r.record.Memory)
	r.update(func(report *job.Report) {
		report.State, report.Healthy = job.Exited, false
		report.Outcome, report.ExitCode, report.Reason = outcome, exit.Code, reason
	})
	// This must not wait until the scheduler has recorded the exit, which it cannot do while the disks are full.
	if hasFolder := r.record.runID == r.id; hasFolder {
		r.site.folders.emptyWork(r.id)
	}
	if r.releaseImage != nil {
		r.releaseImage()
	}
	os.RemoveAll(r.record.SecretsDir)
	r.supervised.Store(false)
	close(r.exited)
	if outcome == job.Lost {
		r.site.Logger.Info("lost a task", "task", r.id.Task, "epoch", r.id.Epoch, "why", reason)
	}
}
