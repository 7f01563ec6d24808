package rangeclient

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A farCell is nodes a, b and c, which hold one range, behind a link. Stories run
// under synctest, so their times measure the design and not the machine.
type farCell struct {
	*Client
	roundTrip time.Duration
	perByte   time.Duration // On each connection, toward the range client.
	stall     time.Duration // How long a node stops reading from a connection after each command.

	perByteSent atomic.Int64 // Nanoseconds, on each connection, toward the nodes.

	mu        sync.Mutex
	leader    string
	term      uint64
	dead      map[string]bool
	silent    map[string]bool
	cut       map[string]bool // Direct connections to these carry nothing. The node "relay" still reaches them.
	cutOff    bool            // The caller's whole cell cannot reach the nodes that are cut. Only their neighbors can.
	readBy    []string        // The nodes of other cells that were asked to relay commands with no tunnel.
	relayed   int             // How many commands have come through the relay.
	neighbors []string        // Other nodes that the caller has been told of.
	conns     map[string][]net.Conn
	ran       []uint64 // The Seq of each command that a leader ran.
	locates   int
	ranges    uint64 // How many ranges table 8 has.
}

func story(t *testing.T, roundTrip time.Duration, run func(*testing.T, *farCell)) {
	bubble.Test(t, func(t *testing.T) {
		f := &farCell{roundTrip: roundTrip, leader: "a", term: 1, dead: map[string]bool{}, silent: map[string]bool{}, conns: map[string][]net.Conn{}}
		f.cut = map[string]bool{}
		ctx, cancel := context.WithCancel(t.Context())
		f.Client = New(ctx, Config{
			Dial: f.dial,
			Resolve: func(string) (string, []string) {
				f.mu.Lock()
				defer f.mu.Unlock()
				return "id", append([]string{"a"}, f.neighbors...)
			},
			DialOver: func(carrier wire.DialFunc) wire.DialFunc { return carrier },
			Relays:   func() []string { return []string{"relay"} },
		})
		wantCode(t, <-f.send(kv.Control, 0, 0), kv.OK)
		run(t, f)
		cancel()
		time.Sleep(time.Minute)
	})
}

func (f *farCell) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// send starts a command, whose answer has a value of some size.
func (f *farCell) send(kind kv.OpKind, seq uint64, size int) <-chan kv.Result {
	cmd, results := kv.Internal(kind, 7, 0, codec.AppendUint(nil, size)), make(chan kv.Result, 1)
	cmd.ID = kv.RequestID{Session: 1, Seq: seq}
	f.Exec("far", cmd, time.Minute, func(r kv.Result) { results <- r })
	return results
}

func (f *farCell) dial(_ context.Context, name string) (conn net.Conn, err error) {
	time.Sleep(f.roundTrip)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dead[name] {
		return nil, syscall.ECONNREFUSED
	}
	ours, theirs := net.Pipe()
	f.conns[name] = append(f.conns[name], ours)
	go f.serve(name, ours)
	return slowWriter{theirs, f}, nil
}

// A slowWriter is the range client's end of a connection.
type slowWriter struct {
	net.Conn
	cell *farCell
}

func (w slowWriter) Write(p []byte) (int, error) {
	if perByte := time.Duration(w.cell.perByteSent.Load()); perByte > 0 {
		time.Sleep(perByte * time.Duration(len(p)))
	}
	return w.Conn.Write(p)
}

type reply struct {
	frame []byte
	due   time.Time
}

func (f *farCell) serve(name string, conn net.Conn) {
	replies := make(chan reply, 1<<12)
	defer close(replies)
	go f.trickle(conn, replies)
	hello, err := wire.ReadHello(conn)
	relayed := hello.RelayTo != ""
	if hello.Tunnel {
		f.with(func() {
			if !f.silent[name] {
				replies <- reply{f.answer(name, wire.KindHello, nil), time.Now().Add(f.roundTrip)}
			}
		})
		_, err = wire.ReadHello(conn)
	} else if relayed && name != "relay" {
		f.with(func() { f.readBy = append(f.readBy, name) })
	}
	relay, viaOwnCell := name, name == "relay"
	if relayed {
		name = hello.RelayTo
	}
	kind, body := wire.KindHello, []byte(nil)
	for ; err == nil; kind, body, err = wire.ReadFrame(conn) {
		var stall time.Duration
		f.with(func() { stall = f.stall })
		if kind == wire.KindCommands {
			time.Sleep(stall)
		}
		f.with(func() {
			if relayed && kind == wire.KindCommands {
				f.relayed++
			}
			if !f.silent[name] && !f.silent[relay] && (relayed && !(viaOwnCell && f.cutOff) || !f.cut[name]) {
				replies <- reply{f.answer(name, kind, body), time.Now().Add(f.roundTrip)}
			}
		})
	}
}

