package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// takeBackLostMoves helps a trusted replica that has missed so many moves that most of its peers have left the range.
// Those nodes refuse its copy while the map says so, and it knows of no others. So if no node has anything later, the map
// goes back to the replica's members. See journal/bugs/1402.
func (c *Core) takeBackLostMoves(now time.Time) {
	for _, w := range c.ranges.mapped {
		if w.termEpoch <= w.newest.TrustEpoch || w.trusted != nil || c.ranges.leaderOf(now, w) != 0 {
			continue
		}
		survivor := c.latestCopy(now, &w.newest)
		if learner := c.adoptedLearner(now, w.newest.ID); learner != nil && c.votersArePresent(now, &w.newest) {
			survivor = learner
		}
		if survivor == nil || survivor.stopped || cell.TrustEpochOf(survivor.Term) <= w.newest.TrustEpoch+1 {
			continue
		}
		takesCopy := func(node cell.NodeID) bool {
			member, _ := survivor.Range.ReplicaOn(node)
			return !w.newest.Dropped(member.ID) && !c.hasLeft(node, w.newest.ID) && !c.holdsPartOf(node, &survivor.Range)
		}
		mapHasMoves := !slices.Equal(survivor.Range.Replicas, w.newest.Replicas)
		if survivor.Range.HasQuorum(takesCopy) || !mapHasMoves && !c.mapMissedMoves(&w.newest) {
			continue
		}
		if !c.knowsEveryReplica(now) || c.hasLaterGeneration(now, &w.newest) {
			continue // The map may have missed moves too, and then it does not name the voters that have them. See journal/bugs/1407.
		}
		if c.mapMissedMoves(&w.newest) && len(c.unaskedNodes(now)) > 0 {
			continue // The range may be whole on those nodes, or even serving. See journal/bugs/1412.
		}
		c.leaveOutUnmappedParts(w)
		// This epoch outranks the moves. It is below the replica's own, which the map takes only once the range may serve.
		w.newest.TrustEpoch = cell.TrustEpochOf(survivor.Term) - 1
		w.newest.Generation, w.newest.Replicas = survivor.Range.Generation, survivor.Range.Replicas
	}
}

// hasLeft reports whether a node refuses a range for the reason in cell.StatusReport.Left.
func (c *Core) hasLeft(node cell.NodeID, id cell.RangeID) bool {
	return c.reports[node] != nil && slices.Contains(c.reports[node].StatusReport.Left, id)
}

// mapMissedMoves reports whether a voter has left a range in moves that the map lacks. Any node may then have the range.
func (c *Core) mapMissedMoves(r *cell.Range) bool {
	return slices.ContainsFunc(nodesOf(r.Voters()), func(node cell.NodeID) bool { return c.hasLeft(node, r.ID) })
}

