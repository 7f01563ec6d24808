package node

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"iter"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/server/clientconn"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A slowDisk reads one row at a time, in the order of asking. It has every row but those whose key is "cached".
type slowDisk struct {
	rowTime time.Duration

	mu          sync.Mutex
	idleAt      time.Time
	readers     int
	mostReaders int
	parallel    bool // It reads any number of rows at once instead.
}

func (d *slowDisk) Misses(keys iter.Seq[store.Key]) (misses []store.Miss) {
	for key := range keys {
		if !bytes.Equal(key.Key, []byte("cached")) {
			misses = append(misses, store.Miss{Request: key.Request})
		}
	}
	return misses
}

func (d *slowDisk) Fetch(misses []store.Miss) error {
	d.mu.Lock()
	d.readers++
	d.mostReaders = max(d.mostReaders, d.readers)
	if d.parallel || d.idleAt.Before(time.Now()) {
		d.idleAt = time.Now()
	}
	d.idleAt = d.idleAt.Add(time.Duration(len(misses)) * d.rowTime)
	wait := time.Until(d.idleAt)
	d.mu.Unlock()

	time.Sleep(wait)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readers--
	return nil
}

// A prefetchRig is a node whose event loop only notes when it is given each request.
type prefetchRig struct {
	sessionNode
	stop    func()
	running sync.WaitGroup

	mu       sync.Mutex
	outcomes []outcome // By call.
}

type outcome struct {
	sent    time.Time
	request replica.Request
	waited  time.Duration
	times   int // That the loop was given it.
}

func newPrefetchRig(t *testing.T, disk *slowDisk) *prefetchRig {
	ctx, cancel := context.WithCancel(t.Context())
	p := &plane{loop: newLoop(ctx, func(err error) { t.Error(err) }, new(poller.Poller)), frames: clientconn.NewFrameMemory(0, 0)}
	p.replies.Limit = 1 << 30
	p.prefetcher = newPrefetcher(p.loop, disk, 8<<20, maxReaders(1<<20), maxHandOffMemory)
	r := &prefetchRig{sessionNode: sessionNode{plane: p}, stop: cancel}
	p.running.Go(func() {
		for {
			batch, err := await(ctx, p.loop, p.requests)
			if err != nil {
				return
			}
			r.mu.Lock()
			for _, req := range batch.take() {
				o := &r.outcomes[req.Call]
				*o = outcome{sent: o.sent, request: req, waited: time.Since(o.sent), times: o.times + 1}
			}
			r.mu.Unlock()
		}
	})
	return r
}

func (r *prefetchRig) newCall() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes = append(r.outcomes, outcome{sent: time.Now()})
	return uint64(len(r.outcomes) - 1)
}

// send submits so many copies of a request, as a connection of their own would.
func (r *prefetchRig) send(req replica.Request, copies int) {
	requests := make([]replica.Request, copies)
	for i := range requests {
		requests[i] = req
		requests[i].Call = r.newCall()
	}
	r.running.Go(func() { r.Submit(r.plane.ctx, requests) })
}

// finish lets all the work end, and checks that the loop was given each request once.
func (r *prefetchRig) finish(t *testing.T) {
	r.running.Wait()
	time.Sleep(time.Minute)
	r.stop()
	r.plane.running.Wait()
	for call, o := range r.outcomes {
		if o.times != 1 {
			t.Fatalf("the loop was given call %d %d times", call, o.times)
		}
	}
}

// tally counts the requests to a table that were to be run before their deadlines, and after them.
func (r *prefetchRig) tally(table keyspace.TableID, timeout time.Duration) (inTime, late int) {
	for _, o := range r.outcomes {
		switch {
		case o.request.Shed || o.request.Command.Table != table:
		case o.waited < timeout && o.waited+o.request.Command.Timeout <= timeout+queueFullPause:
			inTime++
		default:
			late++
		}
	}
	return inTime, late
}

func getOf(table keyspace.TableID, key string, timeout time.Duration) replica.Request {
	ops := []kv.Op{{Kind: kv.Get, Key: []byte(key)}}
	return replica.Request{Command: kv.Command{Table: table, Ops: ops, Timeout: timeout}}
}

