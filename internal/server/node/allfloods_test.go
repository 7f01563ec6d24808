package node_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A floodKind is what each of some connections sends. None of them reads.
type floodKind struct {
	connections int // For each 256 MiB of the node's memory.
	data        []byte
}

// floodKinds fill every listener's limit, with a token that may only read. The key "large" must hold 1 MiB.
func (n *testNode) floodKinds(t *testing.T, reader string) []floodKind {
	const get = "/cellstone.v1.StoreService/Get"
	hello := opening(wire.Hello{Version: wire.ClientVersion, Purpose: wire.ForClient, Token: reader})
	getLarge := wire.Frame(wire.KindCommands, wire.AppendCall(nil, 1, &kv.Command{
		Table: n.routes(t).Ranges[0].Bounds.Table, Ops: []kv.Op{{Kind: kv.Get, Key: []byte("large")}},
	}))
	partOfFrame := func(size int) []byte {
		return slices.Concat(hello, wire.Frame(wire.KindCommands, make([]byte, size))[:size])
	}
	auth := "AUTH " + reader + "\r\n"
	partOfEcho := func(size int) []byte {
		return fmt.Appendf(nil, "%s*2\r\n$4\r\nECHO\r\n$%d\r\n%s", auth, size, make([]byte, size-1))
	}
	post := "POST " + get + " HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nAuthorization: Bearer " + reader + "\r\nContent-Length: "
	return []floodKind{
		{80, slices.Concat(hello, getLarge)},
		{32, partOfFrame(1 << 20)},
		{400, partOfFrame(64 << 10)},
		{40, partOfEcho(1 << 20)},
		{300, partOfEcho(60 << 10)},
		{40, fmt.Appendf(nil, "%s2000000\r\n\r\n%s", post, bytes.Repeat([]byte(" "), 1<<20))},
		{12, floodOf(h2EndHeaders|h2EndStream, ":method", "GET", ":path", "/console/v1/none", "authorization", "Bearer "+reader)},
		{12, floodOf(h2EndHeaders|h2EndStream, ":method", "GET", ":path", "/metrics")},
		{500, []byte("GET / HTTP/1.1\r\nPadding: " + strings.Repeat("x", 4<<10))},
	}
}

// floodEverything returns once the node has taken all that it will, and leaves the connections open.
func (n *testNode) floodEverything(t *testing.T, kinds []floodKind, times int) {
	// With small segments and a small window, the kernel keeps few of the replies, and the node must keep the rest.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10)
		})
	}}
	var senders sync.WaitGroup
	for _, kind := range kinds {
		for range kind.connections * times {
			conn, err := dialer.Dial("tcp", n.addr)
			must(t, err)
			t.Cleanup(func() { conn.Close() })
			conn.SetWriteDeadline(time.Now().Add(5 * time.Second))
			senders.Go(func() { conn.Write(kind.data) }) // The node need not read it all.
		}
	}
	senders.Wait()
}

// prepareForFloods returns a reader's token, and the table as another token sees it.
func (n *testNode) prepareForFloods(t *testing.T) (string, *client.Table) {
	for _, name := range []string{"b", "c"} {
		start(t, configOf(name, t.TempDir(), n.addr))
	}
	reader := access.Mint("reader", "")
	eventually(t, func(ctx context.Context) error {
		_, err := n.admin().CreateToken(ctx, adminapi.TokenRequest{Name: "reader", Roles: []string{"read:" + cell.DefaultTable}, Hash: access.Hash(reader)})
		return err
	})
	eventually(t, func(ctx context.Context) error {
		conn, err := wire.Connect(ctx, wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForClient, Token: reader})
		if err == nil {
			conn.Close()
		}
		return err
	})
	c, err := client.New(client.Config{Addrs: []string{n.addr}, Token: token})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	table := c.Table(cell.DefaultTable)
	eventually(t, func(ctx context.Context) error {
		_, err := table.Put(ctx, "large", bytes.Repeat([]byte("x"), kv.MaxValueSize))
		return err
	})
	return reader, table
}

