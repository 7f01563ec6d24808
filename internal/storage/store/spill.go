package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Brimful is the Fullness at which the caller must Spill before it applies more.
const Brimful = 3

// Pressed is the Fullness from which spills count as falling behind.
const Pressed = 1.5

// SpillDue reports whether it is time to Spill. Large buffers are spilled before they are full, because a change of
// shape or a consistency check waits for a spill, and every later update waits for that. 32 MiB take about 150 ms.
//
// The size differs from store to store, or nodes with the same load would all spill at the same moment.
func (s *Store) SpillDue() bool {
	return s.buffered.Load() >= int64(s.spillSize)
}

// Fullness returns how much of the room for buffers is taken.
func (s *Store) Fullness() float64 {
	return float64(s.buffered.Load()) / float64(s.bufferSize)
}

// Spill moves all the buffers into the tree together, so that they share their files.
func (s *Store) Spill() error { return s.spillIf(func(*holding) bool { return true }) }

// Settle makes the tree show all that has been applied within some bounds.
func (s *Store) Settle(bounds keyspace.Bounds) error {
	return s.spillIf(func(h *holding) bool { return h.bounds.Overlaps(bounds) })
}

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
	if len(due) == 0 {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.spillWith(due, func(all []frozen) error {
		size := 0
		for _, f := range all {
			size += f.size
		}
		return s.writeBatch(all, s.batch, size, func(*pebble.Batch) error { return nil })
	})
}

// spill commits a holding's buffer, with whatever also adds. It needs no space on the disk.
// The caller has s.writing.
func (s *Store) spill(h *holding, batch *pebble.Batch, also func(*pebble.Batch) error) error {
	return s.spillWith([]*holding{h}, func(all []frozen) error { return s.writeBatch(all, batch, 0, also) })
}

// frozen is a buffer that is on its way to the tree.
type frozen struct {
	*buffer
	holding *holding
	bounds  keyspace.Bounds
}

// spillWith freezes the buffers of some holdings, has write put them in the tree, and releases them.
func (s *Store) spillWith(due []*holding, write func([]frozen) error) error {
	if s.broken != nil {
		return s.broken
	}
	var all []frozen
	s.mu.Lock()
	for _, h := range due {
		if b := h.buffers[active]; b != nil {
			all = append(all, frozen{b, h, h.bounds})
			h.buffers = writeBuffers{spilling: b}
		}
	}
	s.mu.Unlock()
	if len(all) == 0 {
		return nil
	}
	s.yield(BufferFrozen)
	if s.broken = write(all); s.broken != nil {
		return s.broken
	}
	s.yield(IteratorsClosed)
	s.release(all)
	if s.flat.isFull() {
		return s.drain()
	}
	return nil
}

// writeBatch takes the size by which retries.Keeper.Write decides where to put packs.
func (s *Store) writeBatch(all []frozen, batch *pebble.Batch, size int, also func(*pebble.Batch) error) error {
	defer batch.Reset()
	defer s.retries.DropEdit()
	// Writing to a batch fails only past 4 GB. Keys go in order, which the memtable takes fastest.
	for _, f := range all {
		writeApplied(batch, &f.state)
		if s.flat != nil && f.bounds.Table == flatTable {
			s.spillFlat(f.buffer)
		} else {
			s.writeChanges(batch, f.bounds.Table, f.buffer)
		}
		s.writeKept(batch, f.bounds, f.buffer)
		s.writeBacklog(batch, f.holding, f.bounds, f.buffer)
		s.writeDeleteLog(batch, f.bounds, &f.deletes)
	}
	if err := errors.Join(s.endFlatSpill(batch), s.writeRetries(batch, all, size)); err != nil {
		return err
	}
	if err := also(batch); err != nil {
		return err
	}
	return s.commit(batch)
}

// deleteExtent adds a range deletion to a batch, and counts it for flushRangeDeletions.
func (s *Store) deleteExtent(batch *pebble.Batch, e tree.Extent) {
	batch.DeleteRange(e.Start, e.End, nil)
	s.rangeDeletions.Add(1)
	s.deletes = true
	s.retries.NoteDeleted(e)
}

