package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A learner from writes that an operator gave up can neither lead nor serve, so it is no reason to stop its node, whose
// other replicas may be the best copies of their ranges. The controller ignores it, and has the node discard it once the
// range has gone on without its writes. See journal/bugs/1821.

// setAsideLostLearners takes such learners out of a report, and returns the orders to discard them.
func (c *Core) setAsideLostLearners(now time.Time, r *Report) (orders []cell.Order) {
	for {
		id, certain := c.checkHistory(&r.StatusReport)
		if !certain {
			return orders
		}
		flagged := r.StatusReport.Replicas[slices.IndexFunc(r.StatusReport.Replicas, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == id })]
		successor := c.successorOf(&flagged.Range)

		// The parts that split off in the same writes go with it, or the map would take them for news.
		var lost, rest []cell.ReplicaStatusReport
		for _, s := range r.StatusReport.Replicas {
			isPart := !c.isMapped(s.Range.ID) && s.Range.Bounds.Overlaps(successor.Bounds) && s.AppliedEpoch < successor.TrustEpoch
			switch {
			case s.Range.ID != id && !isPart:
				rest = append(rest, s)
			case votesIn(&s.Range, r.Node):
				return orders // The node will be stopped.
			default:
				lost = append(lost, s)
			}
		}
		r.StatusReport.Replicas, r.buffer = rest, nil
		r.Serial = 0 // It is no longer what the node sent, so no later report may build on it.

		// A trusted replica that has this node as a voter may be unable to go on until the learner has made room.
		if votesIn(successor, r.Node) || c.hasGoneOn(now, successor, flagged.AppliedEpoch) {
			for _, s := range lost {
				orders = append(orders, cell.Order{Range: s.Range.ID, Generation: s.Range.Generation, DiscardBefore: successor.TrustEpoch})
			}
		}
	}
}

func (c *Core) isMapped(id cell.RangeID) bool {
	return c.ranges.byID[id] != nil && !c.ranges.unmapped[id]
}

// successorOf returns the generation that the cell has kept in place of one that checkHistory has found to be given up.
func (c *Core) successorOf(lost *cell.Range) *cell.Range {
	w := c.ranges.byID[lost.ID]
	if p, ok := c.m.RangeHolding(lost.Bounds.Table, lost.Bounds.First); ok && !c.isMapped(lost.ID) && p.TrustEpoch > lost.TrustEpoch {
		w = c.ranges.byID[p.ID] // See findLatePart.
	}
	return cmp.Or(w.trusted, &w.newest)
}

// hasGoneOn reports whether a live voter of a range has applied an entry from after an epoch.
func (c *Core) hasGoneOn(now time.Time, r *cell.Range, epoch cell.TrustEpoch) bool {
	isLater := func(s cell.ReplicaStatusReport) bool { return s.Range.ID == r.ID && s.AppliedEpoch > epoch }
	return slices.ContainsFunc(nodesOf(r.Voters()), func(node cell.NodeID) bool {
		report := c.reports[node]
		return report != nil && c.health.of(now, node).Live() && slices.ContainsFunc(report.StatusReport.Replicas, isLater)
	})
}
