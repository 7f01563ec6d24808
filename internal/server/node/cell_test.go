package node_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/credentials"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/server/node"
)

const (
	token      = "secret"
	nodeSecret = "among nodes"
	patience   = time.Minute
)

// A testNode is a real node, in this process.
type testNode struct {
	addr  string
	ended chan struct{}
	stop  func()
}

func configOf(name, dir string, join ...string) node.Config {
	return node.Config{
		Name: name, Domain: "rack-" + name, DataDir: dir, Listen: "127.0.0.1:0", Join: join,
		Access: credentials.Settings{Insecure: true, AdminToken: token, NodeSecret: nodeSecret},
		Logger: slog.New(slog.DiscardHandler), CacheSize: 8 << 20, MemTableSize: 1 << 20, MinFreeSpace: 1, StopTimeout: time.Millisecond,
		Policy: placement.Policy{RangesPerNode: 2},
	}
}

// start runs a node until the test ends. It must not stop by itself.
func start(t *testing.T, cfg node.Config) *testNode {
	ctx, cancel := context.WithCancel(context.Background())
	n, listening := &testNode{ended: make(chan struct{})}, make(chan string, 1)
	cfg.Logger = slog.New(addrHandler{cfg.Logger.Handler(), listening})
	go func() {
		defer close(n.ended)
		if err := node.Run(ctx, cfg); err != nil || ctx.Err() == nil {
			t.Errorf("node %s stopped: %v", cfg.Name, err)
		}
	}()
	n.stop = sync.OnceFunc(func() {
		cancel()
		<-n.ended
	})
	t.Cleanup(func() {
		n.stop()
		killTasks(t, cfg.DataDir)
	})
	select {
	case n.addr = <-listening:
	case <-n.ended:
		t.FailNow()
	}
	return n
}

// addrHandler learns from a node's log which port it was given.
type addrHandler struct {
	slog.Handler
	listening chan<- string
}

func (addrHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h addrHandler) Handle(ctx context.Context, record slog.Record) error {
	for attr := range record.Attrs {
		if record.Message == "listening" && attr.Key == "addr" {
			h.listening <- attr.Value.String()
		}
	}
	return h.Handler.Handle(ctx, record)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// eventually repeats a call until it succeeds.
func eventually(t *testing.T, call func(context.Context) error) {
	t.Helper()
	for ctx := deadline(t); ; time.Sleep(20 * time.Millisecond) {
		if err := call(ctx); err == nil || ctx.Err() != nil {
			must(t, err)
			return
		}
	}
}

func (n *testNode) admin() adminapi.Client { return adminapi.Client{Addr: n.addr, Token: token} }

// startCell returns the first of three nodes, and a table with one key.
func startCell(t *testing.T) (*testNode, *client.Table) {
	first := start(t, configOf("a", t.TempDir()))
	eventually(t, first.admin().Init)
	for _, name := range []string{"b", "c"} {
		start(t, configOf(name, t.TempDir(), first.addr))
	}
	c, err := client.New(client.Config{Addrs: []string{first.addr}, Token: token})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	table := c.Table(cell.DefaultTable)
	eventually(t, func(ctx context.Context) error {
		_, err := table.Put(ctx, "key", []byte("untouched"))
		return err
	})
	return first, table
}

func checkUntouched(t *testing.T, table *client.Table) {
	t.Helper()
	result, err := table.Get(deadline(t), "key")
	if got := string(result.Value); got != "untouched" || err != nil {
		t.Errorf("the key holds %q, with the error %v", got, err)
	}
}
