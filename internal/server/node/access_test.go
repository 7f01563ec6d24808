package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (n *testNode) post(t *testing.T, token, path, body string) int {
	req, err := http.NewRequestWithContext(deadline(t), http.MethodPost, "http://"+n.addr+path, strings.NewReader(body))
	must(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	resp.Body.Close()
	return resp.StatusCode
}

func TestATasksTokenOpensOnlyKeys(t *testing.T) {
	n, _ := startCell(t)
	signed := startTask(t, n.admin(), "report", "").token
	claims, _ := fence.Verify(signed, nodeSecret)
	forged := claims.Token(token)

	c, err := client.New(client.Config{Addrs: []string{n.addr}, Token: signed})
	must(t, err)
	defer c.Close()
	checkUntouched(t, c.Table("default"))
	const get = "/cellstone.v1.StoreService/Get"
	if status := n.post(t, signed, get, `{"key": "key"}`); status != http.StatusOK {
		t.Errorf("a get: %d", status)
	}
	if status := n.post(t, forged, get, `{"key": "key"}`); status != http.StatusUnauthorized {
		t.Errorf("a get with a forged token: %d", status)
	}

	for _, path := range []string{adminapi.PathPrefix + "status", adminapi.PathPrefix + "trust", "/metrics", "/debug/pprof/"} {
		if status := n.post(t, signed, path, "{}"); status != http.StatusForbidden {
			t.Errorf("%s: %d", path, status)
		}
		if status := n.post(t, signed, "/cellstone.v1.StoreService/.."+path, "{}"); status == http.StatusOK {
			t.Errorf("%s is open by a detour", path)
		}
	}
	for _, purpose := range []wire.Purpose{wire.ForAgent, wire.ForPeer} {
		if code := n.knock(t, opening(wire.Hello{Version: versionFor(purpose), Purpose: purpose, Token: signed})); code != wire.RejectForbidden {
			t.Errorf("as %s: %q", purpose, code)
		}
	}
}

func versionFor(purpose wire.Purpose) int {
	if purpose.IsBetweenNodes() {
		return int(release.Newest)
	}
	return wire.ClientVersion
}
