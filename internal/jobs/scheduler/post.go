package scheduler

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A handoff leaves only once the shard's standby has what it says, and the standby may be far behind. So a handoff waits
// for one seal, however long that takes, and what comes to be owed meanwhile gets a handoff and a seal of its own.
// See journal/bugs/1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md.
const (
	// While handoffs wait, one is added in each repackEvery if there is news, up to maxUnsealed.
	repackEvery = 500 * time.Millisecond
	maxUnsealed = 8

	// firstPostPatience is how long a handoff waits before its tasks are queued here again, although there is no free room
	// for them. Later tasks may have been taking all that came free. It doubles each time, and so outlasts any lag.
	firstPostPatience = 30 * time.Second

	// Across a longer round trip, a lost task that waited sealPatience for the standby would be too late for a remote lease.
	farRoundTrip = 3500 * time.Millisecond
)

// A posting is a handoff with its seal.
type posting struct {
	engine.Handoff
	digest  [sha256.Size]byte
	began   time.Duration
	sealing *actor.Task
	copied  bool // The standby has what it says.
	sealed  bool // It may leave: it is copied, and the receiver is prepared if need be.
}

// A carrier takes what one shard owes to another.
type carrier struct {
	*shardWriter
	from *file

	waiting []*posting // For their seals, oldest first.
	sent    posting    // The last one.

	reviewedAt time.Duration // When it last considered a recall.
}

// post returns once nothing is owed to a shard.
func (c *shardWriter) post(t *actor.Task, f *file, to engine.ShardID) {
	k := &carrier{shardWriter: c, from: f}
	repeating := t.Go(func(t *actor.Task) { k.keepRepeating(t, to) })
	defer repeating.Stop()
	for {
		c.board(t)
		owed := f.HandoffFor(to)
		if len(owed.Items) == 0 {
			return
		}
		digest := owed.Digest()
		if digest == k.sent.digest {
			owed.Last = k.sent.Last // A repeat needs no new seal, here or at the receiver.
			k.send(t, owed)
			continue
		}
		if n := len(k.waiting); n == 0 || n < maxUnsealed && k.waiting[n-1].digest != digest {
			k.beginSeal(t, &posting{Handoff: owed, digest: digest, began: t.Now()})
		}
		if t.Until(repackEvery, func() bool { return k.newestSealed() >= 0 }) {
			k.sent = *k.drop(k.newestSealed() + 1)
			if k.sent.digest == digest {
				k.sent.Items = owed.Items // They differ only in the waits, which have grown shorter.
			}
			k.send(t, k.sent.Handoff)
		} else {
			k.considerRecall(t, owed)
		}
	}
}

// keepRepeating sends lost tasks again while the handoffs that have them wait for the standby.
func (k *carrier) keepRepeating(t *actor.Task, to engine.ShardID) {
	for {
		t.Sleep(repackEvery)
		if len(k.waiting) == 0 {
			continue
		}
		k.board(t)
		if repeat := k.from.RepeatFor(to); len(repeat.Items) > 0 {
			k.send(t, repeat)
		}
	}
}

func (k *carrier) beginSeal(t *actor.Task, p *posting) {
	pending := k.from.newSeal()
	urgent := k.from.HasLostTasks(p.Handoff)
	p.sealing = t.Go(func(t *actor.Task) {
		ready := !urgent
		if urgent {
			t.Go(func(t *actor.Task) {
				k.prepareReceiver(t, p.Handoff)
				ready = true
			})
		}
		for !k.await(t, k.from, pending) {
			t.Sleep(retryAfter)
		}
		p.copied = true
		if !ready {
			t.Until(actor.Forever, func() bool { return ready })
		}
		p.sealed = true
		if t.Now()-p.began < sealPatience {
			k.from.overdueSeals = 0
		}
	})
	k.waiting = append(k.waiting, p)
}