func (f *farCell) trickle(conn io.Writer, replies <-chan reply) {
	for r := range replies {
		time.Sleep(time.Until(r.due))
		for packet := range slices.Chunk(r.frame, 16<<10) {
			var perByte time.Duration
			f.with(func() { perByte = f.perByte })
			time.Sleep(perByte * time.Duration(len(packet)))
			conn.Write(packet)
		}
	}
}

func (f *farCell) answer(name string, kind wire.Kind, body []byte) []byte {
	switch kind {
	case wire.KindHello:
		return wire.Frame(wire.KindWelcome, nil)
	case wire.KindPing:
		return wire.Frame(wire.KindPing, nil)
	case wire.KindLocate:
		var q wire.Locate
		json.Unmarshal(body, &q)
		f.locates++
		replicas := []wire.Endpoint{{Name: "a", Addr: "a"}, {Name: "b", Addr: "b"}, {Name: "c", Addr: "c"}}
		route := wire.Route{Range: 2, Bounds: keyspace.Whole(7), Replicas: replicas, Leader: f.leader, Term: f.term}
		routes := wire.Routes{Call: q.Call, CellID: "id", Ranges: []wire.Route{route}}
		if *q.Local == 8 {
			routes.Ranges = divide(route, f.ranges, q.Bounds(8))
			if q.Near != nil {
				routes.Ranges = divide(route, f.ranges, keyspace.Bounds{Table: 8, First: *q.Near, Last: *q.Near})
			}
			routes.Paginate()
		}
		return wire.JSONFrame(wire.KindRoutes, routes)
	}
	frame := wire.StartFrame(nil, wire.KindResults)
	for r := codec.NewReader(body); r.More(); {
		call, cmd := wire.ReadCall(r)
		result := kv.Result{Code: kv.Moved}
		if name == f.leader {
			f.ran = append(f.ran, cmd.ID.Seq)
			result = kv.Result{Items: []kv.Item{{Value: make([]byte, codec.NewReader(cmd.Ops[0].Value).Uint())}}}
		}
		frame = wire.AppendAnswer(frame, call, &result)
	}
	return wire.SealFrame(frame)
}

func wantCode(t *testing.T, r kv.Result, want kv.Code) {
	t.Helper()
	if r.Code != want {
		t.Fatalf("got %v (%s), want %v", r.Code, r.Detail, want)
	}
}

func TestLeaderIsReplaced(t *testing.T) {
	faults := map[string]func(*farCell){
		"silent": func(f *farCell) { f.silent["a"] = true },
		"dead": func(f *farCell) {
			f.dead["a"] = true
			for _, conn := range f.conns["a"] {
				conn.Close()
			}
		},
	}
	for name, fault := range faults {
		for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond} {
			story(t, roundTrip, func(t *testing.T, f *farCell) {
				f.with(func() { fault(f) })
				first := f.send(kv.Control, 1, 0)
				time.Sleep(175 * time.Millisecond)
				f.with(func() { f.leader, f.term = "b", 2 })
				elected := time.Now()
				if r := <-first; r.Code != kv.OK {
					wantCode(t, r, kv.Interrupted)
					wantCode(t, <-f.send(kv.Control, 1, 0), kv.OK)
				}
				took := time.Since(elected)
				t.Logf("%s, %v away: answered %v after the election", name, roundTrip, took)
				if took > 50*time.Millisecond+5*roundTrip || !slices.Equal(f.ran, []uint64{0, 1}) {
					t.Errorf("it took %v, and the leaders ran %v", took, f.ran)
				}
			})
		}
	}
}

func TestSlowLinkIsNotADeadNode(t *testing.T) {
	story(t, 150*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.perByte = 50 * time.Microsecond })
		start, large := time.Now(), f.send(kv.Control, 1, 1<<20)
		time.Sleep(time.Second)
		wantCode(t, <-f.send(kv.Call, 2, 0), kv.OK)
		if len(large) > 0 {
			t.Error("the call waited for the large answer")
		}
		wantCode(t, <-large, kv.OK)
		t.Logf("the answer took %v, and cost %d questions", time.Since(start), f.locates)
		if time.Since(start) < deadAfter[bulk] || f.locates > 200 {
			t.Error("the answer came too soon to show anything, or the questions were too many")
		}
	})
}

