package controller

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestANodeIsReadyOnlyWhenAllItsRangesAreWhole(t *testing.T) {
	r := cell.NewRange(7, keyspace.Whole(1), []cell.NodeID{1, 2, 3})
	m := &cell.Map{
		Nodes:  []cell.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}, {ID: 4, Name: "d"}},
		Ranges: []cell.Placement{{Range: r}, {Range: cell.NewRange(8, keyspace.Whole(2), []cell.NodeID{2, 3, 4})}},
	}
	for want, spoil := range map[string]func(b *Report){
		"":                               func(*Report) {},
		"range 7: b does not answer":     func(b *Report) { b.Node = 9 },
		"range 7: b is stopping":         func(b *Report) { b.Leaving = true },
		"range 7: b is stuck: it hangs":  func(b *Report) { b.Stuck = "it hangs" },
		"range 7: b has no copy yet":     func(b *Report) { b.StatusReport.Replicas = nil },
		"range 7 is moving or splitting": func(b *Report) { b.StatusReport.Replicas[0].Range.Generation++ },
		"range 7: c is catching up":      func(b *Report) { b.StatusReport.Replicas[0].Behind = []cell.NodeID{3} },
		"range 7: b cannot hear c":       func(b *Report) { b.StatusReport.Silent = []cell.NodeID{1, 3} },
		"range 7 has no leader":          func(b *Report) { b.StatusReport.Replicas[0].Leader = 0 },

		"range 7: b could not take over as leader":                                    func(b *Report) { b.StatusReport.Unfit = true },
		"range 7: b has restarted, and would be a slow leader until it has warmed up": func(b *Report) { b.StatusReport.WarmingUp = true },

		"range 7: b is sick, and every write would wait for it":   func(b *Report) { b.StatusReport.Sick = cell.ShortOfCPU },
		"range 7: b has yet to be shown that its disk is not old": func(b *Report) { b.StatusReport.Replicas[0].WaitsFor = []cell.NodeID{3} },
	} {
		reports := map[cell.NodeID]Report{}
		for node := cell.NodeID(1); node <= 3; node++ {
			report := Report{Node: node, StatusReport: cell.StatusReport{Replicas: []cell.ReplicaStatusReport{{Range: r, Leader: 2}}}}
			if node == 2 {
				spoil(&report)
			}
			reports[report.Node] = report
		}
		if got := Unready(m, 1, reports); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