// prepareReceiver returns once a handoff's tasks could start on arrival. The receiver may first have to wait for its own standby
// (see engine.Shard.Reserve), and a task that had been sent could then no longer get a remote lease.
func (k *carrier) prepareReceiver(t *actor.Task, handoff engine.Handoff) {
	handoff.Items = nil
	for k.callDeliver(t, handoff) != nil {
		t.Sleep(job.CheckInEvery / 4)
	}
}

// newestSealed returns an index in waiting, or -1.
func (k *carrier) newestSealed() int {
	for i, p := range slices.Backward(k.waiting) {
		if p.sealed {
			return i
		}
	}
	return -1
}

// drop ends the wait of the oldest n postings, and returns the last of them.
func (k *carrier) drop(n int) (last *posting) {
	for _, last = range k.waiting[:n] {
		last.sealing.Stop()
	}
	k.waiting = slices.Delete(k.waiting, 0, n)
	return last
}

// nextReview returns when a recall should next be considered.
func (k *carrier) nextReview(owed engine.Handoff) time.Duration {
	oldest := k.waiting[0]
	if k.reviewedAt > oldest.began {
		// Tasks become overdue at many different moments, and a review asks every cell for room.
		if at, found := k.from.NextOverdue(owed, k.reviewedAt); found {
			return min(max(at, k.reviewedAt+shareEvery), k.reviewedAt+sealPatience)
		}
		return k.reviewedAt + sealPatience
	}
	roundTrip := k.shardRoutes.RoundTrip(k.shardRoutes.home(owed.To))
	switch {
	case roundTrip <= quickAnswer && k.from.MustPreempt(owed):
		return oldest.began + engine.ShortPassPatience
	case oldest.copied: // Only the receiver's answer is missing.
		return oldest.began + max(sealPatience, roundTrip+time.Second)
	case roundTrip > farRoundTrip && k.from.HasLostTasks(owed):
		return oldest.began + engine.ShortPassPatience
	}
	return oldest.began + sealPatience
}

// considerRecall takes queued tasks back if they are better off here or on remote leases, so that a dead link cannot keep them from running.
func (k *carrier) considerRecall(t *actor.Task, owed engine.Handoff) {
	began := k.waiting[0].began
	if t.Now() < k.nextReview(owed) {
		return
	}
	k.reviewedAt = t.Now()
	k.board(t)
	var host string
	var reserved []engine.Reservation
	if t.Now()-began >= firstPostPatience<<k.from.overdueSeals {
		k.from.overdueSeals++
	} else if !k.shardRoutes.standbyIsGone(k.id, t.Now()) && !k.from.WorthRecalling(owed) {
		if host, reserved = k.findHost(t, k.shardRoutes.home(owed.To), k.from.OverdueIn(owed)); len(reserved) == 0 {
			return
		}
		// A new scheduler first waits out the permits of the last. Until then, a task is not in line and takes no offer.
		k.board(t)
		if wait := k.from.WaitForPermits(owed); wait > 0 {
			t.Sleep(wait)
		}
	}
	k.drop(len(k.waiting)) // No handoff may leave that has a recalled task.
	k.board(t)
	k.from.Recall(owed)
	k.core.OfferRemote(host, reserved)
}

func (k *carrier) send(t *actor.Task, handoff engine.Handoff) {
	// No successor may find a task marked as unsent once it has left.
	if k.from.lost || !k.from.storedThrough(t, k.from.Sending(handoff), actor.Forever) {
		t.Sleep(retryAfter)
		return
	}
	if err := k.callDeliver(t, handoff); err != nil {
		t.Sleep(job.CheckInEvery / 4)
	} else {
		k.from.Delivered(handoff)
	}
}

func (k *carrier) callDeliver(t *actor.Task, handoff engine.Handoff) error {
	handoff.Revocations = k.revocationsIn(handoff)
	receiver := k.shardRoutes.home(handoff.To)
	_, err := actor.Call[struct{}](t, actor.CellLeader(receiver), methodDeliver, handoff, k.shardRoutes.timeout(receiver))
	return err
}
