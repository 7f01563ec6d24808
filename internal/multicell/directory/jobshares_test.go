package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A cell runs only the tasks of the dockets that it is home to (see atlas.Into in package scheduler). So a cell with few
// checkout nodes and many batch nodes needs a docket like any other.
func TestEveryActiveCellIsHomeToADocket(t *testing.T) {
	bug := knownbug.Bug{ID: "fleetsim-8", Symptom: `can run no task, since it has no docket`, ByChance: true}
	if knownbug.Expect(t, bug) {
		return
	}
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.jobs = true
	w.elect()
	for _, region := range regions {
		w.addCell(region+"-1", 1500)
		w.addCell(region+"-2", 5) // Its other machines are in the batch pool.
	}
	w.mustSettle(time.Minute)

	dockets := map[string]int{}
	for _, s := range (ledger{Map: w.stored}).spans(fleet.Span.System) {
		for id := engine.DocketID(1); id <= engine.Dockets; id++ {
			if s.First <= id.Position() && id.Position() <= s.Last {
				dockets[s.Home.Cell]++
			}
		}
	}
	for _, c := range w.cells {
		if dockets[c.name] == 0 {
			t.Errorf("the fleet has settled, and %s can run no task, since it has no docket: %v", c.name, dockets)
		}
	}
}
