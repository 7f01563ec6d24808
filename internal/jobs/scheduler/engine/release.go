package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
)

// When a shard moves, its tasks get notice, and a grace may be longer than a lease. The old home can no longer confirm
// that the shard is its own, so it renews those leases by the new home's consent. The new home marks each such task as
// Stopping, and waits out a whole lease from every consent. See journal/bugs/5383-every-planned-stop-honors-the-grace.md.

// maxStopping keeps a Release within one request.
const maxStopping = 8192

// Leave says that the shard's span has a new epoch. Its tasks get notice.
func (d *Shard) Leave() {
	d.left = true
	for _, p := range d.inOrder() {
		p.reconcile()
	}
}

// Leases counts the leases and offers of every shard, including those that have left.
func (b *Board) Leases() (count int) {
	for _, d := range b.shards {
		count += d.leases
	}
	return count
}

// A Release is a home's word to the next that none of a shard's tasks still runs, but for those that are Stopping.
type Release struct {
	Shard     ShardID       `json:"docket"`
	SpanEpoch fleet.Epoch   `json:"span_epoch"`
	Wait      time.Duration `json:"wait_ns,omitempty"` // For permits to run out.

	Succeeded []Run `json:"succeeded,omitempty"` // Too late to be stored. They need not run again.
	Stopping  []Run `json:"stopping,omitempty"`
	Stopped   []Run `json:"stopped,omitempty"` // An earlier Release had them as Stopping.
}

// A Run is a task under one lease.
type Run struct {
	Task  job.TaskID     `json:"task"`
	Epoch job.LeaseEpoch `json:"epoch"`
}

// taskOf returns the task whose last run is r, or nil.
func (d *Shard) taskOf(r Run) *task {
	if p := d.parts[r.Task.Job]; p != nil && r.Task.Index >= 0 && r.Task.Index < len(p.tasks) {
		if t := p.tasks[r.Task.Index]; t.here() && t.Epoch == r.Epoch {
			return t
		}
	}
	return nil
}

// MayExtend reports whether a Release can list all of the shard's leases.
func (d *Shard) MayExtend() bool { return d.leases <= maxStopping }

// Release is for a shard that has left. The caller must have confirmed since it left that it still leads the cell.
func (d *Shard) Release() Release {
	r := Release{Shard: d.ID, SpanEpoch: d.header.SpanEpoch, Wait: d.WaitLeft()}
	for _, p := range d.inOrder() {
		for _, t := range p.tasks {
			r.Wait = max(r.Wait, min(t.mustWait(), fence.Wait)) // The rest is only backoff.
			switch run := (Run{t.id(), t.Epoch}); {
			case t.Stopping: // For a home before this one. The next may not have the mark.
				r.Wait = max(r.Wait, t.stoppedAt-d.board.now)
			case t.State == succeeded && !t.saved():
				r.Succeeded = append(r.Succeeded, run)
			case t.State == leased && t.lease.stored(): // No node ever hears of the others.
				r.Stopping = append(r.Stopping, run)
			}
		}
	}
	if d.announced == nil {
		d.announced = r.Stopping
	}
	r.Stopped = slices.DeleteFunc(slices.Clone(d.announced), func(run Run) bool { return d.taskOf(run).leaseAt(run.Epoch) != nil })
	return r
}

// TakeOver cuts the wait for the last home short, on its own word. It reports whether that home may renew the leases
// that are Stopping, once the shard has been stored and confirmed.
func (d *Shard) TakeOver(r Release) (accepted bool) {
	superseded := func(run Run) bool { t := d.taskOf(run); return t == nil || t.State != queued }
	if r.SpanEpoch >= d.header.SpanEpoch || slices.ContainsFunc(r.Stopping, superseded) {
		return false
	}
	for _, run := range r.Stopping {
		t := d.taskOf(run)
		t.stoppedAt = d.board.now + job.LeaseWait
		t.setStopping(true)
	}
	permitsEnd := d.board.now + r.Wait + r.Wait/10
	adopting := d.header.Adopting > 0 && r.SpanEpoch+1 == d.header.SpanEpoch
	for _, run := range r.Succeeded {
		if t := d.taskOf(run); t != nil && (adopting || t.Stopping) && t.State != succeeded {
			next := t.Task
			next.State, next.Reason, next.ExitCode = succeeded, "", new(0)
			t.set(next)
			t.reconcile()
		}
	}
	for _, run := range r.Stopped {
		if t := d.taskOf(run); t != nil && t.Stopping {
			t.stoppedAt = min(t.stoppedAt, permitsEnd)
			t.reconcile()
			t.part.conclude()
		}
	}
	if adopting {
		d.adoptAt = min(d.adoptAt, permitsEnd)
		d.reviewWaits()
	}
	return true
}

func (t *task) setStopping(stopping bool) {
	if next := t.Task; next.Stopping != stopping {
		next.Stopping = stopping
		t.set(next)
		t.reconcile()
	}
}

// awaitLastRun is reconcile for a task that is Stopping.
func (t *task) awaitLastRun() {
	if t.board().now >= t.stoppedAt {
		t.setStopping(false)
		return
	}
	t.keepPlace()
	t.restUntil(t.stoppedAt)
}
