package redis_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// scriptedCell configures a client for a cell of one node, which gives the test's answers.
func scriptedCell(answer func(*kv.Command) kv.Result) client.Config {
	serve := func(conn net.Conn) {
		wire.ReadHello(conn)
		wire.Welcome(conn)
		for kind, body, err := wire.ReadFrame(conn); err == nil; kind, body, err = wire.ReadFrame(conn) {
			switch kind {
			case wire.KindLocate:
				var q wire.Locate
				json.Unmarshal(body, &q)
				conn.Write(wire.JSONFrame(wire.KindRoutes, wire.Routes{
					Call: q.Call, Cell: "east-1", Cells: []wire.Cell{{Name: "east-1"}},
					Inventory: &wire.Inventory{Cells: []string{"east-1"}, Shards: 1},
					Ranges:    []wire.Route{{Bounds: keyspace.Whole(1), Leader: "n", Replicas: []wire.Endpoint{{Name: "n", Addr: "node"}}}},
					Spans:     []wire.Span{{Last: math.MaxUint64, Epoch: 1, Home: wire.Copy{Cell: "east-1", Table: 1}}},
				}))
			case wire.KindCommands:
				for r := codec.NewReader(body); r.More(); {
					call, cmd := wire.ReadCall(r)
					conn.Write(wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, new(answer(&cmd)))))
				}
			}
		}
	}
	return client.Config{Addrs: []string{"node"}, Dial: func(context.Context, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go serve(ours)
		return theirs, nil
	}}
}

func TestWhatWaitedBehindAnUnknownTakeIsRefusedThoughAnotherTakeWasAnswered(t *testing.T) {
	var held sync.RWMutex
	var interrupted atomic.Bool
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		held.RLock()
		defer held.RUnlock()
		switch {
		case cmd.ID != kv.ParseRequestID("unlucky"):
			return kv.Result{Items: []kv.Item{{Found: true, Value: []byte("5")}}}
		case !interrupted.Swap(true):
			return kv.Result{Code: kv.Interrupted}
		}
		return kv.Result{Code: kv.NoStandby} // The client gives up, with the first attempt in doubt.
	}))
	other, c := r.connect(t), r.connect(t)
	held.Lock()
	must(t, other.send("GET stock", "CELLSTONE.TAKE stock 1 lucky"))
	eventually(t, "a take waits behind the GET", func() bool { return r.Waiting() == 1 })
	must(t, c.send("CELLSTONE.TAKE stock 1 unlucky", "SET stock 9"))
	eventually(t, "the others wait behind the GET", func() bool { return r.Waiting() == 3 })
	held.Unlock()
	replies, err := c.receiveAll(2)
	if err != nil || !strings.HasPrefix(replies[0], "-UNKNOWN") || !strings.HasPrefix(replies[1], "-REFUSED") {
		t.Errorf("got %q and %v", replies, err)
	}
}

// The takes of one connection go one at a time, so together they take far longer than the timeout.
func TestATypedLoadOfTakesOnOneTagOutlastsTheTimeout(t *testing.T) {
	const reads, takes, timeout = 200, 100, 2 * time.Second
	r := new(rig)
	r.listen(t, timeout, scriptedCell(func(cmd *kv.Command) kv.Result {
		if cmd.Writes() {
			time.Sleep(timeout / takes)
			if n := r.Waiting(); n > 8 {
				t.Errorf("another client would wait behind %d takes", n)
			}
		}
		return kv.Result{Items: slices.Repeat([]kv.Item{{Found: true, Value: []byte("5")}}, len(cmd.Ops))}
	}))
	c := r.connect(t)
	load := []byte(strings.Repeat("GET stock\r\n", reads))
	for i := range takes {
		load = fmt.Appendf(load, "CELLSTONE.TAKE stock 1 order-%d\r\n", i)
	}
	_, err := c.Write(load)
	must(t, err)
	replies, err := c.receiveAll(reads + takes)
	must(t, err)
	if i := slices.IndexFunc(replies, func(reply string) bool { return reply[0] == '-' }); i >= 0 {
		t.Errorf("command %d got %s", i, replies[i])
	}
}

