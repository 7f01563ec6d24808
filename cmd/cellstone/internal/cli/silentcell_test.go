package cli

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// besideASilentCell runs a command at the one node of east-1, which has never had an answer from west-1.
func besideASilentCell(t *testing.T, duty fleet.Duty, args ...string) (exit int, stdout, stderr string) {
	return besideASilentCellOf(t, nil, duty, args...)
}

// besideASilentCellOf is besideASilentCell for a node that remembers some nodes of west-1.
func besideASilentCellOf(t *testing.T, remembered []adminapi.NodeStatus, duty fleet.Duty, args ...string) (exit int, stdout, stderr string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path.Base(r.URL.Path) {
		case "status":
			adminapi.Respond(w, adminapi.Status{
				Directory: &adminapi.DirectoryStatus{Quorum: true},
				Cells:     []adminapi.CellStatus{{Name: "east-1", Quorum: true}, {Name: "west-1", Silent: true, Duty: string(duty)}},
				Nodes:     append([]adminapi.NodeStatus{{Name: "e1", Cell: "east-1", Domain: "rack-1", State: adminapi.Live, Addr: r.Host}}, remembered...),
			}, nil)
		case "job-status":
			adminapi.Respond(w, adminapi.JobStatus{Nodes: []string{"e1"}, Silent: []string{"west-1"}}, nil)
		case adminapi.MethodOutput.Name:
			adminapi.Respond(w, adminapi.OutputPage{Lines: []adminapi.OutputLine{{Node: "e1", Text: "hello"}}}, nil)
		case "remove", "drain":
			adminapi.Respond(w, nil, adminapi.Errorf(adminapi.NotFound, "unknown_node", "cell east-1 has no such node"))
		default:
			adminapi.Respond(w, struct{}{}, nil)
		}
	}))
	defer server.Close()
	var out, complaint strings.Builder
	args = append(args, "--json", "--timeout=1m", "--token=any", "--addr", server.Listener.Addr().String())
	exit = Run(t.Context(), args, nil, &out, &complaint)
	return exit, out.String(), complaint.String()
}

func TestJobLogsNamesACellWhoseOutputIsMissing(t *testing.T) {
	exit, stdout, stderr := besideASilentCell(t, fleet.Active, "job", "logs", "shop")
	if exit != 0 || !strings.Contains(stdout, "hello") || !strings.Contains(stdout, `"silent":["west-1"]`) ||
		!strings.Contains(stderr, "west-1 does not answer") {
		t.Errorf("it exited %d, and printed %s%s", exit, stdout, stderr)
	}
}

func TestANodeIsNotCalledUnknownWhileItsCellMayBeSilent(t *testing.T) {
	for _, command := range []string{"node remove w1", "node drain w1", "node trust w1 --dry-run", "maintenance end west-1/rack-1"} {
		exit, stdout, _ := besideASilentCell(t, fleet.Active, strings.Fields(command)...)
		if exit != exitRefused || !strings.Contains(stdout, adminapi.CodeCellUnreachable) {
			t.Errorf("`%s` exited %d, and printed %s", command, exit, stdout)
		}
	}
	// A cell that was failed over may be silent for ever.
	if exit, stdout, _ := besideASilentCell(t, fleet.Failed, "node", "remove", "w1"); exit != exitFailed {
		t.Errorf("beside a failed cell, it exited %d, and printed %s", exit, stdout)
	}
}

// The asked node last saw the silent cell before w2 joined it.
func TestANodeIsNotCalledUnknownOnAnOldListOfASilentCell(t *testing.T) {
	remembered := []adminapi.NodeStatus{{Name: "w1", Cell: "west-1", Domain: "rack-1", State: adminapi.Suspect}}
	exit, stdout, _ := besideASilentCellOf(t, remembered, fleet.Active, "node", "remove", "w2")
	if exit != exitRefused || !strings.Contains(stdout, adminapi.CodeCellUnreachable) {
		t.Errorf("it exited %d, and printed %s", exit, stdout)
	}
}
