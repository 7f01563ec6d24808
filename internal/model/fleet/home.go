package fleet

import "github.com/cellstone/cellstone/internal/model/percell"

// Prefers reports whether a cell is one of those that a table's policy picks for its homes. They are elsewhere only while
// none of those can hold them. Home names a region or a cell, and a part of a per-cell table has its cell in its name.
func (t Table) Prefers(c Cell) bool {
	if _, own, perCell := percell.Split(t.Name); perCell {
		return c.Name == own
	}
	return t.Home == "" || t.Home == c.Region || t.Home == c.Name
}

// HomeCell returns the one cell that a table is meant for, or "". That cell need not be in the fleet.
func (m *Map) HomeCell(t Table) string {
	if _, own, perCell := percell.Split(t.Name); perCell {
		return own
	}
	if _, isRegion := find(m.orEmpty().Cells, func(c Cell) bool { return c.Region == t.Home }); isRegion {
		return ""
	}
	return t.Home
}

// PerCell returns each cell's table of a per-cell table, including those that are being dropped.
func (m *Map) PerCell(name string) (parts []Table) {
	for _, t := range m.orEmpty().Tables {
		if t.Name != name && percell.Covers(name, t.Name) {
			parts = append(parts, t)
		}
	}
	return parts
}
