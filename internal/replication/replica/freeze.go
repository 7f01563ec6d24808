package replica

import (
	"time"

	"github.com/cellstone/cellstone/internal/replication/snapshot"
)

// freezeLimit is how long a large replica's copy waits for the entry that freezes it. After that it is sent in one piece.
const freezeLimit = 2 * time.Second

// A freezing is a leader's latest entryFreeze.
type freezing struct {
	index    uint64
	proposed time.Duration
}

// ProposeFreeze has every replica keep its data as it is at one entry, so that a new replica can fetch pieces from all of
// them. It reports whether that is worth waiting for.
func (r *Replica) ProposeFreeze() bool {
	r.drain()
	t := r.leaderState
	switch {
	case t == nil || t.successor != 0:
		return true // The next leader will make the offer.
	case t.freezing.index > r.stored:
		return r.now()-t.freezing.proposed < freezeLimit
	case t.livesOnReserve():
		return false
	}
	t.proposed(r.raft.Propose([]byte{entryFreeze}))
	t.freezing = freezing{index: t.last, proposed: r.now()}
	t.stir()
	return true
}

// allowFrozen lets a request be met with a frozen replica, if that is of the present term and generation.
func (t *leaderState) allowFrozen(req *snapshot.Request) {
	first, _ := t.replica.log.FirstIndex()
	req.LogStart, req.Term = first-1, t.replica.term
	req.OldestOffer = max(req.LogStart, t.opening, t.reshaping)
}
