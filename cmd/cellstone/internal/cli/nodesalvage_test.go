package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A voter has saved its checkpoint, and has yet to take an adopted copy. The table still has every row, so none would be listed.
func TestACheckpointIsNotForgottenOnTheWordOfTheReplicaThatItSaves(t *testing.T) {
	status := adminapi.Status{Cells: []adminapi.CellStatus{{Name: "east-1", Quorum: true}}}
	var forgotten atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = status
		switch path.Base(r.URL.Path) {
		case adminapi.MethodCheckpoints.Name:
			reply = []adminapi.Checkpoint{{ID: "2-a", Range: 2, Table: "orders", Pending: true}}
		case adminapi.MethodReadCheckpoint.Name:
			reply = adminapi.CheckpointPage{}
		case adminapi.MethodForgetCheckpoint.Name:
			reply = nil
			forgotten.Store(true)
		}
		adminapi.Respond(w, reply, nil)
	}))
	status.Nodes = []adminapi.NodeStatus{{Name: "n1", Cell: "east-1", State: adminapi.Live, Addr: server.Listener.Addr().String()}}
	server.Start()
	defer server.Close()

	args := []string{"node", "salvage", "n1", "--forget", "--timeout=1m", "--token=any", "--addr", status.Nodes[0].Addr}
	if exit := Run(t.Context(), args, nil, io.Discard, t.Output()); exit != exitRefused || forgotten.Load() {
		t.Errorf("it exits with %d, and whether the checkpoint was deleted is %v", exit, forgotten.Load())
	}
	if exit := Run(t.Context(), append(args, "--all"), nil, io.Discard, t.Output()); exit != 0 || !forgotten.Load() {
		t.Errorf("with --all it exits with %d, and whether the checkpoint was deleted is %v", exit, forgotten.Load())
	}
}
