package client

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A fakeFleet is three cells of three nodes, such as "east/2", with one table.
// Node 2 leads all of a cell's ranges. Each cell acts on the spans that it has
// been told of, and all share one store of counters. Its lock guards the cells.
type fakeFleet struct {
	t *testing.T

	mu       sync.Mutex
	cells    map[string]*fleetCell
	counters map[string]int64
	records  map[kv.RequestID]kv.Result
}

type fleetCell struct {
	spans     []wire.Span
	inventory *wire.Inventory
	rangeSize keyspace.Position
	roundTrip time.Duration
	silent    bool    // What is sent to it is lost.
	cut       bool    // Likewise, unless it comes through another cell.
	dead      string  // Likewise for the node at this address.
	refusal   kv.Code // Of every command.
	lag       time.Duration
	clock     kv.Timestamp
	withhold  func(kv.Command) time.Duration // Delays an answer further.

	refuse func(kv.Command) *kv.Result // If it returns a result, the command is not run.

	// A cell that is going to be restored has been through elections, and node 3 leads it. Afterward, that node redirects.
	beforeRestore, restored bool

	timeOffset time.Duration // If set, it refuses request IDs that are not dated this far ahead.
	statesTime bool          // In its welcomes.

	commands []kv.Command
	locates  int
	tunnels  int // That it was asked for.
	tunneled int // The frames that have come through one.
}

// homed returns a span whose copies have IDs that depend on its cells and its start.
func homed(first, last keyspace.Position, epoch uint64, home, standby string) wire.Span {
	copyIn := func(cell string) wire.Copy {
		if cell == "" {
			return wire.Copy{}
		}
		return wire.Copy{Cell: cell, Table: keyspace.TableID(cell[0])<<8 | keyspace.TableID(first>>56)}
	}
	return wire.Span{First: first, Last: last, Epoch: epoch, Revision: epoch, Home: copyIn(home), Standby: copyIn(standby)}
}

// fleetStory runs a test in a fleet where the left half of the table is homed in
// east, with its standby in west, and the right half in north, with east.
func fleetStory(t *testing.T, run func(*testing.T, *fakeFleet)) {
	bubble.Test(t, func(t *testing.T) {
		f := &fakeFleet{t: t, cells: map[string]*fleetCell{}, counters: map[string]int64{}, records: map[kv.RequestID]kv.Result{}}
		for _, name := range []string{"east", "west", "north"} {
			f.cells[name] = &fleetCell{rangeSize: half / 4, lag: 100 * time.Millisecond, clock: kv.Timestamp(name[0])}
		}
		f.tell(homed(0, half-1, 1, "east", "west"), "east", "west", "north")
		run(t, f)
	})
}

var leftKey, rightKey = keyIn(0, half-1), keyIn(half, end)

// tell gives some cells a new record of the left half.
func (f *fakeFleet) tell(left wire.Span, cells ...string) {
	for _, name := range cells {
		f.with(name, func(c *fleetCell) {
			c.spans, c.refusal = []wire.Span{left, homed(half, end, 1, "north", "east")}, kv.OK
		})
	}
}

func (f *fakeFleet) with(name string, change func(*fleetCell)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f.cells[name])
}

func (f *fakeFleet) cell(name string) (c fleetCell) {
	f.with(name, func(live *fleetCell) { c = *live })
	return c
}

func (f *fakeFleet) counter(key string) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counters[key]
}

func (f *fakeFleet) table(cfg Config, seed string) *Table {
	return f.client(cfg, seed).Table("default")
}

func (f *fakeFleet) client(cfg Config, seed string) *Client {
	cfg.Dial, cfg.Addrs = f.dial, []string{seed}
	c, err := New(cfg)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { c.Close() })
	return c
}

