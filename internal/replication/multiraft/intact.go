package multiraft

import "github.com/cellstone/cellstone/internal/model/cell"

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
