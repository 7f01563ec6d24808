package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestATableGoesOnlyToCellsThatCanPlaceItsReplicas(t *testing.T) {
	w := settledWorld(t, 1)
	for _, c := range w.cells {
		c.nodes, c.replicaLimit = 5, 4
	}
	w.run(10 * time.Second)
	orders := adminapi.TableSpec{Name: "orders", Replicas: 5}
	if _, err := perform[struct{}](w, MethodCheckTables, adminapi.CheckTablesRequest{Tables: []adminapi.TableSpec{orders}}); err == nil {
		t.Error("a table that no cell can place passed the check")
	}

	w.cell("west-1").replicaLimit, w.cell("north-1").replicaLimit = 0, 0
	w.run(10 * time.Second)
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, orders); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(10 * time.Minute)
	if slices.ContainsFunc(ledger{Map: w.stored}.spans(ofTable("orders")), copyIn("east-1")) {
		t.Error("east-1 was given a copy that it cannot place")
	}
}

// Cells are admitted one at a time, which takes a large fleet longer than the wait for more to register.
func TestTheFirstTableIsLaidOutOverEveryCellThatHasRegistered(t *testing.T) {
	const cells = 27
	w := newWorld(1, t.Fatalf)
	w.growTo(cells)
	if !w.until(time.Minute, func() bool { return w.begun }) {
		t.Fatal("the fleet did not begin")
	}
	homes := map[string]bool{}
	for _, s := range w.spansOf(defaultTable.Name) {
		homes[s.Home.Cell] = true
	}
	if len(homes) != cells {
		t.Errorf("the default table began in %d cells of %d", len(homes), cells)
	}
}
