package multiraft

import (
	"math"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Whatever would erase or overwrite a copy first asks mayErase, and does nothing until that is true. Each such step is a
// chore, or the answer to a message that is repeated. So none needs to be remembered, and a crash at any point leaves the
// copy or its checkpoint. See journal/3021 and 5083.
//
// Two erasures do not ask, because the replica's own log shows that the voters have all its entries: it has applied its own
// removal, or a consistency check has found its rows to differ from theirs at the same entry.

// noSuccessor stands for the epoch of a copy's successor if no range goes on from that copy's history.
const noSuccessor cell.TrustEpoch = math.MaxUint64

// mayErase reports whether a copy's writes are safe without it. Successor is the trust epoch of the range that takes its
// place, or that was freed. Within one epoch, Raft gives that range every committed write. Across a trust nothing proves
// that, so the copy needs a checkpoint, which this starts to save.
func (h *Host) mayErase(s *seat, successor cell.TrustEpoch) bool {
	_, ownTerm := s.Leader()
	hasWrites := max(successor, cell.TrustEpochOf(ownTerm)) <= cell.TrustEpochOf(s.LastEntry().Term)
	return hasWrites || h.ensureCheckpoint(s)
}
