package rangeclient

import (
	"context"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestCommandsGoAroundACutLinkUntilItHeals(t *testing.T) {
	cuts := map[string]func(f *farCell, cut bool){
		"packets are dropped": func(f *farCell, cut bool) { f.cut["a"] = cut },
		"dials are rejected": func(f *farCell, cut bool) {
			f.dead["a"] = cut
			for _, conn := range f.conns["a"] {
				conn.Close()
			}
		},
	}
	for name, setCut := range cuts {
		for _, roundTrip := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
			story(t, roundTrip, func(t *testing.T, f *farCell) {
				f.with(func() { setCut(f, true) })
				began := time.Now()
				if r := <-f.send(kv.Control, 1, 0); r.Code != kv.OK {
					wantCode(t, r, kv.Interrupted) // It had been written to the connection that was cut.
					wantCode(t, <-f.send(kv.Control, 1, 0), kv.OK)
				}
				took := time.Since(began)
				t.Logf("%s, %v away: answered %v after the cut", name, roundTrip, took)
				if took > time.Second+5*roundTrip {
					t.Errorf("it took %v to find the relay", took)
				}

				sendFor := func(d time.Duration) (relayed int) {
					f.with(func() { f.relayed = 0 })
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
						wantCode(t, <-f.send(kv.Control, 2, 0), kv.OK)
					}
					f.with(func() { relayed = f.relayed })
					return relayed
				}
				if sendFor(3*checkPause) == 0 {
					t.Error("nothing was relayed, so the link was not cut")
				}
				f.with(func() { setCut(f, false) })
				sendFor(2 * checkPause)
				if relayed := sendFor(time.Second); relayed > 0 {
					t.Errorf("%d commands were still relayed long after the cut had healed", relayed)
				}
			})
		}
	}
}

// Each class of traffic has its own connection. The relayed connection of one class shows that the node is alive, and that
// must not hide the cut from the other class.
func TestEachClassFindsItsOwnRelay(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.cut["a"] = true })
		for _, kind := range []kv.OpKind{kv.Call, kv.Control} {
			began := time.Now()
			if r := <-f.send(kind, 1, 0); r.Code != kv.OK {
				wantCode(t, <-f.send(kind, 1, 0), kv.OK)
			}
			if took := time.Since(began); took > 2*time.Second {
				t.Errorf("a command of kind %v took %v to find the relay", kind, took)
			}
		}
	})
}

// A task's permit comes from the scheduler of its cell, whose machine may have lost its route to the cell that asks.
func TestCallsReachANodeThatOnlyItsNeighborsReach(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.cut["a"], f.cutOff, f.neighbors = true, true, []string{"b"} })
		began := time.Now()
		if r := <-f.send(kv.Call, 1, 0); r.Code != kv.OK {
			wantCode(t, <-f.send(kv.Call, 1, 0), kv.OK)
		}
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("it took %v to find the relay", took)
		}
	})
}

// A node that is slow to answer on one connection still accepts a new one, directly and through a relay. Changing
// the path would interrupt its commands for nothing.
func TestASlowNodeIsNotACutLink(t *testing.T) {
	story(t, time.Millisecond, func(t *testing.T, f *farCell) {
		f.with(func() { f.stall = 4 * time.Second })
		wantCode(t, <-f.send(kv.Call, 1, 0), kv.OK)
		f.with(func() {
			if f.relayed > 0 || !slices.Equal(f.ran, []uint64{0, 1}) {
				t.Errorf("%d commands were relayed, and the leader ran %v", f.relayed, f.ran)
			}
		})
	})
}

// On busy machines every node is overdue at once. The sockets are real, because it is the kernel that tells this from a cut.
func TestNodesThatAreOnlySlowGetFewPathChecks(t *testing.T) {
	const cells = 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				wire.ReadHello(conn)
				conn.Write(wire.Frame(wire.KindWelcome, nil))
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	c := New(t.Context(), Config{
		Resolve: func(string) (string, []string) { return "id", []string{listener.Addr().String()} },
		Relays:  func() []string { return nil },
	})
	began := time.Now()
	var calls sync.WaitGroup
	for cell := range cells {
		calls.Add(1)
		c.Exec(strconv.Itoa(cell), kv.Internal(kv.Control, 7, 0, nil), 5*checkPathAfter, func(kv.Result) { calls.Done() })
	}
	calls.Wait()

	checked := 0
	for _, o := range c.cellConns {
		o.mu.Lock()
		checked += min(1, len(o.checks.running)+len(o.checks.next))
		o.mu.Unlock()
	}
	if budget := maxChecks + int(time.Since(began)/doubtfulCheckEvery); checked > budget {
		t.Errorf("the paths to %d cells were checked, with a budget of %d", checked, budget)
	}
}

