package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A trusted range that missed some splits holds keys which the map gives to other ranges. It serves nothing until it has
// repeated those splits, one at a time from its far end. Each part that comes off is discarded if some disk has a later
// copy of it, and otherwise takes the place of the range that was lost. See journal/bugs/1194.

// repeatSplits replaces the planner's orders for such ranges.
func (c *Core) repeatSplits(now time.Time) {
	for _, w := range c.ranges.mapped {
		if w.trusted == nil {
			continue
		}
		leader := c.ranges.leaderOf(now, w)
		c.orders[leader] = slices.DeleteFunc(c.orders[leader], func(o cell.Order) bool { return o.Range == w.trusted.ID })
		if order, ok := c.nextRepeat(now, w); ok && leader != 0 {
			c.orders[leader] = append(c.orders[leader], order)
			c.lastChange = now
		}
	}
}

// nextRepeat returns the next order for a range that missed a split, unless it has to wait.
func (c *Core) nextRepeat(now time.Time, w *watch) (cell.Order, bool) {
	trusted := w.trusted
	order := cell.Order{Range: trusted.ID, Generation: trusted.Generation}
	if !trusted.Settled() { // Only a settled range splits.
		order.Voters = nodesOf(trusted.With(cell.Voter, cell.Incoming))
		return order, true
	}
	part, ok := c.lastPartOf(trusted)
	if !ok {
		return order, false
	}
	order.Split = &cell.Split{At: part.Bounds.First, Generation: max(trusted.Generation, w.newest.Generation, part.Generation) + 1}
	if part.ID == 0 { // The cell no longer holds those keys, unless nameLostPart has yet to run.
		return order, c.m.Abandons(part.Bounds)
	}
	found, unasked := c.findLaterCopy(now, w, part)
	if !found {
		order.Split.Right = part.ID
	}
	return order, len(unasked) == 0
}

// lastPartOf returns the range to which the map gives the last keys of a trusted range. If the map has a gap there, the
// result is the range before the gap, with the gap's bounds and no ID.
func (c *Core) lastPartOf(trusted *cell.Range) (part cell.Range, ok bool) {
	var last cell.Placement
	if parts := c.m.RangesIn(trusted.Bounds); len(parts) > 0 {
		last = parts[len(parts)-1]
	}
	if last.Bounds.Last < trusted.Bounds.Last {
		part = last.Range
		part.ID = 0
		_, part.Bounds = trusted.Bounds.SplitAt(last.Bounds.Last + 1)
		return part, true
	}
	part = c.ranges.byID[last.ID].newest
	return part, part.Bounds.Last == trusted.Bounds.Last && trusted.Bounds.CanSplitAt(part.Bounds.First)
}

// findLaterCopy looks for a voter or a learner that holds the last part of a trusted range. A range between the
// two may hold it too, if that has missed only the later splits. If there is none, it returns the voters that could not be asked.
func (c *Core) findLaterCopy(now time.Time, w *watch, part cell.Range) (found bool, unasked []cell.NodeID) {
	for _, p := range c.m.RangesIn(w.trusted.Bounds) {
		if p.ID == w.trusted.ID {
			continue
		}
		source := c.ranges.byID[p.ID]
		if p.ID != part.ID && source.trusted == nil && c.leaderHasSplitOff(now, source, part) {
			continue // It will pass that split on to any replica that still holds the part.
		}
		learnerHoldsPart := func(s survivingCopy) bool {
			return isLearnerIn(&s.Range, s.node) && s.Range.Bounds.Overlaps(part.Bounds)
		}
		if c.votersArePresent(now, &source.newest) && slices.ContainsFunc(c.copiesOf(now, p.ID), learnerHoldsPart) {
			return true, nil
		}
		for _, node := range nodesOf(cmp.Or(source.trusted, &source.newest).Voters()) {
			holdsPart := func(s cell.ReplicaStatusReport) bool {
				return s.Range.ID == p.ID && s.Range.Bounds.Overlaps(part.Bounds) && votesIn(&s.Range, node)
			}
			switch present := c.isPresent(now, node); {
			case present && slices.ContainsFunc(c.reports[node].StatusReport.Replicas, holdsPart):
				return true, nil
			case !present && !w.gaveUp(node) && !slices.Contains(unasked, node):
				unasked = append(unasked, node)
			}
		}
	}
	return false, unasked
}

