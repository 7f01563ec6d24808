package controller

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// takeBackLostMoves helps a trusted replica that has missed so many moves that most of its peers have left the range.
// Those nodes refuse its copy while the map says so, and it knows of no others. So if no voter has anything later, the map
// goes back to the replica's members. See journal/1402.
func (c *Core) takeBackLostMoves(now time.Time) {
	for i := range c.m.Ranges {
		w := c.ranges.byID[c.m.Ranges[i].ID]
		if w.termEpoch <= w.newest.TrustEpoch || w.trusted != nil || c.ranges.leaderOf(now, w) != 0 {
			continue
		}
		survivor := c.latestCopy(now, &w.newest)
		if survivor == nil || cell.TrustEpochOf(survivor.Term) <= w.newest.TrustEpoch+1 {
			continue
		}
		takesCopy := func(node cell.NodeID) bool {
			member, _ := survivor.Range.ReplicaOn(node)
			return !w.newest.Dropped(member.ID) && !c.holdsPartOf(node, &survivor.Range)
		}
		if survivor.Range.HasQuorum(takesCopy) || slices.Equal(survivor.Range.Replicas, w.newest.Replicas) {
			continue
		}
		// This epoch outranks the moves. It is below the replica's own, which the map takes only once the range may serve.
		w.newest.TrustEpoch = cell.TrustEpochOf(survivor.Term) - 1
		w.newest.Generation, w.newest.Replicas = survivor.Range.Generation, survivor.Range.Replicas
	}
}

// latestCopy returns the replica of a range's voters that has applied the most, or nil unless all have said what they hold.
func (c *Core) latestCopy(now time.Time, r *cell.Range) (latest *cell.ReplicaSurvey) {
	for _, node := range nodesOf(r.Voters()) {
		if !c.isPresent(now, node) {
			return nil
		}
		replicas := c.reports[node].Survey.Replicas
		i := slices.IndexFunc(replicas, func(s cell.ReplicaSurvey) bool { return s.Range.ID == r.ID })
		if i >= 0 && (latest == nil || replicas[i].Applied > latest.Applied) {
			latest = &replicas[i]
		}
	}
	return latest
}
