package directory

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

// That version did not record a forgetting, and kept a vouch among the confirmed cells.
func TestALedgerOfTheFirstReleaseHasEveryCellAdmittedAndAwaited(t *testing.T) {
	const stored = `{"format": 6, "confirmed": {"east-1": true, "west-1": true}, "map": {"era": 1048577, "cells": [
		{"name": "east-1", "cell_id": "1", "duty": "active", "revision": 1},
		{"name": "west-1", "cell_id": "2", "duty": "failed", "revision": 2, "outage": 17592202821634}]}}`
	var l ledger
	if err := json.Unmarshal([]byte(stored), &l); err != nil {
		t.Fatal(err)
	}
	d := newDraft(l, newView(0, fleet.Reading{}, 1), Pace{}, nil)
	d.beginEra() // As after the restart that the upgrade takes.
	if both := []string{"east-1", "west-1"}; !slices.Equal(d.unheard(), both) || !slices.Equal(d.witnesses(), both) {
		t.Errorf("the directory waits for %v, and its witnesses are %v", d.unheard(), d.witnesses())
	}
}

func (w *world) reportOf(c *modelCell) fleet.Renewal {
	var renewal fleet.Renewal
	w.scheduler.Go(func(t *actor.Task) { renewal, _ = w.current.report(t, c.report()) })
	w.run(time.Second)
	return renewal
}

func TestAColdDirectoryConfirmsAndRenewsNobody(t *testing.T) {
	w := settledWorld(t, 1)
	w.cell("north-1").down = true
	w.restart()
	w.run(time.Minute)
	if got := w.reportOf(w.cell("east-1")); got.Warm || len(got.Grants) > 0 || !slices.Equal(got.WaitsFor, []string{"north-1"}) {
		t.Errorf("the cold directory answered %+v", got)
	}
	w.cell("north-1").down = false
	w.run(5 * time.Second)
	if got := w.reportOf(w.cell("east-1")); !got.Warm || len(got.Grants) == 0 || len(got.WaitsFor) > 0 {
		t.Errorf("the warm directory answered %+v", got)
	}
}

// The new directory has heard every cell that it knows of, and yet knows nothing of the fleet.
func TestAReplacedDirectoryConfirmsNoCellThatItDoesNotKnow(t *testing.T) {
	w := settledWorld(t, 1)
	for _, c := range w.cells {
		c.down = true
	}
	w.run(5 * time.Second) // No report of theirs is still on its way.
	w.restore(actortest.Rows{})
	w.addCell("south-1", 1)
	w.run(10 * time.Second)
	if !w.current.record.Value.warm() {
		t.Fatal("the scene is not set")
	}
	if got := w.reportOf(w.cell("east-1")); got.Warm {
		t.Errorf("it answered %+v", got)
	}
}
