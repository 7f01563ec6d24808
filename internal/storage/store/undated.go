package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// The record of an undated ID is either a key of its own in Pebble, or is in a sortedPack in a retry file. Only large
// spills write the second form, and package idindex finds their files. A slot can get the same ID twice, and the later
// record must win on every replica. So a key of its own hides every pack, and a later file hides an earlier one.

// A recordOrder is where a record comes in its file. No two in a file and slot have the same.
type recordOrder struct {
	position keyspace.Position
	session  uint64
}

func orderOf(r eval.Retry) recordOrder { return recordOrder{r.Position, r.ID.Session} }

// A packSeries is the packs that one file has for one slot, within one stripe and one range. They do not overlap, and
// their keys are next to each other, so one seek finds the pack of a record.
type packSeries struct {
	slot  int
	table keyspace.TableID
	start keyspace.Position // That of the stripe, or of the range if that is later.
	file  retryfile.Number
}

// keyFrom returns where the keys begin of the packs that may have a record, or later ones.
func (s packSeries) keyFrom(b []byte, o recordOrder) []byte {
	b = codec.AppendWord(dataKey(b, sortedPackSection(s.slot), s.table, s.start, nil), s.file)
	return codec.AppendWord(codec.AppendWord(b, o.position), o.session)
}

// A sortedPack is some records of undated IDs, in order. Only those from start to limit count, so a split rewrites none.
type sortedPack struct {
	packSeries
	last          recordOrder
	lowest, limit keyspace.Position
	ref           retryfile.Ref
}

// sortedPackSize is what a retry has to read.
const sortedPackSize = 4 << 10

func (p *sortedPack) key(b []byte) []byte {
	return p.ref.Append(codec.AppendWord(p.keyFrom(b, p.last), p.lowest))
}

func (p *sortedPack) value() []byte {
	if p.limit == p.last.position {
		return nil
	}
	return codec.AppendWord(nil, p.limit)
}

func sortedPackAt(it *pebble.Iterator) (p sortedPack, err error) {
	key := it.Key()
	if len(key) <= packKeySize {
		return p, corrupt(errors.New("a pack's key is of the wrong size"))
	}
	start, rest := splitDataKey(key)
	r := codec.NewReader(rest)
	p.packSeries = packSeries{int(section(key[0]) - sectionSortedPacks), tableOf(key), start, retryfile.Number(r.Word())}
	p.last = recordOrder{keyspace.Position(r.Word()), r.Word()}
	p.lowest, p.limit = keyspace.Position(r.Word()), p.last.position
	value, err := it.ValueAndErr()
	if err != nil {
		return p, classify(err)
	}
	if len(value) > 0 {
		p.limit = keyspace.Position(codec.NewReader(value).Word())
	}
	p.ref, _, err = refIn(key)
	return p, err
}

// seekSortedPack returns the first pack from a key on, if that is of the same slot and table.
func seekSortedPack(it *pebble.Iterator, key []byte) (p sortedPack, found bool, err error) {
	if !it.SeekGE(key) || !bytes.HasPrefix(it.Key(), key[:dataPrefixSize-8]) {
		return p, false, classify(it.Error())
	}
	p, err = sortedPackAt(it)
	return p, err == nil, err
}

// readSortedPack gives visit each record that counts, to keep.
func (s *Store) readSortedPack(p *sortedPack, visit func(eval.Retry)) error {
	records, err := s.retryFiles.Read(p.ref)
	if err != nil {
		return classifyRetryFile(err)
	}
	return unpack(records, func(r eval.Retry) {
		if p.start <= r.Position && r.Position <= p.limit {
			visit(r)
		}
	})
}

// indexHash returns the hash by which the index knows the record with a key, whatever its slot.
func indexHash(retryKey []byte) uint64 { return tablefilter.Hash(retryKey[1:]) }

// writeUndated takes a slot's records in order, and those with the same order in that of their entries.
func (s *Store) writeUndated(batch *pebble.Batch, slot int, bounds keyspace.Bounds, records iter.Seq[eval.Retry]) error {
	ownKeys := ownKeyFinder{store: s, within: extentOf(retrySection(slot), bounds)}
	var open sortedPack
	var previous *recordOrder
	s.value = s.value[:0]
	for r := range records {
		s.key = retryKey(s.key[:0], slot, bounds.Table, r.Position, r.ID)
		if s.filing == nil || previous != nil && *previous == orderOf(r) || ownKeys.mayHave(s.key) {
			batch.Set(s.key, r.Record, nil)
			continue
		}
		s.filedIDs = append(s.filedIDs, place{position: keyspace.Position(indexHash(s.key)), index: uint32(slot)})
		if len(s.value) == 0 || r.Position > open.start|stripeMask || len(s.value) >= sortedPackSize {
			s.fileSortedPack(batch, &open)
			series := packSeries{slot, bounds.Table, max(r.Position&^stripeMask, bounds.First), s.filing.Number()}
			open = sortedPack{packSeries: series, lowest: r.Position}
		}
		open.last, open.limit, previous = orderOf(r), r.Position, &open.last
		s.value = eval.AppendRetry(s.value, &r)
	}
	s.fileSortedPack(batch, &open)
	return ownKeys.close()
}

