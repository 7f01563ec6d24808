package node_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/multicell/backup"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The types and flags of HTTP/2 frames that these tests send.
const (
	h2Headers  = 1
	h2Settings = 4

	h2EndStream  = 1
	h2EndHeaders = 4
)

func appendH2Frame(b []byte, kind, flags byte, stream int, payload string) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind))
	b = binary.BigEndian.AppendUint32(append(b, flags), uint32(stream))
	return append(b, payload...)
}

// floodRequests is how many requests flood sends on a connection, which is all that HTTP/2 allows.
const floodRequests = 250

// floodOf returns all that flood sends.
func floodOf(flags byte, fields ...string) []byte {
	var block string
	for i, text := range append([]string{":scheme", "http", ":authority", "node"}, fields...) {
		if i%2 == 0 {
			block += "\x00" // A literal field.
		}
		block += string([]byte{byte(len(text))}) + text
	}
	out := appendH2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), h2Settings, 0, 0, "\x00\x04\x00\x00\x00\x00")
	for i := range floodRequests {
		out = appendH2Frame(out, h2Headers, flags, 2*i+1, block)
	}
	return out
}

// flood opens an HTTP/2 connection that has no room for replies, and sends requests with some fields. It returns a
// channel that gets a value for each reply that the node begins, and is closed after the last, or if the node hangs up.
func (n *testNode) flood(t *testing.T, flags byte, fields ...string) <-chan struct{} {
	conn, err := net.Dial("tcp", n.addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.Write(floodOf(flags, fields...)) // The node need not read it all.

	begun := make(chan struct{}, floodRequests)
	go func() {
		defer close(begun)
		var header [9]byte
		for replies := 0; replies < floodRequests; {
			if _, err := io.ReadFull(conn, header[:]); err != nil {
				return
			}
			io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header[:])>>8))
			if header[3] == h2Headers {
				replies++
				begun <- struct{}{}
			}
		}
	}()
	return begun
}

func startNodeWithLeastMemory(t *testing.T) *testNode {
	cfg := configOf("a", t.TempDir())
	cfg.Memory = 256 << 20
	return start(t, cfg)
}

// Each reply that waits has a goroutine. The node has room for about 2,700.
func TestRepliesThatNobodyReadsAreBoundedWithOrWithoutAToken(t *testing.T) {
	const connections, most = 16, 3200
	for name, fields := range map[string][]string{
		"a refusal":         {":method", "GET", ":path", "/metrics"},
		"a probe":           {":method", "GET", ":path", "/livez"},
		"a token's request": {":method", "GET", ":path", "/console/v1/none", "authorization", "Bearer " + token},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNodeWithLeastMemory(t)
			before, began := runtime.NumGoroutine(), time.Now()
			for range connections {
				for range n.flood(t, h2EndHeaders|h2EndStream, fields...) {
				}
			}
			// The wait is for the connections that were closed. It is counted in looks, which a starved process makes rarer.
			for looks := 0; runtime.NumGoroutine()-before > most; time.Sleep(10 * time.Millisecond) {
				if looks++; looks > 1200 {
					t.Fatalf("%d requests hold %d goroutines", connections*floodRequests, runtime.NumGoroutine()-before)
				}
			}
			if _, status := n.hold(t, "/livez", ""); !strings.Contains(status, "200") {
				t.Errorf("another caller got %q", status)
			}
			skipIfFloodHasTimedOut(t, began)
		})
	}
}

// skipIfFloodHasTimedOut keeps a test from passing if the node's deadlines for requests and replies may have ended its
// flood, and not the node's limits.
func skipIfFloodHasTimedOut(t *testing.T, began time.Time) {
	const shortestDeadline = 30 * time.Second
	if took := time.Since(began); took >= shortestDeadline {
		t.Skipf("the machine is too slow for this scene: it took %v", took)
	}
}

