package store

import (
	"bytes"
	"iter"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Dump implements eval.Reader. A place is a key, except among packs.
func (s *Store) Dump(bounds keyspace.Bounds, place []byte, size int, into *eval.Effects) (next []byte, err error) {
	d := dump{into: into, room: size}
	for _, e := range tree.ExtentsOf(bounds) {
		if len(place) >= tree.DataPrefixSize && bytes.Compare(e.Start, place) < 0 && bytes.Compare(place, e.End) < 0 {
			e.Start = place
		}
		switch sec := e.Section(); {
		case sec == tree.Expiries:
			err = s.Settle(bounds) // Only the tree has records in order. Paging through the rows has kept the buffer small.
		case bytes.Compare(e.End, place) <= 0:
		case sec == tree.Rows:
			next, err = d.pairs(s.latest(bounds, e))
		case sec.HoldsPacks():
			next, err = s.retries.DumpPacks(sec, bounds, place, &d.room, into)
		case sec.HoldsRetries():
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
	d := dump{into: new(eval.Effects), room: size}
	err = s.Settle(bounds) // Only the tree has records in order.
	for slot := eval.Slots; slot < eval.AllSlots && next == nil && err == nil; slot++ {
		e := tree.ExtentOf(tree.RetrySection(slot), bounds)
		if bytes.Compare(e.Start, place) < 0 {
			e.Start = place
		}
		if bytes.Compare(e.Start, e.End) < 0 {
			next, err = d.pairs(s.retryPairs(e))
		}
	}
	return d.into.Retries, next, err
}

// PlaceOf implements eval.Reader.
func (*Store) PlaceOf(table keyspace.TableID, p keyspace.Position, key []byte) []byte {
	return tree.DataKey(nil, tree.Rows, table, p, key)
}

// Precedes implements eval.Reader.
func (*Store) Precedes(p keyspace.Position, key, place []byte) bool {
	if len(place) < tree.DataPrefixSize || tree.Section(place[0]) != tree.Rows {
		return true // The rows come first.
	}
	at, next := tree.SplitDataKey(place)
	return p < at || p == at && bytes.Compare(key, next) < 0
}

type dump struct {
	into *eval.Effects
	room int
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
			return nil, tree.Corrupt(err)
		}
	}
	return nil, nil
}

func (d *dump) pair(pair pair) error {
	p, key := tree.SplitDataKey(pair.key)
	if tree.Section(pair.key[0]) == tree.Rows {
		row, err := eval.ParseRow(pair.value)
		d.into.Changes = append(d.into.Changes, eval.Change{Position: p, Key: key, Row: row})
		return err
	}
	r := codec.NewReader(key)
	lasting := tree.Section(pair.key[0]).HoldsLastingRetries()
	d.into.Retries = append(d.into.Retries, eval.Retry{Position: p, ID: kv.ReadRequestID(r), Record: pair.value, Lasting: lasting})
	return r.Finish()
}