func (f *fakeFleet) dial(ctx context.Context, addr string) (net.Conn, error) {
	name, _, _ := strings.Cut(addr, "/")
	connected := make(chan struct{})
	after(f.cell(name).roundTrip, func() { close(connected) })
	select {
	case <-connected:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ours, theirs := net.Pipe()
	go f.serve(name, addr, ours)
	return theirs, nil
}

func (f *fakeFleet) serve(name, addr string, conn net.Conn) {
	hello, err := wire.ReadHello(conn)
	relay := ""
	if hello.Tunnel {
		f.with(name, func(c *fleetCell) {
			if c.tunnels++; !c.cut {
				f.send(c, conn, 0, wire.Frame(wire.KindWelcome, nil))
			}
		})
		relay, addr = name, hello.RelayTo
		name, _, _ = strings.Cut(addr, "/")
		hello, err = wire.ReadHello(conn)
	}
	if err == nil && hello.CellID != "" && hello.CellID != "id-"+name {
		f.t.Errorf("%s was taken for a node of %s", addr, hello.CellID)
	}
	for kind, body := wire.KindHello, []byte(nil); err == nil; kind, body, err = wire.ReadFrame(conn) {
		f.with(name, func(c *fleetCell) {
			if relay != "" {
				c.tunneled++
			}
			switch {
			case addr == c.dead, relay == "" && c.cut, relay != "" && f.cells[relay].silent:
			case kind == wire.KindHello && c.statesTime:
				now := kv.TimestampOf(time.Now().Add(c.timeOffset))
				f.send(c, conn, 0, wire.Frame(wire.KindWelcome, binary.BigEndian.AppendUint64(nil, uint64(now))))
			case kind == wire.KindHello:
				f.send(c, conn, 0, wire.Frame(wire.KindWelcome, nil))
			case kind == wire.KindLocate:
				f.send(c, conn, 0, wire.JSONFrame(wire.KindRoutes, c.locate(name, body)))
			case !c.silent:
				f.answer(c, name, addr, conn, body)
			}
		})
	}
}

// after sets no timer that is already due. Under synctest, two goroutines that do
// so at once crash the race detector of Go 1.26.
func after(d time.Duration, f func()) {
	if d == 0 {
		go f()
	} else {
		time.AfterFunc(d, f)
	}
}

func (f *fakeFleet) send(c *fleetCell, conn net.Conn, extra time.Duration, frame []byte) {
	if !c.silent {
		after(c.roundTrip+extra, func() { conn.Write(frame) })
	}
}

func (c *fleetCell) locate(name string, body []byte) wire.Routes {
	c.locates++
	var q wire.Locate
	json.Unmarshal(body, &q)
	routes := wire.Routes{Call: q.Call, Cell: name, CellID: "id-" + name, Inventory: c.inventory}
	for _, cell := range []string{"east", "west", "north"} {
		routes.Cells = append(routes.Cells, wire.Cell{Name: cell, ID: "id-" + cell, Addrs: []string{cell + "/1", cell + "/3"}})
	}
	for _, s := range c.spans {
		if !q.Bounds(0).Overlaps(keyspace.Bounds{First: s.First, Last: s.Last}) {
			continue
		}
		routes.Spans = append(routes.Spans, s)
		for _, copy := range []wire.Copy{s.Home, s.Standby} {
			for i := keyspace.Position(0); copy.Cell == name && i <= (s.Last-s.First)/c.rangeSize; i++ {
				bounds := keyspace.Bounds{Table: copy.Table, First: s.First + i*c.rangeSize, Last: s.First + (i+1)*c.rangeSize - 1}
				if r := (wire.Route{Range: uint64(i), Bounds: bounds, Generation: 1, Leader: name + "/2", Term: 1}); bounds.Overlaps(q.Bounds(copy.Table)) {
					for _, node := range []string{"/1", "/2", "/3"} {
						r.Replicas = append(r.Replicas, wire.Endpoint{Name: name + node, Addr: name + node})
					}
					if c.beforeRestore {
						r.Leader, r.Term = name+"/3", 9
					} else if c.dead != "" {
						r.Term = 10
					}
					routes.Ranges = append(routes.Ranges, r)
				}
			}
		}
	}
	return routes
}

func (f *fakeFleet) answer(c *fleetCell, name, addr string, conn net.Conn, body []byte) {
	for r := codec.NewReader(body); r.More(); {
		call, cmd := wire.ReadCall(r)
		if c.restored && addr == name+"/3" {
			f.send(c, conn, 0, wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, &kv.Result{Code: kv.Moved})))
			continue
		}
		if addr != name+"/2" && !c.beforeRestore {
			f.t.Errorf("a command went to %s, which leads nothing", addr)
		}
		c.commands = append(c.commands, cmd)
		result, extra := f.run(c, wire.Copy{Cell: name, Table: cmd.Table}, cmd), time.Duration(0)
		if c.withhold != nil {
			extra = c.withhold(cmd)
		}
		f.send(c, conn, extra, wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, &result)))
	}
}

// run treats every operation as an add.
func (f *fakeFleet) run(c *fleetCell, here wire.Copy, cmd kv.Command) kv.Result {
	if c.refuse != nil {
		if refusal := c.refuse(cmd); refusal != nil {
			return *refusal
		}
	}
	s := c.spans[slices.IndexFunc(c.spans, func(s wire.Span) bool { return cmd.Position() <= s.Last })]
	switch {
	case c.refusal != kv.OK:
		return kv.Result{Code: c.refusal}
	case c.timeOffset != 0 && cmd.ID.Born < kv.TimestampOf(time.Now().Add(c.timeOffset-time.Minute)):
		return kv.Result{Code: kv.TooOld, Now: kv.TimestampOf(time.Now().Add(c.timeOffset))}
	case cmd.Remote && s.Standby != here || !cmd.Remote && s.Home != here:
		return kv.Result{Code: kv.NotHome}
	case cmd.MaxLag > 0 && (c.lag > cmd.MaxLag || c.lag == kv.LagUnknown):
		return kv.Failure(kv.Lagging, "it is %v behind", c.lag)
	case cmd.WaitRemote && s.Standby == wire.Copy{}:
		return kv.Result{Code: kv.NoStandby}
	}
	result, seen := f.records[cmd.ID]
	if key := string(cmd.Ops[0].Key); !seen || cmd.ID.IsZero() {
		f.counters[key] += cmd.Ops[0].By
		result = kv.Result{Items: []kv.Item{{Found: true, Value: strconv.AppendInt(nil, f.counters[key], 10)}}}
		f.records[cmd.ID] = result
	}
	result.Epoch, result.Clock, result.Lag = s.Epoch, c.clock, c.lag
	result.ClockSignature = kv.ClockSignature(c.clock + 1)
	return result
}