// unaskedNodes returns the storage nodes that are not reporting what their disks hold.
func (c *Core) unaskedNodes(now time.Time) (nodes []cell.NodeID) {
	for _, n := range c.m.Nodes {
		if n.Pool == cell.PoolCheckout && !c.isPresent(now, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// hasLaterGeneration reports whether a live node has a range in a generation that the map lacks.
func (c *Core) hasLaterGeneration(now time.Time, r *cell.Range) bool {
	for found := range c.reportedCopies(r.ID) {
		if !found.stopped && found.Range.Generation > r.Generation && c.health.of(now, found.node).Live() {
			return true
		}
	}
	return false
}

// leaveOutUnmappedParts shortens a range so that the map can take the parts that have split off from it. Once the range
// has a later epoch, their nodes would otherwise be stopped; see findLatePart.
func (c *Core) leaveOutUnmappedParts(w *watch) {
	for id := range c.ranges.unmapped {
		part := c.ranges.byID[id].newest.Bounds
		if part.Overlaps(w.newest.Bounds) && w.newest.Bounds.CanSplitAt(part.First) {
			w.newest.Bounds, _ = w.newest.Bounds.SplitAt(part.First)
		}
	}
}

// A survivingCopy is what one node has of a range.
type survivingCopy struct {
	*cell.ReplicaStatusReport
	node    cell.NodeID
	stopped bool // See cell.StatusReport.FormerVoters.
}

// latestCopy returns the latest replica of a range that takes itself for a voter, or nil unless all the voters have said
// what they hold. A former voter counts too, since it may have stopped later than any voter whose disk is left. See journal/bugs/1418.
func (c *Core) latestCopy(now time.Time, r *cell.Range) (latest *survivingCopy) {
	if !c.votersArePresent(now, r) {
		return nil
	}
	consider := func(found survivingCopy) {
		isLater := latest == nil || compareCopies(found.ReplicaStatusReport, latest.ReplicaStatusReport) > 0
		if isLater && votesIn(&found.Range, found.node) && c.isPresent(now, found.node) {
			latest = &found
		}
	}
	for _, node := range nodesOf(r.Voters()) {
		if own := c.reportedReplica(node, r.ID); own != nil {
			consider(survivingCopy{ReplicaStatusReport: own, node: node})
		}
	}
	for found := range c.reportedCopies(r.ID) {
		consider(found)
	}
	return latest
}

func (c *Core) votersArePresent(now time.Time, r *cell.Range) bool {
	return !slices.ContainsFunc(nodesOf(r.Voters()), func(node cell.NodeID) bool { return !c.isPresent(now, node) })
}

// compareCopies orders two replicas of one range. Trust epochs come first, because a history that was given up may be the
// longer. The logs count because a snapshot of a restarted replica lacks the last writes that the replica acknowledged.
func compareCopies(a, b *cell.ReplicaStatusReport) int {
	return cmp.Or(
		cmp.Compare(a.AppliedEpoch, b.AppliedEpoch),
		cmp.Compare(a.Range.Generation, b.Range.Generation),
		cmp.Compare(a.LoggedTerm, b.LoggedTerm),
		cmp.Compare(a.Logged, b.Logged),
		cmp.Compare(a.Applied, b.Applied),
	)
}

// formerVotersInTheWay returns the ranges that a node cannot take, because it keeps a former voter with some of their keys.
// Its own range counts only if that has split. Otherwise the copy is erased as soon as the range can move at all.
func (c *Core) formerVotersInTheWay(statusReport *cell.StatusReport) (ranges []cell.RangeID) {
	for i := range statusReport.FormerVoters {
		own := &statusReport.FormerVoters[i].Range
		for _, p := range c.m.RangesIn(own.Bounds) {
			if p.Bounds != own.Bounds {
				ranges = append(ranges, p.ID)
			}
		}
	}
	return ranges
}

// formerVoterToTrust returns the node that keeps the latest copy of a range as a former voter, or zero.
func (s *inspection) formerVoterToTrust(r *placement.Range) cell.NodeID {
	if r.Leader != 0 || r.HasQuorum(func(id cell.NodeID) bool { return !s.lost(id, r.Range) }) {
		return 0
	}
	if latest := s.latestCopy(s.now, &r.Range); latest != nil && latest.stopped {
		return latest.node
	}
	return 0
}

// hasStrandedLeader reports whether a range has lost the disks that had the map's generation, and has elected a leader
// in an earlier one without starting a trust epoch. See journal/bugs/1980.
//
// If its voters have old disks and not empty ones, the leader must have applied its whole log. After a power cut, a healthy
// leader has the move in its log for a moment before it applies it again. See journal/bugs/2040.
func (s *inspection) hasStrandedLeader(r *placement.Range) bool {
	isLost := func(node cell.NodeID) bool { return s.lost(node, r.Range) }
	own := s.reportedReplica(r.Leader, r.ID)
	if own == nil || !own.Stranded || own.Applied < own.Logged && !slices.ContainsFunc(nodesOf(r.Voters()), isLost) {
		return false
	}
	latest := s.latestCopy(s.now, &r.Range)
	return latest != nil && latest.Range.Generation < r.Generation
}
