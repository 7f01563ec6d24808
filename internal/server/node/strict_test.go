package node_test

import (
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/node"
)

// A misspelt field must never be dropped: without its "dry_run", a rehearsal of a failover is a real one.
func TestARequestThatIsNotFullyUnderstoodIsRefused(t *testing.T) {
	n, c := startCell(t)
	const createTable, put = adminapi.PathPrefix + "create-table", "/cellstone.v1.StoreService/Put"
	for _, request := range []struct{ path, body string }{
		{createTable, `{"name": "t", "replicas": 3, "region": ["east"]}`},
		{createTable, `{"name": "t", "Replicas": 3}`},
		{createTable, `{"name": "t", "replicas": 5, "replicas": 3}`},
		{createTable, `{"name": "t", "replicas": 3} {"no_standby": true}`},
		{createTable + "?no_standby=true", `{"name": "t", "replicas": 3}`},
		{adminapi.PathPrefix + "submit-job", `{"spec": {"name": "j", "command": ["true"], "retrys": 3}}`},
		{put, `{"key": "k", "value": "v", "ifAbsnt": true}`},
		{put + "?wait_remote=true", `{"key": "k", "value": "v"}`},
	} {
		if status := n.post(t, token, request.path, request.body); status != http.StatusBadRequest {
			t.Errorf("%s %s: got status %d", request.path, request.body, status)
		}
	}
	tables, err := adminapi.Client{Addr: n.addr, Token: token}.Tables(deadline(t))
	must(t, err)
	result, err := c.Get(deadline(t), "k")
	must(t, err)
	if len(tables) != 1 || result.Found {
		t.Errorf("the refused requests left the tables %v and the key %+v", tables, result)
	}
}

// This walks the node's routes, so it covers methods that are added later too.
func TestEveryAdminMethodRefusesAnUnknownField(t *testing.T) {
	c := startSecureCell(t)
	patterns := map[string]bool{}
	patternsIn(reflect.ValueOf(node.MuxOf(c.server.Load())), map[uintptr]bool{}, patterns)
	refused := 0
	for pattern := range patterns {
		_, method, _ := strings.Cut(pattern, adminapi.PathPrefix)
		if method == "" || strings.Contains(method, "{") {
			continue
		}
		request := json.RawMessage(`{"dryRun": true}`)
		err := adminapi.Client{Addr: c.nodes["a"].addr, Token: c.admin}.Call(deadline(t), method, request, nil)
		switch failure, _ := err.(*adminapi.Error); {
		case failure != nil && failure.Code == wire.RejectForbidden: // It is only for nodes.
		case failure != nil && failure.Code == "bad_request" && strings.Contains(failure.Message, "cannot read the request"):
			refused++
		case failure != nil && failure.Code == adminapi.CodeStandsAlone: // It refuses every request.
		default:
			t.Errorf("%s answered %v", method, err)
		}
	}
	if refused < 20 {
		t.Errorf("only %d methods were tried", refused)
	}
}

func TestTheNativeProtocolRefusesAnUnknownField(t *testing.T) {
	n, _ := startCell(t)
	expectRejection := func(opening []byte, frames int) {
		conn, err := wire.DialTCP(deadline(t), n.addr)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write(append([]byte(wire.Magic), opening...))
		must(t, err)
		var kind wire.Kind
		for range frames {
			kind, _, err = wire.ReadFrame(conn)
			must(t, err)
		}
		if kind != wire.KindError {
			t.Errorf("%q was answered by a frame of kind %d", opening, kind)
		}
	}
	hello := map[string]any{"version": wire.ClientVersion, "purpose": wire.ForClient, "token": token}
	locate := wire.JSONFrame(wire.KindLocate, map[string]any{"table": "default", "positon": 7})
	expectRejection(append(wire.JSONFrame(wire.KindHello, hello), locate...), 2)
	hello["cell_name"] = "west-1"
	expectRejection(wire.JSONFrame(wire.KindHello, hello), 1)
}
