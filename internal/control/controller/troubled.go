package controller

import (
	"slices"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// findTroubled picks out the ranges that may have a problem, so that a status examines only those. Each of the others
// has only voters, on live nodes. Either it has a leader, and its replicas that have been reported are up to date and have
// disk space; or the controller is new, and has heard of none of them. A new kind of problem of a range must be ruled out here too.
func (s *inspection) findTroubled() {
	states, inDoubt := s.reportStates(), map[cell.RangeID]bool{}
	for id, r := range s.reports {
		for i := range r.StatusReport.Replicas {
			if own := &r.StatusReport.Replicas[i]; own.Stranded || len(own.WaitsFor) > 0 {
				inDoubt[own.Range.ID] = true
				s.noteWait(id, own)
			}
		}
		for _, own := range r.StatusReport.FormerVoters {
			inDoubt[own.Range.ID] = true
		}
	}
	unheard := 0
	for i, w := range s.ranges.mapped {
		r := &s.View.Ranges[i]
		isPlain := w.started && w.trusted == nil && len(w.lags) == 0 && !inDoubt[r.ID] && !s.examinesAll
		skipped := isPlain && r.Leader != 0 && s.isWhole(r, states)
		if isPlain && r.Leader == 0 && s.isUnheard(r, states) {
			unheard++
			skipped = unheard > mostOfAKind // Status describes the first few.
		}
		if skipped {
			s.leastMargin = min(s.leastMargin, (len(r.Replicas)-1)/2)
		} else {
			s.troubled = append(s.troubled, r)
		}
	}
	s.skippedUnheard = max(0, unheard-mostOfAKind)
}

// A reportState is what findTroubled needs to know of a node.
type reportState uint8

const (
	nodeTroubled    reportState = iota
	nodeWell                    // It is live, stays up, and has reported disk space.
	nodeYetToReport             // It counts as live only because the controller is new.
)

// reportStates leave out the nodes that are troubled.
type reportStates map[cell.NodeID]reportState

func (s *inspection) reportStates() reportStates {
	states := make(reportStates, len(s.m.Nodes))
	for _, n := range s.m.Nodes {
		switch {
		case !s.live(n.ID) || !s.roomy(n.ID) || s.restarting(n.ID):
		case s.reports[n.ID] == nil:
			states[n.ID] = nodeYetToReport
		default:
			states[n.ID] = nodeWell
		}
	}
	return states
}

// isWhole reports whether a range's members are all voters, and one of them leads. Each must be well and have reported
// the range, or else have yet to report.
func (s *inspection) isWhole(r *placement.Range, states reportStates) (isLed bool) {
	holders := s.holders[r.ID]
	for _, member := range r.Replicas {
		node := member.ID.Node()
		holds := slices.ContainsFunc(holders, func(h holder) bool { return h.node == node && h.last == r.Bounds.Last })
		if state := states[node]; member.Role != cell.Voter || state == nodeTroubled || state == nodeWell && !holds {
			return false
		}
		isLed = isLed || node == r.Leader
	}
	return isLed
}

// isUnheard reports whether a range has several members, all of them voters that have yet to report, and no other copy.
func (s *inspection) isUnheard(r *placement.Range, states reportStates) bool {
	for _, member := range r.Replicas {
		if member.Role != cell.Voter || states[member.ID.Node()] != nodeYetToReport {
			return false
		}
	}
	return len(r.Replicas) > 1 && len(s.holders[r.ID]) == 0
}

// countSkippedUnheard adds what checkService would have found of the ranges that findTroubled left out.
func (s *inspection) countSkippedUnheard() {
	if s.skippedUnheard > 0 {
		s.problems.count[codeNoLeader] += s.skippedUnheard
		s.problems.stoppedRanges += s.skippedUnheard
		s.problems.unreported += s.skippedUnheard
	}
}

func (s *inspection) noteWait(node cell.NodeID, own *cell.ReplicaStatusReport) {
	if len(own.WaitsFor) == 0 || !s.live(node) {
		return
	}
	if s.waiting[own.Range.ID] == nil {
		s.waiting[own.Range.ID] = map[cell.NodeID][]cell.NodeID{}
	}
	s.waiting[own.Range.ID][node] = own.WaitsFor
}
