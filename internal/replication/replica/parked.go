package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file parks the requests that have run, and whose answers must wait for long: for a standby, a brake or a slow
// commit. A parked request keeps only its answer, in a share of memory of its own, so it gets no other request refused.
// That lets it wait for as long as its caller does. See journal/bugs/5320-slow-writes-wait-for-their-deadlines.md.

const (
	// maxPatience bounds how long an answer is kept for a caller that may have left.
	maxPatience = time.Minute

	// patienceMargin lets a caller time out first. Clients take kv.Interrupted for a sign of trouble with the range.
	patienceMargin = 250 * time.Millisecond
)

// hasRoomToPark allows a range half of what the node's other ranges leave free. So the writes for a dead standby leave
// room for those whose standbys are well.
func (t *leaderState) hasRoomToPark() bool {
	return t.parked < t.replica.env.Requests.freeForParked()
}

// park returns the request that takes the place of req, which is req itself if there is no room.
//
// It is a deep copy, because a request shares its memory with the others of its frame, and its result with those of
// its batch.
func (t *leaderState) park(req *Request) *Request {
	if req.parkedIn != nil || req.Command.IsInternal() || !t.hasRoomToPark() {
		return req
	}
	req.charge(-req.charged)
	parked := *req
	parked.parkedIn = &t.parked
	parked.Fence = nil
	parked.Command.Ops = make([]kv.Op, len(req.Command.Ops))
	for i, op := range req.Command.Ops {
		parked.Command.Ops[i].Kind = op.Kind
	}
	size := parked.size()
	parked.result.Items = slices.Clone(req.result.Items)
	for i := range parked.result.Items {
		item := &parked.result.Items[i]
		item.Key = bytes.Clone(item.Key)
		item.Value = bytes.Clone(item.Value)
		size += len(item.Key) + len(item.Value)
	}
	parked.charge(size)
	return &parked
}

// mayOutwaitGiveUp reports whether a request that has waited for giveUp goes on waiting. It does not if a retry would be
// refused here, because that refusal tells the caller where to go, or what is wrong.
func (t *leaderState) mayOutwaitGiveUp(req *Request) bool {
	r := t.replica
	patience := min(req.Command.Timeout, maxPatience) + patienceMargin
	return req.parkedIn != nil && r.now()-req.arrived < patience &&
		r.state.Range.Bounds.Contains(req.Command.Table, req.Position) && !t.eval.Closed() && r.leased(req)
}

// keepOverdue ends the requests of a batch that has not committed within giveUp, except those that may wait longer. It
// returns those. A replica that no longer leads may never learn the batch's fate, so it keeps none.
func (r *Replica) keepOverdue(b batch) batch {
	t := r.leaderState
	if t == nil || t.eval == nil {
		b.end(kv.Interrupted)
		return nil
	}
	for i, req := range b {
		b[i] = t.park(req)
	}
	return slices.DeleteFunc(b, func(req *Request) bool {
		if t.mayOutwaitGiveUp(req) {
			return false
		}
		req.End(kv.Interrupted)
		return true
	})
}
