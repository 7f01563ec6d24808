package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestStatusSaysThatARestartedRangeWaitsForTheMetadataRange(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	var reports []controller.Report
	for node := cell.NodeID(1); node <= 3; node++ {
		statusReport := w.model.StatusReport(node)
		statusReport.Replicas[1].WaitsFor = []cell.NodeID{1, 2, 3}
		reports = append(reports, controller.Report{Node: node, Boot: 1, StatusReport: statusReport})
	}
	problems := controller.Guess(w.now, w.core.Map(), placement.Policy{RangesPerNode: 2}.WithDefaults(), reports).Status(w.now, false).Problems
	problems = slices.DeleteFunc(problems, func(p adminapi.Problem) bool { return p.Code != "waiting_for_peers" })
	if len(problems) != 3 {
		t.Fatalf("want one wait for each node, and got %+v", problems)
	}
	for _, p := range problems {
		if !strings.Contains(p.Message, "waits for the metadata range") {
			t.Errorf("status says: %s", p.Message)
		}
	}
}

func TestWaitsOfANodeAreAllThatTrustWouldEnd(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	m := w.core.Map()
	statusReport := w.model.StatusReport(1)
	if waits := controller.WaitsOf(m, 1, statusReport); len(waits) > 0 {
		t.Errorf("a healthy node has the waits %+v", waits)
	}
	if waits := controller.WaitsOf(m, 1, cell.StatusReport{}); len(waits) != len(m.Ranges) || !waits[0].DisksLost {
		t.Errorf("an empty node that should hold %d ranges has the waits %+v", len(m.Ranges), waits)
	}
	statusReport.Replicas[0].Recovering = true // It has heard its peers, and lacks entries that they showed it.
	statusReport.Replicas[1].WaitsFor = []cell.NodeID{3}
	if waits := controller.WaitsOf(m, 1, statusReport); len(waits) != 2 || len(waits[1].WaitsFor) != 1 {
		t.Errorf("a node with two waiting replicas has the waits %+v", waits)
	}
}

// The same map creates a table twice, as it does when the cell's disks have been put back in between.
func TestARestoredCellDoesNotReuseTheIDOfALostTable(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	lost, err := w.core.CreateTable(w.now, adminapi.TableSpec{Name: "scratch", Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	next, err := w.core.CreateTable(w.now.Add(time.Millisecond), adminapi.TableSpec{Name: "stock", Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	if id := next.Rows.Tables[0].ID; id == lost.Rows.Tables[0].ID {
		t.Errorf("both tables have the ID %d", id)
	}
}
