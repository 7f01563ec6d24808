package controller_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestARunningNodeIsNotRemovedWithItsCheckpoints(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{})
	w.must(w.join("d1", cell.PoolBatch))
	n := w.core.Map().Nodes[3]
	kept := cell.Checkpoint{ID: "2-a", Range: w.core.Map().Ranges[1].Range}
	w.core.Report(w.now, controller.Report{Node: n.ID, Boot: 1, StatusReport: cell.StatusReport{Checkpoints: []cell.Checkpoint{kept}}})

	request := adminapi.RemoveRequest{Node: n.Name}
	if _, err := w.core.Remove(w.now, request); err == nil || !strings.Contains(err.Error(), "node salvage "+n.Name) {
		t.Errorf("the removal gives %v", err)
	}
	if _, err := w.core.Remove(w.now.Add(time.Hour), request); err != nil {
		t.Errorf("the removal of a node that is gone gives %v", err)
	}
}
