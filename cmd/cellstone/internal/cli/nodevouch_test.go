package cli

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAVouchWaitsForANodeThatIsStarting(t *testing.T) {
	var vouches atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case path.Base(r.URL.Path) == "status":
			adminapi.Respond(w, adminapi.Status{
				Cells: []adminapi.CellStatus{{Name: "east-1", Quorum: true}},
				Nodes: []adminapi.NodeStatus{{Name: "n1", Cell: "east-1", Addr: r.Host}},
			}, nil)
		case vouches.Add(1) < 3:
			adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotJoined, "n1 is starting"))
		default:
			adminapi.Respond(w, struct{}{}, nil)
		}
	}))
	defer server.Close()
	var output strings.Builder
	args := []string{"node", "vouch", "n1", "--not-restored", "--timeout=1m", "--token=any", "--addr", server.Listener.Addr().String()}
	if exit := Run(t.Context(), args, nil, &output, &output); exit != exitDone || vouches.Load() != 3 {
		t.Errorf("it exited %d after %d attempts: %s", exit, vouches.Load(), &output)
	}
}
