package store

import (
	"bytes"
	"errors"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Dump implements eval.Reader. A place is a key, or among packs a stripe and a recordKey.
func (s *Store) Dump(bounds keyspace.Bounds, place []byte, size int, into *eval.Effects) (next []byte, err error) {
	d := dump{store: s, into: into, room: size}
	for _, e := range extentsOf(bounds) {
		if len(place) >= dataPrefixSize && bytes.Compare(e.start, place) < 0 && bytes.Compare(place, e.end) < 0 {
			e.start = place
		}
		switch sec := e.section(); {
		case sec == sectionExpiries:
			err = s.Settle(bounds) // Only the tree has records in order. Paging through the rows has kept the buffer small.
		case bytes.Compare(e.end, place) <= 0:
		case sec == sectionRows:
			next, err = d.pairs(s.latest(bounds, e))
		case sec.holdsPacks():
			next, err = d.packs(sec, bounds, place)
		case sec.holdsRetries():
			next, err = d.pairs(s.retryPairs(e))
		}
		if next != nil || err != nil {
			break
		}
	}
	return next, err
}

// LastingRetries implements eval.Reader.
func (s *Store) LastingRetries(bounds keyspace.Bounds, place []byte, size int) (_ []eval.Retry, next []byte, err error) {
	d := dump{store: s, into: new(eval.Effects), room: size}
	err = s.Settle(bounds) // Only the tree has records in order.
	for slot := eval.Slots; slot < eval.AllSlots && next == nil && err == nil; slot++ {
		e := extentOf(retrySection(slot), bounds)
		if bytes.Compare(e.start, place) < 0 {
			e.start = place
		}
		if bytes.Compare(e.start, e.end) < 0 {
			next, err = d.pairs(s.retryPairs(e))
		}
	}
	return d.into.Retries, next, err
}

// PlaceOf implements eval.Reader.
func (*Store) PlaceOf(table keyspace.TableID, p keyspace.Position, key []byte) []byte {
	return dataKey(nil, sectionRows, table, p, key)
}

type dump struct {
	store *Store
	into  *eval.Effects
	room  int
}

func (d *dump) pairs(pairs iter.Seq2[pair, error]) (next []byte, err error) {
	for pair, err := range pairs {
		if pair.gap {
			d.room -= gapSize
		}
		if err != nil || d.room < 0 {
			return pair.key, err
		}
		if pair.gap {
			continue
		}
		d.room -= len(pair.key) + len(pair.value)
		if err := d.pair(pair); err != nil {
			return nil, corrupt(err)
		}
	}
	return nil, nil
}

func (d *dump) pair(pair pair) error {
	p, key := splitDataKey(pair.key)
	if section(pair.key[0]) == sectionRows {
		row, err := eval.ParseRow(pair.value)
		d.into.Changes = append(d.into.Changes, eval.Change{Position: p, Key: key, Row: row})
		return err
	}
	r := codec.NewReader(key)
	lasting := section(pair.key[0]).holdsLastingRetries()
	d.into.Retries = append(d.into.Retries, eval.Retry{Position: p, ID: kv.ReadRequestID(r), Record: pair.value, Lasting: lasting})
	return r.Finish()
}

func (d *dump) packs(sec section, bounds keyspace.Bounds, place []byte) (next []byte, err error) {
	slot := int(sec - sectionPacks)
	from := bounds.First &^ stripeMask
	since := firstRecordKey
	if len(place) == dataPrefixSize+recordKeySize && section(place[0]) == sec {
		if stripe, key := splitDataKey(place); stripe >= from {
			from = stripe
			since = parseRecordKey(key)
		}
	}
	// One iterator serves the whole page. That may be hundreds of stripes, with a record in each.
	var it *pebble.Iterator
	defer d.store.retryFiles.Pin(func() {
		it, err = openPacks(d.store.db, slot, keyspace.Bounds{Table: bounds.Table, First: from, Last: bounds.Last | stripeMask})
	})()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, classify(it.Close())) }()
	for {
		stripe, found, err := firstStripe(it, slot, keyspace.Bounds{Table: bounds.Table, First: from, Last: bounds.Last})
		if !found {
			return nil, err
		}
		if stripe.First != from {
			from, since = stripe.First, firstRecordKey
		}
		if d.room < 0 {
			return since.append(dataKey(nil, sec, bounds.Table, from, nil)), nil
		}
		stripe.First, stripe.Last = max(stripe.First, bounds.First), min(stripe.Last, bounds.Last)
		records, until, err := d.store.stripeRecords(it, slot, stripe, since, d.room)
		for _, r := range records {
			d.into.Retries, d.room = append(d.into.Retries, r), d.room-recordSize(r)
		}
		switch {
		case err != nil || until == endRecordKey && stripe.Last == bounds.Last:
			return nil, err
		case until == endRecordKey:
			from, since = stripe.Last+1, firstRecordKey
		default:
			since = until
		}
	}
}

// firstStripe returns the first stripe in which a pack starts within bounds.
func firstStripe(it *pebble.Iterator, slot int, bounds keyspace.Bounds) (stripe keyspace.Bounds, found bool, err error) {
	err = visitPacks(it, slot, bounds, math.MinInt64, func(p pack, _ *pebble.Iterator) (bool, error) {
		stripe, found = stripeOf(bounds.Table, p.first), true
		return false, nil
	})
	return stripe, found && err == nil, err
}
