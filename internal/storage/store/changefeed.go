package store

import (
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// FeedHeads implements eval.Reader. A head is never deleted, so one that is spilled meanwhile is only listed twice.
func (s *Store) FeedHeads(bounds keyspace.Bounds) (positions []keyspace.Position, _ error) {
	s.mu.Lock()
	if h := s.holdings.at(bounds.Table, bounds.First); h != nil {
		for _, b := range h.buffers {
			for i := 0; b != nil && i < len(b.feedHeads); i++ {
				if p := b.feedHeads[i]; bounds.Contains(bounds.Table, p) {
					positions = append(positions, p)
				}
			}
		}
	}
	s.mu.Unlock()
	s.yield(BuffersRead)
	err := tree.WalkKeys(s.db, tree.ExtentOf(tree.FeedHeads, bounds), func(key []byte) bool {
		p, _ := tree.SplitDataKey(key)
		positions = append(positions, p)
		return true
	})
	return positions, err
}

// feedIsInTree reports whether a read of the change feed may begin at a record that has left the buffers. The caller has s.mu.
func (s *Store) feedIsInTree(read Key) (may bool) {
	changefeed.Rehearse(read.Scan, func(key []byte) (int, bool) {
		may = !s.lacksRow(Key{Table: read.Table, Position: read.Position, Key: key}, false)
		return 0, false
	})
	return may
}

func (k *seeker) warmFeed(s *Store, read Key) {
	changefeed.Rehearse(read.Scan, func(key []byte) (int, bool) {
		row, found, _ := k.row(s, Key{Table: read.Table, Position: read.Position, Key: key}) // The real read will meet any error again.
		return len(row.Value), found
	})
}
