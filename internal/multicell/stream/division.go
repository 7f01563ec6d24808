package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file decides when a span is divided among workers, and how; see partition.go.
//
// A receiver's machine sends each entry more than twice: to the standby's range, and to the replicas of its segment. So a
// stream is divided while one receiver still has twice the speed that it needs, and long before it falls behind. The stream
// goes on while the workers' nodes connect to the home. They then start from the last segment, and fetch again only what has
// come since. See journal/8400.

const (
	// A span has a partition for each defaultPartitionRanges of its home's ranges, or for each partitionRate bytes of
	// entries a second if that makes more. A stream below divideFromRate is divided only if one receiver cannot keep up.
	defaultPartitionRanges = 512
	partitionRate          = 3 << 20
	divideFromRate         = 4 * partitionRate
	maxPartitions          = 32

	// A span is not divided again until divideAfter has passed, and keeps its partitions for idleAfter once it needs none.
	divideAfter = 3 * time.Second
	idleAfter   = time.Minute
)

// notePeakRate remembers the member's rate through a stall, in which it receives nothing although the home writes on.
func (m *member) notePeakRate(now time.Duration) {
	if rate := m.writeRate(now); rate >= m.peakRate || now-m.peakAt > stuckAfter {
		m.peakRate, m.peakAt = rate, now
	}
}

// peakRate returns the sum of the members'.
func (r *receiver) peakRate() (rate int) {
	for _, m := range r.members {
		rate += m.peakRate
	}
	return rate
}

// partitionsFor returns how many partitions a member could use.
func (r *receiver) partitionsFor(m *member, now time.Duration) int {
	rate := m.peakRate
	if rate >= 2*partitionRate && r.pace.burden.saturated { // It receives only what it can store, and the home may write far more.
		rate = max(rate, divideFromRate)
	}
	if len(m.partitions) == 0 && (rate < partitionRate || max(rate, r.peakRate()) < divideFromRate) {
		rate = 0
	}
	if r.mustUnite(m, now) || !m.Standby || !m.applied.ready(r.applied.Watermark) || !r.verified(m.applied) || r.linkIsSlow(now) {
		return 0
	}
	return min(max(m.ranges()/r.receiverSet.config.PartitionRanges, rate/partitionRate), r.receiverSet.nodes(now), maxPartitions)
}

// gainsBy reports whether a member should be divided among so many workers. Its present ones would lose what they have
// received, which a few more make up for only if those cannot keep up.
func (r *receiver) gainsBy(m *member, count int, now time.Duration) bool {
	present := len(m.partitions)
	if present == 0 {
		relieves := m.ranges() >= r.receiverSet.config.PartitionRanges || r.peakRate()-m.peakRate >= partitionRate
		return count > 1 || count == 1 && relieves
	}
	behind := slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.backlog.known && now-p.backlog.at >= divideAfter })
	return count >= 2*present || count > present && behind
}

// planDivision sets a member's division, if it finds one. It does not hold up the segments.
func (r *receiver) planDivision(t *actor.Task, m *member) {
	m.dividedAt = t.Now()
	if m.planning != nil {
		m.planning.Stop()
	}
	m.planning = m.task.Go(func(t *actor.Task) {
		pieces := t.Pieces(r.cell, m.Bounds) // A busy copy splits, so there may be more than the last time.
		count := min(r.partitionsFor(m, t.Now()), len(pieces))
		if !r.gainsBy(m, count, t.Now()) || !r.hasOwnRanges(t, m) {
			return
		}
		var division []keyspace.Bounds
		for i := range count {
			bounds := pieces[i*len(pieces)/count]
			bounds.Last = pieces[(i+1)*len(pieces)/count-1].Last
			division = append(division, bounds)
		}
		actor.Each(t, division, func(t *actor.Task, bounds keyspace.Bounds) { r.connect(t, m, bounds) })
		if slots := r.applied.PartitionSlots; len(r.freeSlots(count)) < count { // The next head counts more.
			t.Until(time.Second, func() bool { return r.applied.PartitionSlots > slots })
		}
		m.division = division
	})
}

// hasOwnRanges reports whether no range of a member's copy reaches beyond it. One may for long after the span has split,
// and it would refuse a worker's shipments.
func (r *receiver) hasOwnRanges(t *actor.Task, m *member) bool {
	for _, edge := range []keyspace.Position{m.Bounds.First, m.Bounds.Last} {
		answer, ok := r.auditPiece(t, m.applied, at(m.Bounds.Table, edge))
		if !ok || answer.Bounds.First < m.Bounds.First || answer.Bounds.Last > m.Bounds.Last {
			return false
		}
	}
	return true
}

// connect has the node that would run a partition's worker connect to the home. That is worth it only for a busy span.
func (r *receiver) connect(t *actor.Task, m *member, bounds keyspace.Bounds) {
	if release.IsActive(release.Protocol15) && m.peakRate >= partitionRate {
		to := &connection{Home: r.home, Bounds: keyspace.Bounds{Table: m.Home, First: bounds.First, Last: bounds.Last}}
		r.call(t, storedPartition{Bounds: bounds}, workerRequest{Connect: to}, maxStrideTrip)
	}
}

// A connection names the ranges of a home that a node will soon pull from.
type connection struct {
	Home   string          `json:"home"`
	Bounds keyspace.Bounds `json:"bounds"`
}

// open sends each range a pull for no follower, which does nothing there. A node's first one takes about eight round trips.
func (c *connection) open(t *actor.Task) {
	opening := t.Go(func(t *actor.Task) {
		actor.Each(t, t.Pieces(c.Home, c.Bounds), func(t *actor.Task, piece keyspace.Bounds) {
			t.Exec(c.Home, eval.Control{Pull: &eval.Pull{Bounds: piece, CompareOnly: true}}.Command(piece, nil), actor.Timeout)
		})
	})
	defer opening.Stop()
	t.Until(maxStrideTrip, opening.Ended)
}

// divideMember starts the workers of a member's division. If any does not start, the member goes on as it was.
func (r *receiver) divideMember(t *actor.Task, m *member) {
	division := m.division
	m.division, m.dividedAt = nil, t.Now()
	var partitions []*partition
	for i, slot := range r.freeSlots(len(division)) {
		partitions = append(partitions, r.newPartition(m, slot, division[i]))
	}
	if len(partitions) < len(division) || !r.startWorkers(t, m, partitions, len(division)) {
		return
	}
	r.log.Info("the receiver divides a span among workers", "span", m.Span, "workers", len(division))
	r.delegate(t, m, partitions)
}

// delegate leaves a member to workers that have been started.
func (r *receiver) delegate(t *actor.Task, m *member, partitions []*partition) {
	r.stopMember(m)
	m.partitions, m.admitted, m.busyAt = partitions, t.Now(), t.Now()
	m.task = t.Go(func(t *actor.Task) { t.Sleep(actor.Forever) })
	r.startPolling(m, partitions)
}
