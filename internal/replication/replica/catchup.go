package replica

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// This file paces the old entries that a leader sends to a follower which is catching up.
//
// The leader reads those entries from the log's files, on the event loop. Left alone, Raft reads MaxInflightBytes for
// each range at once, and the leader's clients wait for that. The follower then stores it all in one iteration too.
// So old entries have a much smaller window than new ones. A window alone could keep the follower of a busy range
// behind for ever, so each new entry also pays for some old ones. See journal/641.
//
// Nothing is paced while the range needs such a follower in order to commit, because clients are then waiting for it.

const (
	// catchUpWindow is how much of the old entries may be unacknowledged. Reading it takes under a millisecond.
	catchUpWindow = 256 << 10

	// catchUpSpeed is how many bytes of old entries may be sent, beyond the window, for each byte that is proposed.
	// However long the round trip, a follower then catches up in about half the time for which it was away.
	catchUpSpeed = 3
)

// catchUpLimit returns how many bytes the leader may read now for a follower whose next entry is an old one.
//
// Raft does not say which follower it is reading for. If several are at the same entry, the one with the most room
// decides. Otherwise a follower with a hung disk would stop another that had reached its place.
func (t *leaderState) catchUpLimit(next uint64) uint64 {
	if !t.replica.state.Range.HasQuorum(t.keepsUp) {
		return math.MaxUint64
	}
	log := t.replica.log
	limit := t.catchUpCredit
	t.replica.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.Next != next {
			return
		}
		var unacknowledged uint64
		if p.State == tracker.StateReplicate {
			unacknowledged = log.Weight(p.Match) - log.Weight(next-1)
		}
		limit = max(limit, catchUpWindow-min(unacknowledged, catchUpWindow))
	})
	return limit
}

// keepsUp reports whether a voter's node can be expected to acknowledge a new entry promptly. One with a hung disk has
// all that was committed before it hung, so only its own report shows that it cannot.
func (t *leaderState) keepsUp(node cell.NodeID) bool {
	r := t.replica
	member, _ := r.state.Range.ReplicaOn(node)
	return member.ID == r.id || t.caughtUp(member.ID) && !r.env.Peers.Peer(node).Unfit
}

// earnCatchUp accounts for a new entry. Credit that was not spent on the last one lapses, so it cannot pile up into a
// burst while a follower is away.
func (t *leaderState) earnCatchUp(size int) { t.catchUpCredit = catchUpSpeed * uint64(size) }

// spendCatchUp accounts for old entries that have been read.
func (t *leaderState) spendCatchUp(size uint64) { t.catchUpCredit -= min(size, t.catchUpCredit) }
