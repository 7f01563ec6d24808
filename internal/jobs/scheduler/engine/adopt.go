package engine

import (
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
)

// Adopted tasks start at so many a second for each live node, so that a lost
// cell's work does not land all at once.
const (
	adoptionsPerNode = 2
	minAdoptions     = 10
)

// adopt takes a shard into a new epoch of its span. The last home granted leases
// only while it held the span, which it had ceased to before this one could open it.
func (d *Shard) adopt(spanEpoch fleet.Epoch) {
	h := &d.header
	moves := reign(max(int64(spanEpoch)-int64(h.SpanEpoch), 1))
	if max(spanEpoch, h.SpanEpoch) > 1 {
		h.Adopting = job.LeaseWait
	}
	h.Last, h.SpanEpoch = (max(reignOf(h.Last), h.Reserved) + moves).first(), spanEpoch
	d.touch(headerRow)
}

func (b *Board) paceAdoptions() {
	live := 0
	for _, n := range b.nodes {
		live += oneIf(n.live && !n.remote())
	}
	rate := float64(max(adoptionsPerNode*live, minAdoptions))
	b.stirred = b.stirred || b.adoptions < 1
	b.adoptions = min(rate, b.adoptions+rate*(b.now-b.ticked).Seconds())
}

// Leave says that the shard's span has a new epoch. Its tasks get notice.
func (d *Shard) Leave() {
	d.left = true
	for _, p := range d.inOrder() {
		p.reconcile()
	}
}

// A Release is a home's word to the next that none of a shard's tasks still runs.
type Release struct {
	Shard     ShardID       `json:"docket"`
	SpanEpoch fleet.Epoch   `json:"span_epoch"`
	Wait      time.Duration `json:"wait_ns,omitempty"` // For permits to run out.

	Succeeded []Success `json:"succeeded,omitempty"` // Too late to be stored.
}

// A Success is a task that need not run again.
type Success struct {
	Task  job.TaskID     `json:"task"`
	Epoch job.LeaseEpoch `json:"epoch"`
}

// Release is for a shard that has left and is no longer Busy. The caller must have
// confirmed since it left that it still leads the cell.
func (d *Shard) Release() Release {
	r := Release{Shard: d.ID, SpanEpoch: d.header.SpanEpoch, Wait: d.WaitLeft()}
	for _, p := range d.inOrder() {
		for _, t := range p.tasks {
			r.Wait = max(r.Wait, min(t.mustWait(), fence.Wait)) // The rest is only backoff.
			if t.State == succeeded && !t.saved() {
				r.Succeeded = append(r.Succeeded, Success{t.id(), t.Epoch})
			}
		}
	}
	return r
}

// TakeOver cuts the wait for the last home short, on its own word.
func (d *Shard) TakeOver(r Release) {
	if d.header.Adopting == 0 || r.SpanEpoch+1 != d.header.SpanEpoch {
		return
	}
	for _, s := range r.Succeeded {
		if p := d.parts[s.Task.Job]; p != nil && s.Task.Index < len(p.tasks) {
			if t := p.tasks[s.Task.Index]; t.here() && t.Epoch == s.Epoch {
				next := t.Task
				next.State, next.Reason, next.ExitCode = succeeded, "", new(0)
				t.set(next)
				t.reconcile()
			}
		}
	}
	d.adoptAt = min(d.adoptAt, d.board.now+r.Wait+r.Wait/10)
	d.reviewWaits()
}
