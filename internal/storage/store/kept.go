package store

import (
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Kept implements eval.Reader.
func (s *Store) Kept(bounds keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	// The tree may still have an earlier cut's, but only if one backup has just followed another.
	if err := s.spillIf(func(h *holding) bool { return h.bounds.Overlaps(bounds) && h.dropsKept() }); err != nil {
		return func(yield func(eval.Keyed, error) bool) { yield(eval.Keyed{}, err) }
	}
	return s.keyed(tree.Kept, bounds, start, eval.ParseRow)
}

func (h *holding) dropsKept() bool {
	return slices.ContainsFunc(h.buffers[:], func(b *buffer) bool { return b != nil && b.dropped })
}

func (h *holding) keptIn(from *eval.Change, last keyspace.Position) iter.Seq[eval.Change] {
	return func(yield func(eval.Change) bool) {
		for _, b := range h.buffers {
			for i := 0; b != nil && i < len(b.kept); i++ {
				if c := &b.kept[i]; c.Position <= last && compareChanges(c, from) >= 0 && !yield(*c) {
					return
				}
			}
		}
	}
}

func (s *Store) writeKept(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) {
	if b.dropped {
		s.deleteExtent(batch, tree.ExtentOf(tree.Kept, bounds))
	}
	for i := range b.kept {
		c := &b.kept[i]
		s.key, s.value = tree.DataKey(s.key[:0], tree.Kept, bounds.Table, c.Position, c.Key), eval.AppendRow(s.value[:0], c.Row)
		batch.Set(s.key, s.value, nil)
	}
}
