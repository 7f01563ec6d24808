package multiraft

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// FollowCellTime takes an agreed cell time that the cell controller read between sent and arrived, which are on this
// node's monotonic clock.
func (h *Host) FollowCellTime(cellTime kv.Timestamp, sent, arrived time.Duration) {
	h.updateClock(func() { h.clock.Follow(cellTime, sent, arrived, h.reading) })
}

// JudgeTime takes the times of other cells. See celltime.Clock.Judge.
func (h *Host) JudgeTime(round celltime.Round) {
	h.updateClock(func() { h.clock.Judge(round) })
}

// AcceptTime takes an operator's word that the cell's clocks are right. See celltime.Clock.Accept.
func (h *Host) AcceptTime() (taken bool) {
	h.updateClock(func() { taken = h.clock.Accept() })
	return taken
}

// noteStoredTimes leaves out the metadata range, whose founder had only its own clock.
func (h *Host) noteStoredTimes(states []store.State) {
	for _, state := range states {
		if state.Range.ID != cell.GroupRange {
			h.clock.NoteStored(state.Meta.Time, h.reading)
		}
	}
}

// setTime is the only place where the wall clock enters the host. Replicas see the cell time in its place.
func (n *nodeState) setTime(reading celltime.Reading) {
	n.reading = reading
	n.now = eval.Time{Wall: n.clock.Now(reading), Mono: reading.Mono, Doubt: n.clock.Doubt(), Unconfirmed: n.clock.IsUnconfirmed()}
	if missed := n.clock.Missed(); missed > n.missed {
		n.freezes = n.freezes.With(reading.Mono, missed-n.missed)
		n.missed = missed
	}
	skipped := n.clock.Skipped(reading)
	if skipped != n.skipped {
		n.leases = n.leases.EndingSooner(skipped - n.skipped)
		n.skipped = skipped
	}
}

// updateClock runs a change to the cell time, and wakes the leaders if they were waiting for the node to have one.
func (h *Host) updateClock(change func()) {
	wasKnown := h.clock.Known()
	change()
	h.setTime(h.reading)
	if !wasKnown && h.clock.Known() {
		h.each(func(*replica.Replica) {})
	}
}

func (n *nodeState) sendHeartbeat(to cell.NodeID, heartbeat liveness.Heartbeat) {
	n.outbox.add(to, message.Message{Clock: new(n.clock.Heartbeat(to, n.reading))})
	n.outbox.add(to, message.Message{Delays: new(n.detector.Heartbeat(to, n.now.Mono))})
	n.outbox.heartbeat(to, heartbeat)
}

func (h *Host) receiveClock(from cell.NodeID, m celltime.Message) {
	// The message may have arrived after this turn began, so the turn's own time could make the sender look ahead.
	arrived := services{h}.Stopwatch()
	h.updateClock(func() { h.clock.Receive(from, m, arrived, h.reading) })
	if m.Urgent {
		h.outbox.add(from, message.Message{Clock: new(h.clock.Reply(from, h.reading))})
	}
}

// needsPeersTime reports whether a range must ignore a peer's Raft messages until that peer has sent its time.
//
// A machine that was frozen with all its clocks learns that only from a heartbeat. Until then it believes in its leases,
// its permits and its lags, and would act on them as soon as a Raft message allowed that. Any leader may hold permits,
// or run an actor that states a lag. A connection that outlasts the
// freeze delivers the heartbeats first. A new connection need not, since its first frames may have been lost.
// See journal/bugs/901-the-time-comes-before-a-commit.md.
func (h *Host) needsPeersTime(id cell.RangeID) bool {
	s := h.roster.byID[id]
	if s == nil {
		return false
	}
	_, leased := s.Leased()
	return leased || s.Leads() || s.Range().Bounds.Table == fleet.StreamTable
}

// clockOffset returns how far the wall clock is ahead of the cell time, or zero if the two agree. It is rounded,
// because a node whose status report never repeats must send all of it every time.
func (n *nodeState) clockOffset() time.Duration {
	offset := n.reading.Wall.Sub(n.now.Wall)
	if offset.Abs() <= celltime.Tolerance {
		return 0
	}
	return offset.Round(10 * time.Millisecond)
}
