package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file makes a timed write wait for one round trip to a majority of its range, before it joins the queue. A write
// is timed if the leader's clock decides what it does: it has a task's permit, it sets a ttl or depends on one, or its
// table has a lag limit.
//
// A machine that was frozen with all its clocks believes in its old time until a peer shows it better, and an entry that
// it has proposed by then cannot be taken back. So the leader first has a majority answer a ReadIndex that it began after
// the write arrived. Those answers come behind the peers' heartbeats (see multiraft.Host.needsPeersTime), so by then the
// lease clock has counted any freeze from before the write. If there was one, the write also waits for the cell time.
// See journal/bugs/940-a-frozen-leader-trusts-its-permits.md and journal/bugs/1148-a-woken-leader-shortens-a-ttl.md.

// timedWrites are the requests that wait for that round trip, in the order of their arrival.
type timedWrites struct {
	waiting []*Request
	at      map[keyspace.Position]int // How many wait at each position.

	asked    int    // How many of them arrived before the ReadIndex that is under way. Zero if none is.
	number   uint64 // Of that ReadIndex.
	answered bool   // A majority has answered it.
	woke     bool   // The span's standby and keeper have been woken for them.
}

// mustWait reports whether a request is a timed write, or would otherwise overtake one on its tag.
func (t *leaderState) mustWait(req *Request) bool {
	cmd := &req.Command
	if req.Fence != nil || t.timedWrites.at[req.Position] > 0 {
		return true
	}
	if t.replica.state.Meta.Span.Role.LagLimit > 0 && cmd.Writes() {
		return true
	}
	if t.replica.state.Meta.NextExpiry != 0 && !cmd.IsInternal() && t.replica.env.Host.CellTimeIsBehind() {
		return true // It could find a key that has expired.
	}
	return slices.ContainsFunc(cmd.Ops, func(op kv.Op) bool { return op.TTL != 0 }) || t.mayWriteByExpiry(req)
}

// mayWriteByExpiry reports whether what a request writes may depend on whether some key has expired.
func (t *leaderState) mayWriteByExpiry(req *Request) bool {
	if t.eval == nil { // The leader has yet to apply its log.
		return t.replica.state.Meta.NextExpiry != 0 && req.Command.Writes()
	}
	return t.eval.WritesByExpiry(&req.Command, req.Position)
}

// mayShowExpiredKey reports whether a read has found a key with a ttl by a clock that has since proved to be behind. Unlike
// a write, a read can be taken back, so it need not wait for a round trip beforehand.
func (r *Replica) mayShowExpiredKey(req *Request) bool {
	return slices.ContainsFunc(req.result.Items, func(item kv.Item) bool { return item.Expires != 0 }) && !req.Command.Writes() &&
		(r.env.Host.CellTimeIsBehind() || r.env.Host.MissedSince(req.begun) > 0)
}

func (w *timedWrites) add(req *Request) {
	if w.at == nil {
		w.at = map[keyspace.Position]int{}
	}
	w.waiting = append(w.waiting, req)
	w.at[req.Position]++
}

// takeAsked removes the requests that arrived before the ReadIndex.
func (w *timedWrites) takeAsked() []*Request {
	asked := w.waiting[:w.asked]
	*w = timedWrites{waiting: slices.Clone(w.waiting[w.asked:]), at: w.at}
	for _, req := range asked {
		w.at[req.Position]--
		if w.at[req.Position] == 0 {
			delete(w.at, req.Position)
		}
	}
	return asked
}

func (w *timedWrites) end(code kv.Code) {
	batch(w.waiting).end(code)
	*w = timedWrites{}
}

// confirmTimedWrites takes a majority's answer to a ReadIndex, which may be another's.
func (t *leaderState) confirmTimedWrites(number uint64) {
	if w := &t.timedWrites; w.asked > 0 && w.number == number {
		w.answered = true
		t.replica.wakeBy(0)
	}
}

// advanceTimedWrites queues the requests whose wait is over, and begins a round trip for the rest, unless one is under way.
func (t *leaderState) advanceTimedWrites() {
	r, w := t.replica, &t.timedWrites
	if w.answered && !r.env.Host.CellTimeIsBehind() && t.judgeLag() {
		for _, req := range w.takeAsked() {
			t.enqueueAfterWait(req)
		}
	}
	switch {
	case len(w.waiting) == 0:
	case !r.state.Range.HasQuorum(r.env.Peers.Up) || r.now()-w.waiting[0].arrived >= giveUp:
		w.end(kv.NoQuorum)
	case w.asked == 0:
		t.readNumber++
		w.number = t.readNumber
		w.asked = len(w.waiting)
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, w.number))
	}
}

// lagPatience is the longest that a write waits to hear that its span is within the lag limit.
const lagPatience = 2 * time.Second

// judgeLag marks each write whose round trip is over as Lagging or not, and reports whether none of them need wait any longer.
func (t *leaderState) judgeLag() (done bool) {
	r, w := t.replica, &t.timedWrites
	if r.state.Meta.Span.Role.LagLimit == 0 {
		return true
	}
	awaited, doubted, until := false, false, r.now()+lagPatience
	for _, req := range w.waiting[:w.asked] {
		verdict := eval.AwaitsWord
		if t.eval != nil {
			verdict = t.eval.JudgeLag(&req.Command, r.now()-req.arrived, r.env.Host.Time())
		}
		req.Command.Lagging = verdict != eval.WithinLimit && !req.Command.OfInventory
		awaited, doubted = awaited || req.Command.Lagging && verdict == eval.AwaitsWord, doubted || req.Command.Lagging
		until = min(until, req.arrived+min(lagPatience, cmp.Or(req.Command.Timeout/2, lagPatience))) // Its sender must get the refusal.
	}
	if doubted && !w.woke {
		w.woke = true
		r.env.Host.WakeStreams(r.state.Range.Bounds)
	}
	if done = !awaited || r.now() >= until; !done {
		r.wakeBy(min(until, r.now()+lagRecheck))
	}
	return done
}

// lagRecheck is how soon a waiting write notices the word that it needs.
const lagRecheck = 5 * time.Millisecond

// enqueueAfterWait counts the wait against the request's timeout.
func (t *leaderState) enqueueAfterWait(req *Request) {
	if req.Command.Timeout > 0 {
		req.Command.Timeout -= t.replica.now() - req.arrived
		if req.Command.Timeout <= 0 {
			refuse(req)
			return
		}
	}
	t.enqueue(req)
}
