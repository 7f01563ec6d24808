package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

// The version of the first release, for its nodes and for its clients.
const releasedVersion = 11

func TestAHelloFromANodeOfAnotherVersionIsRejected(t *testing.T) {
	n, _ := startCell(t)
	for _, hello := range []wire.Hello{
		{Purpose: wire.ForPeer, CellID: n.routes(t).CellID, From: 2, To: 1},
		{Purpose: wire.ForAgent},
		{Purpose: wire.ForAgent, RelayTo: n.addr},
		{Purpose: wire.ForAgent, RelayTo: n.addr, Tunnel: true},
	} {
		for _, version := range []int{releasedVersion, 12, 13, int(release.Newest) + 1} {
			hello.Version, hello.Token = version, nodeSecret
			if code := n.knock(t, opening(hello)); code != wire.RejectVersion {
				t.Errorf("%+v got %q", hello, code)
			}
		}
	}
}

// codeFor makes a call as a program does that is not this build.
func (n *testNode) codeFor(t *testing.T, token, path string, header ...string) string {
	req, err := http.NewRequestWithContext(deadline(t), http.MethodPost, "http://"+n.addr+path, strings.NewReader("{}"))
	must(t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	for _, name := range header {
		req.Header.Set(name, "some")
	}
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	var failure adminapi.Error
	json.NewDecoder(resp.Body).Decode(&failure)
	return failure.Code
}

// This walks the node's routes, so it covers methods that are added later too.
func TestACallFromAnotherVersionIsRefused(t *testing.T) {
	c := startSecureCell(t)
	patterns := map[string]bool{}
	patternsIn(reflect.ValueOf(node.MuxOf(c.server.Load())), map[uintptr]bool{}, patterns)
	n, _ := startCell(t)
	cellID, onlyForNodes := n.routes(t).CellID, 0
	for pattern := range patterns {
		_, method, _ := strings.Cut(pattern, adminapi.PathPrefix)
		if method == "" {
			continue
		}
		path := adminapi.PathPrefix + regexp.MustCompile(`\{.*\}`).ReplaceAllString(method, cellID)
		refused := func(why, token, path string, header ...string) {
			if code := n.codeFor(t, token, path, header...); code != wire.RejectVersion {
				t.Errorf("%s, from %s, got %q", path, why, code)
			}
		}
		later := fmt.Sprint(path, "?protocol=", release.Newest+1)
		refused("a later node", nodeSecret, later)
		refused("a released node in a fleet", nodeSecret, path, adminapi.FleetHeader)
		if n.codeFor(t, token, later) == wire.RejectForbidden {
			onlyForNodes++
			refused("a released node", nodeSecret, path)
		}
		if strings.HasPrefix(method, "backup-") || strings.HasPrefix(method, "restore-") {
			refused("the released command line", token, path)
		}
	}
	if onlyForNodes < 15 {
		t.Errorf("only %d of the methods are for nodes", onlyForNodes)
	}
	if code := n.codeFor(t, token, adminapi.PathPrefix+"jobs"); code != "" {
		t.Errorf("a user's program, which names no version, got %q", code)
	}
}

func TestTheRefusalOfAReleasedNodeIsReportedAsAMismatch(t *testing.T) {
	// A node of 4cc6361b or 9fe74d7 answers so before it runs any method.
	const refusal = `{"kind":"invalid","code":"bad_request","message":"cannot read the request: its URL has a query, ` +
		`and every parameter belongs in the JSON body; nothing was changed"}`
	released := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "" {
			t.Errorf("a released node would have run %s", r.URL)
		}
		http.Error(w, refusal, http.StatusBadRequest)
	}))
	defer released.Close()
	err := adminapi.Client{Addr: released.Listener.Addr().String()}.Init(deadline(t))
	if failure, ok := errors.AsType[*adminapi.Error](err); !ok || failure.Kind != adminapi.Invalid || failure.Code != wire.RejectVersion {
		t.Errorf("got %v", err)
	}
}
