package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Brimful is the Fullness at which the caller must Spill before it applies more.
const Brimful = 3

// Fullness returns how much of the room for buffers is taken. From 1 on, it is time to Spill.
func (s *Store) Fullness() float64 {
	return float64(s.buffered.Load()) / float64(s.bufferSize)
}

// Spill moves the largest buffer into the tree. Taking the largest makes buffers
// take turns, and so lets each grow to twice its share.
func (s *Store) Spill() error {
	var largest *holding
	size := 0
	s.mu.Lock()
	for _, h := range s.holdings {
		if b := h.buffers[active]; b != nil && b.size > size {
			largest, size = h, b.size
		}
	}
	s.mu.Unlock()
	return s.spillIf(func(h *holding) bool { return h == largest })
}

// Settle makes the tree show all that has been applied within some bounds.
func (s *Store) Settle(bounds keyspace.Bounds) error {
	return s.spillIf(func(h *holding) bool { return h.bounds.Overlaps(bounds) })
}

func (s *Store) settleAll() error { return s.spillIf(func(*holding) bool { return true }) }

// spillIf returns once the tree has all that the chosen holdings had in their buffers.
func (s *Store) spillIf(chosen func(*holding) bool) error {
	var due []*holding
	s.mu.Lock()
	for _, h := range s.holdings {
		if h.buffers != (writeBuffers{}) && chosen(h) {
			due = append(due, h)
		}
	}
	s.mu.Unlock()
	for _, h := range due {
		s.writing.Lock()
		err := s.spill(h, s.batch, nil)
		s.writing.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// spill commits a holding's buffer, with whatever also adds. The caller has s.writing.
func (s *Store) spill(h *holding, batch *pebble.Batch, also func(*pebble.Batch) error) error {
	if s.broken == nil {
		s.broken = s.trySpill(h, batch, also)
	}
	return s.broken
}

func (s *Store) trySpill(h *holding, batch *pebble.Batch, also func(*pebble.Batch) error) error {
	defer batch.Reset()
	s.mu.Lock()
	b, bounds, filter := h.buffers[active], h.bounds, h.filter
	h.buffers = writeBuffers{spilling: b}
	s.mu.Unlock()
	if b == nil {
		return nil
	}
	s.yield(BufferFrozen)
	s.addToFilters(h, filter, b)
	// Writing to a batch fails only past 4 GB. Keys go in order, which the memtable takes fastest.
	s.spilled, s.packs = b.state.Index, 0
	writeApplied(batch, &b.state)
	s.writeChanges(batch, bounds.Table, b)
	s.writeKept(batch, bounds, b)
	s.writeRetries(batch, bounds, b)
	s.writeBacklog(batch, h, bounds, b)
	s.writeDeleteLog(batch, bounds, &b.deletes)
	if also != nil {
		if err := also(batch); err != nil {
			return err
		}
	}
	if err := s.commit(batch); err != nil {
		return err
	}
	s.yield(IteratorsClosed)
	s.release(h, b)
	return nil
}

// addToFilters adds a write buffer's keys to a replica's current filter, and to any that is being built.
func (s *Store) addToFilters(h *holding, current filter, b *buffer) {
	keys, newKeys := 0, 0
	add := func(hash uint64) {
		keys++
		if current.lacks(hash) {
			newKeys++
			current.add(hash)
		}
		h.building.add(hash)
	}
	for _, c := range b.changes.all() {
		add(hashOf(c.Position, c.Key))
	}
	for _, retry := range b.retries.all() {
		if !retry.ID.Dated() {
			add(hashOfUndated(retry.Position, retry.ID))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	h.noteFlushed(keys, newKeys)
}

// deleteExtent adds a range deletion to a batch, and counts it for flushRangeDeletions.
func (s *Store) deleteExtent(batch *pebble.Batch, e extent) {
	batch.DeleteRange(e.start, e.end, nil)
	s.rangeDeletions.Add(1)
	s.deletes = true
}

func (s *Store) commit(batch *pebble.Batch) error {
	size := int64(batch.Len())
	s.inMemtables.Add(size)
	err := classify(batch.Commit(pebble.NoSync))
	s.garbage.written.Add(size)
	if s.deletes {
		s.deletes = false
		s.garbage.clean.Store(false)
	}
	s.yield(BatchCommitted)
	return errors.Join(err, s.changed())
}

// release brings the cache up to date while the buffer still hides it, and then lets the buffer go.
func (s *Store) release(h *holding, b *buffer) {
	for _, c := range b.changes.all() {
		s.cache.note(nameOf(h.life, c.Position, c.Key), c.Row, !c.Deleted)
	}
	s.yield(CacheUpdated)
	records := h.records.with(b)
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.buffers[spilling] != b || s.buffered.Load() < int64(b.size) {
		panic(fmt.Sprintf("store: range %d lost track of its write buffer during a flush", h.id))
	}
	h.buffers[spilling] = nil
	h.records = records
	s.buffered.Add(-int64(b.size))
}

// A place is an item's position, and where in its buffer it is. Sorting these moves
// less memory than sorting the items, and leaves the buffer fit to be read.
type place struct {
	position keyspace.Position
	index    int
}

func sortPlaces(places []place, tie func(a, b int) int) {
	slices.SortFunc(places, func(a, b place) int {
		if a.position != b.position {
			return cmp.Compare(a.position, b.position)
		}
		return tie(a.index, b.index)
	})
}

func (s *Store) writeChanges(batch *pebble.Batch, table keyspace.TableID, b *buffer) {
	places := make([]place, b.changes.length)
	for i, c := range b.changes.all() {
		places[i] = place{c.Position, i}
	}
	sortPlaces(places, func(i, j int) int { return bytes.Compare(b.changes.at(i).Key, b.changes.at(j).Key) })
	for _, p := range places {
		s.writeChange(batch, table, b.changes.at(p.index))
	}
}

func (s *Store) writeChange(batch *pebble.Batch, table keyspace.TableID, c *eval.Change) {
	s.key = dataKey(s.key[:0], sectionRows, table, c.Position, c.Key)
	if c.Deleted {
		batch.Delete(s.key, nil)
		s.deletes = true
	} else {
		s.value = eval.AppendRow(s.value[:0], c.Row)
		batch.Set(s.key, s.value, nil)
	}
	s.key[0] = byte(sectionExpiries)
	if c.Row.Expires != 0 {
		s.value = codec.AppendInt(s.value[:0], c.Row.Expires)
		batch.Set(s.key, s.value, nil)
	} else if c.WasExpiring {
		batch.Delete(s.key, nil)
	}
}
