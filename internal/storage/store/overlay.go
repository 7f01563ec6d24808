package store

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// overlaySize is how many buffered changes a read in order sorts at a time. A page of a sweep needs no more.
const overlaySize = 512

// latest yields rows, kept rows or expiries in order, with the buffers laid over the tree. To spill
// instead would hold up the host's goroutine for longer than its peers wait.
// The extent must be within one replica's bounds.
//
// Only the changes that add a key to the section are sorted. A deletion yields nothing, so no caller could stop a read
// that went through the buffers once for every few hundred deletions. Each key of the tree is looked up in the buffers
// instead. See journal/bugs/1083. A gap is yielded for every GapKeys deleted keys of the tree.
func (s *Store) latest(bounds keyspace.Bounds, e tree.Extent) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		gaps := newGapCounter()
		for left := e; bytes.Compare(left.Start, left.End) < 0; {
			over, end, buffers := s.overlay(bounds, left)
			s.yield(BuffersRead)
			for p, err := range merge(over, s.pairsUnder(buffers, tree.Extent{Start: left.Start, End: end}, gaps)) {
				if !yield(p, err) || err != nil {
					return
				}
			}
			left.Start = end
		}
	}
}

// pairsUnder yields the keys that the tree has in e, as some buffers leave them. It does not read a value that a buffer
// has replaced or deleted, which could take a read of the disk for each.
func (s *Store) pairsUnder(buffers writeBuffers, e tree.Extent, gaps *gapCounter) iter.Seq2[pair, error] {
	if tree.Section(e.Start[0]) == tree.Kept { // No change alters a kept row, and they are only deleted all at once.
		return s.pairs(e)
	}
	return func(yield func(pair, error) bool) {
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End, SkipPoint: gaps.see})
		if err != nil {
			yield(pair{}, tree.Classify(err))
			return
		}
		wanted, limit := true, gaps.limit[:]
		for state := it.SeekGEWithLimit(e.Start, limit); state != pebble.IterExhausted; state = it.NextWithLimit(limit) {
			var value []byte
			if state == pebble.IterValid {
				if value, err = s.valueUnder(buffers, it); err != nil {
					break // Close returns it.
				}
			}
			if value != nil {
				gaps.sawRow()
				wanted = yield(pair{key: bytes.Clone(it.Key()), value: value}, nil)
			} else if gaps.due() {
				wanted = yield(gaps.takeGap(), nil)
			}
			if !wanted {
				break
			}
		}
		if err := it.Close(); err != nil && wanted {
			yield(pair{}, tree.Classify(err))
		} else if wanted && gaps.due() {
			yield(gaps.takeGap(), nil) // In the next extent it would be out of order. See journal/bugs/1463.
		}
	}
}

// valueUnder returns a copy of the value at an iterator, as some buffers leave it, or nil if they delete it.
func (s *Store) valueUnder(buffers writeBuffers, it *pebble.Iterator) ([]byte, error) {
	if buffers != (writeBuffers{}) {
		if value, changed := s.bufferedValue(buffers, it.Key()); changed {
			return value, nil
		}
	}
	stored, err := it.ValueAndErr()
	return append([]byte{}, stored...), err
}

// bufferedValue returns what a key's latest change leaves in the key's section, or nil if it leaves nothing.
//
// The latest change decides even if it does not affect the expiry index. An older one, in the buffer that is being
// flushed, may have removed an expiry that Pebble still has. See journal/bugs/500.
func (s *Store) bufferedValue(buffers writeBuffers, dataKey []byte) (value []byte, changed bool) {
	sec := tree.Section(dataKey[0])
	p, key := tree.SplitDataKey(dataKey)
	s.mu.Lock()
	defer s.mu.Unlock()
	b, latest := buffers.find(hashOf(p, key), p, key)
	if b == nil {
		return nil, false
	}
	return valueIn(sec, new(b.changeOf(latest))), true
}

