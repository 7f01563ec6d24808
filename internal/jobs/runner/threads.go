package runner

import (
	"fmt"
	"sync"

	"github.com/cellstone/cellstone/internal/model/job"
)

// Tasks share their node's allowance of threads, and a Go program that cannot start a thread aborts. So each run gets a
// limit, which the kernel enforces for its user as RLIMIT_NPROC, with cgroups or without.
// See journal/bugs/1145-a-limit-on-a-tasks-threads.md.
const (
	// leastThreads is for a task whose share would be smaller. It is enough for most programs on a large machine.
	leastThreads = 128

	// keeperThreads allows for a run's supervisor and its guard, which are not the task's user's.
	keeperThreads = 24

	// leastSharedThreads is for tasks that share a user, whose other processes on the machine count too.
	leastSharedThreads = 4096
)

// A threadBudget keeps the limits of a node's runs within three quarters of its allowance.
type threadBudget struct {
	allowance int

	mu       sync.Mutex
	reserved int
}

// limitFor returns a run's part of half the allowance. That is the mean of its parts of the node's CPU and memory, so
// the parts of all the tasks that fit on the node add up to no more than the whole.
func (b *threadBudget) limitFor(needs, capacity job.Resources) int {
	share := (float64(needs.CPU)/float64(capacity.CPU) + float64(needs.Memory)/float64(capacity.Memory)) / 2
	return max(int(min(share, 1)*float64(b.allowance/2)), min(leastThreads, b.allowance/16))
}

// sharedLimit is for all the tasks together, where they share a user.
func (b *threadBudget) sharedLimit() int { return max(b.allowance/2, leastSharedThreads) }

// reserve fails if many small tasks have been given more than their shares.
func (b *threadBudget) reserve(threads int) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reserved+threads > b.allowance/4*3 {
		return fmt.Errorf("its tasks may use too many of its %d threads already; raise TasksMax or kernel.pid_max", b.allowance)
	}
	b.reserved += threads
	return nil
}

// add counts threads that cannot be refused, or takes back some that were reserved.
func (b *threadBudget) add(threads int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reserved += threads
}

// reserveThreads sets the limit for a new run. The run's finish gives back what it reserves.
func (r *run) reserveThreads(needs job.Resources) error {
	budget := &r.site.threads
	if r.site.userIDs.count == 0 {
		r.threadLimit = budget.sharedLimit()
		return nil
	}
	r.threadLimit = budget.limitFor(needs, r.site.Capacity)
	if err := budget.reserve(r.threadLimit + keeperThreads); err != nil {
		return err
	}
	r.record.Threads = r.threadLimit + keeperThreads
	return nil
}
