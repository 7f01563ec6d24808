package multiraft

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
)

// Receive takes the messages of one frame.
func (h *Host) Receive(from cell.NodeID, messages []message.Message) {
	if h.finalSave != nil {
		return
	}
	h.peers.Heard(from)
	// No client is answered until the whole frame has been read, so the time may come anywhere in it.
	timeKnown := h.clock.HasHeard(from) || slices.ContainsFunc(messages, func(m message.Message) bool { return m.Clock != nil })
	for _, m := range messages {
		_, reserved := h.roster.reserved[m.Range]
		switch {
		case m.Heartbeat != nil:
			h.peers.Observe(from, *m.Heartbeat)
		case m.Clock != nil:
			h.receiveClock(from, *m.Clock)
		case m.Trusted != nil:
			h.trusts[from] = *m.Trusted
		case m.Delays != nil:
			h.detector.Receive(from, *m.Delays, h.now.Mono)
		case m.Snapshot != nil:
			h.receiveSnapshot(from, m.Snapshot)
		case m.Notice != nil && m.Notice.Candidacy != nil:
			h.noteCandidacy(from, m.Range, *m.Notice.Candidacy)
		case reserved || h.replaying:
			// This node cannot yet say what it has, and the sender will try again.
		case m.Raft != nil && !timeKnown && h.needsPeersTime(m.Range):
			// Raft recovers from this as from any lost message.
		case replica.IsFirstPreVote(m.Raft) && h.roster.byID[m.Range] == nil:
			h.earlyPreVotes = append(h.earlyPreVotes, earlyPreVote{from, m})
		case m.Raft != nil:
			h.receiveRaft(from, m.Range, m.Raft)
		default:
			h.receiveNotice(from, m.Range, m.Notice)
		}
	}
}

// An earlyPreVote is from a new range that has no replica here. It usually comes in the frame that commits the split which
// makes that replica. Answering at once would cost the new range a whole backoff without a leader.
type earlyPreVote struct {
	from cell.NodeID
	message.Message
}

// receiveEarlyPreVotes is called once the replicas have applied what is committed.
func (h *Host) receiveEarlyPreVotes() {
	for _, m := range h.earlyPreVotes {
		if _, reserved := h.roster.reserved[m.Range]; !reserved {
			h.receiveRaft(m.from, m.Range, m.Raft)
		}
	}
	h.earlyPreVotes = nil
}

// Lost says that the connection from a node has ended. It must be called
// between the last frame of one connection and the first of the next.
func (h *Host) Lost(node cell.NodeID) {
	h.peers.Lost(node)
	h.clock.Forget(node)
	h.detector.Forget(node)
	h.peerChanged(node)
	h.sender.Lost(node)
	h.receiver.Lost(node)
}

func (h *Host) receiveSnapshot(from cell.NodeID, m *snapshot.Message) {
	if m.Step.ForReceiver() {
		h.receiver.Receive(from, m)
	} else {
		h.sender.Receive(from, m)
	}
}

func (h *Host) receiveRaft(from cell.NodeID, id cell.RangeID, m *pb.Message) {
	sender, to := cell.ReplicaID(m.GetFrom()), cell.ReplicaID(m.GetTo())
	if sender.Node() != from || to.Node() != h.config.Self {
		return
	}
	s := h.roster.byID[id]
	tombstone, buried := h.roster.tombstones[id]
	switch {
	case s != nil && s.ID() == to:
		if len(m.Entries) > 0 && id != cell.GroupRange && h.fitness.space >= Exhausted && !h.admitToReserve(m) {
			return // Falling behind is better than using up the reserve.
		}
		if len(m.Entries) > 0 && id != cell.GroupRange && !h.takesEntries(s.Replica) {
			return
		}
		s.Step(m)
		s.wake = 0
	case buried && tombstone.Dropped(sender) && tombstone.Generation > to.Added():
		// A sender that knows of a later replica here is not behind. Its range has gone on after a trust. See journal/bugs/1406.
		h.notify(from, id, message.Notice{Dropped: &tombstone})
	case m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat:
		h.ledAt[id] = h.now.Mono
		h.notify(from, id, message.Notice{Missing: to})
	case m.GetType() == pb.MsgPreVote && h.roster.awaits(id, h.config.Self) == to:
		// A candidate's word alone will not do. It may be the last trace of a
		// generation long gone, which its copies would bring back to life.
		h.notify(from, id, message.Notice{Missing: to})
	case m.GetType() == pb.MsgPreVote:
		h.notify(from, id, message.Notice{Lost: to})
	}
}

func (h *Host) receiveNotice(from cell.NodeID, id cell.RangeID, n *message.Notice) {
	switch s := h.roster.byID[id]; {
	case s != nil && n.Digest != nil:
		h.checker.Hear(from, id, *n.Digest)
	case s != nil:
		s.Notice(from, n)
		s.wake = 0
	case n.Testimony != nil && n.Testimony.Range != nil && n.Testimony.Last.Index > 0: // A tombstone has no log.
		h.noteCopy(from, n.Testimony.Range, n.Testimony.Last.Term)
	case n.Question != nil && abandoned(h.known, n.Question.Bounds):
		// It has erased its votes, and would pass for a node that never had any.
	case n.Question != nil:
		testimony := rejoin.Testimony{Awaits: h.roster.awaits(id, h.config.Self)}
		h.env.Witness.Sign(&testimony, from, *n.Question)
		testimony.Mapped = mapped(h.known, id, n.Question.Bounds)
		testimony.Unconfirmed = h.unconfirmed(id)
		if tombstone, ok := h.roster.tombstones[id]; ok {
			testimony.Range = &tombstone
		}
		h.notify(from, id, message.Notice{Testimony: &testimony})
	}
}

func (h *Host) notify(to cell.NodeID, id cell.RangeID, n message.Notice) {
	h.send(to, message.Message{Range: id, Notice: &n})
}

// send drops what is meant for a silent node. It would be stale by the time
// that it was read, and whoever sent it is woken when the node is heard again.
func (h *Host) send(to cell.NodeID, m message.Message) {
	// Reads alone do not call for quick heartbeats. Agents make some every second, and a
	// client that is kept waiting raises the alarm itself: see Host.Doubt.
	kind := m.Raft.GetType()
	if (kind == pb.MsgHeartbeat || kind == pb.MsgHeartbeatResp) && h.peers.Hears(to) || h.peers.Reach(to) {
		h.outbox.add(to, m)
		h.peers.Sent(to, len(m.Raft.GetEntries()) > 0)
		size := 0
		for _, entry := range m.Raft.GetEntries() {
			size += len(entry.Data)
		}
		h.peers.SentData(to, size)
	}
}
