package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestATokenMayEndWithTheLineBreakOfItsFile(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Authorization"); got != "Bearer secret" {
			t.Errorf("the command sent %q", got)
		}
		adminapi.Respond(w, healthyStatus, nil)
	}))
	defer server.Close()
	t.Setenv("CELLSTONE_TOKEN", "secret\r")
	for _, flag := range []string{"--json", "--token=secret\r\n"} {
		var output strings.Builder
		args := []string{"status", flag, "--timeout=1m", "--addr", server.Listener.Addr().String()}
		if exit := Run(t.Context(), args, nil, &output, &output); exit != exitDone {
			t.Errorf("with %q it exited %d: %s", flag, exit, &output)
		}
	}
}
