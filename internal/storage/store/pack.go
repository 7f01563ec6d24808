package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Nearly every write leaves a retry record, and hardly any is ever read. So those
// of dated IDs go into the tree a hundred or so to a key. A pack is the records of
// one spill within one stripe of positions, and its key says which positions and
// births it may hold. No pack reaches out of its range. Its records are the key's value, or are in a retry file.
//
// Replicas spill at different moments, so their packs differ, though not their records.
type pack struct {
	first, last    keyspace.Position
	oldest, newest kv.Timestamp
}

const (
	// A table has 4,096 stripes. A lookup reads the keys of one, and a split cuts one.
	stripeMask = keyspace.Position(math.MaxUint64 >> 12)

	packSize    = 16 << 10
	packKeySize = dataPrefixSize + 4*8
)

// stripeOf returns the bounds of a position's stripe.
func stripeOf(table keyspace.TableID, p keyspace.Position) keyspace.Bounds {
	return keyspace.Bounds{Table: table, First: p &^ stripeMask, Last: p | stripeMask}
}

func parsePack(key []byte) (pack, error) {
	if len(key) < packKeySize {
		return pack{}, corrupt(errors.New("a pack's key is of the wrong size"))
	}
	first, rest := splitDataKey(key)
	r := codec.NewReader(rest)
	return pack{first: first, newest: unsigned(r.Word()), oldest: unsigned(r.Word()), last: keyspace.Position(r.Word())}, nil
}

// A client may claim any birth, so words keep the order of negative ones too.
func ordered(t kv.Timestamp) uint64  { return uint64(t) ^ 1<<63 }
func unsigned(w uint64) kv.Timestamp { return kv.Timestamp(w ^ 1<<63) }

// A packer writes the records of one slot, which it is given in order of position. It uses the store's scratch.
type packer struct {
	store *Store
	batch *pebble.Batch
	slot  int
	table keyspace.TableID

	open bool
	pack
}

func (p *packer) add(r eval.Retry) {
	s := p.store
	if !p.open || r.Position > p.first|stripeMask || len(s.value) >= packSize {
		p.finish()
		p.open, p.pack, s.value = true, pack{first: r.Position, oldest: r.ID.Born, newest: r.ID.Born}, s.value[:0]
	}
	p.last, p.oldest, p.newest = r.Position, min(p.oldest, r.ID.Born), max(p.newest, r.ID.Born)
	s.value = eval.AppendRetry(s.value, &r)
}

// finish writes the open pack, if there is one.
func (p *packer) finish() {
	if !p.open {
		return
	}
	s := p.store
	s.key = dataKey(s.key[:0], packSection(p.slot), p.table, p.first, nil)
	for _, word := range [...]uint64{ordered(p.newest), ordered(p.oldest), uint64(p.last), s.packName()} {
		s.key = codec.AppendWord(s.key, word)
	}
	if s.filing != nil {
		s.key, s.value = s.filing.Add(s.value).Append(s.key), s.value[:0]
	}
	p.batch.Set(s.key, s.value, nil)
	p.open = false
}

// packName tells apart packs whose keys would be equal. A backfilled standby can get
// a record twice, and every replica must keep both, wherever its spills fell.
func (s *Store) packName() uint64 {
	s.packs++
	return xxhash.Sum64(s.value) + s.spilled + (s.packs-1)<<40
}

// unpack lends each record of a pack to visit.
func unpack(value []byte, visit func(eval.Retry)) error {
	r := codec.NewReader(value)
	for r.More() {
		if retry := eval.ReadRetry(r); r.Err() == nil {
			visit(retry)
		}
	}
	return corrupt(r.Err())
}

// eachPack visits the packs that start within bounds and may hold a birth from
// since on, until visit returns false. It reads a pack's value only if asked to.
func eachPack(r pebble.Reader, slot int, bounds keyspace.Bounds, since kv.Timestamp, visit func(pack, *pebble.Iterator) (bool, error)) error {
	it, err := openPacks(r, slot, bounds)
	if err != nil {
		return err
	}
	return errors.Join(visitPacks(it, slot, bounds, since, visit), classify(it.Close()))
}

