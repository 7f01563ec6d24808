package multiraft

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// admitToReserve decides whether a node whose disk is exhausted stores the entries in a message. If not, their leader
// sends them again.
//
// A backlog, which is entries that were committed without this node, must never make its log wait for space. The node
// could then neither vote nor answer a restarted peer, and that peer may be all that its ranges lack. See journal/bugs/2741.
func (h *Host) admitToReserve(m *pb.Message) bool {
	if !replica.Needed(m) {
		return false
	}
	weight := raftlog.Weight(m.Entries)
	if isBacklog := m.Entries[0].GetIndex() <= m.GetCommit(); isBacklog && !h.hasRoomForBacklog(weight, replica.FarBehind(m)) {
		return false
	}
	h.admitted += weight
	return true
}

func (h *Host) hasRoomForBacklog(weight int64, farBehind bool) bool {
	log := h.disk.log
	quarter := log.SegmentSize() / 4
	if h.fitness.space >= Depleted && farBehind {
		return false
	}
	if h.fitness.space == Spent && log.Room()-h.admitted-weight < quarter {
		return false // The rest of the last file is for votes and new entries.
	}
	// A write of several messages must be small. A file has room for only one entry beyond its segment, and the node must
	// learn what the last write left of the reserve before the next one fills another file.
	waiting := log.Untaken() + h.admitted
	idle := waiting == 0 && h.disk.syncing == replica.Never
	return idle || waiting+weight <= min(quarter, eval.MaxEntrySize)
}
