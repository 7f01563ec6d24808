package inventory

import "sync"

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
