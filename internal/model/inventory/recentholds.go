package inventory

import (
	"sync"
	"sync/atomic"
)

// maxRecentHoldBytes bounds each of the two generations of recentHolds. One then has about 50,000 carts of three lines.
const maxRecentHoldBytes = 8 << 20

// recentHolds keeps the rows of the holds that this process wrote, so that the next write to one need not read it first. A row
// is only a guess: the write checks it, and no answer is taken from it.
type recentHolds struct {
	mu           sync.Mutex
	newer, older map[CartID][]byte
	newerBytes   int
}

func (r *recentHolds) remember(id CartID, row []byte) {
	const entryOverhead = 100
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || r.newerBytes >= maxRecentHoldBytes {
		r.newer, r.older, r.newerBytes = map[CartID][]byte{}, r.newer, 0
	}
	r.newer[id] = row
	r.newerBytes += len(row) + entryOverhead
}

// take returns a hold's row and forgets it. It returns nil if there is none.
func (r *recentHolds) take(id CartID) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, generation := range [...]map[CartID][]byte{r.newer, r.older} {
		if row, found := generation[id]; found {
			delete(generation, id)
			return row
		}
	}
	return nil
}

// unusedIDs has some of the ids that this process has made and has not yet written, so that an order need not look for a hold
// first. That too is only a guess. A later id may take the place of an earlier one.
type unusedIDs [1 << 10]atomic.Uint64

func (u *unusedIDs) slot(id CartID) *atomic.Uint64 { return &u[id.Random%uint64(len(u))] }

func (u *unusedIDs) remember(id CartID) { u.slot(id).Store(id.Random) }

// take reports whether it had an id, and forgets it.
func (u *unusedIDs) take(id CartID) bool {
	return id.Random != 0 && u.slot(id).CompareAndSwap(id.Random, 0)
}
