package spanmanager

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// mappedCell has a map that a test can change.
type mappedCell struct {
	untrustedCell
	m *cell.Map
}

func (c mappedCell) CellMap() *cell.Map { return c.m }

// Folder format 6 listed a freed copy in the span manager's record, and let the cell's map hold it again with no ranges.
func TestACopyThatFormat6HeldAgainIsFreedAndReported(t *testing.T) {
	s := followed("west")
	bounds := s.Bounds(s.Home)
	text, _ := json.Marshal(map[string][]keyspace.Bounds{"freed": {bounds}})
	isHeld := func(e *Manager) bool {
		return slices.ContainsFunc(e.holdings(), func(h fleet.Holding) bool { return h.Bounds == bounds })
	}
	upgrade := func(e *Manager, ranges ...cell.Placement) *cell.Map {
		m := &cell.Map{Tables: []cell.Table{{ID: bounds.Table, Copy: true, Parts: []keyspace.Bounds{bounds}}}, Ranges: ranges}
		e.config.Cell = mappedCell{m: m}
		if err := json.Unmarshal(text, &e.record.Value); err != nil {
			t.Error(err)
		}
		return m
	}

	withManager(t, mapInEra(1), func(task *actor.Task, e *Manager) {
		m := upgrade(e)
		if err := e.learn(task, mapInEra(2), fleet.DirectoryCell); err != nil || isHeld(e) {
			t.Errorf("the empty copy is still held after the record was stored again, or that ended in %v", err)
		}
		m.Tables[0].Parts = nil // The cell controller has taken up the holdings.
		var report fleet.SpanReport
		e.reportFreed(s, &report)
		err := e.learn(task, mapInEra(3), fleet.DirectoryCell)
		if err != nil || !slices.Equal(report.Freed, []keyspace.TableID{bounds.Table}) || len(e.record.Value.Freed) > 0 {
			t.Errorf("the cell reports %v as freed, and its record still lists %v: %v", report.Freed, e.record.Value.Freed, err)
		}
	})

	withManager(t, mapInEra(1), func(_ *actor.Task, e *Manager) {
		if upgrade(e, cell.Placement{Range: cell.Range{Bounds: bounds}}); !isHeld(e) {
			t.Error("a copy that has a range would be freed")
		}
	})
}
