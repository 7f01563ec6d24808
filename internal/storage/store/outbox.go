package store

import (
	"iter"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A range's outbox is under its first position.
func outboxKey(b keyspace.Bounds, clock kv.Timestamp) []byte {
	return codec.AppendWord(dataKey(nil, sectionOutbox, b.Table, b.First, nil), uint64(clock))
}

func outboxAfter(b keyspace.Bounds, after kv.Timestamp) extent {
	return extent{outboxKey(b, after+1), outboxKey(b, -1)}
}

// Outbox implements eval.Reader.
func (s *Store) Outbox(bounds keyspace.Bounds, after kv.Timestamp) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		after, buffered := s.bufferedOutbox(bounds, after)
		s.yield(BuffersRead)
		stored := outboxAfter(bounds, after)
		if len(buffered) > 0 {
			stored.end = outboxKey(bounds, buffered[0].clock) // They may be spilled meanwhile.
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

// bufferedOutbox returns the entries in memory, and raises after past any that have been trimmed.
func (s *Store) bufferedOutbox(bounds keyspace.Bounds, after kv.Timestamp) (_ kv.Timestamp, entries []shipped) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.holdings.at(bounds.Table, bounds.First)
	if h == nil {
		return after, nil
	}
	for _, b := range h.buffers {
		if b != nil {
			after = max(after, b.floor)
			from := sort.Search(len(b.outbox), func(i int) bool { return b.outbox[i].clock > after })
			entries = slices.Concat(b.outbox[from:], entries)
		}
	}
	return after, entries
}

// writeOutbox begins each deletion where the last one ended. Pebble cuts a memtable's range deletions wherever they
// overlap, and does so again for the first read after each. If n of them all began at zero, they would make n*n/2
// pieces. See journal/1082.
func (s *Store) writeOutbox(batch *pebble.Batch, h *holding, bounds keyspace.Bounds, b *buffer) {
	if b.trimmed && h.outboxStart <= b.floor {
		s.deleteExtent(batch, extent{outboxKey(bounds, h.outboxStart), outboxKey(bounds, b.floor+1)})
		h.outboxStart = b.floor + 1
	}
	for _, entry := range b.outbox {
		h.outboxStart = min(h.outboxStart, entry.clock)
		batch.Set(outboxKey(bounds, entry.clock), entry.effects, nil)
	}
}

// copyOutbox gives the right side of a split its own. The batch must be indexed.
func copyOutbox(batch *pebble.Batch, left, right keyspace.Bounds) error {
	return walk(batch, outboxAfter(left, 0), func(_, entry []byte) bool {
		batch.Set(outboxKey(right, eval.ClockOf(entry)), entry, nil)
		return true
	})
}
