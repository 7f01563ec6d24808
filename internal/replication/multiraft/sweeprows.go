package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// This file reads the rows that leaders are about to sweep, so that the event loop does not wait for the disk.

const (
	// With reads of 1 ms, a page of 512 rows takes 64 ms.
	rowsPerSweepReader = 64

	// No sweep goes on while the node has so many readers for them. Clients need the disk too.
	maxSweepReaders = 16
)

func (s services) MayFetchRows() bool { return s.h.sweepReaders < maxSweepReaders }

func (s services) FetchRows(r *replica.Replica, rows []eval.Keyed, then func()) {
	keys := make([]store.Key, len(rows))
	for i, row := range rows {
		keys[i] = store.Key{Table: r.Range().Bounds.Table, Position: row.Position, Key: row.Key}
	}
	st, left := s.h.config.Store, 0
	for part := range slices.Chunk(keys, rowsPerSweepReader) {
		left++
		s.h.sweepReaders++
		s.Background(func() error { return st.Fetch(st.Misses(slices.Values(part))) }, func() {
			s.h.sweepReaders--
			if left--; left == 0 {
				s.resume(r, then)()
			}
		})
	}
}
