package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const fakeTable keyspace.TableID = 7

// A fakeCell is a set of scripted nodes that speak the wire protocol over
// pipes. They share one store of counters, as if replication were instant.
// Tests run it under testing/synctest, so its clock is exact.
type fakeCell struct {
	t *testing.T

	mu       sync.Mutex
	nodes    map[string]*fakeNode
	routes   []wire.Route
	counters map[string]int64
	records  map[kv.RequestID]kv.Result
}

// A fakeNode's address is its name. The cell's lock guards it.
type fakeNode struct {
	cellID, token string
	dead          bool
	thaw          chan struct{} // Non-nil while paused.
	conns         []net.Conn
	routes        []wire.Route // What it believes, if not the truth.

	commandTime time.Duration // How long it takes over each command.
	latency     time.Duration // How long its answers to commands are on their way.

	holds bool // It holds a question for as long as it may, if it has no news.

	// script, if set, answers commands instead of run. Nil loses the reply.
	script func(cmd kv.Command, run func() *kv.Result) *kv.Result

	commands             []kv.Command
	dials, locates       int
	routesSent           int
	frames, largestFrame int
}

// newFakeCell starts nodes a to f, of which a, b and c hold all of the table
// "default", led by a.
func newFakeCell(t *testing.T) *fakeCell {
	f := &fakeCell{t: t, nodes: map[string]*fakeNode{}, counters: map[string]int64{}, records: map[kv.RequestID]kv.Result{}}
	for _, name := range "abcdef" {
		f.nodes[string(name)] = &fakeNode{cellID: "cell-1"}
	}
	f.routes = []wire.Route{testRoute(2, 1, 0, ^keyspace.Position(0), "abc", "a", 1)}
	t.Cleanup(func() {
		for name := range f.nodes {
			f.resume(name)
			f.kill(name)
		}
	})
	return f
}

func testRoute(id, generation uint64, first, last keyspace.Position, replicas, leader string, term uint64) wire.Route {
	route := wire.Route{Range: id, Generation: generation, Leader: leader, Term: term}
	route.Bounds = keyspace.Bounds{Table: fakeTable, First: first, Last: last}
	for _, name := range replicas {
		route.Replicas = append(route.Replicas, wire.Endpoint{Name: string(name), Addr: string(name)})
	}
	return route
}

// client returns a client of the cell, seeded with node a unless cfg says otherwise.
func (f *fakeCell) client(cfg Config) *Client {
	if cfg.Dial = f.dial; cfg.Addrs == nil {
		cfg.Addrs = []string{"a"}
	}
	c, err := New(cfg)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { c.Close() })
	return c
}

// table returns the table of a new client that already knows its routes.
func (f *fakeCell) table(cfg Config) *Table {
	table := f.client(cfg).Table("default")
	if _, err := table.Ranges(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
	return table
}

func (f *fakeCell) with(name string, change func(*fakeNode)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f.nodes[name])
}

// node returns a copy of a node's state.
func (f *fakeCell) node(name string) (n fakeNode) {
	f.with(name, func(live *fakeNode) { n = *live })
	return n
}

func (f *fakeCell) script(name string, script func(kv.Command, func() *kv.Result) *kv.Result) {
	f.with(name, func(n *fakeNode) { n.script = script })
}

func (f *fakeCell) counter(key string) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counters[key]
}

func (f *fakeCell) setRoutes(routes ...wire.Route) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes = routes
}

// elect gives every range to one node, or with no name to none.
func (f *fakeCell) elect(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.routes = slices.Clone(f.routes)
	for i := range f.routes {
		f.routes[i].Leader = name
		f.routes[i].Term++
	}
}

func (f *fakeCell) kill(name string) {
	f.with(name, func(n *fakeNode) { n.dead = true })
	f.hangUp(name)
}

func (f *fakeCell) hangUp(name string) {
	f.with(name, func(n *fakeNode) {
		for _, conn := range n.conns {
			conn.Close()
		}
		n.conns = nil
	})
}

func (f *fakeCell) pause(name string) {
	f.with(name, func(n *fakeNode) { n.thaw = make(chan struct{}) })
}

func (f *fakeCell) resume(name string) {
	f.with(name, func(n *fakeNode) {
		if n.thaw != nil {
			close(n.thaw)
			n.thaw = nil
		}
	})
}

func (f *fakeCell) awaitThaw(name string) {
	if thaw := f.node(name).thaw; thaw != nil {
		<-thaw
	}
}