func TestARefusedWatchBindsItsConnectionToNoTag(t *testing.T) {
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		if string(cmd.Ops[0].Key) == "cart-1" {
			return kv.Result{Code: kv.DiskFull}
		}
		return kv.Result{Items: []kv.Item{{}}}
	}))
	c := r.connect(t)
	c.expect("WATCH cart-1", "-REFUSED")
	c.expect("WATCH cart-2", "+OK")
}

func TestADelOfOneTagIsNeverDivided(t *testing.T) {
	var requests atomic.Int64
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		requests.Add(1)
		return kv.Result{Items: make([]kv.Item, len(cmd.Ops))}
	}))
	c, del := r.connect(t), "DEL"
	for i := range client.MaxOps {
		del += fmt.Sprint(" {cart}", i)
	}
	c.expect(del+" {cart}last", "-CROSSSLOT")
	if n := requests.Load(); n != 0 {
		t.Errorf("the DEL was refused after %d requests", n)
	}
	c.expect(del, ":0")
	c.expect(del+" {cart}last elsewhere", ":0")
}

func TestGetsOfManyClientsShareARequestThoughTakesCameBetweenThem(t *testing.T) {
	const clients = 20
	var held sync.RWMutex
	var longest atomic.Int64
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		held.RLock()
		defer held.RUnlock()
		longest.Store(max(longest.Load(), int64(len(cmd.Ops))))
		return kv.Result{Items: make([]kv.Item, len(cmd.Ops))}
	}))
	callers := make([]*caller, 1+clients)
	for i := range callers {
		callers[i] = r.connect(t)
	}
	held.Lock()
	for i, c := range callers {
		command := "GET stock"
		if i%2 == 0 && i > 0 {
			command = fmt.Sprint("CELLSTONE.TAKE stock 1 order-", i)
		}
		must(t, c.send(command))
		eventually(t, "it waits behind the first GET", func() bool { return r.Waiting() == i })
	}
	held.Unlock()
	for _, c := range callers {
		_, err := c.receive()
		must(t, err)
	}
	if got := longest.Load(); got != clients/2 {
		t.Errorf("%d GETs waited together, and the longest request had %d", clients/2, got)
	}
}

// alternateGetsAndCounters sends one pipeline. It returns the requests that the cell got, and how many of the GETs were in
// a request that writes, whose answer a range stores. The GETs find values of the sizes given, of which the last repeats.
func alternateGetsAndCounters(t *testing.T, pairs int, sizes ...int) (requests, storedGets int64) {
	return alternateBeside(t, func(*kv.Command) bool { return false }, pairs, sizes...)
}

func fullOfAnswers(cmd *kv.Command) bool {
	return cmd.Writes() && slices.ContainsFunc(cmd.Ops, func(op kv.Op) bool { return op.Kind == kv.Get })
}

// alternateBeside is that for a cell whose disks are too full for some requests. No command may fail.
func alternateBeside(t *testing.T, tooFull func(*kv.Command) bool, pairs int, sizes ...int) (requests, storedGets int64) {
	var all, gets, stored atomic.Int64
	var held sync.RWMutex
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) (result kv.Result) {
		held.RLock()
		defer held.RUnlock()
		if all.Add(1); tooFull(cmd) {
			return kv.Result{Code: kv.DiskFull, Detail: kv.NoRoomForAnswer}
		}
		for _, op := range cmd.Ops {
			item := kv.Item{Found: true, Value: []byte("1")}
			if op.Kind == kv.Get {
				item.Value = make([]byte, sizes[min(int(gets.Add(1)), len(sizes))-1])
			}
			if op.Kind == kv.Get && cmd.Writes() {
				stored.Add(1)
			}
			result.Items = append(result.Items, item)
		}
		return result
	}))
	c := r.connect(t)
	held.Lock()
	must(t, c.send(slices.Repeat([]string{"GET {mug}page", "INCR {mug}views"}, pairs)...))
	eventually(t, "the pipeline waits in its lane", func() bool { return r.Waiting() == 2*pairs-1 })
	held.Unlock()
	replies, err := c.receiveAll(2 * pairs)
	must(t, err)
	if i := slices.IndexFunc(replies, func(reply string) bool { return strings.HasPrefix(reply, "-") }); i >= 0 {
		t.Errorf("command %d got %s", i, replies[i])
	}
	return all.Load(), stored.Load()
}