// docs/concepts/overload.md says that the excess is refused, and that a request whose deadline has passed is never begun.
func TestAConnectionThatIsOfferedMoreThanTheDiskCanReadRefusesTheExcess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const timeout, frames, each = time.Second, 1000, 20 // A frame every 10 ms, which is twice what the node can take.
		r := newPrefetchRig(t, &slowDisk{rowTime: time.Millisecond})
		ours, theirs := net.Pipe()
		r.running.Go(func() { clientconn.Serve(t.Context(), theirs, bufio.NewReader(theirs), wire.ForClient, r) })
		r.running.Go(func() { io.Copy(io.Discard, ours) })
		socket := make(chan []byte, frames) // A pipe has no buffer, and the kernel's would hold all of these.
		r.running.Go(func() {
			for frame := range socket {
				ours.Write(frame)
			}
			ours.Close()
		})

		for range frames {
			var body []byte
			for range each {
				cmd := getOf(1, "key", timeout).Command
				body = kv.AppendCommand(codec.AppendUint(body, r.newCall()), &cmd)
			}
			socket <- wire.Frame(wire.KindCommands, body)
			time.Sleep(10 * time.Millisecond)
		}
		close(socket)
		r.finish(t)

		inTime, late := r.tally(1, timeout)
		if capacity := frames * each / 2; late > 0 || inTime < capacity*85/100 {
			t.Errorf("the node could take %d requests; it was given %d in time, and %d after their deadlines", capacity, inTime, late)
		}
	})
}

// No one connection is behind here, because each request has its own.
func TestManyConnectionsThatOverloadTheDiskStillGetItsCapacity(t *testing.T) {
	for name, c := range map[string]struct{ rowTime, every, timeout time.Duration }{
		"three times over":   {4 * time.Millisecond, 4 * time.Millisecond / 3, time.Second},
		"a little over":      {4 * time.Millisecond, 3 * time.Millisecond, time.Second},
		"a very slow disk":   {20 * time.Millisecond, 10 * time.Millisecond, time.Second},
		"with a short limit": {4 * time.Millisecond, 2 * time.Millisecond, 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const lasts = 10 * time.Second
				r := newPrefetchRig(t, &slowDisk{rowTime: c.rowTime})
				for range lasts / c.every {
					r.send(getOf(1, "key", c.timeout), 1)
					time.Sleep(c.every)
				}
				r.finish(t)
				inTime, late := r.tally(1, c.timeout)
				if capacity := int(lasts / c.rowTime); late > 0 || inTime < capacity*85/100 {
					t.Errorf("the disk could read %d rows; %d requests were in time, and %d late", capacity, inTime, late)
				}
			})
		})
	}
}

func TestAGreedyTableDoesNotTakeTheDiskFromOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const greedy, modest, cached, own, turns, timeout = 1, 2, 3, 4, 500, time.Second
		r := newPrefetchRig(t, &slowDisk{rowTime: time.Millisecond})
		agents, batch := getOf(own, "key", timeout), getOf(modest, "key", timeout)
		agents.Agent = true
		batch.Command.Batch = true
		for range turns {
			r.send(getOf(greedy, "key", timeout), 30)
			r.send(batch, 10)
			r.send(getOf(modest, "key", timeout), 2)
			r.send(getOf(cached, "cached", timeout), 1)
			r.send(agents, 1)
			time.Sleep(10 * time.Millisecond)
		}
		r.finish(t)
		for _, o := range r.outcomes {
			cmd := o.request.Command
			if cmd.Table != greedy && !cmd.Batch && (o.request.Shed || o.waited > standingDelay) {
				t.Fatalf("a request to table %d waited for %v; refused: %v", cmd.Table, o.waited, o.request.Shed)
			}
			if cmd.Table == cached && o.waited > 0 {
				t.Fatalf("a request that needs no disk waited for %v", o.waited)
			}
		}
	})
}

// The modest table asks for a fifth of the rows that the disk can read, one at a time.
func TestATableOfWideTransactionsDoesNotTakeTheDiskFromOthers(t *testing.T) {
	for name, batch := range map[string]bool{"plain": false, "batch": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const greedy, modest, turns, timeout = 1, 2, 500, time.Second
				r := newPrefetchRig(t, &slowDisk{rowTime: time.Millisecond})
				wide := getOf(greedy, "key", timeout)
				wide.Command.Ops = slices.Repeat(wide.Command.Ops, 100)
				wide.Command.Batch = batch
				for range turns {
					r.send(wide, 1)
					r.send(getOf(modest, "key", timeout), 2)
					time.Sleep(10 * time.Millisecond)
				}
				r.finish(t)
				if inTime, _ := r.tally(modest, timeout); inTime != 2*turns {
					t.Errorf("%d of the modest table's %d requests were served", inTime, 2*turns)
				}
			})
		})
	}
}

// The modest table asks for 15% of the rows that the disk can read, and its share is a quarter.
func TestAnOccasionalWideTransactionDoesNotCostAModestTableItsOtherRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const greedyTables, modest, turns, timeout = 3, 9, 250, time.Second
		r := newPrefetchRig(t, &slowDisk{rowTime: time.Millisecond})
		wide := getOf(modest, "key", timeout)
		wide.Command.Ops = slices.Repeat(wide.Command.Ops, 100)
		sent := turns
		for turn := range turns {
			for greedy := range keyspace.TableID(greedyTables) {
				r.send(getOf(greedy+1, "key", timeout), 20)
			}
			if turn%50 == 25 {
				r.send(wide, 1)
				sent++
			}
			r.send(getOf(modest, "key", timeout), 1)
			time.Sleep(20 * time.Millisecond)
		}
		r.finish(t)
		if inTime, _ := r.tally(modest, timeout); inTime != sent {
			t.Errorf("%d of the modest table's %d requests were served", inTime, sent)
		}
	})
}