func (n *testNode) createDashboardToken(t *testing.T) string {
	secret := access.Mint("dashboard", "")
	eventually(t, func(ctx context.Context) error {
		_, err := n.admin().CreateToken(ctx, adminapi.TokenRequest{Name: "dashboard", Roles: []string{"look"}, Hash: access.Hash(secret)})
		return err
	})
	return secret
}

// The node has room for 1,024 calls. Those of the flood keep theirs while they wait for their messages.
func TestOneTokensUnfinishedCallsLeaveRoomForAnothers(t *testing.T) {
	const get = "/cellstone.v1.StoreService/Get"
	n := startNodeWithLeastMemory(t)
	eventually(t, n.admin().Init)
	dashboard := n.createDashboardToken(t)
	isOverloaded := func(token string) bool {
		req, _ := http.NewRequestWithContext(deadline(t), http.MethodPost, "http://"+n.addr+get, strings.NewReader(`{"key": "k"}`))
		req.Header.Set("Authorization", "Bearer "+token)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return strings.Contains(string(body), "all the calls that it can")
	}
	eventually(t, func(ctx context.Context) error {
		return (&adminapi.Client{Addr: n.addr, Token: dashboard}).Call(ctx, adminapi.MethodEvents.Name, nil, new(adminapi.EventList))
	})
	eventually(t, func(context.Context) error {
		n.flood(t, h2EndHeaders, ":method", "POST", ":path", get, "content-type", "application/json", "authorization", "Bearer "+dashboard)
		if !isOverloaded(dashboard) {
			return errors.New("the flood has not filled the node")
		}
		return nil
	})
	if isOverloaded(token) {
		t.Error("another token's call was refused")
	}
}

func TestAdminRequestsThatNeverEndAreBoundedAndLeaveRoomForOtherTokens(t *testing.T) {
	path := adminapi.PathPrefix + adminapi.MethodEvents.Name
	n := startNodeWithLeastMemory(t)
	eventually(t, n.admin().Init)
	other := adminapi.Client{Addr: n.addr, Token: n.createDashboardToken(t)}
	expectOverloaded := func(body func() io.Reader) {
		eventually(t, func(ctx context.Context) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.addr+path, body())
			req.Header.Set("Authorization", "Bearer "+token)
			resp, err := http.DefaultClient.Do(req)
			must(t, err)
			defer resp.Body.Close()
			if reply, _ := io.ReadAll(resp.Body); !strings.Contains(string(reply), "overloaded") {
				return fmt.Errorf("one request too many got %s", reply)
			}
			return nil
		})
	}

	// These have no body yet, and may bring one of any size, so the first reply is a refusal. A request that was sent
	// before that could take a place from the flood, and would leave it free for good.
	fields := []string{":method", "POST", ":path", path, "authorization", "Bearer " + token}
	<-n.flood(t, h2EndHeaders, fields...)
	expectOverloaded(func() io.Reader { return io.MultiReader(strings.NewReader("{}")) })

	// Small requests still fit in what those leave over, so a flood of the smallest takes that too.
	<-n.flood(t, h2EndHeaders, append(fields, "content-length", "2")...)
	expectOverloaded(func() io.Reader { return strings.NewReader("{}") })
	must(t, other.Call(deadline(t), adminapi.MethodEvents.Name, nil, new(adminapi.EventList)))
}

// A restore loads 16 files at once. On a narrow link, each of its steps keeps its room for a long time.
func TestASmallNodeHasRoomForAllTheStepsOfARestore(t *testing.T) {
	n := startNodeWithLeastMemory(t)
	eventually(t, n.admin().Init)
	step, err := n.admin().NewRequest(t.Context(), backup.MethodStep.Name, nil)
	must(t, err)
	for i := range 16 {
		conn, err := net.Dial("tcp", n.addr)
		must(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
			step.URL.RequestURI(), token, backup.MaxStepSize)
		if status, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(status, " 100 ") {
			t.Fatalf("step %d got %q, %v", i+1, status, err)
		}
	}
}
