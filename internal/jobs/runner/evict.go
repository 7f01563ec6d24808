package runner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/job"
)

// The runner ends tasks that would take the disk space or the memory that the store needs. It finds them by polling,
// which works for any user and without cgroups. A task can outrun a poll, so each resource has a second defence: the
// store has a reserve of disk space, and the kernel kills tasks first when the machine is out of memory.
// See journal/552-evicting-tasks.md.

const (
	// pollEvery lets a task that writes 2 GB a second use 200 MB unnoticed. By default there are 256 MiB between the
	// line at which tasks are ended and the one at which the store refuses writes.
	pollEvery = 100 * time.Millisecond

	// idlePollEvery is for a node with no task. It is in step with the runner's other chores, so it wakes no thread by itself.
	idlePollEvery = time.Second

	// With many processes or files, measuring is slow. The pause after it is then this many times as long as the
	// measuring took, which holds it to about 5% of a core, but never longer than maxPollPause.
	pollRestFactor = 20
	maxPollPause   = 2 * time.Second

	// evictionWait bounds the wait for an evicted task's end, which a process that is stuck in the kernel can delay.
	evictionWait = 5 * time.Second
)

// An eviction is the decision to end one run.
type eviction struct {
	run    *run
	cause  supervisor.Cause
	reason string
}

// evictWhenNeeded polls find until ctx ends. It waits for the evicted runs to give back what they held before it
// measures again, so that it ends no more tasks than it must.
func (r *Runner) evictWhenNeeded(ctx context.Context, find func() []eviction) {
	for pause, idleTicks := pollEvery, time.Tick(idlePollEvery); ; {
		due, firstRun := idleTicks, r.awaitFirstRun()
		if firstRun == nil {
			due = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-firstRun:
		case <-due:
		}
		began := time.Now()
		evictions := find()
		pause = min(max(pollEvery, pollRestFactor*time.Since(began)), maxPollPause)
		var evicted []*run
		for _, e := range evictions {
			evicted = append(evicted, e.run)
			e.run.amend(supervisor.Terms{Cause: e.cause, Detail: e.reason, KillAt: supervisor.Now()})
			r.site.Logger.Warn("evicting a task", "task", e.run.id.Task, "epoch", e.run.id.Epoch, "why", e.reason)
		}
		awaitExits(ctx, evicted)
	}
}

// awaitFirstRun returns a channel that is closed once the runner has a run, or nil if it has one already.
func (r *Runner) awaitFirstRun() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.runs) > 0 {
		return nil
	}
	return r.admitted
}

// awaitExits waits until the processes and the files of some runs are gone, but for no longer than evictionWait.
func awaitExits(ctx context.Context, runs []*run) {
	ctx, cancel := context.WithTimeout(ctx, evictionWait)
	defer cancel()
	for _, ending := range runs {
		select {
		case <-ending.exited:
		case <-ctx.Done():
		}
	}
}

// finishedRuns returns the runs whose processes are gone. Their files may not have been deleted yet.
func (r *Runner) finishedRuns() (finished []*run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range r.runs {
		if known.finished.Load() {
			finished = append(finished, known)
		}
	}
	return finished
}

// A usage is how much of one resource a run holds.
type usage struct {
	run   *run
	bytes job.Bytes
}

// supervisedRuns returns the runs that may hold memory or files.
func (r *Runner) supervisedRuns() (supervised []*run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range r.runs {
		if known.supervised.Load() {
			supervised = append(supervised, known)
		}
	}
	return supervised
}

// fetchingRuns returns what the runs that have not started yet have fetched.
func (r *Runner) fetchingRuns() map[*run]diskUse {
	r.mu.Lock()
	defer r.mu.Unlock()
	uses := map[*run]diskUse{}
	for _, known := range r.runs {
		if bytes := known.fetched.Load(); bytes > 0 {
			uses[known] = diskUse{bytes: job.Bytes(bytes)}
		}
	}
	return uses
}

// measureRuns measures every supervised run, and also returns their sum.
func (r *Runner) measureRuns(measure func(*run) job.Bytes) (usages []usage, total job.Bytes) {
	for _, known := range r.supervisedRuns() {
		bytes := measure(known)
		usages = append(usages, usage{run: known, bytes: bytes})
		total += bytes
	}
	return usages, total
}

// diskEvictions names the task that holds the most of what the disk lacks, which is space or inodes, if the tasks
// together hold more than their allowance.
func (r *Runner) diskEvictions() []eviction {
	r.site.checkRoom()
	if r.site.room() == nil {
		return nil
	}
	r.tidy(nil) // Old output and cached files go before any task does.
	uses := r.fetchingRuns()
	for _, known := range r.supervisedRuns() {
		uses[known] = known.diskUsage()
	}
	runs := slices.Collect(maps.Keys(uses))
	var total diskUse
	for _, used := range uses {
		total = total.plus(used)
	}
	// The task that filled the disk may have ended by itself. Its space is then about to be free.
	awaitExits(r.ctx, r.finishedRuns())
	shortage := r.site.Room()
	if shortage == nil || len(runs) == 0 || !r.site.worthFreeing(total, shortage) {
		return nil
	}
	largest := slices.MaxFunc(runs, func(a, b *run) int {
		return cmp.Compare(uses[a].weight(shortage), uses[b].weight(shortage))
	})
	if largest.finished.Load() {
		return nil // Its files are still being deleted.
	}
	return []eviction{{largest, supervisor.OutOfDisk, describeDiskUse(uses[largest], shortage)}}
}

// memoryEvictions names the tasks that exceed their own limits, where no cgroup enforces those. If there are none, and
// the tasks together exceed what the node offers them, it names the one that is furthest above what was set aside for
// it. Their limits may add up to more than the node offers, because a task that states none may use all of that.
func (r *Runner) memoryEvictions() []eviction {
	// The resident size is cheap to read, but counts shared pages in every process that has them.
	if len(r.overMemory(r.measureRuns((*run).residentMemory))) == 0 {
		return nil
	}
	return r.overMemory(r.measureRuns((*run).ownMemory))
}

func (r *Runner) overMemory(usages []usage, total job.Bytes) (evictions []eviction) {
	for _, u := range usages {
		if limit := u.run.record.Memory; r.site.cgroups == (cgroup.Group{}) && u.bytes > limit {
			evictions = append(evictions, eviction{u.run, supervisor.OutOfMemory, describeMemoryLimit(limit)})
		}
	}
	offered := r.site.Capacity.Memory
	if len(evictions) > 0 || total <= offered {
		return evictions
	}
	excess := func(u usage) job.Bytes { return u.bytes - u.run.record.SetAside }
	worst := slices.MaxFunc(usages, func(a, b usage) int { return cmp.Compare(excess(a), excess(b)) })
	reason := fmt.Sprintf("it ran out of memory: the tasks on its node used more than the %v that they may, "+
		"and it had %v where %v was set aside for it", offered, worst.bytes, worst.run.record.SetAside)
	return []eviction{{worst.run, supervisor.OutOfMemory, reason}}
}

func describeMemoryLimit(limit job.Bytes) string {
	return fmt.Sprintf("it ran out of memory; its limit is %v", limit)
}
