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
// restart it waits for a confirmed map like any replica, and is then found again. See journal/5085.

// noteTables remembers the tables of a map that no later confirmed map can precede. Within one history a map loses no table.
// The tables of the replicas that were on disk count too, though their names are unknown.
//
// A table that is merely absent from the confirmed map proves nothing: its replica may have come before the news of it.
func (h *Host) noteTables(m *cell.Map) {
	for _, t := range m.Tables {
		h.tables[t.ID] = t
	}
}

// hasLost reports whether a map lacks a table, or has made it anew without a range.
func hasLost(m *cell.Map, was cell.Table, own cell.Range) bool {
	now, exists := m.TableByID(was.ID)
	return !exists || was.Name != "" && now.FirstRange != was.FirstRange && mapped(m, own.ID, own.Bounds) == nil
}

func (h *Host) isOrphaned(s *seat) bool {
	own := s.Range()
	was, noted := h.tables[own.Bounds.Table]
	return noted && own.ID != cell.GroupRange && hasLost(h.confirmed, was, own) && hasLost(h.known, was, own)
}

// reviewOrphans follows each confirmed map, and is also a chore.
func (h *Host) reviewOrphans() {
	if h.confirmed == nil || h.known == nil || h.replaying {
		return
	}
	for _, s := range h.seatsWithData() {
		if h.isOrphaned(s) {
			h.orphan(s)
		}
	}
	h.noteTables(h.confirmed)
	for _, s := range slices.Clone(h.roster.orphans) {
		own := s.Range()
		if hasRegained(h.confirmed, s.lostTable, own) {
			h.removeOrphan(s)
			h.disk.afterApplied(func() { h.start(s.State(), nil) })
		} else if h.mayErase(s, noSuccessor) && isInTheWay(h.confirmed, own) {
			h.eraseOrphan(s)
		}
	}
}

func hasRegained(m *cell.Map, lost cell.Table, own cell.Range) bool {
	now, exists := m.TableByID(lost.ID)
	return exists && (now.FirstRange == lost.FirstRange || mapped(m, own.ID, own.Bounds) != nil)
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
		h.place(h.confirmed)
	}
	h.disk.afterApplied(func() { h.disk.afterTrim(vacate) })
}
