package store

import (
	"errors"
	"iter"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A range's backlog is under its first position.
func backlogKey(b keyspace.Bounds, clock kv.Timestamp) []byte {
	return codec.AppendWord(tree.DataKey(nil, tree.Backlog, b.Table, b.First, nil), uint64(clock))
}

func backlogAfter(b keyspace.Bounds, after kv.Timestamp) tree.Extent {
	return tree.Extent{Start: backlogKey(b, after+1), End: backlogKey(b, -1)}
}

// Backlog implements eval.Reader.
func (s *Store) Backlog(bounds keyspace.Bounds, after kv.Timestamp) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		after, buffered := s.bufferedBacklog(bounds, after)
		s.yield(BuffersRead)
		stored := backlogAfter(bounds, after)
		if len(buffered) > 0 {
			stored.End = backlogKey(bounds, buffered[0].clock) // They may be spilled meanwhile.
		}
		for pair, err := range s.pairs(stored) {
			if !yield(pair.value, err) {
				return
			}
		}
		for _, entry := range buffered {
			if !yield(entry.effects, nil) {
				return
			}
		}
	}
}

// bufferedBacklog returns the entries in memory, and raises after past any that have been trimmed.
func (s *Store) bufferedBacklog(bounds keyspace.Bounds, after kv.Timestamp) (_ kv.Timestamp, entries []shipped) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.holdings.at(bounds.Table, bounds.First)
	if h == nil {
		return after, nil
	}
	for _, b := range h.buffers {
		if b != nil {
			after = max(after, b.floor)
			from := sort.Search(len(b.backlog), func(i int) bool { return b.backlog[i].clock > after })
			entries = slices.Concat(b.backlog[from:], entries)
		}
	}
	return after, entries
}

// writeBacklog begins each deletion where the last one ended. Pebble cuts a memtable's range deletions wherever they
// overlap, and does so again for the first read after each. If n of them all began at zero, they would make n*n/2
// pieces. See journal/bugs/1082.
func (s *Store) writeBacklog(batch *pebble.Batch, h *holding, bounds keyspace.Bounds, b *buffer) {
	if b.trimmed && h.backlogStart <= b.floor {
		s.deleteExtent(batch, tree.Extent{Start: backlogKey(bounds, h.backlogStart), End: backlogKey(bounds, b.floor+1)})
	}
	for _, entry := range b.backlog {
		batch.Set(backlogKey(bounds, entry.clock), entry.effects, nil)
	}
}

// backlogStartAfter returns what a holding's backlogStart becomes once the tree has the buffer.
func (b *buffer) backlogStartAfter(start kv.Timestamp) kv.Timestamp {
	if b.trimmed {
		start = max(start, b.floor+1)
	}
	for _, entry := range b.backlog {
		start = min(start, entry.clock)
	}
	return start
}

// backlogBatchSize is how much of a backlog a split copies in one batch.
const backlogBatchSize = 8 << 20

// A stretch is the entries of a backlog with clocks in (after, last].
type stretch struct{ after, last kv.Timestamp }

// copyBacklogAhead copies most of a large backlog before its range splits, since one batch might not fit in memory. It
// takes only stored entries that the split will keep. Nothing reads the copies until then, and after a crash the split
// is applied again. The caller has s.writing.
func (s *Store) copyBacklogAhead(left keyspace.Bounds, right *State) (copied stretch, err error) {
	backlog := &right.Meta.Span.Backlog
	if s.broken != nil || backlog.Size() < backlogBatchSize {
		return copied, s.broken
	}
	copied = stretch{backlog.Floor, backlog.Floor}
	batch := s.db.NewBatch()
	defer batch.Close()
	unread := tree.Walk(s.db, backlogAfter(left, copied.after), func(_, entry []byte) bool {
		batch.Set(backlogKey(right.Range.Bounds, eval.ClockOf(entry)), entry, nil)
		if batch.Len() >= backlogBatchSize {
			copied.last, err = eval.ClockOf(entry), s.commit(batch)
			batch.Reset()
		}
		return err == nil
	})
	s.broken = errors.Join(err, unread)
	return copied, s.broken
}

// copyBacklog gives the right side of a split its own, apart from what is copied already. The batch must be indexed.
func copyBacklog(batch *pebble.Batch, left, right keyspace.Bounds, copied stretch) error {
	add := func(_, entry []byte) bool {
		batch.Set(backlogKey(right, eval.ClockOf(entry)), entry, nil)
		return true
	}
	earlier := tree.Extent{Start: backlogKey(left, 1), End: backlogKey(left, copied.after+1)}
	return errors.Join(tree.Walk(batch, earlier, add), tree.Walk(batch, backlogAfter(left, copied.last), add))
}
