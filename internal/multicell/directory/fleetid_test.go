package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

func TestADirectoryMergesNoMapOfAnotherFleet(t *testing.T) {
	shop, staging := newWorld(1, t.Logf), newWorld(2, t.Logf)
	defer shop.scheduler.Close()
	defer staging.scheduler.Close()
	shop.growTo(3)
	shop.mustSettle(time.Minute)
	stranger := staging.addCell("staging-1", 3)
	staging.mustSettle(time.Minute)

	before := shop.current.Map().Digest()
	report := stranger.report()
	report.Map = stranger.known
	if _, err := perform[fleet.Renewal](shop, fleet.MethodReport, report); err == nil || shop.current.Map().Digest() != before {
		t.Errorf("a cell of another fleet reported, and got the error %v; the map has changed: %v", err, shop.current.Map().Digest() != before)
	}
}

func TestANewDirectoryTakesTheFleetsIDFromItsCells(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.growTo(3)
	w.mustSettle(time.Minute)
	id := w.current.Map().Fleet
	w.restore(actortest.Rows{})
	w.run(20 * time.Second)
	if got := w.current.Map().Fleet; id == "" || got != id {
		t.Errorf("the fleet was %q, and is now %q", id, got)
	}
}

func TestANewDirectoryThatHearsOnlyANewCellBeginsNoOtherFleet(t *testing.T) {
	w := settledWorld(t, 3)
	id, old := w.current.Map().Fleet, slices.Clone(w.cells)
	for _, c := range old {
		c.cutFromDirectory, c.cutFromCells = true, true
	}
	w.restore(actortest.Rows{})
	w.addCell("south-1", 3)
	w.run(time.Minute)
	for _, c := range old {
		c.cutFromDirectory, c.cutFromCells = false, false
	}
	w.mustSettle(10 * time.Minute)
	if m := w.current.Map(); m.Fleet != id || len(m.Members()) != 4 {
		t.Errorf("the fleet was %q, and is now %q, of %d cells", id, m.Fleet, len(m.Members()))
	}
}

// The first cell is too small to be given a span, so nothing else keeps its name from the second.
func TestARunningCellKeepsItsName(t *testing.T) {
	w := settledWorld(t, 1)
	first := w.addCell("south-1", 1)
	w.run(10 * time.Second)
	namesake := first.report()
	namesake.CellID, namesake.Digest = "other", mapsync.Empty.Digest
	if _, err := perform[fleet.Renewal](w, fleet.MethodReport, namesake); err == nil || !strings.Contains(err.Error(), RenameAdvice) {
		t.Errorf("a namesake reported, and got the error %v", err)
	}
}
