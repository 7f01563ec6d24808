package clientconn

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A rig is both ends of a session: a client's connection, which has no buffer,
// and a node that holds requests until the test gives it a turn.
type rig struct {
	t     *testing.T
	conn  net.Conn
	gate  *admission.Gate
	meter stats.Meter

	replies *ReplyMemory
	frames  *FrameMemory
	busy    chan struct{} // If it is set, the node takes no requests until it is closed.

	mu        sync.Mutex
	requests  []replica.Request
	afterTurn []func()
}

// run runs a test against a session. No goroutine may outlive the connection.
func run(t *testing.T, test func(*testing.T, *rig)) {
	bubble.Test(t, func(t *testing.T) {
		r := connect(t, &ReplyMemory{Limit: 4 * deafReader})
		defer r.conn.Close()
		test(t, r)
	})
}

// connect starts a session on a node whose sessions share replies.
func connect(t *testing.T, replies *ReplyMemory) *rig {
	return connectFor(t, wire.ForClient, replies, NewFrameMemory(0, 0))
}

func connectFor(t *testing.T, purpose wire.Purpose, replies *ReplyMemory, frames *FrameMemory) *rig {
	ours, theirs := net.Pipe()
	r := &rig{t: t, conn: ours, gate: admission.NewGate(), replies: replies, frames: frames}
	go Serve(context.Background(), theirs, bufio.NewReader(theirs), purpose, r)
	r.read(wire.KindWelcome)
	return r
}

func (r *rig) Replies() *ReplyMemory { return r.replies }
func (r *rig) Frames() *FrameMemory  { return r.frames }

func (r *rig) AgreedTime() kv.Timestamp { return 0 }

func (s *session) backlog() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsent
}

func (r *rig) Submit(_ context.Context, requests []replica.Request) {
	if r.busy != nil {
		<-r.busy
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests = append(r.requests, requests...)
}

func (r *rig) Locate(ctx context.Context, q wire.Locate, mayWait bool) (wire.Routes, error) {
	if q.Table == "slow" && mayWait {
		<-ctx.Done()
	}
	if q.Table == "huge" {
		return wire.Routes{Call: q.Call, Ranges: make([]wire.Route, 100_000)}, nil
	}
	return wire.Routes{Call: q.Call}, ctx.Err()
}

func (r *rig) Shedders() admission.Shedders { return r.gate.Shedders() }

func (r *rig) Traffic() *stats.Meter { return &r.meter }

func (r *rig) ResolveAlias(keyspace.TableID, keyspace.Position) (fleet.Resolved, keyspace.TableID, bool) {
	return fleet.Resolved{}, 0, false
}

func (r *rig) AfterTurn(f func()) { r.afterTurn = append(r.afterTurn, f) }

// send writes in the background, and returns once the session has read all that it will.
func (r *rig) send(frames ...[]byte) {
	go r.conn.Write(slices.Concat(frames...))
	synctest.Wait()
}

func (r *rig) take() (requests []replica.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	requests, r.requests = r.requests, nil
	return requests
}

// turn answers requests, each with a value of some size.
func (r *rig) turn(requests []replica.Request, size int) {
	result := kv.Result{Items: []kv.Item{{Found: true, Value: make([]byte, size)}}}
	for _, req := range requests {
		req.Caller.Answer(req.Call, &result)
	}
	for _, f := range r.afterTurn {
		f()
	}
	r.afterTurn = nil
}

func (r *rig) read(want wire.Kind) []byte {
	r.t.Helper()
	kind, body, err := wire.ReadFrame(r.conn)
	if kind != want || err != nil {
		r.t.Fatalf("got a frame of kind %d and the error %v, not kind %d", kind, err, want)
	}
	return body
}

// codes reads one frame of results.
func (r *rig) codes() map[wire.CallID]kv.Code {
	codes := map[wire.CallID]kv.Code{}
	for body := codec.NewReader(r.read(wire.KindResults)); body.More(); {
		call, result := wire.ReadAnswer(body)
		codes[call] = result.Code
	}
	return codes
}

func get(table keyspace.TableID, key string) kv.Command {
	return kv.Command{Table: table, Ops: []kv.Op{{Kind: kv.Get, Key: []byte(key)}}}
}

func calls(commands ...kv.Command) (body []byte) {
	for i := range commands {
		body = wire.AppendCall(body, wire.CallID(i), &commands[i])
	}
	return body
}

func gets(count int) []byte {
	return wire.Frame(wire.KindCommands, calls(slices.Repeat([]kv.Command{get(1, "k")}, count)...))
}

func TestATurnsAnswersLeaveInOneFrame(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(gets(3 * maxHandOff))
		r.turn(r.take(), 10)
		if codes := r.codes(); len(codes) != 3*maxHandOff {
			t.Errorf("the frame has %d answers", len(codes))
		}
	})
}

