package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A new receiver adopts the workers that its head names, with all that they have received. Each first finishes the head's
// segment, and must then have come exactly as far as the head says. Any other is treated as a worker that has failed.
//
// A worker obeys only the receiver that last started or adopted it, which requests name as their owner. A receiver confirms
// its record after that, and before it has any worker store anything. So no predecessor can change a segment that its
// successor has prepared. See journal/8400.

// adoptionTimeout is about what applying the worker's rows would take instead.
const adoptionTimeout = 2 * time.Second

// An adoption is what a new receiver's head says of a worker's member.
type adoption struct {
	commitment
	Through kv.Timestamp `json:"through"`
}

// noteIdlePartitions names the partitions that hold none of the next segment.
func (r *receiver) noteIdlePartitions(next *head) {
	next.IdlePartitions = nil
	for _, m := range r.members {
		for _, p := range m.partitions {
			if !slices.Contains(next.Partitions, p.storedPartition) && release.IsActive(release.Protocol15) {
				next.IdlePartitions = append(next.IdlePartitions, p.storedPartition)
			}
		}
	}
}

// adoptWorkers returns once the partitions of the stored head have been applied, by their workers or else by this receiver.
func (r *receiver) adoptWorkers(t *actor.Task) error {
	stored := r.record.Value
	named := slices.Concat(stored.Partitions, stored.IdlePartitions)
	if len(named) > 0 && release.IsActive(release.Protocol15) {
		r.owner = r.receiverSet.config.Rand.Uint64() | 1
		actor.Each(t, stored.Members, func(t *actor.Task, member progress) { r.adoptMember(t, member, named) })
	}
	isAdopted := func(s storedPartition) bool {
		return slices.ContainsFunc(r.adopted, func(p *partition) bool { return p.storedPartition == s && !p.failed })
	}
	for _, p := range slices.DeleteFunc(named, isAdopted) {
		r.stopWorker(p) // Its pulls would move the home's cursors under those of its successor.
	}
	if len(r.adopted) > 0 {
		if err := r.record.Confirm(t); err != nil {
			return err
		}
	}
	return r.recoverPartitions(t, slices.DeleteFunc(slices.Clone(stored.Partitions), isAdopted))
}

// adoptMember adds to r.adopted all the partitions of a member, or none.
func (r *receiver) adoptMember(t *actor.Task, member progress, named []storedPartition) {
	partitions := partitionsOf(member, named)
	if !r.verified(member) || r.record.Value.Broken {
		return
	}
	terms := &adoption{commitment: *r.record.Value.commitment(member), Through: member.Through}
	actor.Each(t, partitions, func(t *actor.Task, p *partition) {
		news, err := r.call(t, p.storedPartition, workerRequest{Adopt: terms}, adoptionTimeout)
		p.failed = err != nil || r.receipts.addEncoded(news.Receipts) != nil
	})
	if slices.ContainsFunc(partitions, func(p *partition) bool { return !p.failed }) {
		r.adopted = append(r.adopted, partitions...)
	}
}

// partitionsOf returns a member's partitions in order, or nil unless they cover it. A head from before protocol 15 names only some.
func partitionsOf(member progress, named []storedPartition) (partitions []*partition) {
	next := member.Bounds.First
	for _, p := range slices.SortedFunc(slices.Values(named), func(a, b storedPartition) int { return cmp.Compare(a.Bounds.First, b.Bounds.First) }) {
		if !p.isOf(member) || p.Bounds.First != next {
			continue
		}
		partitions, next = append(partitions, p.begin(member)), p.Bounds.Last+1
		if p.Bounds.Last == member.Bounds.Last {
			return partitions
		}
	}
	return nil
}

func (p storedPartition) isOf(member progress) bool {
	return p.Epoch == member.Epoch && p.Bounds.Overlaps(member.Bounds)
}

// resumePartitions gives the members the partitions that have been adopted.
func (r *receiver) resumePartitions(t *actor.Task) {
	for _, m := range r.members {
		own := slices.DeleteFunc(slices.Clone(r.adopted), func(p *partition) bool { return !p.isOf(m.progress) })
		if len(own) > 0 {
			m.peakRate, m.peakAt = int(float64(r.applied.Received*len(own)/len(r.adopted))/flightTime.Seconds()), t.Now()
			r.delegate(t, m, own)
			r.log.Info("the receiver adopts a span's workers", "span", m.Span, "workers", len(own))
		}
	}
	r.adopted = nil
}

// adopt ends the worker if it is of no use to its new owner.
func (w *worker) adopt(t *actor.Task, a *adoption, news *workerNews) (err error) {
	w.polledAt = t.Now()
	// A head that gave up what was prepared for it has the same number, but has not come as far.
	if w.prepared.number == a.Segment && w.prepared.progress.Through == a.Through {
		err = w.commit(t, &a.commitment, news)
	}
	if err == nil && (w.member.applied.Through != a.Through || w.skipped) {
		err = adminapi.Errorf(adminapi.Refused, "not_prepared", "the worker has not come as far as segment %d, or has passed it", a.Segment)
	}
	if err != nil {
		w.task.Stop()
		return err
	}
	// What it last told the former owner may be in no head.
	w.prepared, w.toldFirstWrites, news.Receipts = preparedSegment{}, nil, w.lastReceipts
	w.landmarks.byRange.repeat(w.member.Epoch, w.member.Bounds)
	return nil
}
