package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A learner may have writes that a range's voters have lost, and the voters may have writes that it lacks. Status lists
// the copies and recommends none. An adoption needs no order from the controller. See journal/3020.

func isLearnerIn(r *cell.Range, node cell.NodeID) bool {
	return slices.Contains(nodesOf(r.With(cell.Learner)), node)
}

// copiesOf returns what the nodes that are present have of a range, in the order of the map's nodes.
func (c *Core) copiesOf(now time.Time, id cell.RangeID) (copies []survivingCopy) {
	for found := range c.reportedCopies(id) {
		if c.isPresent(now, found.node) {
			found.stopped = c.isFormerVoter(found.node, id)
			copies = append(copies, found)
		}
	}
	return copies
}

// adoptedLearner returns the copy that an operator has adopted, while that is on offer, or nil. Of two, it returns
// the one to which the voters yield.
func (c *Core) adoptedLearner(now time.Time, id cell.RangeID) *survivingCopy {
	standing := slices.DeleteFunc(c.copiesOf(now, id), func(s survivingCopy) bool { return s.Adopted == 0 })
	if len(standing) == 0 {
		return nil
	}
	return new(slices.MaxFunc(standing, func(a, b survivingCopy) int {
		return cmp.Or(cmp.Compare(a.Adopted, b.Adopted), cmp.Compare(a.Applied, b.Applied), cmp.Compare(a.node, b.node))
	}))
}

func compareLogs(a, b *cell.ReplicaStatusReport) int {
	return cmp.Or(cmp.Compare(a.LoggedTerm, b.LoggedTerm), cmp.Compare(a.Logged, b.Logged))
}

// isElectableLearner reports whether a node's replica is a learner, and most of its voters have room for its copy.
func (c *Core) isElectableLearner(node cell.NodeID, r *cell.Range) bool {
	return isLearnerIn(r, node) && r.HasQuorum(func(voter cell.NodeID) bool { return !c.holdsPartOf(voter, r) })
}

// isAdoptable reports whether `node trust --adopt` would act on a node's replica.
func isAdoptable(own *cell.ReplicaStatusReport, node cell.NodeID) bool {
	return own.Leader == 0 && isLearnerIn(&own.Range, node) && !own.Range.Joint()
}

// checkRivals reports a range that has lost writes from its voters' disks while a learner has a copy.
func (s *inspection) checkRivals(r *placement.Range) (found bool) {
	if r.Leader != 0 && !s.hasStrandedLeader(r) || !s.votersArePresent(s.now, &r.Range) {
		return false
	}
	if adopted := s.adoptedLearner(s.now, r.ID); adopted != nil {
		s.problems.add(codeNoLeader, r.ID, []string{s.name(adopted.node)},
			"range %d is taking the copy that was adopted on %s; keep that node running", r.ID, s.name(adopted.node))
		return true
	}
	copies := s.copiesOf(s.now, r.ID)
	learners := slices.DeleteFunc(slices.Clone(copies), func(c survivingCopy) bool { return !isAdoptable(c.ReplicaStatusReport, c.node) })
	voter := s.latestCopy(s.now, &r.Range)
	if len(learners) == 0 || !s.votersLostWrites(r, voter, learners) {
		return false
	}

	var rivals []adminapi.RivalCopy
	var choices, voters, votersCommands []string
	for _, c := range copies {
		switch {
		case isAdoptable(c.ReplicaStatusReport, c.node):
			rival := s.describeRival(c, []cell.NodeID{c.node}, fmt.Sprintf(" --adopt --range %d", r.ID))
			rivals = append(rivals, rival)
			choices = append(choices, fmt.Sprintf("For the learner %s, run `%s`.", rivalFacts(rival), rival.Commands[0]))
		case votesIn(&c.Range, c.node):
			rival := s.describeRival(c, s.nodesToTrustFor(r, voter), "")
			rivals, voters, votersCommands = append(rivals, rival), append(voters, rivalFacts(rival)), rival.Commands
		}
	}
	if len(voters) > 0 {
		choices = append(choices, fmt.Sprintf("For the longest log of the voters %s, run `%s`.",
			strings.Join(voters, " and "), strings.Join(votersCommands, "` and `")))
	}
	s.problems.add(codeNoQuorum, r.ID, nil, "range %d has lost writes from its voters' disks, and any copy that is left may lack writes; "+
		"put a disk back, or choose a copy before you trust any other node. %s The others are kept for `cellstone node salvage`",
		r.ID, strings.Join(choices, " "))
	if s.problems.count[codeNoQuorum] <= mostOfAKind {
		problem := &s.problems.found[len(s.problems.found)-1]
		problem.DisksLost, problem.Copies = true, rivals
	}
	return true
}

// votersLostWrites reports whether a range that has no leader, or a stranded one, needs an operator. Voter is the
// latest of the voters' copies, or nil.
func (s *inspection) votersLostWrites(r *placement.Range, voter *survivingCopy, learners []survivingCopy) bool {
	if r.Leader != 0 || voter == nil || !r.HasQuorum(func(id cell.NodeID) bool { return !s.lost(id, r.Range) }) {
		return true
	}
	// After a power cut, healthy voters have a move in their logs for a moment before they apply it again.
	hasLongerLog := func(learner survivingCopy) bool {
		return compareLogs(learner.ReplicaStatusReport, voter.ReplicaStatusReport) > 0
	}
	return voter.Range.Generation < r.Generation && slices.ContainsFunc(learners, hasLongerLog)
}

func (s *inspection) lostVoters(r *placement.Range) []cell.NodeID {
	return slices.DeleteFunc(nodesOf(r.Voters()), func(id cell.NodeID) bool { return !s.lost(id, r.Range) })
}

// nodesToTrustFor returns the nodes whose trust lets a range go on from the latest of its voters' copies.
func (s *inspection) nodesToTrustFor(r *placement.Range, voter *survivingCopy) []cell.NodeID {
	switch lost := s.lostVoters(r); {
	case r.Leader != 0:
		return []cell.NodeID{r.Leader}
	case len(lost) == 0:
		return []cell.NodeID{voter.node}
	default:
		return []cell.NodeID{voter.node, lost[0]}
	}
}

func (s *inspection) describeRival(c survivingCopy, trust []cell.NodeID, flags string) adminapi.RivalCopy {
	rival := adminapi.RivalCopy{
		Node: s.name(c.node), Learner: isLearnerIn(&c.Range, c.node), Left: c.stopped, Generation: uint64(c.Range.Generation),
		Term: c.LoggedTerm, Index: c.Logged, Applied: c.Applied, LastWrite: timeOfClock(c.Clock), Trust: s.names(trust),
	}
	for _, name := range rival.Trust {
		rival.Commands = append(rival.Commands, "cellstone node trust "+name+flags)
	}
	return rival
}

// timeOfClock returns the zero time for the clock of a range that has never written.
func timeOfClock(clock int64) time.Time {
	if clock == 0 {
		return time.Time{}
	}
	return time.UnixMicro(clock).UTC()
}

func rivalFacts(c adminapi.RivalCopy) string {
	written := "no write applied"
	if !c.LastWrite.IsZero() {
		written = "last write " + c.LastWrite.Format("2006-01-02T15:04:05.000Z")
	}
	return fmt.Sprintf("%s (generation %d, log to entry %d of term %d, %s)", c.Node, c.Generation, c.Index, c.Term, written)
}