func openPacks(r pebble.Reader, slot int, bounds keyspace.Bounds) (*pebble.Iterator, error) {
	e := extentOf(packSection(slot), bounds)
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: e.start, UpperBound: e.end})
	return it, classify(err)
}

// visitPacks is eachPack through an iterator that is open, and covers bounds.
func visitPacks(it *pebble.Iterator, slot int, bounds keyspace.Bounds, since kv.Timestamp, visit func(pack, *pebble.Iterator) (bool, error)) (err error) {
	e := extentOf(packSection(slot), bounds)
	var p, previous pack
	for more := it.SeekGE(e.start); more && err == nil && bytes.Compare(it.Key(), e.end) < 0; previous = p {
		switch p, err = parsePack(it.Key()); {
		case err != nil:
		case p.newest >= since:
			more, err = visit(p, it)
			more = more && it.Next()
		case p.first == previous.first: // A hot tag has thousands of its own.
			more = it.SeekGE(codec.AppendWord(dataKey(nil, packSection(slot), bounds.Table, p.first, nil), ordered(since)))
		default:
			more = it.Next()
		}
	}
	return classify(errors.Join(err, it.Error()))
}

func (s *Store) unpackAt(it *pebble.Iterator, visit func(eval.Retry)) error {
	value, err := it.ValueAndErr()
	if err == nil {
		_, value, err = s.loadPack(it.Key(), value)
	}
	if err != nil {
		return err
	}
	return unpack(value, visit)
}

func (k *seeker) packedRetry(s *Store, slot int, table keyspace.TableID, at keyspace.Position, id kv.RequestID) (record []byte, found bool, err error) {
	stripe := stripeOf(table, at)
	stripe.Last = at
	packs, err := k.packsOf(s.db, packSection(slot))
	if err != nil {
		return nil, false, err
	}
	err = visitPacks(packs, slot, stripe, id.Born, func(p pack, it *pebble.Iterator) (_ bool, err error) {
		if p.oldest <= id.Born && at <= p.last {
			err = s.unpackAt(it, func(r eval.Retry) {
				if r.Position == at && r.ID == id {
					record, found = bytes.Clone(r.Record), true
				}
			})
		}
		return !found, err
	})
	if err != nil {
		return nil, false, errors.Join(err, classify(k.close()))
	}
	return record, found, nil
}

