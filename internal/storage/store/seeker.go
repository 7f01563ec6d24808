package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// A seeker looks keys up through one long-lived iterator. Pebble's Get builds a new
// one each time.
//
// It sees the tree as it was at its first lookup: see Store.changed.
type seeker struct {
	iterator *pebble.Iterator
	search   tablefilter.Search
	key      []byte
	packs    [eval.Slots]*pebble.Iterator
}

func (k *seeker) get(s *Store, sec section, table keyspace.TableID, p keyspace.Position, key []byte) (value []byte, found bool, err error) {
	if k.iterator == nil {
		if k.iterator, err = s.db.NewIter(nil); err != nil {
			return nil, false, classify(err)
		}
	}
	k.key = dataKey(k.key[:0], sec, table, p, key)
	if found = k.search.Seek(s.filters, k.iterator, k.key); found {
		value, err = k.iterator.ValueAndErr()
	}
	if err = errors.Join(err, k.iterator.Error()); err != nil {
		return nil, false, classify(errors.Join(err, k.close()))
	}
	return bytes.Clone(value), found, nil
}

func (k *seeker) row(s *Store, key Key) (eval.Row, bool, error) {
	value, found, err := k.get(s, sectionRows, key.Table, key.Position, key.Key)
	if !found {
		return eval.Row{}, false, err
	}
	row, err := eval.ParseRow(value)
	return row, err == nil, corrupt(err)
}

// packsOf lends an iterator over all of a section's packs. After an outage most
// requests are retries, and each of those is looked for in every slot.
func (k *seeker) packsOf(db *pebble.DB, sec section) (_ *pebble.Iterator, err error) {
	it := &k.packs[sec-sectionPacks]
	if *it == nil {
		*it, err = db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(sec)}, UpperBound: []byte{byte(sec + 1)}})
	}
	return *it, classify(err)
}

func (k *seeker) close() (err error) {
	for _, it := range append(k.packs[:], k.iterator) {
		if it != nil {
			err = errors.Join(err, it.Close())
		}
	}
	*k = seeker{key: k.key}
	return err
}