// Several nodes have just restarted. Their handshakes share a link on which one alone takes 200 ms, and answers wait in its queue.
func TestPathChecksLeaveASaturatedLinkToTheCommands(t *testing.T) {
	story(t, 2*time.Second, func(t *testing.T, f *farCell) {
		const nodes, handshake, step, lasts = 6, 200 * time.Millisecond, 50 * time.Millisecond, time.Minute
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var shaking, spent atomic.Int64
		cfg := f.cfg
		cfg.Relays = func() []string { return []string{"relay-1", "relay-2", "relay-3"} }
		cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			shaking.Add(1)
			for left := handshake; left > 0 && ctx.Err() == nil; time.Sleep(step) {
				share := step / time.Duration(shaking.Load())
				left -= share
				spent.Add(int64(share))
			}
			if shaking.Add(-1); ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return f.dial(ctx, addr)
		}
		var answered atomic.Int64
		for range nodes {
			c := New(ctx, cfg)
			for _, kind := range []kv.OpKind{kv.Call, kv.Control} {
				go func() {
					for ctx.Err() == nil {
						if c.Transfer(ctx, "far", kv.Internal(kind, 7, 0, []byte{0}), lasts).Code == kv.OK {
							answered.Add(1)
						}
					}
				}()
			}
		}
		time.Sleep(lasts)
		if spent := time.Duration(spent.Load()); spent > lasts/3 || answered.Load() < 200 {
			t.Errorf("handshakes took the link for %v of %v, and %d commands were answered", spent, lasts, answered.Load())
		}
	})
}

// Each node in turn leads, so the lines to most of them are first used during the cut.
func TestCommandsGoThroughAThirdCellWhileTwoCellsAreCutApart(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		cfg := f.cfg
		cfg.ThirdCells = func(string) [][]string { return [][]string{{"north"}, {"south"}} }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.Client = New(ctx, cfg) // It knows no route yet.
		serveWithin := func(limit time.Duration, when string) {
			began := time.Now()
			for _, kind := range []kv.OpKind{kv.Call, kv.Control} {
				if r := <-f.send(kind, 1, 0); r.Code != kv.OK {
					wantCode(t, <-f.send(kind, 1, 0), kv.OK)
				}
			}
			if took := time.Since(began); took > limit {
				t.Errorf("%s, two commands took %v", when, took)
			}
		}
		setCut := func(cut bool) { f.with(func() { f.cut["a"], f.cut["b"], f.cut["c"], f.cutOff = cut, cut, cut, cut }) }
		setCut(true)
		serveWithin(2*time.Second, "after the cut")
		for _, leader := range []string{"b", "c"} {
			f.with(func() { f.leader, f.term = leader, f.term+1 })
			serveWithin(time.Second, "at a new leader")
		}

		o := f.cellConn("far")
		o.mu.Lock()
		relay := o.roundabout
		o.mu.Unlock()
		f.with(func() { f.silent[relay] = true })
		serveWithin(4*time.Second, "after the relay died")

		setCut(false)
		for end := time.Now().Add(2 * checkPause); time.Now().Before(end); {
			serveWithin(time.Second, "as the cut healed")
		}
		f.with(func() { f.relayed = 0 })
		serveWithin(time.Second, "afterwards")
		f.with(func() {
			if f.relayed > 0 {
				t.Error("commands were still relayed long after the cut had healed")
			}
			if len(f.readBy) > 0 {
				t.Errorf("%v could read the commands that they relayed", f.readBy)
			}
		})
	})
}

func TestCommandsGoRoundASecondCutThoughAnIdleLinkIsStillRelayed(t *testing.T) {
	story(t, 80*time.Millisecond, func(t *testing.T, f *farCell) {
		cfg := f.cfg
		cfg.ThirdCells = func(string) [][]string { return [][]string{{"north"}} }
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.Client = New(ctx, cfg)
		serve := func(kind kv.OpKind) {
			if r := <-f.send(kind, 1, 0); r.Code != kv.OK {
				wantCode(t, <-f.send(kind, 1, 0), kv.OK)
			}
		}
		setCut := func(cut bool) { f.with(func() { f.cut["a"], f.cut["b"], f.cut["c"], f.cutOff = cut, cut, cut, cut }) }
		setCut(true)
		serve(kv.Control)
		serve(kv.Call)
		setCut(false)
		for end := time.Now().Add(2 * checkPause); time.Now().Before(end); {
			serve(kv.Control)
		}
		setCut(true)
		began := time.Now()
		serve(kv.Control)
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("after the second cut, a command took %v", took)
		}
	})
}
