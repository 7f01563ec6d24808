package sim

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// destroy ends a cell and its disks for good.
func (s *site) destroy() {
	s.note(cellDestroyed, nil)
	s.tracef(nil, "%s is destroyed", s.name)
	s.destroyed, s.lastTables = true, slices.Clone(s.globe.chronicle.Map.Tables)
	s.calm()
	s.each((*machine).cutPower)
	s.globe.chronicle.Destroyed(s.name)
}

// A backup is all of a cell's disks at one instant.
type backup struct {
	drives []*drive
	latest *cell.Map
}

// sound reports whether every disk holds all that it ever synced.
func (s *site) sound() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.caughtUp() })
}

func (s *site) backUp() backup {
	b := backup{latest: s.latest}
	s.each(func(m *machine) { b.drives = append(b.drives, m.drive.image()) })
	return b
}

// restore turns a whole cell back, and leaves it down. Nothing within the cell can
// tell, so what has been seen of its ranges is forgotten too.
func (s *site) restore(b backup) {
	s.each((*machine).cutPower)
	for i, m := range s.machines {
		m.drive, m.forgetful = b.drives[i].image(), nil
		m.boots += 2 // No frame of the lost future gets through.
	}
	s.restores++
	if s.globe != nil && s != s.globe.directory {
		s.globe.cellWentBack = true
	}
	s.latest, s.ranges, s.wiretap = b.latest, newRanges(s), newWiretap(s)
}
