package engine

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A scheduler keeps the record of every task in memory, in a storage node's process, and its successor must read them
// all before it can renew a lease. So their number is bounded, and the tasks of jobs that have ended make way.
// See journal/bugs/1142-the-tasks-of-a-cell-are-bounded.md.
const (
	// A record takes about recordSize bytes of memory, and 4.5 µs to read. A failover, which is never refused, may double
	// the number in a cell. They then take about 300 MiB, and under half of a lease's term to read.
	maxRecords = 500_000
	recordSize = 256

	// Checkout's jobs may always have checkoutRecords, however much batch work is queued or has come from other cells.
	checkoutRecords = maxRecords / 5
	maxBatchRecords = maxRecords - checkoutRecords

	// Beyond maxEndedRecords, the jobs that ended first lose the records of their tasks, once keepCrowded has passed.
	maxEndedRecords = 100_000
)

// held returns what the cell's jobs take, in records.
func (b *Board) held() (records int) {
	for _, d := range b.shards {
		records += d.held
	}
	return records
}

// heldByCheckout is held for the jobs of the checkout pool. It looks at every job.
func (b *Board) heldByCheckout() (records int) {
	for _, d := range b.shards {
		for _, p := range d.parts {
			records += oneIf(p.Spec.ForCheckout()) * p.held
		}
	}
	return records
}

// weightOf returns how many records would take as much memory as a template.
func weightOf(template *job.Template) int {
	text, _ := json.Marshal(template) // Plain data.
	return len(text) / recordSize
}

// weigh brings the shard's count of records up to date, after a change to a part's versions or its number of tasks.
func (p *part) weigh() {
	held := len(p.tasks)
	for _, v := range p.versions {
		held += v.weight
	}
	if p.Fallback != nil {
		held += p.Fallback.Weight
	}
	p.shard.held += held - p.held
	p.held = held
}

// checkRoom refuses a spec that would take the cell beyond its limit. The part that it replaces may be nil.
func (d *Shard) checkRoom(p *part, spec job.Spec) error {
	more := spec.Count + weightOf(&spec.Template)
	if p != nil {
		more -= min(len(p.tasks), spec.Count)
		if spec.Digest() == p.versions[0].digest {
			more -= p.versions[0].weight
		}
	}
	limit := maxRecords
	if !spec.ForCheckout() {
		limit = maxBatchRecords
	}
	if held := d.board.held(); more > 0 && held+more > limit {
		if spec.ForCheckout() && d.board.heldByCheckout()+more <= checkoutRecords {
			return nil
		}
		return adminapi.Errorf(adminapi.Refused, "too_many_tasks",
			"%s has the records of %d tasks, and takes jobs of pool %s up to %d; nothing was changed", d.board.cell, held, spec.Pool, limit).
			Advise("Wait for some jobs to end, or stop some. Their tasks stop counting ten minutes later.")
	}
	return nil
}

// dropEndedTasks brings the tasks of ended jobs within maxEndedRecords, as far as their ages allow.
func (b *Board) dropEndedTasks() {
	var ended []*part
	records := 0
	for _, d := range b.shards {
		for name, p := range d.parts {
			if p.Ended != 0 && len(p.tasks) > 0 && !d.owing[name] && !d.left {
				ended = append(ended, p)
				records += len(p.tasks)
			}
		}
	}
	if records <= maxEndedRecords {
		return
	}
	slices.SortFunc(ended, func(a, b *part) int {
		return cmp.Or(cmp.Compare(a.Ended, b.Ended), cmp.Compare(a.name(), b.name()), cmp.Compare(a.shard.ID, b.shard.ID))
	})
	for _, p := range ended {
		if records <= maxEndedRecords || b.wall.Sub(p.Ended) < keepCrowded {
			return
		}
		records -= len(p.tasks)
		p.dropTasks()
	}
}

// dropTasks leaves of an ended job its own row, with the counts of its tasks.
func (p *part) dropTasks() {
	p.Final = new(p.account().Summary.Counts)
	for page := jobRow; page*pageSize < len(p.tasks); page++ {
		p.shard.touch(row{p.name(), page})
	}
	p.tasks = nil
	p.open = 0
	p.weigh()
}
