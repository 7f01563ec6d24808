package admission

import (
	"slices"
	"time"
)

const (
	// A range may always have usualDepth batches undecided, and more if its rounds are slow. See HasRoom.
	usualDepth, maxDepth = 3, 64
	spacing              = target / 2

	// maxUndecidedSize ends the batches beyond usualDepth. It bounds what followers hold, and Raft would send them no more.
	maxUndecidedSize = 4 << 20
)

// A flight is a batch that waits for a majority.
type flight struct {
	began   time.Duration
	cost    Cost
	ahead   Cost // What its range had undecided when it began.
	written int
	probing bool
}

// Allowance returns how many requests the range may put in its next batch.
func (q *Queue[T]) Allowance() int {
	batch, _ := q.limits()
	if q.Class == Adopted {
		return min(int(batch), q.gate.adopted.portion(), MaxBatch)
	}
	return min(int(batch), MaxBatch)
}

// limits returns how much work the range may begin at once, and have undecided.
func (q *Queue[T]) limits() (batch, undecided Cost) {
	w := &q.gate.window
	switch {
	case q.Class == System:
		return MaxBatch, 0
	case w.prober.running() && q.Class != Standby:
		return probeBatch, usualDepth * probeBatch
	case q.isBystander():
		return max(w.batch(), bystanderBatch), max(w.size(), usualDepth*bystanderBatch)
	case q.isSurging():
		return min(w.batch(), max(w.surgeSize()/usualDepth, minBatch)), w.surgeSize()
	}
	return w.batch(), w.size()
}

// isSurging reports whether the range asks for more than it used to, of a machine that has no more to give.
func (q *Queue[T]) isSurging() bool {
	w := &q.gate.window
	return q.Class == Own && w.saturated() && !w.full && !q.habit.isKept()
}

// HasRoom reports whether the range may begin a batch, while so many of its batches wait for a majority.
//
// A request that finds the range idle goes at once. Under load the wait is what fills the next batch, so there is no batching
// delay to tune. But no client waits out a slow round: while the window has room, a batch begins in each spacing, and sooner
// if it is full. So a queue's delay says that the window is full, and nothing of disks and networks.
func (q *Queue[T]) HasRoom(undecided int) bool {
	q.flights = slices.Delete(q.flights, 0, max(len(q.flights)-undecided, 0))
	if q.Class == System || q.Class == Standby {
		return undecided < usualDepth
	}
	_, window := q.limits()
	next := min(q.Ready(), q.Allowance())
	fits := q.undecidedWork()+Cost(next) <= window
	if undecided < usualDepth {
		return fits || undecided == 0 || !q.gate.window.full
	}
	written := 0
	for _, f := range q.flights {
		written += f.written
	}
	return fits && written < maxUndecidedSize && undecided < q.depth() && (q.gate.now >= q.RoomAt() || next == q.Allowance())
}

// RoomAt returns when time alone may make HasRoom true. It may be past.
func (q *Queue[T]) RoomAt() time.Duration {
	if len(q.flights) == 0 {
		return 0
	}
	return q.flights[len(q.flights)-1].began + spacing
}

// depth follows the rounds that have ended. So a range that stalls puts no more calls in doubt for that.
func (q *Queue[T]) depth() int {
	return min(usualDepth+int(q.gate.window.slowest/spacing), maxDepth)
}

// undecidedWork leaves out what was begun before a probe that is running.
func (q *Queue[T]) undecidedWork() (work Cost) {
	for _, f := range q.flights {
		if f.began >= q.gate.window.prober.began {
			work += f.cost
		}
	}
	return work
}

// noteBegun records a batch that has just been taken.
func (q *Queue[T]) noteBegun(requests, written int) {
	if cost := CostOf(requests, written); cost > 0 {
		q.flights = append(q.flights, flight{
			began: q.gate.now, cost: cost, ahead: q.undecidedWork(), written: written, probing: q.gate.window.prober.running(),
		})
	}
}

// oldestFlight returns how long the range's oldest undecided batch has waited.
func (q *Queue[T]) oldestFlight() time.Duration {
	if len(q.flights) == 0 {
		return 0
	}
	return q.gate.now - q.flights[0].began
}

// A pace is the mean rate at which a range has lately finished work.
type pace struct{ work, seconds Cost }

// note takes the work that was finished in one round, and returns the mean.
func (p *pace) note(work Cost, took time.Duration) Cost {
	const keep = 15.0 / 16
	p.work, p.seconds = p.work*keep+work, p.seconds*keep+Cost(took.Seconds())
	return p.work / p.seconds
}

// Finished says how one of the range's batches fared.
func (q *Queue[T]) Finished(b Batch) {
	rate, mean := q.rateOf(b)
	q.gate.finished(q.Class, b, rate, mean)
}

// rateOf returns the rate that a batch's round shows, or zero if it shows none. While the node has room, that errs high,
// so that the window opens within a round. A full node goes by the mean, because one lucky round would let in too much.
func (q *Queue[T]) rateOf(b Batch) (rate, mean Cost) {
	i := slices.IndexFunc(q.flights, func(f flight) bool { return f.began == q.gate.now-b.Took })
	if i < 0 || q.flights[i].probing {
		return 0, 0
	}
	work, took := q.flights[i].ahead+q.flights[i].cost, max(b.Took, time.Millisecond)
	mean = q.pace.note(work, took)
	if w := &q.gate.window; w.full || w.loopFull {
		return mean, mean
	}
	return max(mean, work/Cost(took.Seconds())), mean
}
