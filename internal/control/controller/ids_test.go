package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The metadata range is restored to the same moment again and again, with no trust. Once its clocks go back too.
func TestARestoredCellGivesOutNoRangeOrNodeIDAgain(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{})
	snapshot, givenOut := w.core.Map(), map[string]bool{}
	giveOut := func(id string) {
		if givenOut[id] {
			t.Errorf("the ID of %s is given out twice", id)
		}
		givenOut[id] = true
	}
	grow := func(core *controller.Core, now time.Time) {
		d, err := core.CreateTable(now, adminapi.TableSpec{Name: "stock", Replicas: 3})
		w.must(err)
		for _, r := range d.Rows.Ranges {
			giveOut(fmt.Sprint("range ", r.ID))
		}
		d, err = core.Admit(cell.Node{Name: "new", Addr: "host", Domain: "a", Pool: cell.PoolCheckout})
		w.must(err)
		giveOut(fmt.Sprint("node ", d.Rows.Nodes[0].ID))
	}

	grow(w.core, w.now)
	for _, later := range []time.Duration{time.Second, time.Hour, -time.Second} {
		now := w.now.Add(later)
		restored := controller.NewCore(now, snapshot, w.policy, w.logger())
		for _, n := range w.nodes {
			restored.Report(now, controller.Report{Node: n.ID, Boot: n.Boot, StatusReport: w.model.StatusReport(n.ID)})
		}
		grow(restored, now)
	}
}