// cutPacks gives the right side of a split its records. The batch must be indexed.
func (s *Store) cutPacks(batch *pebble.Batch, left keyspace.Bounds) error {
	stripe := stripeOf(left.Table, left.Last)
	stripe.First, stripe.Last = max(stripe.First, left.First), left.Last
	for slot := range eval.Slots {
		err := eachPack(batch, slot, stripe, math.MinInt64, func(p pack, it *pebble.Iterator) (bool, error) {
			if p.last <= left.Last {
				return true, nil
			}
			var kept []byte
			moved := packer{store: s, batch: batch, slot: slot, table: left.Table}
			err := s.unpackAt(it, func(r eval.Retry) {
				if r.Position > left.Last {
					moved.add(r)
				} else {
					kept = eval.AppendRetry(kept, &r)
				}
			})
			moved.finish()
			batch.Delete(it.Key(), nil)
			return true, errors.Join(err, batch.Set(it.Key()[:packKeySize], kept, nil)) // Its key may claim too much.
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A recordKey orders the dedup records of a stripe for Dump. Any number of requests can share a time of creation,
// and each record can be megabytes, so a page must be able to end between two records of the same time.
type recordKey struct {
	id       kv.RequestID
	position keyspace.Position
}

const recordKeySize = 4 * 8

// These two come before and after the key of every record.
var (
	firstRecordKey = recordKey{id: kv.RequestID{Born: math.MinInt64}}
	endRecordKey   = recordKey{id: kv.RequestID{Born: math.MaxInt64}}
)

func keyOfRecord(r eval.Retry) recordKey { return recordKey{id: r.ID, position: r.Position} }

func (k recordKey) compare(other recordKey) int {
	return cmp.Or(
		cmp.Compare(k.id.Born, other.id.Born),
		cmp.Compare(k.id.Session, other.id.Session),
		cmp.Compare(k.id.Seq, other.id.Seq),
		cmp.Compare(k.position, other.position),
	)
}

func (k recordKey) append(b []byte) []byte {
	for _, word := range [...]uint64{ordered(k.id.Born), k.id.Session, k.id.Seq, uint64(k.position)} {
		b = codec.AppendWord(b, word)
	}
	return b
}

func parseRecordKey(b []byte) recordKey {
	r := codec.NewReader(b)
	id := kv.RequestID{Born: unsigned(r.Word()), Session: r.Word(), Seq: r.Word()}
	return recordKey{id: id, position: keyspace.Position(r.Word())}
}

// stripeRecords returns the stripe's records within bounds whose keys are in [since, until). It chooses until so that
// only the last record takes them past size. That is the same page on any replica, however it has packed them.
func (s *Store) stripeRecords(
	it *pebble.Iterator, slot int, bounds keyspace.Bounds, since recordKey, size int,
) (records []eval.Retry, until recordKey, err error) {
	type found struct {
		pack
		key []byte
	}
	var packs []found
	stripe := stripeOf(bounds.Table, bounds.First)
	err = visitPacks(it, slot, stripe, since.id.Born, func(p pack, it *pebble.Iterator) (bool, error) {
		packs = append(packs, found{p, bytes.Clone(it.Key())})
		return true, nil
	})
	slices.SortStableFunc(packs, func(a, b found) int { return cmp.Compare(a.oldest, b.oldest) })
	until = endRecordKey
	gathered := 0
	for i := 0; i < len(packs) && err == nil && packs[i].oldest <= until.id.Born; i++ {
		if !it.SeekGE(packs[i].key) { // It saw that key, so only an error can hide it.
			return nil, until, classify(it.Error())
		}
		err = classify(s.unpackAt(it, func(r eval.Retry) {
			key := keyOfRecord(r)
			if key.compare(since) >= 0 && key.compare(until) < 0 && bounds.Contains(bounds.Table, r.Position) {
				r.Record = bytes.Clone(r.Record)
				records = append(records, r)
				gathered += recordSize(r)
			}
		}))
		if gathered > size {
			records, until = earliest(records, until, size)
			gathered = size / 2 // So that they are not sorted again after every pack.
		}
	}
	records, until = earliest(records, until, size)
	return records, until, err
}

// earliest sorts records, and drops all that follow the one that takes them past size. It returns the key of the first
// that it dropped, or else until. A standby can hold a record twice, and a page needs it only once.
func earliest(records []eval.Retry, until recordKey, size int) ([]eval.Retry, recordKey) {
	compare := func(a, b eval.Retry) int { return keyOfRecord(a).compare(keyOfRecord(b)) }
	slices.SortStableFunc(records, compare)
	records = slices.CompactFunc(records, func(a, b eval.Retry) bool { return compare(a, b) == 0 })
	for i, r := range records {
		if size < 0 && i > 0 {
			return records[:i], keyOfRecord(r)
		}
		size -= recordSize(r)
	}
	return records, until
}

func recordSize(r eval.Retry) int { return len(r.Record) + 32 }

// sumOfPack is the same for the same records, however they are packed.
func sumOfPack(key, value []byte, within keyspace.Bounds) (sum uint64) {
	var scratch []byte
	if unpack(value, func(r eval.Retry) {
		if within.Contains(within.Table, r.Position) {
			scratch = eval.AppendRetry(append(scratch[:0], key[0]), &r)
			sum += xxhash.Sum64(scratch)
		}
	}) != nil {
		return xxhash.Sum64(value) // No sound replica will agree.
	}
	return sum
}
