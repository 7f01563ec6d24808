package node_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func opening(hello wire.Hello) []byte {
	return append([]byte(wire.Magic), wire.JSONFrame(wire.KindHello, hello)...)
}

// knock sends bytes, and returns the code with which the node hung up, if any.
func (n *testNode) knock(t *testing.T, data ...[]byte) string {
	conn, err := net.Dial("tcp", n.addr)
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	conn.Write(slices.Concat(data...)) // The node need not read it all.
	conn.(*net.TCPConn).CloseWrite()
	for {
		kind, body, err := wire.ReadFrame(conn)
		if err != nil {
			return ""
		}
		if rejection, ok := errors.AsType[*wire.Rejection](wire.ParseRejection(body)); ok && kind == wire.KindError {
			return rejection.Code
		}
	}
}

func (n *testNode) routes(t *testing.T) (routes wire.Routes) {
	conn, err := wire.Connect(deadline(t), wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForClient, Token: token})
	must(t, err)
	defer conn.Close()
	conn.Write(wire.JSONFrame(wire.KindLocate, wire.Locate{Table: cell.DefaultTable}))
	_, body, err := wire.ReadFrame(conn)
	must(t, errors.Join(err, json.Unmarshal(body, &routes)))
	return routes
}

func TestNothingBeforeQueueingStopsANodeOrChangesAKey(t *testing.T) {
	n, table := startCell(t)
	routes := n.routes(t)
	overwrite := wire.Frame(wire.KindCommands, wire.AppendCall(nil, 1, &kv.Command{
		Table: routes.Ranges[0].Bounds.Table, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("key"), Value: []byte("touched")}},
	}))
	asClient := wire.Hello{Version: wire.ClientVersion, Purpose: wire.ForClient, Token: token}
	asPeer := wire.Hello{Version: int(release.Newest), Purpose: wire.ForPeer, Token: nodeSecret, CellID: routes.CellID, From: 99, To: 1}

	t.Run("hellos", func(t *testing.T) {
		for name, tc := range map[string]struct {
			hello wire.Hello
			spoil func(*wire.Hello)
			code  string
		}{
			"no token":               {asClient, func(h *wire.Hello) { h.Token = "" }, wire.RejectToken},
			"a peer's wrong token":   {asPeer, func(h *wire.Hello) { h.Token += "x" }, wire.RejectToken},
			"a later version":        {asClient, func(h *wire.Hello) { h.Version++ }, wire.RejectVersion},
			"an unknown purpose":     {asClient, func(h *wire.Hello) { h.Purpose = "mischief" }, wire.RejectMalformed},
			"a client of other cell": {asClient, func(h *wire.Hello) { h.CellID = "other" }, wire.RejectWrongNode},
			"a peer of other cell":   {asPeer, func(h *wire.Hello) { h.CellID = "other" }, wire.RejectWrongNode},
			"a peer of no cell":      {asPeer, func(h *wire.Hello) { h.CellID = "" }, wire.RejectWrongNode},
			"meant for other node":   {asPeer, func(h *wire.Hello) { h.To = 2 }, wire.RejectWrongNode},
			"from the node itself":   {asPeer, func(h *wire.Hello) { h.From = 1 }, wire.RejectWrongNode},
		} {
			if tc.spoil(&tc.hello); n.knock(t, opening(tc.hello), overwrite) != tc.code {
				t.Errorf("%s was not rejected as %s", name, tc.code)
			}
		}
	})
	t.Run("frames", func(t *testing.T) {
		huge := []byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0, byte(wire.KindHello)}
		for name, data := range map[string][]byte{
			"no hello":     slices.Concat([]byte(wire.Magic), overwrite),
			"wrong magic":  slices.Concat([]byte(wire.Magic[:1]+"???"), overwrite),
			"a huge hello": slices.Concat([]byte(wire.Magic), huge),
			"a huge frame": slices.Concat(opening(asClient), huge, overwrite),
			"two hellos":   slices.Concat(opening(asClient), wire.JSONFrame(wire.KindHello, asClient), overwrite),
		} {
			if code := n.knock(t, data); code != wire.RejectMalformed {
				t.Errorf("%s: got %q", name, code)
			}
		}
		n.knock(t, opening(asClient), overwrite[:len(overwrite)-1])
		n.knock(t, opening(asPeer), overwrite)
	})
	t.Run("noise", func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{})
		for size := range 100 {
			noise := make([]byte, size)
			random.Read(noise)
			n.knock(t, noise)
			n.knock(t, opening(asClient), wire.Frame(wire.KindCommands, noise))
			n.knock(t, opening(asPeer), wire.Frame(wire.KindPeer, noise))
		}
	})
	t.Run("http", func(t *testing.T) {
		for _, path := range []string{adminapi.PathPrefix + "trust", "/cellstone.v1.StoreService/Put", "/debug/pprof/"} {
			resp, err := http.Post("http://"+n.addr+path, "application/json", strings.NewReader("{}"))
			must(t, err)
			body, _ := io.ReadAll(resp.Body)
			if resp.Body.Close(); resp.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s without a token: %s %s", path, resp.Status, body)
			}
		}
	})
	checkUntouched(t, table)
}

