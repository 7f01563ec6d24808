package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// stuckNode gives its status and rehearses a failover if it has a directory. It
// calls stuck for anything else, and never answers.
func stuckNode(t *testing.T, hasDirectory bool, stuck func()) (addrFlag string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch {
		case strings.HasSuffix(r.URL.Path, "/status"):
			json.NewEncoder(w).Encode(adminapi.Status{Cells: []adminapi.CellStatus{{Quorum: true}}, Directory: &adminapi.DirectoryStatus{Quorum: hasDirectory}})
		case hasDirectory && strings.Contains(string(body), `"dry_run":true`):
			json.NewEncoder(w).Encode(adminapi.Failover{Spans: 1})
		default:
			stuck()
			<-r.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	return "--addr=" + server.Listener.Addr().String()
}

func TestATimeoutBlamesADirectoryThatIsSilent(t *testing.T) {
	addr := stuckNode(t, false, func() {})
	for _, line := range []string{"cell failover east-1 --max-loss=1m", "cell drain east-1"} {
		expectError(t, exitRefused, adminapi.CodeNoDirectory, "directory", "", append(strings.Fields(line), addr, "--timeout=2s")...)
	}
}

func TestAnInterruptedFailoverSaysThatItGoesOn(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var stdout, stderr strings.Builder
	args := []string{"cell", "failover", "east-1", "--max-loss=1m", "--json", stuckNode(t, true, interrupt)}
	exit := Run(ctx, args, nil, &stdout, &stderr)
	if exit != exitUnknown || !strings.Contains(stdout.String(), `"code":"canceled"`) || !strings.Contains(stderr.String(), "Run this again") {
		t.Errorf("exit %d\n%s%s", exit, &stdout, &stderr)
	}
}

func TestNothingWasChangedIsSaidOnce(t *testing.T) {
	var stderr strings.Builder
	(&app{stderr: &stderr}).report(badUsage("the folder is another node's; nothing was changed"))
	if strings.Count(stderr.String(), "was changed") != 1 {
		t.Error(&stderr)
	}
}

func TestACommandTriesAgainAfterEveryRefusalThatMayPass(t *testing.T) {
	codes := []string{adminapi.CodeOverloaded, adminapi.CodeNoController, adminapi.CodeNotJoined, adminapi.CodeNoScheduler}
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/status") {
			adminapi.Respond(w, adminapi.Status{Cells: []adminapi.CellStatus{{Quorum: true}}}, nil)
		} else if n := int(calls.Add(1)); n <= len(codes) {
			adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Refused, codes[n-1], "not just now"))
		} else {
			adminapi.Respond(w, adminapi.JobStatus{JobSummary: adminapi.JobSummary{Name: "report", State: adminapi.Succeeded}}, nil)
		}
	}))
	defer server.Close()
	var stdout, stderr strings.Builder
	if exit := Run(t.Context(), []string{"job", "wait", "report", "--addr=" + server.Listener.Addr().String()}, nil, &stdout, &stderr); exit != 0 {
		t.Errorf("exit %d\n%s%s", exit, &stdout, &stderr)
	}
}
