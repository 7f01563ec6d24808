package clientconn

import (
	"bufio"
	"errors"
	"io"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
)

func TestClientsThatEachLeaveOneLargeAnswerUnreadAreDisconnected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, limit = 40, 4 << 20
		replies := &ReplyMemory{Limit: limit}
		var last *rig
		for range clients {
			last = connect(t, replies)
			defer last.conn.Close()
			last.send(gets(1))
			last.turn(last.take(), kv.MaxValueSize)
			time.Sleep(time.Millisecond)
		}
		if unsent := replies.unsent.Load(); unsent > 2*limit {
			t.Errorf("the sessions hold %d MiB, and the node's limit is %d", unsent>>20, limit>>20)
		}
		if code := last.codes()[0]; code != kv.OK {
			t.Errorf("the client that has waited least got %v", code)
		}
	})
}

func TestAClientThatTakesNoAnswerIsDisconnectedInTime(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(gets(1))
		r.turn(r.take(), 10)
		time.Sleep(2 * time.Minute)
		if _, _, err := wire.ReadFrame(r.conn); !errors.Is(err, io.EOF) {
			t.Errorf("got %v", err)
		}
	})
}

func TestQuestionsThatWaitAreBoundedForTheWholeNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const clients, limit = 10, 1 << 20
		replies := &ReplyMemory{Limit: limit}
		before := runtime.NumGoroutine()
		for range clients {
			r := connect(t, replies)
			defer r.conn.Close()
			go io.Copy(io.Discard, r.conn)
			for range 100 {
				r.send(wire.JSONFrame(wire.KindLocate, wire.Locate{Table: "slow", Have: &wire.Have{}}))
			}
		}
		if added := runtime.NumGoroutine() - before; added > 300 {
			t.Errorf("1,000 questions took %d goroutines", added)
		}
	})
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// withValue returns a read of over 1 MiB.
func withValue() kv.Command {
	condition := kv.Condition{Test: kv.IfValue, Value: make([]byte, kv.MaxValueSize)}
	return kv.Command{Table: 1, Ops: []kv.Op{{Kind: kv.Check, Key: []byte("k"), If: condition}}}
}

func TestNeitherAnIdleSessionNorASmallRequestKeepsLargeFrames(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		frame := wire.Frame(wire.KindCommands, calls(get(1, "small"), withValue()))
		before := liveHeap()
		var waiting []kv.Command
		for range 40 {
			r.send(frame)
			requests := r.take()
			if len(requests) != 2 {
				t.Fatalf("%d commands ran", len(requests))
			}
			waiting = append(waiting, requests[0].Command)
		}
		if grown := liveHeap() - before; grown > 8<<20 || string(waiting[0].Ops[0].Key) != "small" {
			t.Errorf("an idle session and 40 small reads hold %d MiB", grown>>20)
		}
	})
}

func TestAFrameOfManyCommandsIsDecodedAsTheNodeTakesThem(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		frame := gets(100_000)
		before := liveHeap()
		r.busy = make(chan struct{})
		r.send(frame)
		if grown := liveHeap() - before; grown > 4*len(frame) {
			t.Errorf("a frame of %d KiB holds %d KiB while the node is busy", len(frame)>>10, grown>>10)
		}
		close(r.busy)
		synctest.Wait()
		if ran := len(r.take()); ran != 100_000 {
			t.Errorf("%d commands ran", ran)
		}
	})
}

func TestALongQuestionDoesNotWait(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.send(wire.Frame(wire.KindLocate, []byte(`{"table":"slow"`+strings.Repeat(" ", 1<<20)+"}")))
		r.conn.SetReadDeadline(time.Now().Add(time.Second))
		r.read(wire.KindRoutes)
	})
}

type countingMeter struct {
	fairshare.Unmetered
	bytes atomic.Int64
}

func (m *countingMeter) Charge(bytes int64) { m.bytes.Add(bytes) }

func TestAFrameAndItsCopiesAreChargedWhileTheyWaitForTheNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		r := &rig{
			t: t, conn: ours, gate: admission.NewGate(), replies: &ReplyMemory{Limit: deafReader}, frames: NewFrameMemory(0, 0),
			busy: make(chan struct{}),
		}
		meter := new(countingMeter)
		go Serve(fairshare.WithMeter(t.Context(), meter), theirs, bufio.NewReader(theirs), wire.ForClient, r)
		r.read(wire.KindWelcome)

		r.send(wire.Frame(wire.KindCommands, calls(withValue())))
		waiting := meter.bytes.Load()
		close(r.busy)
		synctest.Wait()
		if waiting < 2*kv.MaxValueSize || meter.bytes.Load() != 0 {
			t.Errorf("the session was charged %d bytes while the node was busy, and %d afterwards", waiting, meter.bytes.Load())
		}
	})
}
