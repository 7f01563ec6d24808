package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
)

// A holding is what the store has in memory for one replica. A replica that has
// applied nothing since the store was opened has none.
type holding struct {
	id     cell.RangeID
	bounds keyspace.Bounds
	life   uint64 // It changes whenever the data is replaced, and so empties the cache.

	// Either may be nil. The first is filling, and the second on its way to the tree. A change in the first hides
	// one to the same key in the second, and both hide the row cache, the Bloom filters and the tree. The second is
	// released only after those three show all that it holds.
	buffers writeBuffers

	spilled retries.Summary
	scanned bool // A read in order has had to search the buffers, since the last Tend.

	// The tree has no backlog entry of this replica below this clock. It is guarded by the store's writing.
	backlogStart kv.Timestamp
}

// writeBuffers are a replica's, by these indexes.
type writeBuffers [2]*buffer

const (
	active = iota
	spilling
)

// holdings are in order of table and position. Their bounds never overlap.
type holdings []*holding

func (hs holdings) search(table keyspace.TableID, p keyspace.Position) (int, bool) {
	return slices.BinarySearchFunc(hs, p, func(h *holding, p keyspace.Position) int {
		return cmp.Or(cmp.Compare(h.bounds.Table, table), cmp.Compare(h.bounds.First, p))
	})
}

// at returns the holding that has a position, or nil.
func (hs holdings) at(table keyspace.TableID, p keyspace.Position) *holding {
	i, exact := hs.search(table, p)
	if !exact {
		i--
	}
	if i < 0 || !hs[i].bounds.Contains(table, p) {
		return nil
	}
	return hs[i]
}

func (hs *holdings) add(h *holding) {
	i, _ := hs.search(h.bounds.Table, h.bounds.First)
	for _, neighbor := range (*hs)[max(0, i-1):min(i+1, len(*hs))] {
		if neighbor.bounds.Overlaps(h.bounds) {
			panic(fmt.Sprintf("store: range %d overlaps range %d, which is still in memory", h.id, neighbor.id))
		}
	}
	*hs = slices.Insert(*hs, i, h)
}

// find returns the buffer that has a key's latest change, or nil, and that change.
func (buffers writeBuffers) find(hash uint64, p keyspace.Position, key []byte) (*buffer, item) {
	for _, b := range buffers {
		if b != nil {
			if it := b.findChange(hash, p, key); it != nil {
				return b, *it
			}
		}
	}
	return nil, item{}
}

// assertFollows panics unless an update is for this replica, comes after what its buffers hold, and writes only within
// its bounds. A key outside them would be hidden from reads, which look in the buffers of the key's own replica.
func (h *holding) assertFollows(u *Update, entries []parsedEntry) {
	if h.id != u.State.Range.ID {
		panic(fmt.Sprintf("store: an update for range %d falls within range %d", u.State.Range.ID, h.id))
	}
	for _, b := range h.buffers {
		if b != nil && u.State.Index < b.state.Index {
			panic(fmt.Sprintf("store: range %d applies entry %d after entry %d", h.id, u.State.Index, b.state.Index))
		}
	}
	for i := range entries {
		for j := range entries[i].Changes {
			if p := entries[i].Changes[j].Position; p < h.bounds.First || p > h.bounds.Last {
				panic(fmt.Sprintf("store: range %d writes at %x, outside its bounds %+v", h.id, p, h.bounds))
			}
		}
	}
}

// holdingFor returns an update's holding, or makes one. The caller has s.mu.
func (s *Store) holdingFor(u *Update) (*holding, error) {
	bounds := u.State.Range.Bounds
	if h := s.holdings.at(bounds.Table, bounds.First); h != nil {
		return h, nil
	}
	if u.Right != nil {
		bounds.Last = u.Right.Range.Bounds.Last // The effects come before the split.
	}
	if u.Discarded != nil {
		bounds.Last = u.Discarded.Last
	}
	stored, _, err := readState(s.db, u.State.Range.ID)
	s.lives++
	newest := slices.Max(stored.Meta.Window.Newest[:])
	h := &holding{id: u.State.Range.ID, bounds: bounds, life: s.lives, spilled: retries.NewSummary(newest)}
	s.holdings.add(h)
	return h, err
}

// forget drops all that is in memory for some bounds. The caller has s.writing.
func (s *Store) forget(bounds keyspace.Bounds) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdings = slices.DeleteFunc(s.holdings, func(h *holding) bool {
		gone := h.bounds.Overlaps(bounds)
		if b := h.buffers[active]; gone && b != nil {
			s.buffered.Add(-int64(b.size))
			h.buffers[active] = nil // A spill may be waiting its turn.
		}
		return gone
	})
}

func (h *holding) open() *buffer {
	if h.buffers[active] == nil {
		h.buffers[active] = new(buffer)
	}
	return h.buffers[active]
}