func TestEveryAnswerIsCountedAndTimedFromItsOwnFrame(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		put := kv.Command{Table: 1, ID: kv.RequestID{Seq: 1}, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("k")}}}
		r.send(gets(2))
		time.Sleep(30 * time.Millisecond)
		r.send(wire.Frame(wire.KindCommands, calls(get(1, "a"), get(1, ""), put)))
		time.Sleep(4 * time.Millisecond)
		r.turn(r.take(), 10)
		reads, writes := r.meter.Totals(stats.Read), r.meter.Totals(stats.Write)
		if reads.Codes[kv.OK] != 3 || reads.Codes[kv.BadRequest] != 1 || reads.Time != (34+34+4)*time.Millisecond || writes.Time != 4*time.Millisecond {
			t.Errorf("got %+v and %+v", reads, writes)
		}
	})
}

func TestABadCommandIsAnsweredAndTheRestRun(t *testing.T) {
	twoTags := get(1, "{a}")
	twoTags.Ops = append(twoTags.Ops, get(1, "{b}").Ops...)
	for name, bad := range map[string]kv.Command{
		"no ops": {Table: 1}, "no key": get(1, ""), "two tags": twoTags, "the cell's own table": get(cell.GroupTable, "k"),
	} {
		run(t, func(t *testing.T, r *rig) {
			r.send(wire.Frame(wire.KindCommands, calls(get(1, "a"), bad, get(1, "b"))))
			if codes, ran := r.codes(), r.take(); codes[1] != kv.BadRequest || len(ran) != 2 || ran[1].Call != 2 {
				t.Errorf("%s: got %v, and %d commands ran", name, codes, len(ran))
			}
		})
	}
}

func TestAMalformedFrameRunsNothingAndEndsTheSession(t *testing.T) {
	flipped, oversized := gets(1), gets(1)
	flipped[len(flipped)-1] ^= 1
	binary.BigEndian.PutUint32(oversized, wire.MaxFrameSize+1)
	for name, frame := range map[string][]byte{
		"a flipped bit":       flipped,
		"too long":            oversized,
		"a command cut short": wire.Frame(wire.KindCommands, append(calls(get(1, "k")), 1, 0)),
		"too many commands":   wire.Frame(wire.KindCommands, append(calls(get(1, "k")), bytes.Repeat([]byte{0, 0, 1, 1, 0, 1, 1, 'k'}, maxOpsInFrame)...)),
		"a peer's frame":      wire.Frame(wire.KindPeer, []byte("{}")),
		"not JSON":            wire.Frame(wire.KindLocate, []byte("{")),
	} {
		run(t, func(t *testing.T, r *rig) {
			r.send(frame, gets(1))
			rejection, _ := errors.AsType[*wire.Rejection](wire.ParseRejection(r.read(wire.KindError)))
			if _, _, err := wire.ReadFrame(r.conn); err != io.EOF || rejection.Code != wire.RejectMalformed || r.take() != nil {
				t.Errorf("%s: got %v, and then %v", name, rejection, err)
			}
		})
	}
}

func TestASlowLocateHoldsUpNothing(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(wire.JSONFrame(wire.KindLocate, wire.Locate{Table: "slow"}), wire.JSONFrame(wire.KindLocate, wire.Locate{Table: "quick"}), gets(1))
		if r.read(wire.KindRoutes); len(r.take()) != 1 {
			t.Error("the command did not run")
		}
	})
}

func TestNorDoAnyNumberOfThem(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for range 4 * maxLocates {
			r.send(wire.JSONFrame(wire.KindLocate, wire.Locate{Table: "slow"}))
		}
		if r.send(gets(1)); len(r.take()) != 1 {
			t.Error("the command did not run")
		}
	})
}

func TestAClientThatDoesNotReadIsNotReadEither(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(gets(5))
		r.turn(r.take(), slowReader/4)
		r.send(gets(1), gets(1), gets(1))
		early := len(r.take()) // The session was already waiting for the first.
		for range 5 {
			r.codes()
		}
		synctest.Wait()
		if late := len(r.take()); early != 1 || late != 2 {
			t.Errorf("%d commands ran before the client read, and %d after", early, late)
		}
	})
}

func TestAnswersAfterTheClientHasGoneAreDropped(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(gets(2))
		r.conn.Close()
		synctest.Wait()
		requests := r.take()
		if r.turn(requests, fullFrame); requests[0].Caller.(*arrival).backlog() > 0 {
			t.Error("they were queued")
		}
	})
}

