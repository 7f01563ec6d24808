package spanmanager

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

func TestAForgottenCellsCopyGoesWithItsOwnTableAndNoEarlierOne(t *testing.T) {
	kept := fleet.Copy{Cell: "home", Table: fleet.FirstCopy}
	before := fleet.Span{
		ID: 1, Table: "orders", Incarnation: 1, Last: 99, Epoch: 1, Revision: 1, Phase: fleet.Serving,
		Home: fleet.Copy{Cell: "west", Table: fleet.FirstCopy + 1}, Standby: &fleet.Follower{Copy: kept},
	}
	// mapWith has dropped the table before the span's, and has forgotten the cell unless the span is in its first revision.
	mapWith := func(s fleet.Span) *fleet.Map {
		own := fleet.Cell{Name: "home", CellID: "id", Revision: s.Revision, Forgotten: min(s.Revision-1, 1)}
		return &fleet.Map{Cells: []fleet.Cell{own}, Spans: []fleet.Span{s}, Drops: []fleet.Drop{{Table: s.Table, Incarnation: s.Incarnation - 1}}}
	}
	forgotten := before
	forgotten.Revision, forgotten.Standby = 2, nil
	givenUp, recreated := forgotten, forgotten
	givenUp.Revision, givenUp.Epoch, givenUp.Emptied, givenUp.Home.Table = 3, 2, 2, fleet.FirstCopy+2
	recreated.Revision, recreated.Incarnation, recreated.Home.Table = 3, 2, fleet.FirstCopy+2

	for name, c := range map[string]struct {
		last fleet.Span
		kept bool
	}{
		"its span is given up": {givenUp, true},
		"its table is dropped": {recreated, false},
	} {
		withManager(t, mapWith(before), func(task *actor.Task, e *Manager) {
			isHeld := func() bool {
				return slices.ContainsFunc(e.holdings(), func(h fleet.Holding) bool { return h.Bounds == before.Bounds(kept) })
			}
			if err := e.learn(task, mapWith(forgotten), fleet.DirectoryCell); err != nil || !isHeld() {
				t.Errorf("the copy is not held once its cell is forgotten: %v", err)
			}
			err := e.learn(task, mapWith(c.last), fleet.DirectoryCell)
			if listed := len(e.retiredPartsFrom(fleet.SalvageCursor{})) > 0; err != nil || isHeld() != c.kept || listed != c.kept {
				t.Errorf("%s, and the copy is held: %v, and in a salvage: %v: %v", name, isHeld(), listed, err)
			}
		})
	}
}
