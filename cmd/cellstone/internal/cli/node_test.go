package cli

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestADrainIsNotDoneWhileItsNodeMayRunATask(t *testing.T) {
	for want, change := range map[string]func(*adminapi.Status){
		"":                   func(*adminapi.Status) {},
		"still runs 2 tasks": func(s *adminapi.Status) { s.Nodes[0].Tasks = 2 },
		"learn of the drain": func(s *adminapi.Status) { s.Nodes[0].TakesTasks = true },
		"is not draining":    func(s *adminapi.Status) { s.Nodes[0].Draining = false },
		"runs any task":      func(s *adminapi.Status) { s.Cells[0].Load.Pools = nil },
	} {
		status := adminapi.Status{
			Cells: []adminapi.CellStatus{{Name: "east-1", Quorum: true, Load: &adminapi.Load{Pools: map[string]adminapi.PoolLoad{"batch": {}}}}},
			Nodes: []adminapi.NodeStatus{{Name: "b1", Cell: "east-1", Draining: true}},
		}
		change(&status)
		if got := drained("east-1", "b1")(status); (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("the drain waits for %q, want %q", got, want)
		}
	}
}