func merge(over []pair, under iter.Seq2[pair, error]) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		for p, err := range under {
			hidden := false
			for ; err == nil && len(over) > 0 && bytes.Compare(over[0].key, p.key) <= 0; over = over[1:] {
				if hidden = bytes.Equal(over[0].key, p.key); !yield(over[0], nil) {
					return
				}
			}
			if !hidden && !yield(p, err) {
				return
			}
		}
		for len(over) > 0 && yield(over[0], nil) {
			over = over[1:]
		}
	}
}

// overlay returns all that the buffers add from the start of e until end, and those buffers.
func (s *Store) overlay(bounds keyspace.Bounds, e tree.Extent) (over []pair, end []byte, buffers writeBuffers) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, sec := s.holdings.at(bounds.Table, bounds.First), tree.Section(e.Start[0])
	if h == nil {
		return nil, e.End, buffers
	}
	var from eval.Change
	from.Position, from.Key = tree.SplitDataKey(e.Start)
	for _, c := range lowest(h.changesIn(sec, &from, &bounds.Last), overlaySize+1, &bounds.Last) {
		over = append(over, pair{key: tree.DataKey(nil, sec, bounds.Table, c.Position, c.Key), value: valueIn(sec, c)})
	}
	h.scanned = h.scanned || len(over) > 0
	if len(over) > overlaySize {
		return over[:overlaySize], over[overlaySize].key, h.buffers
	}
	return over, e.End, h.buffers
}

// isIn reports whether a change leaves its key in a section.
func isIn(sec tree.Section, c *eval.Change) bool {
	if sec == tree.Expiries {
		return c.Row.Expires != 0
	}
	return !c.Deleted
}

func valueIn(sec tree.Section, c *eval.Change) []byte {
	switch {
	case !isIn(sec, c):
		return nil
	case sec == tree.Expiries:
		return codec.AppendInt(nil, c.Row.Expires)
	}
	return eval.AppendRow(nil, c.Row)
}

// changesIn yields, in no order, the changes that leave a key in a section, from a place up to a last position.
// Each is its key's latest in either buffer. The caller has s.mu.
func (h *holding) changesIn(sec tree.Section, from *eval.Change, last *keyspace.Position) iter.Seq[eval.Change] {
	if sec == tree.Kept {
		return h.keptIn(from, *last)
	}
	return func(yield func(eval.Change) bool) {
		for which, b := range h.buffers {
			if b == nil || sec == tree.Expiries && !b.expiring {
				continue
			}
			for _, it := range b.changes.all() {
				if it.position < from.Position || it.position > *last || !it.affects(sec) {
					continue
				}
				c := b.changeOf(*it)
				if compareChanges(&c, from) < 0 {
					continue
				}
				h.scanned = true // Deletions are worth a spill too.
				if !isIn(sec, &c) || which == spilling && h.buffers[active].has(&c) {
					continue
				}
				if !yield(c) {
					return
				}
			}
		}
	}
}

// has reports whether a buffer, which may be nil, has a change to the same key.
func (b *buffer) has(c *eval.Change) bool {
	return b != nil && b.findChange(hashOf(c.Position, c.Key), c.Position, c.Key) != nil
}

// affects reports whether flushing a change writes or deletes a key in a section. Every change affects the rows. It
// affects the expiry index only if its row has an expiry, or replaces a row that had one.
func (it item) affects(sec tree.Section) bool {
	return sec != tree.Expiries || it.offset&itemFlags != 0
}

// lowest returns the first n changes in order, and sorts few of the rest. It lowers last as it goes, so that few of the
// rest need be decoded either.
func lowest(changes iter.Seq[eval.Change], n int, last *keyspace.Position) (kept []*eval.Change) {
	var limit *eval.Change
	for c := range changes {
		if limit != nil && compareChanges(&c, limit) > 0 {
			continue
		}
		if kept = append(kept, new(c)); len(kept) == 2*n {
			slices.SortFunc(kept, compareChanges)
			kept, limit = kept[:n], kept[n-1]
			*last = limit.Position
		}
	}
	slices.SortFunc(kept, compareChanges)
	return kept[:min(n, len(kept))]
}

func compareChanges(a, b *eval.Change) int {
	if a.Position != b.Position {
		return cmp.Compare(a.Position, b.Position)
	}
	return bytes.Compare(a.Key, b.Key)
}