// leaderHasSplitOff reports whether a range has a leader that no longer holds a part. A leader from restored disks may
// still hold it. So may one that has just been trusted, which is reported before its trust is.
func (c *Core) leaderHasSplitOff(now time.Time, source *watch, part cell.Range) bool {
	leader := c.leadersCopy(now, source)
	return leader != nil && !leader.Range.Bounds.Overlaps(part.Bounds)
}

// leadersCopy returns a range's leader as it has reported itself, or nil.
func (c *Core) leadersCopy(now time.Time, w *watch) *cell.ReplicaStatusReport {
	return c.reportedReplica(c.ranges.leaderOf(now, w), w.newest.ID)
}

// gaveUp reports whether the trust gave up whatever a missing node has of a split. It was a voter both before the split
// and after it, so it is stopped if it returns with the split. Such nodes are too few to serve a part by themselves.
func (w *watch) gaveUp(node cell.NodeID) bool {
	return votesIn(w.trusted, node) && votesIn(&w.newest, node)
}

func votesIn(r *cell.Range, node cell.NodeID) bool { return slices.Contains(nodesOf(r.Voters()), node) }

// isPresent reports whether a node is reporting all that it has, and is not about to be stopped for writes that were given up.
func (c *Core) isPresent(now time.Time, node cell.NodeID) bool {
	r := c.reports[node]
	if r == nil || r.StatusReport.Replaying || !c.health.of(now, node).Live() {
		return false
	}
	if present, known := c.presence[node]; known {
		return present
	}
	givenUp, _ := c.checkHistory(&r.StatusReport)
	if c.presence != nil {
		c.presence[node] = givenUp == 0
	}
	return givenUp == 0
}

// knowsEveryReplica reports whether every live node has said what it holds.
func (c *Core) knowsEveryReplica(now time.Time) bool {
	return c.health.informed(now) && !slices.ContainsFunc(c.m.Nodes, func(n cell.Node) bool {
		r := c.reports[n.ID]
		return r != nil && r.StatusReport.Replaying && c.health.of(now, n.ID).Live()
	})
}

// noteSplitsThatTheMapMissed is for a metadata range that has gone back too. A part that is still on some node shows
// that the split was made, so it keeps its keys, provided that the trusted range has not been let serve them yet.
func (c *Core) noteSplitsThatTheMapMissed() {
	for _, id := range slices.Sorted(maps.Keys(c.ranges.unmapped)) {
		part := c.ranges.byID[id]
		at := part.newest.Bounds.First
		p, ok := c.m.RangeHolding(part.newest.Bounds.Table, at)
		if !ok || part.firstEpoch < p.TrustEpoch {
			continue
		}
		w := c.ranges.byID[p.ID]
		trusted := *cmp.Or(w.trusted, &w.newest)
		if part.firstEpoch < trusted.TrustEpoch && w.newest.Bounds.CanSplitAt(at) {
			w.trusted = &trusted
			w.newest, _ = w.newest.SplitBy(cell.Split{At: at, Generation: p.Generation + 1})
			w.newest.TrustEpoch = p.TrustEpoch
		}
	}
}

