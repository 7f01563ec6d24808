package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// amongNamesakes runs a command at east-1, in a fleet whose two cells each have a node n1.
// The first is ready. Each refuses any other call about a node, with an error that says who was asked.
func amongNamesakes(t *testing.T, command string) (exit int, output string) {
	whole := adminapi.Status{Directory: &adminapi.DirectoryStatus{Quorum: true}}
	for i, cellName := range []string{"east-1", "west-1"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var req struct {
				adminapi.StatusRequest
				Node string
			}
			json.NewDecoder(r.Body).Decode(&req)
			switch method := path.Base(r.URL.Path); {
			case method == "status" && req.Scope == adminapi.WholeFleet:
				adminapi.Respond(w, whole, nil)
			case method == "status":
				adminapi.Respond(w, adminapi.Status{Directory: whole.Directory, Cells: whole.Cells[i : i+1], Nodes: whole.Nodes[i : i+1]}, nil)
			case method == "job-status":
				adminapi.Respond(w, adminapi.JobStatus{Nodes: []string{"n1"}}, nil)
			case method == adminapi.MethodOutput.Name:
				adminapi.Respond(w, adminapi.OutputPage{Lines: []adminapi.OutputLine{{Text: "hello from " + cellName}}}, nil)
			case method == adminapi.MethodReadiness.Name && i == 0:
				adminapi.Respond(w, adminapi.Readiness{Node: "n1"}, nil)
			default:
				adminapi.Respond(w, nil, adminapi.Errorf(adminapi.NotFound, "echo", "%s was asked about <%s>", cellName, req.Node))
			}
		}))
		defer server.Close()
		whole.Cells = append(whole.Cells, adminapi.CellStatus{Name: cellName, Quorum: true})
		whole.Nodes = append(whole.Nodes, adminapi.NodeStatus{Name: "n1", Cell: cellName, State: adminapi.Live, Addr: server.Listener.Addr().String()})
	}
	var out, complaint strings.Builder
	exit = Run(t.Context(), append(strings.Fields(command), "--timeout=1m", "--token=any", "--addr", whole.Nodes[0].Addr), nil, &out, &complaint)
	return exit, out.String() + complaint.String()
}

func TestANameThatTwoCellsUseNeedsItsCell(t *testing.T) {
	for _, command := range []string{"drain", "remove", "salvage", "trust --dry-run", "vouch --not-restored"} {
		if exit, output := amongNamesakes(t, "node "+command+" n1"); exit != exitInvalid || !strings.Contains(output, "as in east-1/n1") {
			t.Errorf("`node %s n1` exited %d: %s", command, exit, output)
		}
		for _, cellName := range []string{"east-1", "west-1"} {
			if _, output := amongNamesakes(t, "node "+command+" "+cellName+"/n1"); !strings.Contains(output, cellName[1:]+" was asked about <n1>") {
				t.Errorf("`node %s %s/n1` printed %s", command, cellName, output)
			}
		}
	}
}

func TestAWaitIsNotEndedByANamesake(t *testing.T) {
	for name, want := range map[string]int{"n1": exitInvalid, "east-1/n1": 0, "west-1/n1": exitFailed} {
		if exit, output := amongNamesakes(t, "node wait "+name); exit != want {
			t.Errorf("`node wait %s` exited %d: %s", name, exit, output)
		}
	}
}

func TestJobLogsReadsEveryNodeOfAName(t *testing.T) {
	if exit, output := amongNamesakes(t, "job logs shop"); exit != 0 || strings.Count(output, "from east-1") != 1 || strings.Count(output, "from west-1") != 1 {
		t.Errorf("it exited %d: %s", exit, output)
	}
}

func TestADrainIsNotJudgedByANamesake(t *testing.T) {
	status := adminapi.Status{
		Cells: []adminapi.CellStatus{{Name: "east-1", Quorum: true}, {Name: "west-1", Quorum: true}},
		Nodes: []adminapi.NodeStatus{{Name: "n1", Cell: "east-1", Draining: true}, {Name: "n1", Cell: "west-1", Draining: true, Replicas: 2}},
	}
	if got := drained("west-1", "n1")(status); got != "n1 still holds 2 replicas" {
		t.Errorf("the drain waits for %q", got)
	}
}
