package jobhistory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/model/job"
)

// thawAllowance is how long a machine that wakes may take to kill its zombies. It
// should take milliseconds, and Counts.Overlap says if it did.
const thawAllowance = 10 * time.Second

// checkInstances holds each process against the others of its task.
func (c *checker) checkInstances() {
	for _, p := range c.Processes {
		peers := c.byTask[p.task()]
		if !p.Child {
			c.Counts.addInstance(p, peers[0].Instance != p.Instance)
		}
		if twin := first(peers, func(q *Process) bool { return q.Epoch == p.Epoch }); twin.Instance != p.Instance {
			c.Findings.Add(LeaseReused, "%v is not the same instance as %v", p, twin)
		}
		if newHome := c.successor(p.task(), p.Epoch); newHome != nil && p.Alive > newHome.Began {
			c.judgeOverlap(p, newHome)
		}
		if p.Gone == 0 {
			c.Findings.Add(TaskLingered, "%v was still running at the end", p)
		}
	}
}

// successor returns the first process of a task to have begun with a higher epoch.
func (c *checker) successor(task taskID, epoch uint64) *Process {
	return first(c.byTask[task], func(p *Process) bool { return p.Epoch > epoch })
}

func (c *checker) judgeOverlap(old, newHome *Process) {
	freeze := first(c.periods(Frozen), func(f *Period) bool {
		return f.covers(old.Node) && f.Start < newHome.Began && old.Alive < f.End+thawAllowance
	})
	if freeze == nil {
		c.Findings.Add(TwoInstances, "%v ran for %v after %v began", old, (old.Alive - newHome.Began).Round(time.Millisecond), newHome)
		return
	}
	if c.Counts.Overlap = max(c.Counts.Overlap, old.Gone-freeze.End); !old.Child {
		c.Counts.Zombies++
	}
}

// checkWrites looks at the times at which writes were sent, and at the order in
// which the store took them. The order also shows a write whose sender was killed
// before it could tell.
func (c *checker) checkWrites() {
	var accepted []Write
	for _, w := range c.Writes {
		newHome := c.successor(taskID{w.Job, w.Task}, w.Epoch)
		switch late := newHome != nil && w.SentAfter >= newHome.Began; {
		case w.Outcome == history.OK && late:
			c.Findings.Add(UnfencedWrite, "%v was accepted, though %v had begun", w, newHome)
		case w.Outcome == history.OK:
			accepted = append(accepted, w)
		case late:
			c.Counts.Fenced++
		}
	}
	c.Counts.Writes = len(accepted)
	for _, writes := range groupBy(accepted, func(w Write) string { return w.Key }) {
		c.checkOrder(writes)
	}
}

// checkOrder is given the accepted writes of one key. A failover may drop some, so
// only those that no failover parts are held against each other.
func (c *checker) checkOrder(writes []Write) {
	slices.SortFunc(writes, func(a, b Write) int { return cmp.Compare(a.Version, b.Version) })
	for i, w := range writes {
		if w.Replaced > w.Epoch {
			c.Findings.Add(UnfencedWrite, "%v replaced one with epoch %d", w, w.Replaced)
		} else if i > 0 && w.Replaced < writes[i-1].Epoch && !c.failedOverAround(writes[i-1].SentAfter, w.SentAfter+canary.WriteTimeout) {
			c.Findings.Add(UnfencedWrite, "%v found that epoch %d had replaced %v", w, w.Replaced, writes[i-1])
		}
	}
}

// failedOverAround reports whether what was done at one time might have been lost by another.
func (c *checker) failedOverAround(from, to time.Duration) bool {
	return slices.ContainsFunc(c.periods(FailingOver), func(f *Period) bool { return from < f.End && f.Start < to })
}

// checkCalm looks for tasks that were killed, or run again, when nothing was wrong.
func (c *checker) checkCalm() {
	jobs := c.jobsByName()
	for _, calm := range c.periods(Calm) {
		for _, p := range c.Processes {
			stopped := jobs[p.Job].Stopped != 0 && jobs[p.Job].Stopped < calm.End
			covered := calm.covers(p.Node) && cmp.Or(calm.Job, p.Job) == p.Job && (p.Gone == 0 || p.Gone > calm.Start)
			if !covered || p.Child || p.MadeToFail || stopped || c.starvedAtItsEnd(p) {
				continue
			}
			if newHome := c.successor(p.task(), p.Epoch); newHome != nil && calm.has(newHome.Began) {
				c.Findings.Add(NeedlessRestart, "%v was run again as %v", p, newHome)
			} else if calm.has(p.Gone) && !p.done() {
				c.Findings.Add(NeedlessRestart, "%v was killed", p)
			}
		}
	}
}

// harmlessPause is the longest pause that must cost no task its lease.
const harmlessPause = 4 * time.Second

// starvedAtItsEnd reports whether the machine was starved for longer than that in a process's last lease.
func (c *checker) starvedAtItsEnd(p *Process) bool {
	var starved time.Duration
	for _, s := range c.periods(Starved) {
		starved += max(min(s.End, p.Gone)-max(s.Start, p.Alive-job.LeaseTerm), 0)
	}
	return starved > harmlessPause
}

// checkPools holds the processes on each node against each other, and against
// what the fleet said of the node.
func (c *checker) checkPools() {
	jobs, claims := c.jobsByName(), c.periods(InPool)
	pooled := slices.DeleteFunc(slices.Clone(c.Processes), func(p *Process) bool { return jobs[p.Job].Preemptible })
	byNode := groupBy(pooled, func(p *Process) string { return p.Node })
	for _, p := range pooled {
		pool := jobs[p.Job].Pool
		if other := first(byNode[p.Node], func(q *Process) bool {
			return q.Began < p.Began && p.Began < q.Alive && jobs[q.Job].Pool != pool
		}); other != nil {
			c.Findings.Add(BothPools, "%v began beside %v", p, other)
		}
		if claim := first(claims, func(claim *Period) bool {
			return claim.covers(p.Node) && claim.Pool != pool && p.Began < claim.Start && claim.End < p.Alive
		}); claim != nil {
			c.Findings.Add(BothPools, "%v ran on a node that was said to be in pool %s at %.3f s", p, claim.Pool, claim.Start.Seconds())
		}
	}
}

func first[T any](items []*T, test func(*T) bool) *T {
	if i := slices.IndexFunc(items, test); i >= 0 {
		return items[i]
	}
	return nil
}