func (f *fakeCell) dial(_ context.Context, name string) (net.Conn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[name]
	if n.dials++; n.dead {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	ours, theirs := net.Pipe()
	n.conns = append(n.conns, ours)
	go f.serve(name, ours)
	return theirs, nil
}

func (f *fakeCell) serve(name string, conn net.Conn) {
	defer conn.Close()
	f.awaitThaw(name)
	hello, err := wire.ReadHello(conn)
	switch n := f.node(name); {
	case err != nil:
	case hello.Token != n.token:
		wire.Reject(conn, wire.RejectToken, "wrong token")
	case hello.CellID != "" && hello.CellID != n.cellID:
		wire.Reject(conn, wire.RejectWrongNode, "another cell")
	default:
		for err = wire.Welcome(conn); err == nil; {
			err = f.serveFrame(name, conn)
		}
	}
}

func (f *fakeCell) serveFrame(name string, conn net.Conn) error {
	kind, body, err := wire.ReadFrame(conn)
	if err != nil {
		return err
	}
	f.awaitThaw(name)
	var reply []byte
	var busy, latency time.Duration
	f.with(name, func(n *fakeNode) {
		if kind == wire.KindLocate {
			reply = f.locate(n, body)
		} else {
			before := len(n.commands)
			reply = f.answer(name, n, body)
			busy = time.Duration(len(n.commands)-before) * n.commandTime
			latency = n.latency
		}
	})
	if busy > 0 {
		select {
		case <-time.After(busy):
		case <-f.t.Context().Done():
		}
	}
	if kind == wire.KindLocate && f.holds(name, body) {
		time.AfterFunc(wire.MaxHold, func() { conn.Write(reply) })
		return nil
	}
	if latency > 0 {
		time.AfterFunc(latency, func() { conn.Write(reply) })
		return nil
	}
	_, err = conn.Write(reply)
	return err
}

func (f *fakeCell) holds(name string, body []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var q wire.Locate
	return f.nodes[name].holds && json.Unmarshal(body, &q) == nil && q.Have != nil && slices.ContainsFunc(f.routes, func(r wire.Route) bool {
		return *q.Have == wire.Have{Range: r.Range, Generation: r.Generation, Term: r.Term}
	})
}

func (f *fakeCell) locate(n *fakeNode, body []byte) []byte {
	n.locates++
	var q wire.Locate
	if err := json.Unmarshal(body, &q); err != nil {
		f.t.Errorf("malformed Locate: %v", err)
	}
	reply := wire.Routes{Call: q.Call, CellID: n.cellID, Cell: "east-1"}
	if q.Table != "default" {
		reply.Code = kv.UnknownTable
		return wire.JSONFrame(wire.KindRoutes, reply)
	}
	routes := f.routes
	if n.routes != nil {
		routes = n.routes
	}
	for _, route := range routes {
		if q.Position == nil || route.Bounds.Overlaps(q.Bounds(fakeTable)) {
			reply.Ranges = append(reply.Ranges, route)
		}
	}
	for block := range slices.Chunk(reply.Ranges, wire.NearRoutes) {
		if q.Near != nil && block[0].Bounds.First <= *q.Near {
			reply.Ranges = block
		}
	}
	reply.Paginate()
	n.routesSent += len(reply.Ranges)
	return wire.JSONFrame(wire.KindRoutes, reply)
}

func (f *fakeCell) answer(name string, n *fakeNode, body []byte) []byte {
	n.frames, n.largestFrame = n.frames+1, max(n.largestFrame, len(body))
	reply := wire.StartFrame(nil, wire.KindResults)
	for r := codec.NewReader(body); r.More(); {
		call, cmd := wire.ReadCall(r)
		if err := errors.Join(r.Err(), cmd.Validate()); err != nil {
			f.t.Errorf("the client sent a bad command: %v", err)
			break
		}
		n.commands = append(n.commands, cmd)
		run := func() *kv.Result { return f.run(name, cmd) }
		script := n.script
		if script == nil {
			script = behave
		}
		if res := script(cmd, run); res != nil {
			reply = wire.AppendAnswer(reply, call, res)
		}
	}
	return wire.SealFrame(reply)
}

func behave(_ kv.Command, run func() *kv.Result) *kv.Result { return run() }

func loseReply(_ kv.Command, run func() *kv.Result) *kv.Result {
	run()
	return nil
}

func always(code kv.Code) func(kv.Command, func() *kv.Result) *kv.Result {
	return func(kv.Command, func() *kv.Result) *kv.Result { return &kv.Result{Code: code} }
}

// run treats every operation as an add, and keeps retry records.
func (f *fakeCell) run(name string, cmd kv.Command) *kv.Result {
	if !slices.ContainsFunc(f.routes, func(r wire.Route) bool {
		return r.Leader == name && r.Bounds.Contains(cmd.Table, cmd.Position())
	}) {
		return &kv.Result{Code: kv.Moved}
	}
	res, seen := f.records[cmd.ID]
	if res.Duplicate = seen; seen {
		return &res
	}
	for _, op := range cmd.Ops {
		f.counters[string(op.Key)] += op.By
		res.Items = append(res.Items, kv.Item{Found: true, Value: strconv.AppendInt(nil, f.counters[string(op.Key)], 10), Version: 1})
	}
	if !cmd.ID.IsZero() {
		f.records[cmd.ID] = res
	}
	return &res
}

// A burst is a number of adds, started together.
type burst struct {
	wg   sync.WaitGroup
	mu   sync.Mutex
	errs []error
	last time.Time // When the last one ended.
}

func startBurst(ctx context.Context, table *Table, key string, n int) *burst {
	b := new(burst)
	b.wg.Add(n)
	for range n {
		table.Start(ctx, []Op{Add(key, 1)}, nil, func(_ Result, err error) {
			defer b.wg.Done()
			b.mu.Lock()
			defer b.mu.Unlock()
			b.errs, b.last = append(b.errs, err), time.Now()
		})
	}
	return b
}

// count waits for the burst, and returns how many of it had an outcome.
func (b *burst) count(outcome error) (n int) {
	b.wg.Wait()
	for _, err := range b.errs {
		if errors.Is(err, outcome) {
			n++
		}
	}
	return n
}

func (b *burst) mustSucceed(t *testing.T) {
	t.Helper()
	if b.count(nil) != len(b.errs) {
		t.Fatalf("%d of %d succeeded; one ended with: %v", b.count(nil), len(b.errs), b.errs[slices.IndexFunc(b.errs, func(err error) bool { return err != nil })])
	}
}

func wantError(t *testing.T, err, outcome error, code string) *Error {
	t.Helper()
	e, ok := errors.AsType[*Error](err)
	if !ok || !errors.Is(err, outcome) || e.Code != code {
		t.Fatalf("got error %v; want %v with code %s", err, outcome, code)
	}
	return e
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func wantAtMost[T ~int | ~int64](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Fatalf("%s: got %v, want at most %v", what, got, limit)
	}
}
