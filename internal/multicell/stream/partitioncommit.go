package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This file is the receiver's side of the two phases in which a segment with partitions is committed; see partition.go.

// A preparedPartition has stored its part of the next segment.
type preparedPartition struct {
	*partition
	member *member
	news   workerNews
}

// prepareAll has the workers store their part of a cut. It reports false if any has not, and nothing may then be cut.
func (r *receiver) prepareAll(t *actor.Task, next *head, c cut) (all []*preparedPartition, ok bool) {
	if r.hasFailedWorker() {
		return nil, false
	}
	for _, m := range r.members {
		for _, p := range m.partitions {
			all = append(all, &preparedPartition{partition: p, member: m})
		}
	}
	ok = true
	actor.Each(t, all, func(t *actor.Task, p *preparedPartition) {
		terms := &preparation{Segment: next.Segment, Through: max(p.member.Through, c.through), Number: next.Number}
		news, err := r.askWorker(t, p.member, p.partition, workerRequest{Prepare: terms})
		if err == nil { // A worker tells of each change only once.
			err = cmp.Or(r.landmarks.byRange.addEncoded(news.Landmarks), r.firstWrites.addEncoded(news.FirstWrites, news.ForgottenWrite))
		}
		if p.news = news; err != nil {
			r.failWorker(p.member, p.partition, err)
			ok = false
		}
	})
	if !ok {
		return nil, false
	}
	return all, true
}

// notePartitions puts in a head what its workers have stored. They share no range, so they have given out the same numbers.
func notePartitions(next *head, prepared []*preparedPartition) {
	lastNumber := next.Number
	next.Partitions = nil
	for _, p := range prepared {
		if p.news.Number > lastNumber {
			next.Number, next.Partitions = max(next.Number, p.news.Number), append(next.Partitions, p.storedPartition)
		}
	}
}

// reserveSlots counts enough for every worker to be replaced, and for any division that is due.
func (r *receiver) reserveSlots(t *actor.Task, next *head) {
	slots := 0
	for _, m := range r.members {
		slots += len(m.partitions) + max(len(m.partitions), r.partitionsFor(m, t.Now()))
	}
	next.PartitionSlots = max(next.PartitionSlots, slots)
}

// noteBoundaries is called once the members have moved on to the cut.
func (r *receiver) noteBoundaries(next *head, prepared []*preparedPartition) {
	for _, p := range prepared {
		p.member.addBoundaryEntries(p.news.BoundaryEntries...)
		next.Complete = max(r.applied.Complete, min(next.Complete, p.news.Complete))
	}
}

// commitAll returns once the partitions' entries have been applied. It applies those itself whose workers have failed.
// Meanwhile they stage the next segment, if one is given.
func (r *receiver) commitAll(t *actor.Task, prepared []*preparedPartition, staged stagedSegment) error {
	stored := r.record.Value
	var stage *preparation
	if staged.through != 0 {
		stage = &preparation{Segment: stored.Segment + 1, Through: staged.through, Number: stored.Number}
	}
	var unapplied []storedPartition
	actor.Each(t, prepared, func(t *actor.Task, p *preparedPartition) {
		m := p.member
		terms := stored.commitment(m.progress)
		terms.Stage = stage
		news, err := r.askWorker(t, m, p.partition, workerRequest{Commit: terms})
		if err == nil {
			err = r.receipts.addEncoded(news.Receipts)
		}
		if err != nil {
			if r.failWorker(m, p.partition, err); slices.Contains(stored.Partitions, p.storedPartition) {
				unapplied = append(unapplied, p.storedPartition)
			}
		}
		if m.Through > m.applied.Through {
			p.stuck = moment{}
		}
	})
	if len(unapplied) > 0 { // Its own segments may all be empty, and it would then send one part at a time.
		r.pace.burden.inherit(stored.Received, t.Now())
	}
	return r.recoverPartitions(t, unapplied)
}

func (h *head) commitment(member progress) *commitment {
	return &commitment{Segment: h.Segment, Serial: h.Serial, Watermark: h.Watermark, Complete: h.Complete, SealedIn: member.SealedIn}
}

// resignTimeout is how long a worker that no longer answers its polls has to finish applying. Most have only lost their range.
const resignTimeout = time.Second

// askWorker waits for an answer little longer than the worker answers its polls.
func (r *receiver) askWorker(t *actor.Task, m *member, p *partition, req workerRequest) (news workerNews, err error) {
	err = errNoWorker
	call := t.Go(func(t *actor.Task) { news, err = r.call(t, p.storedPartition, req, workerTimeout) })
	t.Until(actor.Forever, func() bool { return call.Ended() || p.failed })
	if req.Commit != nil {
		t.Until(resignTimeout, call.Ended)
	}
	if call.Stop(); err == nil {
		r.hearWorker(t, m, p, &news)
	}
	return news, err
}

// recoverPartitions applies what some workers have stored of the last segment.
func (r *receiver) recoverPartitions(t *actor.Task, partitions []storedPartition) error {
	inMemory := max(1, r.receiverSet.memoryPart()/(2*greatestSegmentLimit))
	for some := range slices.Chunk(partitions, min(inMemory, r.pace.burden.partsAtOnce())) {
		if err := tryEach(t, some, r.recoverPartition); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) recoverPartition(t *actor.Task, p storedPartition) error {
	rows, err := r.receiverSet.claim(t, partitionTag(r.id, p.Slot))
	if err != nil {
		return err
	}
	stored, wanted := rows.record.Value.Segment, r.record.Value.Segment
	if stored < wanted || stored > wanted+1 || rows.record.Value.Worker != p.Worker {
		// Its rows or the head have gone back, and nothing tells whether the copy has that segment.
		r.noteLoss(loss{Bounds: p.Bounds, Epoch: p.Epoch, Kind: copyHasGap})
		return nil
	}
	// If the segment has been written over, even in part, only these receipts show whether a range has lost it.
	if err := r.receipts.addEncoded(rows.record.Value.Receipts); err != nil {
		return err
	}
	if stored == wanted {
		shipments, err := rows.load(t, r.pace.burden.partsAtOnce())
		if err != nil {
			return err
		}
		r.apply(t, shipments)
	}
	return nil
}
