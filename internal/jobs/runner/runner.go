// Package runner runs tasks on a node. It is the real job.Runner.
//
// It prepares each task's folder, files and ports, hands it to a supervisor, and
// passes on its lease. It checks its health, and keeps its output for a while.
// Nothing here is needed to stop a task in time: see package supervisor.
//
// No record is synced. A lease is started only by the boot to which it was
// granted, so memory is enough to start it at most once, and what an earlier boot
// left running is found by asking the kernel.
package runner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// maxRemembered bounds the tasks whose last epoch is remembered. Beyond it the
// runner forgets them all and takes a new boot, which voids every earlier order
// to start.
const maxRemembered = 100_000

// A runID names one run of a task.
type runID struct {
	Task  job.TaskID     `json:"task"`
	Epoch job.LeaseEpoch `json:"epoch"`
}

func (id runID) compare(other runID) int {
	return cmp.Or(id.Task.Compare(other.Task), cmp.Compare(id.Epoch, other.Epoch))
}

// A Runner is safe for concurrent use.
type Runner struct {
	site    *site
	ctx     context.Context
	cancel  func()
	running sync.WaitGroup
	onNews  atomic.Pointer[func()]

	preemptibleLoad atomic.Int64

	mu     sync.Mutex
	boot   cell.Boot
	runs   map[runID]*run // Those that are assigned, or have not exited.
	latest map[job.TaskID]job.LeaseEpoch

	admitted chan struct{} // It is closed and replaced whenever a run is added.
}

var _ job.Runner = (*Runner)(nil)

// Open adopts the tasks that an earlier Runner left in the same folder.
func Open(config Config) (*Runner, error) {
	r := &Runner{boot: cell.Boot(time.Now().UnixMicro()), runs: map[runID]*run{}, latest: map[job.TaskID]job.LeaseEpoch{}}
	r.admitted = make(chan struct{})
	var err error
	r.ctx, r.cancel = context.WithCancel(context.Background())
	if r.site, err = openSite(r.ctx, config, r.news); err != nil {
		r.cancel()
		return nil, err
	}
	for _, adopted := range r.site.inheritance(r.ctx) {
		r.runs[adopted.id] = adopted
		r.latest[adopted.id.Task] = max(r.latest[adopted.id.Task], adopted.id.Epoch)
		r.running.Go(func() { adopted.follow(r.ctx) })
	}
	r.running.Go(func() { r.evictWhenNeeded(r.ctx, r.diskEvictions) })
	r.running.Go(func() { r.evictWhenNeeded(r.ctx, r.memoryEvictions) })
	if r.site.confinement.works() {
		r.running.Go(func() { r.evictWhenNeeded(r.ctx, r.confinementEvictions) })
	}
	r.running.Go(func() { every(r.ctx, time.Second, r.collect) })
	r.running.Go(func() { every(r.ctx, time.Second, r.measureLoads) })
	go every(r.ctx, time.Second, r.site.probeDisk) // Close does not wait for it, because it may hang.
	return r, nil
}

// Close leaves the tasks running, for the next Runner or until their leases end.
func (r *Runner) Close() {
	r.mu.Lock()
	r.cancel()
	r.mu.Unlock()
	r.running.Wait()
}

// Now implements job.Runner.
func (r *Runner) Now() time.Duration { return supervisor.Now() }

// OnNews implements job.Runner.
func (r *Runner) OnNews(f func()) { r.onNews.Store(&f) }

func (r *Runner) news() {
	if f := r.onNews.Load(); f != nil {
		(*f)()
	}
}

// Fitness implements job.Runner.
func (r *Runner) Fitness() job.Fitness {
	r.mu.Lock()
	defer r.mu.Unlock()
	return job.Fitness{
		Boot: r.boot, Capacity: r.site.Capacity, Problem: r.site.problem(), Exposure: r.site.warning,
		NoImages: *r.site.noImages.Load(), TrustedOnly: r.site.trustedOnly(), DiskHangs: r.site.disk.hangs(supervisor.Now()),
		Confines: r.site.confinement.works(),
	}
}

// Reports implements job.Runner.
func (r *Runner) Reports() (reports []job.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(r.runs), runID.compare) {
		if report, wanted := r.runs[id].report(); wanted {
			reports = append(reports, report)
		}
	}
	return reports
}

// Assign implements job.Runner.
func (r *Runner) Assign(leases []job.Lease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := make(map[runID]bool, len(leases))
	for _, lease := range leases {
		id := runID{lease.Task, lease.Epoch}
		listed[id] = true
		if known := r.runs[id]; known != nil {
			known.renew(lease)
		} else if r.ctx.Err() == nil {
			r.admit(id, lease)
		}
	}
	for id, known := range r.runs {
		if !listed[id] {
			known.revoke()
		}
	}
}

// admit deals with a lease that the runner has no run for.
func (r *Runner) admit(id runID, lease job.Lease) {
	var refusal string
	switch latest, seen := r.latest[id.Task]; {
	case seen && id.Epoch <= latest:
		refusal = "its node has already had this lease, or a later one"
	case lease.Boot != r.boot && r.site.inDoubt():
		return // Saying that it is not running could be a lie.
	case lease.Boot != r.boot:
		refusal = "its node restarted, and does not have it"
	case lease.Spec.Delegation.Untrusted && r.site.trustedOnly(): // It was offered before a restart with other settings.
		refusal = "its node cannot hide its keys, and so runs only the jobs of admins"
	case lease.Class == job.BesideStore && !r.site.confinement.works(): // Likewise.
		refusal = "its node cannot limit a task's CPU, memory and I/O"
	default:
		refusal = r.site.problem()
	}
	fresh, earlier := newRun(r.site, id, termsOf(lease)), r.runsOf(id.Task)
	r.runs[id] = fresh
	close(r.admitted)
	r.admitted = make(chan struct{})
	r.remember(id)
	r.running.Go(func() {
		if refusal != "" {
			fresh.finish(lost(refusal))
		} else {
			fresh.begin(r.ctx, lease.Assignment, earlier)
		}
	})
}

func (r *Runner) runsOf(task job.TaskID) (runs []*run) {
	for id, known := range r.runs {
		if id.Task == task {
			runs = append(runs, known)
		}
	}
	return runs
}

func (r *Runner) remember(id runID) {
	if r.latest[id.Task] = max(r.latest[id.Task], id.Epoch); len(r.latest) > maxRemembered {
		clear(r.latest)
		r.boot++
	}
}

// collect forgets the runs that are over, and clears up after them.
func (r *Runner) collect() {
	var over []runID
	if !r.site.inDoubt() {
		// Until now their tasks may have been using these very folders, if the disk is shared or was only renamed.
		over, r.site.elsewhere = r.site.elsewhere, nil
	}
	r.mu.Lock()
	for id, known := range r.runs {
		// A run stays known until its files are gone, so that diskEvictions can wait for that.
		if _, wanted := known.report(); !wanted && known.isGone() {
			over = append(over, id)
			delete(r.runs, id)
		}
	}
	r.mu.Unlock()
	r.tidy(over)
	r.site.findRuntime() // It may have been installed since.
}

// tidy retires some runs, and deletes old output. If the disk is short of space, it also empties the caches.
func (r *Runner) tidy(over []runID) {
	full := r.site.room() != nil
	r.site.folders.retire(over, full)
	if full {
		r.site.cache.Shrink(0)
		r.site.images.Shrink(0)
	}
	r.site.images.Shrink(int64(r.site.ImageCacheSize))
}

func every(ctx context.Context, interval time.Duration, f func()) {
	for tick := time.Tick(interval); ; f() {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}
