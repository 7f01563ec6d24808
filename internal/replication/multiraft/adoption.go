package multiraft

import (
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/store"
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
	if other := h.standing[id]; h.now.Mono < other.Until && other.Node != from && other.Supersedes(learner) {
		return
	}
	h.standing[id] = learner
	s := h.roster.byID[id]
	if _, reserved := h.roster.reserved[id]; reserved || h.replaying {
		return
	}
	if s != nil {
		s.YieldTo(learner)
		s.wake = 0
	}
	if member, _ := candidacy.Range.ReplicaOn(h.config.Self); h.awaitsAdoptedCopy(id) && (s == nil || h.hasCheckpoint(s)) {
		h.notify(from, id, message.Notice{Missing: member.ID})
	}
}

// awaitsAdoptedCopy reports whether the only snapshot of a range that this node takes is that of a standing learner.
func (h *Host) awaitsAdoptedCopy(id cell.RangeID) bool {
	if s := h.roster.byID[id]; s != nil {
		return s.AwaitsAdoptedCopy()
	}
	learner := h.standing[id]
	member, _ := learner.Range.ReplicaOn(h.config.Self)
	return h.now.Mono < learner.Until && slices.Contains(learner.Range.Voters(), member.ID)
}

// isAdoptedCopy reports whether an offered snapshot is a standing learner's, and has all that the learner announces.
func (h *Host) isAdoptedCopy(from cell.NodeID, offered *store.State) bool {
	learner := h.standing[offered.Range.ID]
	return from == learner.Node && offered.Index >= learner.Applied.Index
}

// clearLog calls then once a stopped replica's log is durably empty. A crash leaves it as an old disk would be.
func (h *Host) clearLog(r *replica.Replica, then func()) {
	h.config.Shell.Background(h.config.Store.Flush, func() {
		r.ClearLog()
		h.disk.afterSync(then)
	})
}

func (h *Host) noteAdoptedCopy(r *replica.Replica, learner replica.StandingLearner) {
	if r.NoteAdoptedCopy(learner); r.Range().ID == cell.GroupRange {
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