func FuzzSession(f *testing.F) {
	f.Add(uint8(wire.KindCommands), calls(get(1, "k"), get(cell.GroupTable, "k"), get(1, "")))
	f.Add(uint8(wire.KindLocate), []byte(`{"call":1,"table":"t","position":7}`))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		run(t, func(t *testing.T, r *rig) {
			go io.Copy(io.Discard, r.conn)
			r.send(wire.Frame(wire.Kind(kind), body))
			for _, req := range r.take() {
				if cmd := req.Command; cmd.Validate() != nil || cmd.Table == cell.GroupTable || req.Position != cmd.Position() {
					t.Fatalf("%+v reached the node", cmd)
				}
			}
		})
	})
}

// The requests were all read before the first answer went unread.
func TestAClientThatNeverReadsCostsBoundedMemory(t *testing.T) {
	for _, size := range []int{fullFrame / 4, fullFrame * 3 / 4, kv.MaxValueSize} {
		run(t, func(t *testing.T, r *rig) {
			count := deafReader * 5 / 4 / size
			r.send(gets(count))
			requests := r.take()
			for turn := range slices.Chunk(requests, 2) {
				r.turn(turn, size)
			}
			if backlog := requests[0].Caller.(*arrival).backlog(); backlog > deafReader+size+fullFrame {
				t.Fatalf("values of %d KiB left %d MiB unsent", size>>10, backlog>>20)
			}
			codes := map[wire.CallID]kv.Code{}
			for len(codes) < count {
				maps.Copy(codes, r.codes())
			}
			if first, last := codes[0], codes[wire.CallID(count-1)]; first != kv.OK || last != kv.Interrupted {
				t.Errorf("the first answer is %v, and the last %v", first, last)
			}
		})
	}
}

func TestClientsThatNeverReadCostBoundedMemoryTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, limit, size = 20, 4 << 20, fullFrame / 2
		replies := &ReplyMemory{Limit: limit}
		var deaf []*rig
		unsent := 0
		for range clients {
			r := connect(t, replies)
			defer r.conn.Close()
			r.send(gets(limit / size))
			requests := r.take()
			r.turn(requests, size)
			unsent += requests[0].Caller.(*arrival).backlog()
			deaf = append(deaf, r)
		}
		if unsent > limit+clients*2*fullFrame {
			t.Errorf("the sessions hold %d KiB, and the node's limit is %d", unsent>>10, limit>>10)
		}

		reader := connect(t, replies)
		defer reader.conn.Close()
		reader.send(gets(1))
		reader.turn(reader.take(), kv.MaxValueSize)
		if code := reader.codes()[0]; code != kv.OK {
			t.Errorf("a client that reads its answers got %v", code)
		}

		for _, r := range deaf {
			r.conn.Close()
		}
		synctest.Wait()
		if left := replies.unsent.Load(); left != 0 {
			t.Errorf("%d bytes are still counted", left)
		}
	})
}

// stand makes a queue for a table that has long been served nothing.
func (r *rig) stand(table keyspace.TableID) {
	queue, cmd := admission.NewQueue(r.gate, func(int) {}), get(table, "k")
	queue.Class, queue.Bounds = admission.Own, keyspace.Whole(table)
	for now := range 500 {
		r.gate.Advance(time.Duration(now) * time.Millisecond)
		for range 100 {
			queue.Push(0, &cmd, keyspace.Position(now), false)
		}
		queue.Shed()
	}
}

func TestAStandingQueueIsRefusedBeforeQueueingAndNotAtOnce(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.stand(1)
		sent := time.Now()
		r.send(wire.Frame(wire.KindCommands, calls(get(1, "a"), get(2, "b"), get(1, "c"))))
		if got := r.take(); len(got) != 1 || string(got[0].Command.Ops[0].Key) != "b" {
			t.Errorf("the node got %+v", got)
		}
		if got := r.codes(); !maps.Equal(got, map[wire.CallID]kv.Code{0: kv.Overloaded, 2: kv.Overloaded}) || time.Since(sent) < refusalDelay {
			t.Errorf("got %v after %v", got, time.Since(sent))
		}
	})
}

// A pipe gives its reader one write at a time, as TLS does, so a session never sees that more frames are waiting.
func TestASessionThatIsRefusingKeepsUpWithAFrameEveryMillisecond(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.stand(1)
		began := time.Now()
		for range 1000 {
			r.conn.Write(wire.Frame(wire.KindCommands, calls(get(1, "a"))))
			time.Sleep(time.Millisecond)
		}
		if behind := time.Since(began) - time.Second; behind > refusalDelay {
			t.Errorf("the session fell %v behind", behind)
		}
	})
}

func TestRoutesThatDoNotFitInAFrameComeInPages(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(wire.JSONFrame(wire.KindLocate, wire.Locate{Call: 1, Table: "huge"}))
		var routes wire.Routes
		if err := wire.DecodeStrictJSON(r.read(wire.KindRoutes), &routes); err != nil || !routes.More || len(routes.Ranges) == 0 {
			t.Errorf("the answer has %d routes, and more: %v; %v", len(routes.Ranges), routes.More, err)
		}
	})
}
