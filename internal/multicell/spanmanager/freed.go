package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A restored directory can name a copy that this cell has already freed. A copy's ranges are made only once, so it would
// wait for them for ever. See journal/2421-a-span-that-is-given-back-to-a-freed-copy.md.

// freedIn returns the copies that a new map names here, although the cell had freed them. The cell's map shows that only
// until the steward is told to hold them again, so the answer must be stored with the new map.
func (e *Envoy) freedIn(m *fleet.Map) (freed []keyspace.Bounds) {
	cellMap := e.config.Cell.CellMap()
	for _, s := range m.Spans {
		for _, c := range e.copiesHere(s) {
			if bounds := s.Bounds(c); cellMap.Abandons(bounds) || slices.Contains(e.record.Value.Freed, bounds) {
				freed = append(freed, bounds)
			}
		}
	}
	return freed
}

// hasFreed reports whether the cell had freed a copy of a span, and no node that missed that has brought a range back.
func (e *Envoy) hasFreed(s fleet.Span, c fleet.Copy) bool {
	bounds := s.Bounds(c)
	within := func(p cell.Placement) bool { return p.Bounds.Overlaps(bounds) }
	return c.Cell == e.config.Name && slices.Contains(e.record.Value.Freed, bounds) &&
		!slices.ContainsFunc(e.config.Cell.CellMap().Ranges, within)
}

// isFreedRemnant reports whether a span's retired copy has no ranges to give a role to, or to salvage.
func (e *Envoy) isFreedRemnant(s fleet.Span, c fleet.Copy) bool {
	return e.hasFreed(s, c) && slices.ContainsFunc(s.Remnants, func(r fleet.Remnant) bool { return r.Copy == c && r.Failover != 0 })
}
