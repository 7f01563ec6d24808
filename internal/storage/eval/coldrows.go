package eval

import (
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"
)

// This file keeps the sweep from holding up the node's other work while a disk reads. A page stops at the first row that has not
// been fetched, and lists the rows that it would read next. The caller has those fetched elsewhere, and the next page goes on.
// That changes only when a row is read. See journal/bugs/9501.

// SweepPageTime ends a page whatever it waits for: the expiry index, a purge's rows, or a fetched row that has left memory again.
const SweepPageTime = 5 * time.Millisecond

type coldRows struct {
	wanted  []Keyed
	fetched map[uint64]bool // The hashes of the keys that were last wanted, and have yet to be read.
}

// TakeColdRows returns the rows that the last page of the sweep stopped for. The next one reads them, in memory or not.
func (e *Evaluator) TakeColdRows() []Keyed {
	wanted := e.cold.wanted
	if len(wanted) > 0 {
		e.cold = coldRows{fetched: make(map[uint64]bool, len(wanted))}
	}
	for _, row := range wanted {
		e.cold.fetched[xxhash.Sum64(row.Key)] = true
	}
	return wanted
}

// isCold reports whether the sweep should have a row fetched before it reads it.
func (e *Evaluator) isCold(row Keyed) bool {
	return e.limits.Stopwatch != nil && !e.cold.fetched[xxhash.Sum64(row.Key)] && e.view.change(row.Position, row.Key) == nil
}

// pageTimer returns a function that reports whether a page that begins now has had its time.
func (e *Evaluator) pageTimer() (overdue func() bool) {
	stopwatch := e.limits.Stopwatch
	if stopwatch == nil {
		return func() bool { return false }
	}
	end := stopwatch() + SweepPageTime
	return func() bool { return stopwatch() > end }
}

// untilOverdue ends some rows with a gap, once a page has had its time and at least one row.
func untilOverdue(rows iter.Seq2[Keyed, error], overdue func() bool) iter.Seq2[Keyed, error] {
	return func(yield func(Keyed, error) bool) {
		late := false
		for row, err := range rows {
			if row.Gap = row.Gap || late; !yield(row, err) {
				return
			}
			late = overdue()
		}
	}
}