// No reader comes back to the queue here, so only the connections can refuse what waits in it.
func TestRequestsForAHungDiskAreRefusedAndHoldUpNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const turns, timeout = 500, time.Second
		r := newPrefetchRig(t, &slowDisk{rowTime: 30 * time.Second, parallel: true})
		for range turns {
			r.send(getOf(1, "key", timeout), 1)
			r.send(getOf(1, "cached", timeout), 1)
			time.Sleep(10 * time.Millisecond)
		}
		r.finish(t)
		slowRefusals := 0
		for _, o := range r.outcomes {
			cached := string(o.request.Command.Ops[0].Key) == "cached"
			if o.request.Shed == cached || cached && o.waited > 0 {
				t.Fatalf("a request waited for %v; cached: %v, refused: %v", o.waited, cached, o.request.Shed)
			}
			if o.waited > timeout {
				slowRefusals++
			}
		}
		if slowRefusals > 2*fewReaders { // Those that were being read, and the last few.
			t.Errorf("%d requests were refused only after their deadlines", slowRefusals)
		}
	})
}

func TestABurstOfReadsThatDrainsIsServedWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPrefetchRig(t, &slowDisk{rowTime: time.Millisecond})
		wide := getOf(1, "key", 2*time.Second)
		for range 99 {
			wide.Command.Ops = append(wide.Command.Ops, wide.Command.Ops[0])
		}
		r.send(wide, 2)
		r.send(getOf(1, "key", 2*time.Second), 1000)
		r.finish(t)
		if inTime, _ := r.tally(1, 2*time.Second); inTime != 1002 {
			t.Errorf("%d of 1002 requests were served", inTime)
		}
	})
}

// Each reader holds a thread and some files, and a process that runs out of either ends.
func TestAllOfANodesConnectionsShareABoundedNumberOfReaders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &slowDisk{rowTime: 10 * time.Millisecond, parallel: true}
		r := newPrefetchRig(t, disk)
		agents := getOf(2, "key", 0)
		agents.Agent = true
		for range 100 {
			r.send(getOf(1, "key", 0), 200)
			time.Sleep(10 * time.Millisecond)
		}
		for range 400 {
			r.send(getOf(1, "key", 0), 50)
			r.send(agents, 1)
		}
		r.finish(t)
		if disk.mostReaders < 128 || disk.mostReaders > 160 {
			t.Errorf("%d goroutines read at once from a disk that takes any number; want 128 to 160", disk.mostReaders)
		}
	})
}

func TestConnectionsAndTheStoreLeaveFilesForTheLog(t *testing.T) {
	const filesOfReader, leastOfPebble, ofLogAndPeers = 12, 164, 32
	for _, files := range []int{1024, 4096, 65536, 1 << 20} {
		connections := files/2 + files/8 + min(maxStanding, files/8)
		readers := maxReaders(files) * 5 / 4
		used := connections + max(cachedFiles(files), leastOfPebble) + readers*filesOfReader + ofLogAndPeers
		if used > files {
			t.Errorf("a node that may open %d files can need %d", files, used)
		}
	}
}

func TestAnOverloadedNodeStopsReadingAheadOnlyIfItsProcessorsAreFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newLoop(t.Context(), func(err error) { t.Error(err) }, new(poller.Poller))
		p := newPrefetcher(l, new(slowDisk), 8<<20, 1, maxHandOffMemory)
		p.rowTime, p.lastRead = inMemory/2, time.Now()
		requests := []replica.Request{getOf(1, "key", 0)}

		queue := admission.NewQueue(l.gate, func(int) {})
		queue.Class = admission.Own
		for now := time.Duration(0); len(l.gate.Shedders()) == 0; now += time.Millisecond {
			l.gate.Advance(now)
			queue.Push(0, &requests[0].Command, 0, false)
			queue.Shed()
		}
		for _, spare := range []bool{true, false} {
			l.cpuProbe.machine.spare.Store(spare)
			if readsAhead := len(p.missesOf(requests)) > 0; readsAhead != spare {
				t.Errorf("processors to spare: %v; reads ahead: %v", spare, readsAhead)
			}
		}
		requests[0].Command.ID = kv.RequestID{Born: 1}
		if misses := p.missesOf(requests); len(misses) != 1 {
			t.Errorf("with its processors full, the node looked up %d things ahead, and not only the ID", len(misses))
		}
	})
}