// commit and ingest are the only ways in which rows and records may enter the tree. The caller has s.writing.
func (s *Store) commit(batch *pebble.Batch) error {
	edit := s.retries.TakeEdit()
	edit.Write(func(k, v []byte) error { return batch.Set(k, v, nil) }, func(k []byte) error { return batch.Delete(k, nil) })
	size := int64(batch.Len())
	s.inMemtables.Add(size)
	hashes, sections, err := filterHashes(batch)
	if err == nil {
		err = tree.Classify(batch.Commit(pebble.NoSync))
	}
	s.garbage.written.Add(size)
	if s.deletes {
		s.deletes = false
		s.garbage.clean.Store(false)
	}
	s.yield(BatchCommitted)
	s.filters.Add(hashes, sections)
	if err == nil {
		edit.Publish()
	}
	return errors.Join(err, s.changed())
}

// ingest adds table files, all or none. They are durable at once.
func (s *Store) ingest(paths []string, edit retries.Edit) error {
	err := s.db.Ingest(context.Background(), paths)
	s.yield(SnapshotAdded)
	if err == nil {
		edit.Publish()
	}
	return errors.Join(tree.Classify(errors.Join(err, s.filters.Refresh())), s.changed())
}

// release brings the cache up to date while the buffers still hide it, and then lets them go.
func (s *Store) release(all []frozen) {
	for _, f := range all {
		s.updateCache(f)
	}
	s.yield(CacheUpdated)
	for _, f := range all {
		s.releaseBuffer(f.holding, f.buffer)
	}
}

func (s *Store) updateCache(f frozen) {
	var changes [prefetchGroup]eval.Change
	var names [prefetchGroup]counterName
	for first := 0; first < f.changes.length; first += prefetchGroup {
		n := min(prefetchGroup, f.changes.length-first)
		for i := range n {
			changes[i] = f.changeOf(*f.changes.at(first + i))
			names[i] = nameOf(f.holding.life, changes[i].Position, changes[i].Key)
			s.cache.prefetch(names[i])
		}
		for i := range n {
			s.cache.note(names[i], changes[i].Row, !changes[i].Deleted)
		}
	}
}

func (s *Store) releaseBuffer(h *holding, b *buffer) {
	spilled := h.spilled.With(b.retries.length, b.allRetries, s.sessions)
	h.backlogStart = b.backlogStartAfter(h.backlogStart)
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.buffers[spilling] != b || s.buffered.Load() < int64(b.size) {
		panic(fmt.Sprintf("store: range %d lost track of its write buffer during a flush", h.id))
	}
	h.buffers[spilling] = nil
	h.spilled = spilled
	s.buffered.Add(-int64(b.size))
}

func (s *Store) writeChanges(batch *pebble.Batch, table keyspace.TableID, b *buffer) {
	places := make([]place, b.changes.length)
	for i, it := range b.changes.all() {
		places[i] = place{position: it.position, index: uint32(i)}
	}
	keyAt := func(p place) []byte { return b.keyOf(*b.changes.at(int(p.index))) }
	places = sortRows(places, keyAt)
	for it := range b.inOrder(&b.changes, places) {
		c := b.changeOf(it)
		s.writeChange(batch, table, &c)
	}
}

func (s *Store) writeChange(batch *pebble.Batch, table keyspace.TableID, c *eval.Change) {
	s.key = tree.DataKey(s.key[:0], tree.Rows, table, c.Position, c.Key)
	if c.Deleted {
		batch.Delete(s.key, nil)
		s.deletes = true
	} else {
		s.value = eval.AppendRow(s.value[:0], c.Row)
		batch.Set(s.key, s.value, nil)
	}
	if changefeed.IsHeadKey(c.Position, c.Key) {
		s.key[0] = byte(tree.FeedHeads)
		batch.Set(s.key, nil, nil)
	}
	s.key[0] = byte(tree.Expiries)
	if c.Row.Expires != 0 {
		s.value = codec.AppendInt(s.value[:0], c.Row.Expires)
		batch.Set(s.key, s.value, nil)
	} else if c.WasExpiring {
		batch.Delete(s.key, nil)
	}
}
