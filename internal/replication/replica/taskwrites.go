package replica

import (
	"encoding/binary"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file makes a task's write wait for one round trip to a majority of its range, before it joins the queue.
//
// A task's permit is counted on the leader's lease clock. A machine that was frozen with all its clocks believes in its
// permits until a peer shows it the time, and an entry that it has proposed by then cannot be taken back. So the leader
// first has a majority answer a ReadIndex that it began after the write arrived. Those answers come behind the peers'
// heartbeats (see multiraft.Host.needsPeersTime), so by then the lease clock has counted any freeze from before the write.
// See journal/940-a-frozen-leader-trusts-its-permits.md.

// taskWrites are the requests that wait for that round trip, in the order of their arrival.
type taskWrites struct {
	waiting []*Request
	asked   int    // How many of them arrived before the ReadIndex that is under way. Zero if none is.
	number  uint64 // Of that ReadIndex.
}

// holds reports whether a request must wait. A task's read waits only so that it does not overtake a write.
func (w *taskWrites) holds(req *Request) bool {
	return req.FromTask && (req.Fence != nil || len(w.waiting) > 0)
}

func (w *taskWrites) end(code kv.Code) {
	batch(w.waiting).end(code)
	*w = taskWrites{}
}

// askForTaskWrites begins a round trip for the requests that wait, unless one is under way.
func (t *tenure) askForTaskWrites() {
	r, w := t.replica, &t.taskWrites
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

// queueTaskWrites queues the requests that waited for a ReadIndex, if any did. The wait counts against their timeouts.
func (t *tenure) queueTaskWrites(confirmed uint64) {
	w := &t.taskWrites
	if w.asked == 0 || w.number != confirmed {
		return
	}
	ready := w.waiting[:w.asked]
	*w = taskWrites{waiting: append([]*Request(nil), w.waiting[w.asked:]...)}
	for _, req := range ready {
		if req.Command.Timeout > 0 {
			req.Command.Timeout -= t.replica.now() - req.arrived
			if req.Command.Timeout <= 0 {
				refuse(req)
				continue
			}
		}
		t.enqueue(req)
	}
	t.replica.wakeBy(0)
}
