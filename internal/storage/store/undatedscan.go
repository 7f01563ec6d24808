package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// walkData is walk for an extent of one table. It shows each record of an undated ID as a key of its own, wherever it is
// stored. So all replicas show the same. The retry files that r names must be pinned.
func (s *Store) walkData(r pebble.Reader, e extent, visit func(key, value []byte) bool) error {
	switch sec := section(e.start[0]); {
	case sec.holdsSortedPacks():
		return nil
	case !sec.holdsRetries():
		return walk(r, e, visit)
	}
	filed, err := s.scanFiled(r, e)
	if err != nil {
		return err
	}
	wanted, next := true, filed.next()
	visitFiledBefore := func(key []byte) {
		for wanted && next.key != nil && bytes.Compare(next.key, key) < 0 {
			if wanted = visit(next.key, next.value); wanted {
				next = filed.next()
			}
		}
	}
	err = walk(r, e, func(key, value []byte) bool {
		if visitFiledBefore(key); wanted && bytes.Equal(next.key, key) {
			next = filed.next()
		}
		wanted = wanted && filed.err == nil && visit(key, value)
		return wanted
	})
	if err == nil {
		visitFiledBefore(e.end)
	}
	return errors.Join(err, filed.err, classify(filed.it.Close()))
}

// A filedScan merges the sorted packs of one slot, a stripe at a time. It holds one pack of each series.
type filedScan struct {
	store *Store
	it    *pebble.Iterator
	start []byte // The first key that is wanted,
	from  recordOrder

	unopened packSeries // No series from this one on has a cursor.
	cursors  []*packCursor
	previous []byte
	err      error
}

// A packCursor has the records that are left of a pack. A filedScan keeps them in order of their next.
type packCursor struct {
	sortedPack
	records []pair
}

func (c *packCursor) compare(other *packCursor) int {
	return cmp.Or(bytes.Compare(c.records[0].key, other.records[0].key), cmp.Compare(other.file, c.file))
}

// scanFiled takes an extent of the records' own keys.
func (s *Store) scanFiled(r pebble.Reader, e extent) (*filedScan, error) {
	inPacks := func(key []byte) []byte {
		return append([]byte{key[0] + byte(sectionSortedPacks-sectionRetries)}, key[1:]...)
	}
	position, id := splitDataKey(e.start)
	first := packSeries{slot: int(section(e.start[0]) - sectionRetries), table: tableOf(e.start), start: position &^ stripeMask}
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: first.keyFrom(nil, recordOrder{}), UpperBound: inPacks(e.end)})
	from := recordOrder{position, kv.ReadRequestID(codec.NewReader(id)).Session}
	return &filedScan{store: s, it: it, start: e.start, from: from, unopened: first}, classify(err)
}

// next returns a pair with no key at the end, or after an error.
func (f *filedScan) next() pair {
	for f.err == nil && (len(f.cursors) > 0 || f.openStripe()) {
		if len(f.cursors) == 0 {
			continue
		}
		c := f.cursors[0]
		record := c.records[0]
		f.cursors, c.records = f.cursors[1:], c.records[1:]
		if len(c.records) > 0 {
			f.insert(c)
		} else {
			f.open(c.packSeries, append(c.key(nil), 0))
		}
		if !bytes.Equal(record.key, f.previous) {
			f.previous = record.key
			return record
		}
	}
	return pair{}
}

// openStripe opens each series of the next stripe, and reports whether there was one.
func (f *filedScan) openStripe() (opened bool) {
	for f.err == nil {
		p, found, err := seekSortedPack(f.it, f.unopened.keyFrom(nil, recordOrder{}))
		if f.err = err; !found || opened && p.start > f.unopened.start|stripeMask {
			break
		}
		f.open(p.packSeries, p.keyFrom(nil, f.from))
		f.unopened, opened = p.packSeries, true
		f.unopened.file++
	}
	return opened && f.err == nil
}

// open adds a cursor for a series' first pack from a key on that has a record which is wanted.
func (f *filedScan) open(series packSeries, key []byte) {
	for c := new(packCursor); ; key = append(c.key(nil), 0) {
		var found bool
		if c.sortedPack, found, f.err = seekSortedPack(f.it, key); !found || c.packSeries != series {
			return
		}
		keys := make([]byte, 0, min(c.ref.Length, sortedPackSize))
		f.err = f.store.readSortedPack(&c.sortedPack, func(r eval.Retry) {
			used := len(keys)
			if keys = retryKey(keys, series.slot, series.table, r.Position, r.ID); bytes.Compare(keys[used:], f.start) >= 0 {
				c.records = append(c.records, pair{key: slices.Clip(keys[used:]), value: r.Record})
			}
		})
		if f.err != nil {
			return
		} else if len(c.records) > 0 {
			f.insert(c)
			return
		}
	}
}

func (f *filedScan) insert(c *packCursor) {
	i, _ := slices.BinarySearchFunc(f.cursors, c, (*packCursor).compare)
	f.cursors = slices.Insert(f.cursors, i, c)
}
