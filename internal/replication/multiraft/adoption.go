package multiraft

import (
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// This file is the node's part in `node trust --adopt`. See replica/adoption.go.

// Adopt has a learner with no leader offer its copy in place of the voters' copies, on an operator's word. The range
// may have left that learner.
func (h *Host) Adopt(id cell.RangeID) {
	if s := h.roster.byID[id]; s != nil && !h.replaying {
		s.Adopt()
		s.wake = 0
	} else if old := h.roster.former[id]; old != nil && old.IsLearner() {
		h.reinstate(old, (*replica.Replica).Adopt)
	}
}

// noteCandidacy takes the announcement of an adopted learner, and asks for its snapshot if this node should take that.
// The node keeps the announcement, because a replica that is yet to be installed must yield from its first moment.
func (h *Host) noteCandidacy(from cell.NodeID, id cell.RangeID, candidacy message.Candidacy) {
	learner := replica.NewStandingLearner(h.env, from, candidacy)
	switch other := h.standing[id]; {
	case h.now.Mono >= other.Until:
	case other.Node == from:
		learner.Until = max(learner.Until, other.Until)
	case other.Supersedes(learner):
		return
	}
	h.setStanding(id, learner)
	s := h.roster.byID[id]
	if _, reserved := h.roster.reserved[id]; reserved || h.replaying {
		return
	}
	if member, _ := candidacy.Range.ReplicaOn(h.config.Self); h.awaitsAdoptedCopy(id) && (s == nil || h.mayErase(s, noSuccessor)) {
		h.notify(from, id, message.Notice{Missing: member.ID})
	}
}

// awaitsAdoptedCopy reports whether the only snapshot of a range that this node takes is that of a standing learner.
func (h *Host) awaitsAdoptedCopy(id cell.RangeID) bool {
	if s := h.roster.byID[id]; s != nil {
		return s.Yields()
	}
	learner := h.standing[id]
	member, _ := learner.Range.ReplicaOn(h.config.Self)
	return h.now.Mono < learner.Until && slices.Contains(learner.Range.Voters(), member.ID)
}

// takesAdoptedCopy reports whether a snapshot is a standing learner's copy, or one that has gone on from it. The node then
// yields for as long as the transfer may stall, because the announcements end once the other voters have a leader.
func (h *Host) takesAdoptedCopy(id cell.RangeID, last raftlog.Position) bool {
	learner := h.standing[id]
	if last.Compare(learner.Last) < 0 || last.Term == learner.Last.Term && last != learner.Last {
		return false
	}
	learner.Until = h.now.Mono + snapshot.StallLimit
	h.setStanding(id, learner)
	return true
}

func (h *Host) setStanding(id cell.RangeID, learner replica.StandingLearner) {
	h.standing[id] = learner
	if s := h.roster.byID[id]; s != nil && !h.replaying {
		s.YieldTo(learner)
		s.wake = 0
	}
}

// trustAdoptedCopy is for a replica that has just been made from a standing learner's snapshot.
func (h *Host) trustAdoptedCopy(r *replica.Replica) {
	if r.SkipLostTerms(); r.Range().ID == cell.GroupRange {
		h.announceTrust()
	}
}

// reviewAdoptions is a chore.
func (h *Host) reviewAdoptions() {
	maps.DeleteFunc(h.standing, func(_ cell.RangeID, learner replica.StandingLearner) bool { return h.now.Mono >= learner.Until })
	for _, s := range h.roster.seats {
		if s.Stands() && h.sender.IsSending(s.Range().ID) {
			s.ProlongAdoption()
		}
	}
}
