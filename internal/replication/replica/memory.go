package replica

import (
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// RequestMemory counts what all of a node's ranges hold for the requests that they have taken and have not yet
// answered: in a queue, in a batch that waits for its majority, or in an answer that waits for a standby.
//
// At Limit, the node refuses clients as Overloaded. The fleet's own requests have as much again, because they are how
// streams, leases and repairs go on. Parked requests are counted apart, and have half of Limit; see parked.go.
// It is not safe for concurrent use.
type RequestMemory struct {
	Limit int

	// Together these are the sum of Request.charged. Every request is answered, so they return to zero.
	used, parked int
}

// requestOverhead is about what a Request and one operation take in memory, and operationOverhead each further one.
const (
	requestOverhead   = 512
	operationOverhead = 192
)

// Used returns the bytes that are held now.
func (m *RequestMemory) Used() int { return m.used + m.parked }

func (m *RequestMemory) freeForParked() int { return m.Limit/2 - m.parked }

// admit charges for a request that has just arrived, unless the node is at its limit.
func (m *RequestMemory) admit(req *Request) bool {
	limit := m.Limit
	if req.urgent() {
		limit *= 2
	}
	if m.used >= limit {
		return false
	}
	req.memory = m
	req.charge(req.size())
	return true
}

// size is about the memory of a request without its result.
func (req *Request) size() int {
	return requestOverhead + operationOverhead*(len(req.Command.Ops)-1) + req.Command.Size()
}

// allowsBatch reports whether a range may evaluate more requests. Evaluating can turn a small request into a large
// answer or entry, so admitting few bytes is not enough. The margin above what admit allows means that queued requests
// alone never stop evaluation, and whatever has been evaluated is answered or parked within giveUp.
func (m *RequestMemory) allowsBatch(class admission.Class) bool {
	return class == admission.System || m.used < 2*m.Limit+m.Limit/2
}

// charge adds to what the request holds until it is answered.
func (req *Request) charge(size int) {
	req.charged += size
	if req.parkedIn == nil {
		req.memory.used += size
		return
	}
	req.memory.parked += size
	*req.parkedIn += size
}

// reply gives the caller the request's result, and releases its memory. Every answer goes through here.
func (req *Request) reply() {
	if req.memory != nil {
		req.charge(-req.charged)
	}
	req.Caller.Answer(req.Call, &req.result)
}

// Unstored estimates the memory of the entries that have committed, or may yet, while the store lags behind.
// It is zero when the store has every entry that is known to have committed.
func (r *Replica) Unstored() uint64 {
	if r.stored == r.state.Index {
		return 0
	}
	return r.log.Weight(r.stored)
}

// Backlog returns the bytes that the range keeps for its standby, and could drop. They include its delete log.
func (r *Replica) Backlog() uint64 { return r.state.Meta.Span.KeptForStandby() }

// hasInheritedBacklog reports whether most of the backlog is from before the range's last split, or the replica's start.
// Both sides of a split keep the whole backlog. If that had made the range too large, they would go on splitting for as
// long as their standby is behind, and each split would hold up its stream. See journal/3883.
func (r *Replica) hasInheritedBacklog() bool {
	written := r.state.Meta.Span.Backlog.Written
	return written >= r.writtenAtSplit && r.state.Meta.Span.BacklogSize() > 2*(written-r.writtenAtSplit)
}

// backlogShare returns the least share that any of the range's nodes is asking for, or zero if none is. A node that is
// not up does not count: it takes no entries, and it could never withdraw the share in its last heartbeat.
//
// A range whose disks are full keeps less, so that a standby that is down does not stop its writes.
func (t *leaderState) backlogShare() (least uint64) {
	r := t.replica
	if t.mayAwaitSalvage() {
		return 0
	}
	isFull := func(node cell.NodeID) bool { return r.env.Peers.Up(node) && r.env.Peers.Peer(node).Full }
	if r.env.BacklogShareWhenFull != 0 && r.state.Meta.Span.Role.Mode == eval.Home && r.state.Range.HasQuorum(isFull) {
		least = r.env.BacklogShareWhenFull
	}
	for _, member := range r.state.Range.Replicas {
		peer := r.env.Peers.Peer(member.ID.Node())
		if peer.Up && peer.BacklogShare != 0 && (least == 0 || peer.BacklogShare < least) {
			least = peer.BacklogShare
		}
	}
	return least
}

// mayAwaitSalvage reports whether the range is a home that may have been failed over without knowing it. It takes no write
// meanwhile, so nothing is gained by giving up what a salvage would list.
func (t *leaderState) mayAwaitSalvage() bool {
	r, bounds := t.replica, t.replica.state.Range.Bounds
	need, needsLease := t.eval.Leased()
	return t.eval.Closed() || needsLease && !r.env.Host.Leases().Cover(bounds.Table, bounds.First, need, r.now())
}
