package engine

import (
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A job shard whose range has reopened after a cold start may be on old disks. It may then have forgotten leases that it
// granted, and tasks that it passed on. So it waits out one lease, and meanwhile asks the other shards for their records
// (see records.go). Until then it starts and sends no task, and renews only the leases that nodes still report.
// A shard that has come from another cell waits too: see adopt.go.
//
// The time that is left is stored in the header, so a new scheduler goes on from there.
// See journal/3110-a-job-shard-waits-after-a-cold-start.md.

// noteReopenings takes the count of the range's reopenings, before the shard's epoch is brought up to date. Each copy
// counts for itself, so a count from another epoch says nothing.
func (d *Shard) noteReopenings(count uint32, sameEpoch bool) {
	h := &d.header
	if count == h.Reopenings {
		return
	}
	isNew := h.SpanEpoch == 0 // It has never been stored, and a new range opens once.
	if sameEpoch || isNew && count > 1 {
		h.Reopening, h.LastBeforeReopening = job.LeaseWait, h.Last
	}
	h.Reopenings = count
	d.touch(headerRow)
}

// Waiting reports whether the shard is waiting out leases that it may not know of.
func (d *Shard) Waiting() bool { return d.header.Adopting > 0 || d.header.Reopening > 0 }

// WaitLeft returns the time until those leases have run out.
func (d *Shard) WaitLeft() time.Duration { return max(0, max(d.adoptAt, d.reopenAt)-d.board.now) }

// SetAsking says whether the shard's opener is asking the other shards. The wait does not end while it is.
func (d *Shard) SetAsking(asking bool) {
	d.asking = asking
	d.reviewWaits()
}

// reviewWaits stores what is left of each wait, and lets the tasks start once both are over.
func (d *Shard) reviewWaits() {
	if !d.Waiting() || d.left {
		return
	}
	adopted := d.countDown(&d.header.Adopting, d.adoptAt)
	reopened := d.countDown(&d.header.Reopening, d.reopenAt)
	if !adopted && !reopened {
		return
	}
	for _, p := range d.inOrder() {
		for _, t := range p.tasks {
			t.adopted = t.adopted || adopted && t.here() && t.State == queued
		}
		p.reconcile()
	}
}

// countDown stores the time until a moment once a second, and reports whether that wait has just ended.
func (d *Shard) countDown(stored *time.Duration, until time.Duration) (ended bool) {
	left := max(0, until-d.board.now)
	if d.asking {
		left = max(left, time.Nanosecond)
	}
	if *stored == 0 || left > 0 && *stored-left < time.Second {
		return false
	}
	*stored = left
	d.touch(headerRow)
	return left == 0
}

// reopening reports whether any of the cell's shards is waiting after a cold start.
func (b *Board) reopening() bool {
	for _, d := range b.shards {
		if d.header.Reopening > 0 && !d.left {
			return true
		}
	}
	return false
}

// predatesReopening reports whether a lease was granted before its shard last reopened. Its run may have ended since,
// and the record of that been lost. So its node is never again told to start it.
func (l *lease) predatesReopening() bool { return l.id.epoch <= l.shard.header.LastBeforeReopening }

// explainWait is for a shard that is Waiting.
func (d *Shard) explainWait() string {
	left := d.WaitLeft().Round(time.Second)
	if d.header.Adopting > 0 {
		return fmt.Sprintf("the leases of its last home may run for another %v", left)
	}
	return fmt.Sprintf("%s has restarted, and starts no task for another %v, in case an earlier lease still runs", d.board.cell, left)
}
