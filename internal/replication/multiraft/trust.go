package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// noteTrust tells every peer that an operator has told this node to trust its disk, so the cell may have lost writes.
// The news leads each frame from now on, so no peer can count a vote or an acknowledgment from here without it.
func (h *Host) noteTrust() {
	if s := h.roster.byID[cell.GroupRange]; s != nil && s.Sound() {
		return // The metadata range was waiting for nothing here.
	}
	mark := h.config.Rand.Uint64() | 1
	h.trusts[h.config.Self] = mark
	h.outbox.announceTrust(mark)
}

// TrustOf returns a random number for the last time that a node was told to trust its replica of the metadata range,
// or zero if this process knows of no such time.
func (h *Host) TrustOf(node cell.NodeID) uint64 { return h.trusts[node] }

// servedElsewhere reports whether a trusted replica holds a position only because it missed a split, while the part that
// split off has moved to nodes that can serve it, or has gone on after a trust of its own. The replica must not serve
// that part's keys a second time. The nodes that the map names for the replica's own range do not count, because they
// are stopped if they return with the split. See journal/1193 and journal/1271.
func (h *Host) servedElsewhere(s *seat, at keyspace.Position) bool {
	if _, term := s.Leader(); cell.TrustEpochOf(term) == 0 {
		return false
	}
	own := s.Range()
	left := mapped(h.known, own.ID, own.Bounds)
	if left == nil || at <= left.Bounds.Last {
		return false
	}
	isOutsider := func(node cell.NodeID) bool {
		_, trusted := own.ReplicaOn(node)
		_, givenUp := left.ReplicaOn(node)
		return !trusted && !givenUp
	}
	return slices.ContainsFunc(h.known.Ranges, func(right cell.Placement) bool {
		return right.Bounds.Contains(own.Bounds.Table, at) && (right.HasQuorum(isOutsider) || right.TrustEpoch > left.TrustEpoch)
	})
}

// IsSilent reports whether a node that shares a range with this one has stopped sending heartbeats.
func (h *Host) IsSilent(node cell.NodeID) bool { return slices.Contains(h.peers.Silent(), node) }