func TestANodeOutsideAnyCellServesNobody(t *testing.T) {
	n := start(t, configOf("a", t.TempDir()))
	for _, purpose := range []wire.Purpose{wire.ForClient, wire.ForPeer} {
		if code := n.knock(t, opening(wire.Hello{Version: versionFor(purpose), Purpose: purpose, Token: nodeSecret})); code != wire.RejectNotReady {
			t.Errorf("a %s got %q", purpose, code)
		}
	}
}

// hold leaves a connection open after one request over HTTP, and returns the status line.
func (n *testNode) hold(t *testing.T, path, headers string) (net.Conn, string) {
	conn, err := net.Dial("tcp", n.addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: a\r\n"+headers+"\r\n")
	status, _ := bufio.NewReader(conn).ReadString('\n')
	return conn, status
}

func startSmallNode(t *testing.T, maxConnections int) *testNode {
	cfg := configOf("a", t.TempDir())
	cfg.MaxConnections = maxConnections
	return start(t, cfg)
}

func TestConnectionsBeyondTheLimitAreTurnedAway(t *testing.T) {
	const limit, signed = 2, "Authorization: Bearer " + token + "\r\n"
	path := adminapi.PathPrefix + adminapi.MethodLookup.Name
	n := startSmallNode(t, limit)
	hello := opening(wire.Hello{Version: wire.ClientVersion, Purpose: wire.ForClient, Token: token})
	var held []net.Conn
	for range limit {
		conn, _ := n.hold(t, path, signed)
		held = append(held, conn)
	}
	if code := n.knock(t, hello); code != "" {
		t.Errorf("one too many was answered with %q", code)
	}
	must(t, n.admin().Call(deadline(t), adminapi.MethodTokens.Name, nil, new([]adminapi.Token))) // An operator has a reserved seat.
	if _, status := n.hold(t, path, signed); !strings.Contains(status, "409") {
		t.Errorf("one too many was answered with %q", status)
	}
	if word, _ := askRedis(t, wire.DialTCP, n.addr, token, "PING"); word != "-ERR" {
		t.Errorf("one too many was answered with %q", word)
	}
	for _, conn := range held {
		conn.Close()
	}
	eventually(t, func(context.Context) error {
		if n.knock(t, hello) != wire.RejectNotReady {
			return errors.New("there is no room, though the connections have ended")
		}
		return nil
	})
}

func TestStrangersTakeNobodysSeat(t *testing.T) {
	n := startSmallNode(t, 2)
	for _, path := range []string{"/livez", "/readyz", "/console", "/metrics"} {
		n.hold(t, path, "")
	}
	if word, _ := askRedis(t, wire.DialTCP, n.addr, token, "PING"); word != "+PONG" {
		t.Errorf("a client with a token was answered with %q", word)
	}
	if _, status := n.hold(t, "/livez", "Padding: "+strings.Repeat("x", 64<<10)+"\r\n"); strings.Contains(status, "200") {
		t.Error("a stranger's long header was read to its end")
	}
}

func TestAFloodOfConnectionsLeavesRoomForPeers(t *testing.T) {
	n := startSmallNode(t, 2)
	for range 300 {
		conn, err := net.Dial("tcp", n.addr)
		must(t, err)
		defer conn.Close()
	}
	if code := n.knock(t, opening(wire.Hello{Version: int(release.Newest), Purpose: wire.ForPeer, Token: nodeSecret})); code != wire.RejectNotReady {
		t.Errorf("a peer was answered with %q", code)
	}
	must(t, adminapi.Client{Addr: n.addr, Token: token}.Init(deadline(t)))
	probe, err := http.Get("http://" + n.addr + "/livez")
	must(t, err)
	probe.Body.Close()
}
