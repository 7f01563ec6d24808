package multiraft

import (
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// This file has the ways in which a node can know that a replica's disk is intact. See package rejoin.

// namesThisProcess reports whether a map shows this process as its node's latest. Whoever has that map, or a later
// one, reads nothing from the node's earlier processes.
func (h *Host) namesThisProcess(m *cell.Map) bool {
	own, ok := m.Node(h.config.Self)
	return ok && own.Boot == h.config.Boot
}

// isFirstHolder reports whether no other process of this node can have taken part in a new range, and this one has
// not either. The range was then laid out while the map named this process. See journal/5360.
func (h *Host) isFirstHolder(id cell.RangeID) bool {
	_, held := h.roster.ended[id]
	return !held && h.firstNamedIn != nil && id > h.firstNamedIn.LastRange && h.namesThisProcess(h.confirmed)
}

// Seal withdraws the node, at the end of a planned stop. Once the log is synced, it calls save with what the node's next
// process should find in Config.Seal. Processes has the latest of each peer.
func (h *Host) Seal(processes cell.Processes, save func(*rejoin.Seal)) {
	h.Withdraw()
	seal := &rejoin.Seal{Boot: h.config.Boot, Witnesses: map[cell.NodeID]cell.Boot{}, Replicas: map[cell.RangeID]rejoin.SealedReplica{}}
	for node, p := range processes {
		if node != h.config.Self && h.peers.Up(node) {
			seal.Witnesses[node] = p.Boot
		}
	}
	for _, s := range h.roster.seats {
		s.AddTo(seal)
	}
	h.disk.afterSync(func() { save(seal) })
}

// VouchForDisk takes an operator's word that this process began with the disk that the node's last one had.
// Unlike Trust it gives nothing up: each range still needs a majority.
func (h *Host) VouchForDisk() {
	h.diskVouched = true
	if !h.replaying {
		h.markIntactReplicas()
	}
}

// markIntactReplicas must wait for the replay, which brings out the ranges that are hidden in their parents' logs.
func (h *Host) markIntactReplicas() {
	for _, s := range h.roster.seats {
		if h.config.Seal != nil {
			s.Unseal(h.config.Seal)
		}
		if h.diskVouched && s.fromDisk && h.roster.whole {
			s.SetIntact()
			s.wake = 0
		}
	}
}
