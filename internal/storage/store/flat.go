package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// This is a trial, which CS_FLAT turns on and gives its number of slots, as a power of two. See journal/6870.
//
// A spill appends the rows of the default table to one file, unsorted, and a flat hash table points into that. Pebble gets them
// only when the table is drained: when it is full, or before a read in order, an export or an erasure. Each batch says which part
// of the file is live, and opening the store reads that part. The file has no checksums, and is never cleaned.
type flatRows struct {
	file       vfs.File
	slots      atomic.Pointer[[]flatSlot]
	rows       atomic.Int64
	start, end int64
	pending    []byte
}

// A flatSlot's place is an offset of 40 bits, and a length of 24.
type flatSlot struct{ hash, place atomic.Uint64 }

const flatTable keyspace.TableID = 1

var flatBits, _ = strconv.Atoi(os.Getenv("CS_FLAT"))

var flatKey = []byte{0x05}

func (f *flatRows) clear() {
	slots := make([]flatSlot, 1<<flatBits)
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&slots[0])), len(slots)*16)
	syscall.Madvise(memory, 14)
	syscall.Madvise(memory, syscall.MADV_DONTNEED)
	f.slots.Store(&slots)
	f.rows.Store(0)
}

func (s *Store) openFlat(o Options) (err error) {
	if flatBits == 0 {
		return nil
	}
	f := new(flatRows)
	if f.file, err = vfs.Default.OpenReadWrite(o.Dir+"/flat", vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	f.clear()
	s.flat = f
	live, found, err := tree.Get(s.db, flatKey)
	if !found {
		return err
	}
	f.start, f.end = int64(binary.LittleEndian.Uint64(live)), int64(binary.LittleEndian.Uint64(live[8:]))
	return f.each(func(records []byte, at int64) error { f.index(records, at); return nil })
}

// each lends the live part of the file, in runs of whole records.
func (f *flatRows) each(visit func(records []byte, at int64) error) error {
	chunk := make([]byte, 32<<20)
	for at := f.start; at < f.end; {
		n, err := f.file.ReadAt(chunk[:min(int64(len(chunk)), f.end-at)], at)
		if err != nil && err != io.EOF {
			return err
		}
		whole := 0
		for whole+6 <= n && whole+flatLength(chunk[whole:]) <= n {
			whole += flatLength(chunk[whole:])
		}
		if err := visit(chunk[:whole], at); err != nil {
			return err
		}
		at += int64(whole)
	}
	return nil
}

// A record is its length (4), its key's length (2), the key, and the row unless it was deleted.
func flatLength(record []byte) int { return int(binary.LittleEndian.Uint32(record)) }

func flatParts(record []byte) (key, value []byte) {
	end := 6 + int(binary.LittleEndian.Uint16(record[4:]))
	return record[6:end], record[end:flatLength(record)]
}

func (f *flatRows) slotOf(hash uint64) *flatSlot {
	slots := *f.slots.Load()
	for i := hash; ; i++ {
		slot := &slots[i&uint64(len(slots)-1)]
		if found := slot.hash.Load(); found == hash || found == 0 {
			return slot
		}
	}
}

func (f *flatRows) placeOf(key []byte) uint64 {
	hash := tablefilter.Hash(key)
	if slot := f.slotOf(hash); slot.hash.Load() == hash {
		return slot.place.Load()
	}
	return 0
}

func (f *flatRows) index(records []byte, at int64) {
	var hashes, places [prefetchGroup]uint64
	slots := *f.slots.Load()
	for len(records) > 0 {
		n, added := 0, int64(0)
		for ; n < prefetchGroup && len(records) > 0; n++ {
			key, _ := flatParts(records)
			length := flatLength(records)
			hashes[n], places[n] = tablefilter.Hash(key), uint64(at)<<24|uint64(length)
			cpucache.Prefetch(&slots[hashes[n]&uint64(len(slots)-1)])
			records, at = records[length:], at+int64(length)
		}
		for i := range n {
			slot := f.slotOf(hashes[i])
			slot.place.Store(places[i])
			if slot.hash.Load() == 0 {
				slot.hash.Store(hashes[i])
				added++
			}
		}
		f.rows.Add(added)
	}
}

func (f *flatRows) row(key []byte) (row eval.Row, exists, settled bool, err error) {
	place := f.placeOf(key)
	if place == 0 {
		return row, false, false, nil
	}
	record := make([]byte, place&(1<<24-1))
	if _, err := f.file.ReadAt(record, int64(place>>24)); err != nil {
		return row, false, true, err
	}
	stored, value := flatParts(record)
	if !bytes.Equal(stored, key) {
		panic(fmt.Sprintf("store: %q and %q have one hash", stored, key))
	}
	if len(value) > 0 {
		row, err = eval.ParseRow(value)
	}
	return row, len(value) > 0, true, err
}

// spillFlat takes the place of writeChanges.
func (s *Store) spillFlat(b *buffer) {
	out := s.flat.pending
	for i, it := range b.changes.all() {
		if i+8 < b.changes.length {
			b.prefetch(*b.changes.at(i + 8), 128)
		}
		c, start := b.changeOf(*it), len(out)
		if c.Row.Expires != 0 || c.WasExpiring {
			panic("store: the trial has no expiries")
		}
		out = tree.DataKey(append(out, 0, 0, 0, 0, 0, 0), tree.Rows, flatTable, c.Position, c.Key)
		binary.LittleEndian.PutUint16(out[start+4:], uint16(len(out)-start-6))
		if !c.Deleted {
			out = eval.AppendRow(out, c.Row)
		}
		binary.LittleEndian.PutUint32(out[start:], uint32(len(out)-start))
	}
	s.flat.pending = out
}

func (s *Store) endFlatSpill(batch *pebble.Batch) error {
	f := s.flat
	if f == nil || len(f.pending) == 0 {
		return nil
	}
	_, err := f.file.WriteAt(f.pending, f.end)
	f.index(f.pending, f.end)
	f.end, f.pending = f.end+int64(len(f.pending)), f.pending[:0]
	f.writeLive(batch)
	return errors.Join(err, f.file.SyncData())
}

func (f *flatRows) writeLive(batch *pebble.Batch) {
	batch.Set(flatKey, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(f.start)), uint64(f.end)), nil)
}

func (f *flatRows) isFull() bool { return f != nil && f.rows.Load() > 3<<flatBits/4 }

func (s *Store) DrainFor(table keyspace.TableID) error {
	if s.flat == nil || table != flatTable || s.flat.rows.Load() == 0 {
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.drain()
}

// drain gives Pebble the latest row of each key, in sorted batches. The caller has s.writing.
func (s *Store) drain() error {
	f, batch := s.flat, s.db.NewBatch()
	defer batch.Close()
	err := f.each(func(records []byte, at int64) error {
		var places []place
		for i := 0; i < len(records); i += flatLength(records[i:]) {
			if key, _ := flatParts(records[i:]); int64(f.placeOf(key)>>24) == at+int64(i) {
				p, _ := tree.SplitDataKey(key)
				places = append(places, place{position: p, index: uint32(i)})
			}
		}
		for _, p := range sortRows(places, func(p place) []byte { key, _ := flatParts(records[p.index:]); return key }) {
			if key, value := flatParts(records[p.index:]); len(value) > 0 {
				batch.Set(key, value, nil)
			} else {
				batch.Delete(key, nil)
			}
		}
		defer batch.Reset()
		return s.commit(batch)
	})
	if err != nil {
		return err
	}
	f.start = f.end
	f.writeLive(batch)
	f.clear()
	return s.commit(batch)
}