func liveMemory() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// The cache takes a third of a node's memory, and its queues and the collector need some of the rest.
func TestFloodsOnEveryListenerAtOnceFitInMemoryAndLeaveRoomForOthers(t *testing.T) {
	const memory = 256 << 20
	cfg := configOf("a", t.TempDir())
	cfg.Memory = memory
	n := start(t, cfg)
	eventually(t, n.admin().Init)
	reader, table := n.prepareForFloods(t)
	kinds := n.floodKinds(t, reader)
	bystander, _ := n.hold(t, "/console/v1/none", "Authorization: Bearer "+token+"\r\n")

	before, began := liveMemory(), time.Now()
	n.floodEverything(t, kinds, 1)
	// The wait is for the connections that were closed. It is counted in looks, which a starved process makes rarer.
	for looks, calm := 0, 0; calm < 5; time.Sleep(100 * time.Millisecond) {
		held := liveMemory() - before
		if calm++; held > memory/2 {
			calm = 0
		}
		if looks++; calm == 0 && looks > 50 {
			t.Fatalf("the floods hold %d MiB of a node's %d", held>>20, memory>>20)
		}
	}

	if _, err := table.Get(deadline(t), "large"); err != nil {
		t.Errorf("another token's read got %v", err)
	}
	if word, _ := askRedis(t, wire.DialTCP, n.addr, token, "PING"); word != "+PONG" {
		t.Errorf("another token's new connection got %q", word)
	}
	if _, err := bystander.Write([]byte("GET /livez HTTP/1.1\r\nHost: a\r\n\r\n")); err != nil {
		t.Errorf("another token's connection was closed: %v", err)
	}
	if _, err := bystander.Read(make([]byte, 1)); err != nil {
		t.Errorf("another token's connection was closed: %v", err)
	}
	skipIfFloodHasTimedOut(t, began)
}

// When a range stalls, each of its clients asks who leads it, and the node holds those questions until it has news.
func TestQuestionsFromClientsInNearlyEverySeatCloseNoConnection(t *testing.T) {
	const clients, questions = 750, 3
	cfg := configOf("a", t.TempDir())
	cfg.Memory = 256 << 20
	cfg.MaxConnections = 768
	n := start(t, cfg)
	eventually(t, n.admin().Init)
	reader, _ := n.prepareForFloods(t)
	route := n.routes(t).Ranges[0]
	have := &wire.Have{Range: route.Range, Generation: math.MaxUint32, Term: math.MaxUint32}
	question := wire.JSONFrame(wire.KindLocate, wire.Locate{Table: cell.DefaultTable, Have: have})
	var conns []net.Conn
	for range clients {
		conn, err := wire.Connect(deadline(t), wire.DialTCP, n.addr, wire.Hello{Purpose: wire.ForClient, Token: reader})
		must(t, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		conns = append(conns, conn)
	}

	closed := map[net.Conn]bool{}
	readFromEach := func() {
		for _, conn := range conns {
			if _, _, err := wire.ReadFrame(conn); err != nil {
				closed[conn] = true
			}
		}
	}
	for _, conn := range conns {
		conn.Write(append(bytes.Repeat(question, questions), wire.Frame(wire.KindPing, nil)...)) // A failure shows in the reads.
	}
	readFromEach() // The questions are now waiting, unless they have been answered.
	put := &kv.Command{Table: route.Bounds.Table, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("large"), Value: make([]byte, kv.MaxValueSize)}}}
	twoPuts := wire.Frame(wire.KindCommands, wire.AppendCall(wire.AppendCall(nil, 1, put), 2, put))
	n.knock(t, opening(wire.Hello{Version: wire.ClientVersion, Purpose: wire.ForClient, Token: token}), twoPuts)
	for range questions {
		readFromEach()
	}
	if len(closed) > 0 {
		t.Errorf("%d of %d clients lost their connections", len(closed), clients)
	}
}
