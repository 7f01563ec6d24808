package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// If an operator overrules a live cell, a restored directory can name a copy that this cell has freed, in whole or in part.
// What is freed is never held again, so the cell's map always shows that, and the cell reports it as lost.
// See journal/bugs/2821-freed-copies-that-are-not-detected.md.

// keptOf returns what the cell has not freed of its copy of a span.
func (e *Manager) keptOf(s fleet.Span, c fleet.Copy) []keyspace.Bounds {
	return e.config.Cell.CellMap().Kept(s.Bounds(c))
}

func (e *Manager) reportFreed(s fleet.Span, report *fleet.SpanReport) {
	for _, c := range e.copiesHere(s) {
		if cellMap := e.config.Cell.CellMap(); cellMap.Abandons(s.Bounds(c)) {
			report.Freed = append(report.Freed, c.Table)
		} else if !cellMap.KeepsAll(s.Bounds(c)) {
			report.PartlyFreed = append(report.PartlyFreed, c.Table)
		}
	}
}

// retireRest gives its role to whatever is left of a retired copy that has been freed. It reports whether this is one. A home or
// a follower cannot do without a part, so its duty waits until the directory has changed the record.
func (e *Manager) retireRest(t *actor.Task, s fleet.Span, c fleet.Copy) bool {
	retired := slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Copy == c })
	if !retired || e.config.Cell.CellMap().KeepsAll(s.Bounds(c)) {
		return false
	}
	for _, part := range e.keptOf(s, c) {
		a := e.assignment(s, c)
		a.Bounds = part
		e.assignAll(t, a, &joinBarrier{span: s})
	}
	return true
}

// stillHeldEmpty returns the copies that an earlier version had freed and then held again, with no ranges. They are left out
// of the holdings, so that the cell's map shows them as freed once more.
func (e *Manager) stillHeldEmpty() []keyspace.Bounds {
	return slices.DeleteFunc(slices.Clone(e.record.Value.Freed), func(bounds keyspace.Bounds) bool {
		cellMap := e.config.Cell.CellMap()
		hasRange := slices.ContainsFunc(cellMap.Ranges, func(p cell.Placement) bool { return p.Bounds.Overlaps(bounds) })
		return hasRange || cellMap.Abandons(bounds)
	})
}
