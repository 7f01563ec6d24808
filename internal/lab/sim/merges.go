package sim

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// What happens in a run with merges.
const (
	mergeOrdered      Happening = "controller ordered a merge"
	rangeSealed       Happening = "range sealed"
	rangeUnsealed     Happening = "merge called off"
	rangeMerged       Happening = "range merged"
	boundaryRemade    Happening = "range split where it had merged"
	stuckAtMerge      Happening = "merge met a disk without the right side"
	absorbedDiscarded Happening = "replica that missed a merge ordered to go"
)

// mergeTraps are added to the traps in such a run.
var mergeTraps = []Happening{rangeSealed, rangeSealed, rangeSealed, rangeMerged, rangeMerged, rangeUnsealed}

// merge takes one step toward merging a range into its left neighbor, or splits one so that there is more to merge.
func (m *meddler) merge() {
	right := pick(m.dice, m.ranges.all...)
	left := m.ranges.at(right.Bounds.Table, right.Bounds.First-1)
	switch {
	case right.ID == cell.GroupRange:
	case left == nil || !left.Precedes(right.Range):
		if len(m.ranges.all) < 8 {
			m.split(right, pick(m.dice, right.Bounds.Middle(), m.usedPosition(right), m.formerBoundary(right)))
		}
	case !left.CanAbsorb(right.Range):
		var voters []cell.NodeID
		for _, id := range left.With(cell.Voter, cell.Incoming) {
			voters = append(voters, id.Node())
		}
		m.order(right, cell.Order{Voters: voters})
	case left.leader != right.leader:
		m.order(right, cell.Order{Lead: left.leader})
	default:
		m.order(right, cell.Order{MergeInto: left.Generation})
	}
}

// formerBoundary returns where a range last ended before it grew, or its middle.
func (m *meddler) formerBoundary(h *history) keyspace.Position {
	for _, old := range slices.Backward(h.generations) {
		if h.Bounds.CanSplitAt(old.Bounds.Last + 1) {
			return old.Bounds.Last + 1
		}
	}
	return h.Bounds.Middle()
}

// followMerges takes a generation that has been seen for the first time. It ends the ranges that have been absorbed, and
// fails the run if one of them has gone on.
func (rs *ranges) followMerges(m *machine, h *history, r cell.Range) {
	wasSealed := func(old cell.Range) bool { return old.Generation+1 == r.Generation && old.SealedFor != 0 }
	switch {
	case r.SealedFor != 0:
		rs.site.note(rangeSealed, m)
	case r.Merged == r.Generation:
		rs.site.note(rangeMerged, m)
	case slices.ContainsFunc(h.generations, wasSealed):
		rs.site.note(rangeUnsealed, m)
	case r.EndSince == r.Generation && slices.ContainsFunc(rs.absorbed, func(old *history) bool { return r.Precedes(old.Range) }):
		rs.site.note(boundaryRemade, m)
	}
	if slices.Contains(rs.absorbed, h) && r.Generation == h.Generation && r.SealedFor == 0 {
		rs.site.failf("%v has %+v, which has gone on after it was absorbed", m, r)
	}
	if r.Merged == 0 {
		return
	}
	rs.all = slices.DeleteFunc(slices.Clone(rs.all), func(other *history) bool {
		if r.ShowsAbsorbed(other.Range) {
			rs.absorbed = append(rs.absorbed, other)
		} else if r.Merged == r.Generation && slices.ContainsFunc(other.generations, r.ShowsAbsorbed) {
			rs.site.failf("%+v has gone on after it was absorbed by %+v", other.Range, r)
		}
		return r.ShowsAbsorbed(other.Range)
	})
}

// findAbsorbed returns one of a node's replicas whose range has ended, or zero.
func (rs *ranges) findAbsorbed(held map[cell.RangeID]cell.ReplicaStatusReport) cell.RangeID {
	for _, h := range rs.absorbed {
		if _, holds := held[h.ID]; holds {
			return h.ID
		}
	}
	return 0
}
