package controller_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestANodeWhoseLoopIsFullGivesItsShareToIdlerPeers(t *testing.T) {
	for _, percent := range []int{40, 88} {
		w := busyWorld(t, 3, 120_000)
		for id := range cell.NodeID(3) {
			w.model.Node(id + 1).LoopPercent = 30
		}
		w.model.Node(3).LoopPercent = percent
		w.run(15 * time.Second)
		leads := false
		for _, r := range w.model.Ranges {
			leads = leads || r.Load > 0 && r.Leader == 3
		}
		if leads != (percent == 40) {
			t.Errorf("the node whose loop is %d%% busy leads: %v", percent, leads)
		}
	}
}