// Order is promised only while the leader stays, but that includes finding it.
func TestOrderIsKeptAndNothingRunsTwice(t *testing.T) {
	for _, leader := range []string{"a", "c"} {
		story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
			if f.with(func() { f.leader, f.term = leader, 2 }); leader == "a" {
				f.Client = New(f.ctx, f.cfg)
			}
			var results []<-chan kv.Result
			for seq := range uint64(500) {
				results = append(results, f.send(kv.Control, 1+seq, 0))
				time.Sleep(time.Millisecond)
			}
			for _, r := range results {
				wantCode(t, <-r, kv.OK)
			}
			// Only what set out in the first round trip, before word of the change, may be overtaken.
			ordered := slices.DeleteFunc(slices.Clone(f.ran), func(seq uint64) bool { return leader != "a" && seq <= 81 })
			if len(f.ran) != 501 || len(slices.Compact(slices.Sorted(slices.Values(f.ran)))) != 501 || !slices.IsSorted(ordered) {
				t.Errorf("with %s as the leader, it ran %v", leader, f.ran)
			}
		})
	}
}

func TestSilentCellsCostBoundedMemoryTogether(t *testing.T) {
	story(t, time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.silent = map[string]bool{"a": true, "b": true, "c": true} })
		const perCell, size = 16, 2 << 20
		cells := []string{"c1", "c2", "c3", "c4", "c5", "c6", "c7", "c8"}
		cmd := kv.Internal(kv.Control, 7, 0, make([]byte, size))
		refused := make(chan string, len(cells)*perCell)
		for _, cell := range cells {
			for range perCell {
				f.Exec(cell, cmd, time.Second, func(r kv.Result) {
					if r.Code == kv.Overloaded {
						refused <- cell
					}
				})
			}
		}
		time.Sleep(time.Minute)
		held, refusals := (len(cells)*perCell-len(refused))*size, map[string]int{}
		for len(refused) > 0 {
			refusals[<-refused]++
		}
		if held > maxTotalBytes+len(cells)*size || refusals["c8"] == perCell {
			t.Errorf("it held %d MiB, and refused %v", held>>20, refusals)
		}
		for class := range f.totals {
			if left := f.totals[class].Load(); left != 0 {
				t.Errorf("%d bytes are still counted", left)
			}
		}
	})
}

// A cell that is in use nearly always has some small command waiting. If that were enough to refuse a large one, no
// large command would reach the cell for as long as other cells were silent.
func TestALargeCommandIsTakenBesideASmallOneAtTheNodesLimit(t *testing.T) {
	story(t, time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.silent = map[string]bool{"a": true, "b": true, "c": true} })
		const size = 2 << 20
		large := kv.Internal(kv.Control, 7, 0, make([]byte, size))
		for _, cell := range []string{"c1", "c2", "c3"} {
			for range maxBytes / size {
				f.Exec(cell, large, time.Second, func(kv.Result) {})
			}
		}
		f.Exec("busy", kv.Internal(kv.Control, 7, 0, make([]byte, 100)), time.Second, func(kv.Result) {})
		answers := make(chan kv.Result, 1)
		f.Exec("busy", large, time.Second, func(r kv.Result) { answers <- r })
		if answer := <-answers; answer.Code == kv.Overloaded {
			t.Errorf("it was refused: %s", answer.Detail)
		}
		time.Sleep(time.Minute)
	})
}

func TestSilentCellCostsBoundedMemoryAndThenNothing(t *testing.T) {
	story(t, time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.silent = map[string]bool{"a": true, "b": true, "c": true} })
		codes := make(chan kv.Code, 100)
		for range cap(codes) {
			f.Exec("far", kv.Internal(kv.Control, 7, 0, make([]byte, 1<<20)), time.Second, func(r kv.Result) { codes <- r.Code })
		}
		call, count := f.send(kv.Call, 1, 0), map[kv.Code]int{}
		for range cap(codes) {
			count[<-codes]++
		}
		if count[kv.Interrupted] != 63 || count[kv.Overloaded] != 37 {
			t.Errorf("got %v", count)
		}
		wantCode(t, <-call, kv.Interrupted) // There was room for it.

		time.Sleep(time.Second)
		o := f.cellConn("far")
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.timer != nil || len(o.rangeCalls) > 0 || o.bytes != [classCount]int{} {
			t.Errorf("an idle cell connection has timer %v, %d calls and %v bytes", o.timer, len(o.rangeCalls), o.bytes)
		}
	})
}
