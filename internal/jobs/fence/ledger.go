package fence

import (
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A Ledger is a scheduler's memory of the permits that it has given. A permit
// outlives a task that exits, and so may a write of the task's that is on its way.
//
// Nothing is stored. A new scheduler assumes that the last gave every permit that
// it could.
type Ledger struct {
	inherited time.Duration
	until     map[job.TaskID]time.Duration
	nextSweep time.Duration
}

// NewLedger is for a scheduler whose predecessors can give no permit after now.
func NewLedger(now time.Duration) *Ledger {
	return &Ledger{inherited: now + Wait, until: map[job.TaskID]time.Duration{}}
}

// Give answers for a task's present lease. Left is how long the scheduler can
// speak for it.
func (l *Ledger) Give(task job.TaskID, left, now time.Duration) Answer {
	if left = min(left, Term); left <= 0 {
		return Answer{}
	}
	l.Note(task, left, now)
	return Answer{Left: left}
}

// Note records that a task has a permit, perhaps from another cell, which lasts for some time by another clock.
func (l *Ledger) Note(task job.TaskID, left, now time.Duration) {
	if now >= l.nextSweep {
		l.nextSweep = now + Wait
		maps.DeleteFunc(l.until, func(_ job.TaskID, until time.Duration) bool { return until <= now })
	}
	if left > 0 {
		l.until[task] = max(l.until[task], now+left+left/10)
	}
}

// Outstanding returns how long a task that has had a lease must wait for another.
func (l *Ledger) Outstanding(task job.TaskID, now time.Duration) time.Duration {
	return max(l.inherited, l.until[task], now) - now
}
