package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

var healthyStatus = adminapi.Status{
	Cells: []adminapi.CellStatus{{Name: "east-1", Quorum: true}},
	Nodes: []adminapi.NodeStatus{{Name: "n1", Cell: "east-1", Replicas: 1}},
}

// nodeThatRefusesAfter answers one call of a method with first, and refuses every call from then on.
func nodeThatRefusesAfter(t *testing.T, method string, first http.HandlerFunc, refusal error) (addrFlag string) {
	var called atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch {
		case called.Load():
			adminapi.Respond(w, nil, refusal)
		case path.Base(r.URL.Path) == method && !strings.Contains(string(body), `"dry_run":true`):
			called.Store(true)
			first(w, r)
		case method == "init":
			adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotJoined, "it is in no cell"))
		case path.Base(r.URL.Path) == "status":
			json.NewEncoder(w).Encode(healthyStatus)
		default:
			io.WriteString(w, "{}")
		}
	}))
	t.Cleanup(server.Close)
	return "--addr=" + server.Listener.Addr().String()
}

var (
	errExpiredToken = adminapi.Errorf(adminapi.Refused, wire.RejectToken, "the token has expired")
	errBadRequest   = adminapi.Errorf(adminapi.Invalid, "bad_request", "it makes no sense; nothing was changed")
)

// runInParallel is run for a command that names its nodes, and so does not depend on the environment.
func runInParallel(t *testing.T, args ...string) (exit int, stderr string) {
	var errs strings.Builder
	exit = Run(t.Context(), append([]string{"--token="}, args...), nil, io.Discard, &errs)
	return exit, errs.String()
}

func expectUnknown(t *testing.T, line, addrFlag string) {
	t.Helper()
	exit, stderr := runInParallel(t, append([]string{addrFlag}, strings.Fields(line)...)...)
	if exit != exitUnknown || strings.Contains(stderr, "othing was changed") {
		t.Errorf("%s: exit %d\n%s", line, exit, stderr)
	}
}

func TestNoCommandIsRefusedAfterAnAttemptThatMayHaveTakenEffect(t *testing.T) {
	doubts := map[string]http.HandlerFunc{
		"an unknown outcome": func(w http.ResponseWriter, _ *http.Request) {
			adminapi.Respond(w, nil, adminapi.Errorf(adminapi.Unknown, "interrupted", "the standby is silent"))
		},
		"a lost connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a proxy's error":   func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
	}
	for line, method := range map[string]string{
		"job run --name pay -- true":         "submit-job",
		"job stop pay":                       "stop-job",
		"job scale web 3":                    "scale-job",
		"cell init":                          "init",
		"cell failover east-1 --max-loss=1m": "failover",
		"cell drain east-1":                  "drain-cell",
		"cell forget east-1 --accept-loss":   "forget",
	} {
		for name, doubt := range doubts {
			t.Run(method+" after "+name, func(t *testing.T) {
				t.Parallel()
				expectUnknown(t, line, nodeThatRefusesAfter(t, method, doubt, errExpiredToken))
				expectUnknown(t, line, nodeThatRefusesAfter(t, method, doubt, errBadRequest))
			})
		}
	}
}

func TestNoCommandIsRefusedWhileItWaitsForItsOwnChange(t *testing.T) {
	accept := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"name": "pay"}`) }
	for line, method := range map[string]string{
		"job run --name pay --wait -- true": "submit-job",
		"node drain n1":                     "drain",
		"cell init":                         "init",
	} {
		expectUnknown(t, line, nodeThatRefusesAfter(t, method, accept, errExpiredToken))
	}
}

func TestAFirstAttemptThatIsRefusedChangesNothing(t *testing.T) {
	refuse := func(w http.ResponseWriter, _ *http.Request) { adminapi.Respond(w, nil, errExpiredToken) }
	addr := nodeThatRefusesAfter(t, "stop-job", refuse, errExpiredToken)
	expectError(t, exitRefused, wire.RejectToken, "expired", "", "job", "stop", "pay", addr)
}

func TestADrainThatIsInDoubtAndThenRefusedEndsLongBeforeItsTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits for a command to give up after 30 s")
	}
	t.Parallel()
	doubt := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	refusal := adminapi.Errorf(adminapi.Refused, adminapi.CodeCellUnreachable, "east-1 does not answer")
	addr := nodeThatRefusesAfter(t, "drain-cell", doubt, refusal)
	began := time.Now()
	expectUnknown(t, "cell drain east-1 --detach --timeout=90s", addr)
	if took := time.Since(began); took >= 90*time.Second {
		t.Errorf("the command repeated a refused request for its whole timeout, %v", took)
	}
}

func TestACommandLeavesANodeThatIsPausedInMidCall(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits out a probe of 5 s")
	}
	for _, line := range []string{"cell failover east-1 --max-loss=1m", "job scale web 3"} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			var paused atomic.Pointer[string] // The address of the first node to be asked for a change.
			node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				isStatus := path.Base(r.URL.Path) == "status"
				if !isStatus && !strings.Contains(string(body), `"dry_run":true`) {
					paused.CompareAndSwap(nil, &r.Host)
				}
				switch addr := paused.Load(); {
				case addr != nil && *addr == r.Host:
					<-r.Context().Done()
				case isStatus:
					json.NewEncoder(w).Encode(healthyStatus)
				default:
					io.WriteString(w, "{}")
				}
			})
			args := append(strings.Fields(line), "--timeout=40s")
			for range 2 {
				server := httptest.NewServer(node)
				defer server.Close()
				args = append(args, "--addr="+server.Listener.Addr().String())
			}
			if exit, stderr := runInParallel(t, args...); exit != exitDone {
				t.Errorf("exit %d\n%s", exit, stderr)
			}
		})
	}
}
