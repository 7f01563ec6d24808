package controller

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// holders indexes the nodes' latest reports by range, so that a question about one range does not read them all. Each
// list is in order of node, and a node's replica comes before its former voter.
type holders map[cell.RangeID][]holder

// A holder says where in a node's report a copy of a range is.
type holder struct {
	node  cell.NodeID
	index int32             // In the order of copiesIn.
	last  keyspace.Position // The end of the copy's bounds.
}

// replace follows a change of one node's report. Either report may be nil.
func (hs holders) replace(node cell.NodeID, was, is *Report) {
	before, after := &cmp.Or(was, new(Report)).StatusReport, &cmp.Or(is, new(Report)).StatusReport
	if sameRanges(before.Replicas, after.Replicas) && sameRanges(before.FormerVoters, after.FormerVoters) {
		return
	}
	for own := range copiesIn(before) {
		id := own.Range.ID
		if hs[id] = slices.DeleteFunc(hs[id], func(h holder) bool { return h.node == node }); len(hs[id]) == 0 {
			delete(hs, id)
		}
	}
	index := int32(0)
	for own := range copiesIn(after) {
		list := append(hs[own.Range.ID], holder{node: node, index: index, last: own.Range.Bounds.Last})
		slices.SortStableFunc(list, func(a, b holder) int { return cmp.Compare(a.node, b.node) })
		hs[own.Range.ID] = list
		index++
	}
}

func sameRanges(a, b []cell.ReplicaStatusReport) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if a[i].Range.ID != b[i].Range.ID || a[i].Range.Bounds != b[i].Range.Bounds {
			return false
		}
	}
	return true
}

// reportedCopies yields what the nodes last reported of a range, whether or not they are live, in order of node.
func (c *Core) reportedCopies(id cell.RangeID) iter.Seq[survivingCopy] {
	return func(yield func(survivingCopy) bool) {
		for _, h := range c.holders[id] {
			statusReport := &c.reports[h.node].StatusReport
			found := survivingCopy{node: h.node, stopped: int(h.index) >= len(statusReport.Replicas)}
			if found.stopped {
				found.ReplicaStatusReport = &statusReport.FormerVoters[int(h.index)-len(statusReport.Replicas)]
			} else {
				found.ReplicaStatusReport = &statusReport.Replicas[h.index]
			}
			if !yield(found) {
				return
			}
		}
	}
}

// reportedReplica returns a node's replica of a range, as it last reported that, or nil. A former voter is not a replica.
func (c *Core) reportedReplica(node cell.NodeID, id cell.RangeID) *cell.ReplicaStatusReport {
	for found := range c.reportedCopies(id) {
		if found.node == node && !found.stopped {
			return found.ReplicaStatusReport
		}
	}
	return nil
}