// findLatePart returns a range that split off in writes which were given up, and has been reported only after the map
// gave its keys to the trusted range. The result is zero if the status report has none.
func (c *Core) findLatePart(statusReport *cell.StatusReport) cell.RangeID {
	for i := range statusReport.Replicas {
		r := &statusReport.Replicas[i].Range
		if r.Generation < 2 || c.isMapped(r.ID) {
			continue
		}
		p, ok := c.m.RangeHolding(r.Bounds.Table, r.Bounds.First)
		if !ok || r.TrustEpoch >= p.TrustEpoch || !c.ranges.byID[p.ID].newest.Bounds.Overlaps(r.Bounds) {
			continue
		}
		// A node that also has the other side of the split is judged by that, since it may have been trusted later.
		if !slices.ContainsFunc(statusReport.Replicas, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == p.ID }) {
			return r.ID
		}
	}
	return 0
}

// checkHistory is watches.checkHistory, and covers the ranges that the map lacks too.
func (c *Core) checkHistory(statusReport *cell.StatusReport) (id cell.RangeID, certain bool) {
	if !c.ranges.sawTrust {
		return 0, false
	}
	if id := c.findLatePart(statusReport); id != 0 {
		return id, true
	}
	return c.ranges.checkHistory(statusReport, c.reports)
}

// nameLostPart returns a delta that gives a range to the last keys of a trusted range, if the map has none there. That
// happens if a part was lost before any node had reported it. It began on the nodes of the range that it split from.
func (c *Core) nameLostPart(now time.Time) *cell.Delta {
	for i := range c.m.Ranges {
		p := &c.m.Ranges[i]
		if p.Trusted == nil {
			continue
		}
		part, ok := c.lastPartOf(p.Trusted)
		if !ok || part.ID != 0 || c.m.Abandons(part.Bounds) || !c.knowsEveryReplica(now) {
			continue
		}
		d := c.m.Next()
		d.Rows.Ledger.LastRange = c.lastRangeID() + 1
		part.ID = d.Rows.Ledger.LastRange
		d.PutRange(cell.Placement{Range: part, Started: true})
		return d
	}
	return nil
}

// checkMissedSplit reports a trusted range that has yet to repeat a split, and says what it waits for.
func (s *inspection) checkMissedSplit(r *placement.Range) {
	w := s.ranges.byID[r.ID]
	if blockers := s.names(s.blockedByParts(r)); len(blockers) > 0 {
		s.problems.add(codeMissedSplit, r.ID, blockers,
			"range %d was trusted as it was before a split, and %s cannot take a copy beside the part that split off; "+
				"run `cellstone node drain %s` until range %[1]d has a leader", r.ID, strings.Join(blockers, " and "), blockers[0])
	}
	if w.trusted == nil {
		s.checkRestoredBeforeSplit(r)
		return
	}
	var unasked []string
	if part, ok := s.lastPartOf(w.trusted); ok {
		_, nodes := s.findLaterCopy(s.now, w, part)
		unasked = s.names(nodes)
	}
	if len(unasked) == 0 {
		s.problems.add(codeMissedSplit, r.ID, nil, "range %d was trusted as it was before a split, and serves once it has repeated that", r.ID)
		return
	}
	s.problems.add(codeMissedSplit, r.ID, unasked,
		"range %d was trusted as it was before a split, and waits for %s, which may have the part that split off; "+
			"start what is missing, with an empty disk if its own is gone", r.ID, strings.Join(unasked, " and "))
}

// checkRestoredBeforeSplit reports a range that has elected a leader with no trust, although all its voters lack a split.
func (s *inspection) checkRestoredBeforeSplit(r *placement.Range) {
	voters := nodesOf(r.Voters())
	mayHaveSplit := func(node cell.NodeID) bool {
		own := s.reportedReplica(node, r.ID)
		return own == nil || own.Range.Bounds.Last <= r.Bounds.Last
	}
	if r.Leader != 0 && !slices.ContainsFunc(voters, mayHaveSplit) {
		s.problems.add(codeMissedSplit, r.ID, s.names(voters),
			"range %d does not serve, because the disks of %s are from before a split; put later disks back, or accept the loss: "+
				"stop them all, start all but one, and run `cellstone node trust` on those", r.ID, strings.Join(s.names(voters), ", "))
	}
}

