package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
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

// IsSilent reports whether a node that shares a range with this one has stopped sending heartbeats.
func (h *Host) IsSilent(node cell.NodeID) bool { return slices.Contains(h.peers.Silent(), node) }
