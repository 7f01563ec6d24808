package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// If the metadata range is trusted or restored, the map may lose a table whose ranges live on. A replica of such a table is
// an orphan. It stops, because a new table may take the name, and it gets a checkpoint, which status reports.
//
// Its data and its log stay, since the metadata range's later disks may yet be put back. It is erased only once an operator
// has forgotten its checkpoint, or the map has given its keys or its ID to another range. Nothing of this is on disk, so after a
// restart it waits for a confirmed map like any replica, and is then found again. See journal/bugs/5085.

// noteTables remembers the rows under which the replicas here were made. A map that is not confirmed replaces none.
func (h *Host) noteTables(m *cell.Map) {
	for _, t := range m.Tables {
		if _, noted := h.tables[t.ID]; !noted || m == h.confirmed {
			h.tables[t.ID] = t
		}
	}
}

// isOrphaned reports whether a range has no place in the confirmed map, nor in any later one that the node has heard of.
// The node takes no snapshot of such a range, so a replica does not come before the news of its table.
func (h *Host) isOrphaned(r cell.Range) bool {
	was := h.tables[r.Bounds.Table]
	return h.confirmed != nil && r.ID != cell.GroupRange && hasLost(h.confirmed, was, r) && hasLost(h.known, was, r)
}

// hasLost reports whether a map lacks a range's table, or has made a fleet's copy anew without that range. Was is the
// table's earlier row, or zero.
func hasLost(m *cell.Map, was cell.Table, r cell.Range) bool {
	table, exists := m.TableByID(r.Bounds.Table)
	if !exists || !table.Copy {
		return !exists
	}
	holder, held := m.RangeHolding(table.ID, r.Bounds.First)
	if !held || holder.ID == r.ID {
		return false
	}
	mayHaveSplitOff := r.Generation > 1 && r.Bounds.First > holder.Bounds.First
	return !mayHaveSplitOff || was.ID == table.ID && was.FirstRange != table.FirstRange
}

// reviewOrphans follows each confirmed map, and is also a chore.
func (h *Host) reviewOrphans() {
	if h.confirmed == nil || h.replaying {
		return
	}
	for _, s := range h.seatsWithData() {
		if h.isOrphaned(s.Range()) {
			h.orphan(s)
		}
	}
	h.noteTables(h.confirmed)
	for _, s := range slices.Clone(h.roster.orphans) {
		own := s.Range()
		if !hasLost(h.confirmed, s.lostTable, own) {
			h.removeOrphan(s)
			h.disk.afterApplied(func() { h.start(s.State(), nil) })
		} else if h.mayErase(s, noSuccessor) && isInTheWay(h.confirmed, own) {
			h.eraseOrphan(s)
		}
	}
}

func isInTheWay(m *cell.Map, orphan cell.Range) bool {
	return slices.ContainsFunc(m.Ranges, func(p cell.Placement) bool { return p.ID == orphan.ID || p.Bounds.Overlaps(orphan.Bounds) })
}

// orphan stops a replica or a former voter. Its range stays reserved, so the node says nothing of it to any peer.
func (h *Host) orphan(s *seat) {
	own := s.Range()
	h.config.Logger.Warn("the cell's map has lost this replica's table, so it stops, and is kept for `node salvage`", "range", own.ID)
	if h.roster.holds(s.Replica) {
		h.stop(s.Replica)
	}
	s.lostTable = h.tables[own.Bounds.Table]
	delete(h.roster.former, own.ID)
	delete(h.roster.tombstones, own.ID)
	h.roster.reserved[own.ID] = own.Bounds
	h.roster.orphans = append(h.roster.orphans, s)
}

func (h *Host) removeOrphan(s *seat) {
	h.roster.orphans = slices.DeleteFunc(h.roster.orphans, func(other *seat) bool { return other == s })
	h.changed = true
}

// releaseOrphan erases the orphan whose checkpoint an operator is forgetting, if there is one.
func (h *Host) releaseOrphan(checkpointID string) {
	i := slices.IndexFunc(h.roster.orphans, func(s *seat) bool { return s.checkpointID() == checkpointID })
	if i >= 0 && h.mayErase(h.roster.orphans[i], noSuccessor) {
		h.eraseOrphan(h.roster.orphans[i])
	}
}

// eraseOrphan keeps the range reserved until its log has gone too. Another range with its ID must not find that.
func (h *Host) eraseOrphan(s *seat) {
	own := s.Range()
	h.removeOrphan(s)
	h.disk.erase(own, nil)
	vacate := func() {
		delete(h.roster.reserved, own.ID)
		h.place(h.confirmedOwn)
	}
	h.disk.afterApplied(func() { h.disk.afterTrim(vacate) })
}
