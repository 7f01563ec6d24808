package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A learner may have the latest copy of a range whose voters have lost their disks. A trust lets it stand for election,
// which needs no order. The controller names its node in status, and prefers no earlier copy to it. See journal/1961.

func isLearnerIn(r *cell.Range, node cell.NodeID) bool {
	return slices.Contains(nodesOf(r.With(cell.Learner)), node)
}

// latestLearner returns the latest copy of a range that takes itself for a learner, whether or not the range has left
// it. The result is nil if there is none, or if some voter has not said what it holds.
func (c *Core) latestLearner(now time.Time, r *cell.Range) (latest *survivingCopy) {
	if !c.votersArePresent(now, r) {
		return nil
	}
	for _, n := range c.m.Nodes {
		report := c.reports[n.ID]
		if report == nil {
			continue
		}
		for own := range copiesIn(&report.Survey) {
			if own.Range.ID != r.ID || !isLearnerIn(&own.Range, n.ID) || !c.isPresent(now, n.ID) {
				continue
			}
			if latest == nil || compareCopies(own, latest.ReplicaSurvey) > 0 {
				latest = &survivingCopy{ReplicaSurvey: own, node: n.ID, stopped: c.isFormerVoter(n.ID, r.ID)}
			}
		}
	}
	return latest
}

// hasLaterLog reports whether a copy would win an election against another, which may be nil.
func (s *survivingCopy) hasLaterLog(other *survivingCopy) bool {
	if other == nil {
		return true
	}
	return !other.hasServedSince(s) && cmp.Or(cmp.Compare(s.LoggedTerm, other.LoggedTerm), cmp.Compare(s.Logged, other.Logged)) > 0
}

// hasServedSince reports whether a voter went back to before a learner's copy, and has taken writes since. Such a voter
// refuses that copy. See journal/2400 and 2540.
func (s *survivingCopy) hasServedSince(learner *survivingCopy) bool {
	if s.Clock <= learner.Clock {
		return s.AppliedEpoch == learner.AppliedEpoch && learner.Writers.Excludes(s.Writers)
	}
	isShorter := s.Range.Generation < learner.Range.Generation || s.Applied <= learner.Applied
	return isShorter && s.AppliedEpoch >= learner.AppliedEpoch
}

// isElectableLearner reports whether a node's replica is a learner, and most of its voters have room for its copy.
func (c *Core) isElectableLearner(node cell.NodeID, r *cell.Range) bool {
	return isLearnerIn(r, node) && r.HasQuorum(func(voter cell.NodeID) bool { return !c.holdsPartOf(voter, r) })
}

// learnerToTrust returns the node of a learner that has writes which a range's voters have lost, or zero.
func (s *inspection) learnerToTrust(r *placement.Range) cell.NodeID {
	if r.Leader != 0 && !s.hasStrandedLeader(r) {
		return 0
	}
	learner := s.latestLearner(s.now, &r.Range)
	if learner == nil || learner.Stands && len(learner.WaitsFor) == 0 {
		return 0
	}
	voter := s.latestCopy(s.now, &r.Range)
	var isNeeded bool
	if r.Leader != 0 { // That leader's entries may hold no write, so the logs prove nothing.
		isNeeded = learner.Range.Generation > voter.Range.Generation && learner.AppliedEpoch >= voter.AppliedEpoch &&
			!voter.hasServedSince(learner)
	} else if learner.hasLaterLog(voter) {
		hasMajority := r.HasQuorum(func(id cell.NodeID) bool { return !s.lost(id, r.Range) })
		isNeeded = !hasMajority || voter == nil || voter.Range.Generation < r.Generation
	}
	if !isNeeded {
		return 0
	}
	return learner.node
}
