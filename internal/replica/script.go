package replica

import (
	"iter"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/store"
)

// The log of a range that is no span's copy carries scripts, which every replica runs.
// A span's copy still logs effects, because what a stream asks of it rests on what
// only its leader knows.

// serveScripts proposes one batch, if the range has room for one.
func (t *tenure) serveScripts() {
	r := t.replica
	if t.pacer == nil {
		if r.state.Index < t.opening {
			return
		}
		t.pacer = eval.NewPacer(r.state.Meta, r.env.Host.Time())
	}
	// A sweep goes on from where its last page ended, and must count every write since.
	if t.queue.Len()+len(t.unsure) == 0 && !t.sweep || !t.hasRoom() || t.sweep && r.state.Index < t.last {
		return
	}
	t.take(t.propose)
}

// propose logs a batch's writes. Its reads wait for that entry, or if there is none,
// for a majority to confirm the leader.
func (t *tenure) propose() {
	r := t.replica
	heading := t.pacer.Heading(r.env.Host.Time(), r.env.Limits, t.full())
	if t.sweep = t.sweep && t.sweepDue(); t.sweep {
		r.machine.AddSweep(&heading)
	}
	t.entry = eval.AppendHeading(append(t.entry[:0], entryScript), &heading)
	bare := len(t.entry)
	b := t.gather()
	if len(t.entry) > bare || t.sweep || len(t.unsure) > 0 {
		t.proposed(r.raft.Propose(t.entry))
		r.proposals = append(r.proposals, proposal{index: t.last, term: r.term, deadline: r.now() + giveUp, batch: append(b, t.unsure...)})
		t.sweep, t.unsure = false, nil
		return
	}
	t.pacer.Withdraw(&heading)
	t.askToConfirm(b, 0)
}

// gather takes a batch from the queue, and adds its writes to the entry.
func (t *tenure) gather() batch {
	r, bare := t.replica, len(t.entry)
	b := make(batch, 0, min(t.queue.Len(), r.env.Gate.Allowance(t.queue.Class)))
	for len(b) < cap(b) && len(t.entry) < maxEntrySize {
		req, ok := t.queue.Pop()
		if !ok {
			break
		}
		if req.begun = r.now(); !r.holds(req) {
			req.End(kv.Moved) // It was queued before a split.
			continue
		}
		if req.Command.Writes() {
			t.entry = eval.AppendLine(t.entry, req.Command, req.refusal())
		}
		t.load.note(req.Position)
		b = append(b, req)
	}
	t.queue.Spend(len(b), len(t.entry)-bare, t.strain())
	return b
}

func (r *Replica) holds(req *Request) bool {
	return r.state.Range.Bounds.Contains(req.Command.Table, req.Position)
}

func (req *Request) refusal() kv.Code {
	if req.Fence == nil {
		return kv.OK
	}
	return req.Fence()
}

func (r *Replica) runScript(entry *pb.Entry, update *store.Update) {
	clear(r.results)
	r.results = r.results[:0]
	effects, err := r.machine.Run(entry.Data[1:], entry.GetIndex(), r.now(), func(result kv.Result) {
		if len(r.proposals) > 0 {
			r.results = append(r.results, result)
		}
	})
	if err != nil {
		r.env.Host.Halt(err)
	}
	r.state.Meta = eval.ReadMeta(codec.NewReader(effects))
	update.Effects = append(update.Effects, effects)
}

// fill gives a batch the results of its script, which has just run, and runs its reads.
func (r *Replica) fill(b batch) {
	results := r.results
	for _, req := range b {
		if req.Command.Writes() {
			req.result, results = results[0], results[1:]
		} else {
			r.read(req, 0)
		}
	}
}

// readConfirmed runs a batch of reads, and returns those that can be answered now.
func (t *tenure) readConfirmed(b batch) batch {
	now, sure := t.pacer.Advance(t.replica.env.Host.Time()), b[:0]
	for _, req := range b {
		if t.replica.read(req, now) {
			sure = append(sure, req)
		} else {
			t.unsure = append(t.unsure, req)
			t.replica.wakeBy(0)
		}
	}
	return sure
}

func (r *Replica) read(req *Request, at kv.Timestamp) (sure bool) {
	if !r.holds(req) {
		req.result = kv.Result{Code: kv.Moved}
		return true
	}
	var err error
	if req.result, sure, err = r.machine.Read(&req.Command, req.Position, at); err != nil {
		r.env.Host.Halt(err)
	}
	return sure
}

// KeysIn yields the rows that a message's entries will read once they have committed.
func KeysIn(m *pb.Message) iter.Seq[store.Key] {
	return func(yield func(store.Key) bool) {
		wanted := true
		for _, entry := range m.GetEntries() {
			if wanted && isKind(entry, entryScript) {
				// A malformed script is reported when it is run.
				_ = eval.EachLine(entry.Data[1:], func(cmd *kv.Command, _ kv.Code) bool {
					p := keyspace.PositionOf(cmd.Ops[0].Key)
					for i := 0; i < len(cmd.Ops) && wanted; i++ {
						wanted = yield(store.Key{Table: cmd.Table, Position: p, Key: cmd.Ops[i].Key})
					}
					return wanted
				})
			}
		}
	}
}

func isKind(entry *pb.Entry, kind byte) bool {
	return entry.GetType() == pb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == kind
}