func TestAGetBesideWritesOfItsTagIsNotStored(t *testing.T) {
	expectNoneStored := func(t *testing.T, pairs, valueSize int) {
		if _, stored := alternateGetsAndCounters(t, pairs, valueSize); stored > 0 {
			t.Errorf("%d GETs went in requests that write", stored)
		}
	}
	t.Run("in a short pipeline", func(t *testing.T) { expectNoneStored(t, 4, 2000) })
	t.Run("of a large value", func(t *testing.T) { expectNoneStored(t, 20, 100_000) })
	t.Run("in a long pipeline", func(t *testing.T) {
		if knownbug.Expect(t, knownbug.Bug{ID: "wire-1", Symptom: `GETs went in requests that write`}) {
			return
		}
		expectNoneStored(t, 20, 2000)
	})
}

func TestNoCommandOfAPipelineFailsOnceItsRangeHasNoRoomForAnswers(t *testing.T) {
	var refused atomic.Int64
	alternateBeside(t, func(cmd *kv.Command) bool { return fullOfAnswers(cmd) && refused.Add(1) > 0 }, 20, 2000)
	if refused.Load() == 0 {
		t.Error("no batch had both reads and writes, so the test has shown nothing")
	}
}

func TestAWriteIsNotRefusedForTheAnswerOfATransactionThatSharesItsBatch(t *testing.T) {
	var held sync.RWMutex
	r := new(rig)
	r.listen(t, patience, scriptedCell(func(cmd *kv.Command) kv.Result {
		held.RLock()
		defer held.RUnlock()
		if fullOfAnswers(cmd) {
			return kv.Result{Code: kv.DiskFull, Detail: kv.NoRoomForAnswer}
		}
		return kv.Result{Items: slices.Repeat([]kv.Item{{Found: true, Value: []byte("1")}}, len(cmd.Ops))}
	}))
	c := r.connect(t)
	held.Lock()
	must(t, c.send("DECR {mug}stock", "DECR {mug}stock", "MULTI", "GET {mug}page", "INCR {mug}views", "EXEC", "DECR {mug}stock"))
	eventually(t, "three wait behind the first", func() bool { return r.Waiting() == 3 })
	held.Unlock()
	replies, err := c.receiveAll(7)
	if err != nil || replies[1] != ":1" || !strings.Contains(replies[5], "disk_full") || replies[6] != ":1" {
		t.Errorf("got %q, %v", replies, err)
	}
}

func TestALongPipelineOfSmallReadsAndWritesSharesRoundTrips(t *testing.T) {
	if requests, _ := alternateGetsAndCounters(t, 50, 300); requests > 10 {
		t.Errorf("100 commands took %d requests", requests)
	}
}

func TestAGuardedWriteIsNotSpoiledByAKeyThatOnlyAnotherCommandReads(t *testing.T) {
	var held sync.RWMutex
	r := new(rig)
	r.listen(t, time.Minute, scriptedCell(func(cmd *kv.Command) (result kv.Result) {
		held.RLock()
		defer held.RUnlock()
		for i, op := range cmd.Ops {
			var item kv.Item
			if string(op.Key) == "{mug}stock" {
				if item = (kv.Item{Found: true, Version: 1, Value: []byte("5")}); cmd.Writes() { // It has changed again.
					return kv.Result{Code: kv.ConditionFailed, FailedOp: i, Items: []kv.Item{item}}
				}
			}
			result.Items = append(result.Items, item)
		}
		return result
	}))
	c := r.connect(t)
	held.Lock()
	must(t, c.send("GET {mug}stock", "SETNX {mug}stock 100", "SET {mug}order paid NX"))
	eventually(t, "both wait behind the GET", func() bool { return r.Waiting() == 2 })
	held.Unlock()
	if replies, err := c.receiveAll(3); err != nil || replies[1] != ":0" || replies[2] != "+OK" {
		t.Errorf("got %q, %v", replies, err)
	}
}

func TestOneLargeValueDoesNotSlowTheRestOfAPipeline(t *testing.T) {
	if requests, _ := alternateGetsAndCounters(t, 50, 40_000, 300); requests > 10 {
		t.Errorf("100 commands took %d requests", requests)
	}
}
