package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/kv"
)

const (
	// At either bound on a range's queue, requests are refused as Overloaded.
	maxQueued     = 1 << 15
	maxQueuedSize = 64 << 20

	// A batch ends at either of these, which keeps each turn of the node short.
	maxBatch     = 512
	maxEntrySize = 512 << 10

	// maxUndecided bounds the batches that wait for a majority. A request that
	// finds the range idle goes at once; under load the wait is what fills the
	// next batch, so there is no batching delay to tune.
	maxUndecided = 3
)

// A reading is a batch that wrote nothing. It waits for a majority to confirm
// the leader, and for the entries whose effects it saw.
type reading struct {
	number    uint64
	after     uint64
	confirmed bool
	batch     batch
}

// Submit takes a request for a position that the range holds.
func (r *Replica) Submit(req *Request) {
	switch t := r.tenure; {
	case t == nil:
		req.End(kv.Moved)
	case len(t.queue) >= maxQueued || len(t.held) >= maxHeld && !req.Command.IsInternal() || t.queuedSize >= maxQueuedSize:
		req.End(kv.Overloaded)
	default:
		req.arrived = r.now()
		t.queue, t.queuedSize = append(t.queue, req), t.queuedSize+req.Command.Size()
		t.stir()
	}
}

func (t *tenure) dequeue() *Request {
	req := t.queue[0]
	t.queue[0] = nil
	t.queue, t.queuedSize = t.queue[1:], t.queuedSize-req.Command.Size()
	return req
}

// serve evaluates and proposes one batch, if the range has room for one.
func (t *tenure) serve() {
	r := t.replica
	if t.eval == nil {
		// The entries of earlier terms have to be in the store before any read.
		if r.stored < t.opening {
			return
		}
		t.eval = eval.New(r.env.Reader, r.state.Range.Bounds, r.state.Meta, r.env.Limits, r.env.Host.Time())
	}
	t.eval.Stored(r.stored)
	t.eval.Begin(r.env.Host.Time())
	if len(t.queue) == 0 && !t.sweep || !t.hasRoom() {
		return
	}
	if !r.state.Range.HasQuorum(r.env.Peers.Up) {
		for len(t.queue) > 0 {
			t.dequeue().End(kv.NoQuorum)
		}
		return
	}
	t.commit(t.evaluate())
	if len(t.queue) > 0 {
		r.wakeBy(0)
	}
}

func (t *tenure) hasRoom() bool {
	applied := t.replica.state.Index
	return t.successor == 0 && applied >= t.splitting && int(t.last-applied)+len(t.readings) < maxUndecided
}

func (t *tenure) evaluate() batch {
	r := t.replica
	if t.sweep {
		t.sweep = false
		if err := t.eval.Sweep(); err != nil {
			r.env.Host.Halt(err)
		}
	}
	b, full, answered := make(batch, 0, min(len(t.queue), maxBatch)), t.full(), 0
	for len(t.queue) > 0 && len(b) < maxBatch && t.eval.Size()+answered < maxEntrySize {
		req := t.dequeue()
		if !r.state.Range.Bounds.Contains(req.Command.Table, req.Position) {
			req.End(kv.Moved) // It was queued before a split.
			continue
		}
		if !t.admit(req) {
			req.End(kv.NoLease)
			continue
		}
		var err error
		if req.result, err = t.run(req, full); err != nil {
			r.env.Host.Halt(err)
		}
		for i := range req.result.Items {
			const overhead = 32
			answered += len(req.result.Items[i].Key) + len(req.result.Items[i].Value) + overhead
		}
		if req.Command.IsInternal() {
			t.releaseHeld()
		} else {
			t.load.note(req.Position)
		}
		b = append(b, req)
	}
	return b
}

func (t *tenure) run(req *Request, full bool) (kv.Result, error) {
	if req.Fence != nil {
		if code := req.Fence(); code != kv.OK {
			return t.eval.Refuse(&req.Command, req.Position, code)
		}
	}
	return t.eval.Run(&req.Command, req.Position, full)
}

// full reports whether writes must be refused for want of space. The cell
// group's never are: they are small, and they are how replicas get moved away.
func (t *tenure) full() bool {
	r := t.replica
	roomy := func(node cell.NodeID) bool { return !r.env.Peers.Peer(node).Full }
	return r.state.Range.ID != cell.GroupRange && !(roomy(r.env.Self) && r.state.Range.HasQuorum(roomy))
}

// commit proposes a batch's effects, or if it has none, confirms its reads.
func (t *tenure) commit(b batch) {
	r := t.replica
	if t.eval.Wakes() {
		r.env.Host.WakeStreams(r.state.Range.Bounds)
	}
	t.entry = append(t.entry[:0], entryEffects)
	entry, ok := t.eval.Seal(t.entry, t.last+1)
	if t.finish(b); ok {
		t.entry = entry // Raft makes its own copy.
		t.proposed(r.raft.Propose(entry))
		r.proposals = append(r.proposals, proposal{index: t.last, term: r.term, deadline: r.now() + giveUp, batch: b})
	} else if len(b) > 0 {
		t.readNumber++
		t.readings = append(t.readings, reading{number: t.readNumber, after: t.last, batch: b})
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, t.readNumber))
	}
}

// proposed accounts for an entry. A tenure proposes only when Raft will accept,
// and could not go on otherwise, with effects in view that are in no log.
func (t *tenure) proposed(err error) {
	if err != nil {
		t.replica.env.Host.Halt(err)
	}
	t.last++
}

// confirm answers the readings that are now safe.
func (t *tenure) confirm(states []raft.ReadState) {
	for _, state := range states {
		number := binary.BigEndian.Uint64(state.RequestCtx)
		if i := slices.IndexFunc(t.readings, func(rd reading) bool { return rd.number == number }); i >= 0 {
			t.readings[i].confirmed = true
		}
	}
	for len(t.readings) > 0 && t.readings[0].confirmed && t.readings[0].after <= t.replica.state.Index {
		t.replica.release(t.readings[0].batch)
		t.readings = slices.Delete(t.readings, 0, 1)
	}
}