// fileSortedPack writes the records that are in s.value, if there are any.
func (s *Store) fileSortedPack(batch *pebble.Batch, p *sortedPack) {
	if len(s.value) > 0 {
		p.ref, s.value = s.filing.Add(s.value), s.value[:0]
		s.key = p.key(s.key[:0])
		batch.Set(s.key, nil, nil)
	}
}

// An ownKeyFinder tells which of some records, in rising order, may have keys of their own in Pebble. A busy range has few
// such keys or none, and they are stepped through. After a snapshot it has millions, and the Bloom filters are asked.
type ownKeyFinder struct {
	store  *Store
	within extent
	it     *pebble.Iterator
	seeks  int
	err    error
}

func (f *ownKeyFinder) mayHave(key []byte) bool {
	const maxSeeks = 256
	if f.it == nil {
		if f.it, f.err = f.store.db.NewIter(&pebble.IterOptions{LowerBound: f.within.start, UpperBound: f.within.end}); f.err != nil {
			return true
		}
		f.it.First()
	}
	order := key[:dataPrefixSize+1+8] // Records that agree thus far may come in any order.
	if f.it.Valid() && bytes.Compare(f.it.Key(), order) < 0 {
		if f.seeks == maxSeeks {
			return !f.store.filters.Lacks(key, false)
		}
		f.seeks++
		f.it.SeekGE(order)
	}
	return f.it.Valid() && bytes.HasPrefix(f.it.Key(), order)
}

// close returns any error, after which the answers were not to be trusted.
func (f *ownKeyFinder) close() error {
	if f.it == nil {
		return classify(f.err)
	}
	return classify(f.it.Close())
}

// undatedRetry looks for an ID's record in the tree, in the slots that are not skipped, and in the files from some number on.
func (k *seeker) undatedRetry(s *Store, sought Key, skipped [eval.Slots]bool, from retryfile.Number) (record []byte, found bool, err error) {
	var scratch [64]byte
	key := retryKey(scratch[:0], 0, sought.Table, sought.Position, sought.ID)
	places, err := s.ids.Places(indexHash(key))
	err = classifyRetryFile(err)
	for slot := 0; slot < eval.Slots && !found && err == nil; slot++ {
		if skipped[slot] {
			continue
		}
		if key[0] = byte(retrySection(slot)); !s.filters.Lacks(key, true) {
			if record, found, err = k.get(s, retrySection(slot), sought.Table, sought.Position, key[dataPrefixSize:]); !found {
				s.vainSearches.Add(1)
			}
		}
		for _, at := range places {
			if at.Slot == slot && at.File >= from && !found && err == nil {
				record, found, err = k.filedRetry(s, packSeries{slot, sought.Table, sought.Position &^ stripeMask, at.File}, sought)
			}
		}
	}
	return record, found, err
}

// filedRetry looks in each series that one file has in a stripe. There are several only where a range began within it.
func (k *seeker) filedRetry(s *Store, series packSeries, sought Key) (record []byte, found bool, err error) {
	it, err := k.packsOf(s.db, sortedPackSection(series.slot))
	for more := true; more && !found && err == nil; {
		var p sortedPack
		k.key = series.keyFrom(k.key[:0], recordOrder{sought.Position, sought.ID.Session})
		if p, more, err = seekSortedPack(it, k.key); more && p.packSeries == series && p.lowest <= sought.Position {
			err = s.readSortedPack(&p, func(r eval.Retry) {
				if r.Position == sought.Position && r.ID == sought.ID {
					record, found = bytes.Clone(r.Record), true
				}
			})
		}
		more = more && series.start < sought.Position && p.start <= sought.Position
		series.start = max(series.start+1, p.start)
	}
	if err != nil {
		return nil, false, errors.Join(err, classify(k.close()))
	}
	return record, found, nil
}

// cutSortedPacks gives each side of a split its own keys for the packs that reach across it. The batch must be indexed.
func cutSortedPacks(batch *pebble.Batch, slot int, leftOfStripe keyspace.Bounds) (err error) {
	walked := iterate(batch, extentOf(sortedPackSection(slot), leftOfStripe), func(it *pebble.Iterator) bool {
		var left sortedPack
		if left, err = sortedPackAt(it); err != nil || left.limit <= leftOfStripe.Last {
			return err == nil
		}
		right := left
		left.limit, right.start = leftOfStripe.Last, leftOfStripe.Last+1
		batch.Set(right.key(nil), right.value(), nil)
		if left.lowest <= left.limit {
			batch.Set(it.Key(), left.value(), nil)
		} else {
			batch.Delete(it.Key(), nil)
		}
		return true
	})
	return errors.Join(walked, err)
}

// unfileSortedPack gives each record of a pack a key of its own, unless a later record hides it.
func (s *Store) unfileSortedPack(batch *pebble.Batch, it *pebble.Iterator, k *seeker) error {
	p, err := sortedPackAt(it)
	var records []eval.Retry
	if err == nil {
		err = s.readSortedPack(&p, func(r eval.Retry) { records = append(records, r) })
	}
	others := [eval.Slots]bool(slices.Repeat([]bool{true}, eval.Slots))
	others[p.slot] = false
	for i := 0; i < len(records) && err == nil; i++ {
		r, hidden := records[i], false
		if _, hidden, err = k.undatedRetry(s, Key{Table: p.table, Position: r.Position, ID: r.ID}, others, p.file+1); !hidden {
			batch.Set(retryKey(nil, p.slot, p.table, r.Position, r.ID), r.Record, nil)
		}
	}
	return err
}