// blockedByParts returns the voters that a trusted replica needs for its first majority, and that cannot take its copy
// because they hold a part which split off from it.
func (s *inspection) blockedByParts(r *placement.Range) (blocked []cell.NodeID) {
	if r.Leader != 0 {
		return nil
	}
	for _, holder := range nodesOf(r.Voters()) {
		own := s.reportedReplica(holder, r.ID)
		if own == nil || own.Range.Bounds.Last <= r.Bounds.Last || cell.TrustEpochOf(own.Term) <= r.TrustEpoch {
			continue
		}
		isFree := func(node cell.NodeID) bool { return !s.holdsPartOf(node, &own.Range) }
		if !own.Range.HasQuorum(isFree) {
			return s.drainableFirst(slices.DeleteFunc(nodesOf(own.Range.Voters()), isFree), &own.Range)
		}
	}
	return nil
}

// drainableFirst puts those nodes first that a drain can free for a trusted range. A part with no leader cannot move,
// and may itself be waiting for a node to be freed. See journal/bugs/1701.
func (s *inspection) drainableFirst(nodes []cell.NodeID, trusted *cell.Range) []cell.NodeID {
	isStuck := func(other cell.ReplicaStatusReport) bool {
		w := s.ranges.byID[other.Range.ID]
		return other.Range.Bounds.Overlaps(trusted.Bounds) && (w == nil || s.ranges.leaderOf(s.now, w) == 0)
	}
	var drainable, stuck []cell.NodeID
	for _, node := range nodes {
		if slices.ContainsFunc(s.reports[node].StatusReport.Replicas, isStuck) {
			stuck = append(stuck, node)
		} else {
			drainable = append(drainable, node)
		}
	}
	return append(drainable, stuck...)
}

// partsInTheWay returns the ranges that each node must not be given, because a trusted replica is from before they split off.
//
// A move to that replica's node would never end, and would hold up the drain that the replica may need. See journal/bugs/1405.
// A move to one of its voters would keep that voter from taking its copy, and so from electing it. See journal/bugs/5088.
func (c *Core) partsInTheWay(now time.Time) map[cell.NodeID][]cell.RangeID {
	parts := map[cell.NodeID][]cell.RangeID{}
	for _, n := range c.m.Nodes {
		report := c.reports[n.ID]
		if report == nil || !c.health.of(now, n.ID).Live() {
			continue
		}
		for i := range report.StatusReport.Replicas {
			own := &report.StatusReport.Replicas[i]
			for _, part := range c.partsMissedBy(own) {
				parts[n.ID] = append(parts[n.ID], part.ID)
				for _, voter := range nodesOf(own.Range.Voters()) {
					if _, hasPart := part.ReplicaOn(voter); !hasPart && own.Leader == 0 {
						parts[voter] = append(parts[voter], part.ID)
					}
				}
			}
		}
	}
	return parts
}

// partsMissedBy returns the ranges in the map that have split off from a replica's keys, if that replica has been trusted.
func (c *Core) partsMissedBy(own *cell.ReplicaStatusReport) (parts []cell.Range) {
	if cell.TrustEpochOf(own.Term) == 0 {
		return nil
	}
	if p, ok := c.m.RangeAt(own.Range.Bounds); !ok || p.Bounds.Last >= own.Range.Bounds.Last {
		return nil
	}
	for _, p := range c.m.RangesIn(own.Range.Bounds) {
		if p.ID != own.Range.ID {
			parts = append(parts, p.Range)
		}
	}
	return parts
}

// holdsPartOf reports whether a node last reported another range within the bounds of one that missed a split.
func (c *Core) holdsPartOf(node cell.NodeID, r *cell.Range) bool {
	return c.reports[node] != nil && slices.ContainsFunc(c.reports[node].StatusReport.Replicas, func(other cell.ReplicaStatusReport) bool {
		return other.Range.ID != r.ID && other.Range.Bounds.Overlaps(r.Bounds)
	})
}
