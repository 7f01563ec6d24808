package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A seeker looks keys up through one long-lived iterator. Pebble's Get builds a new
// one each time.
//
// It sees the tree as it was at its first lookup: see Store.changed.
type seeker struct {
	iterator *pebble.Iterator
	search   tablefilter.Search
	key      []byte
	finder   retries.Finder
}

func (k *seeker) get(s *Store, key []byte) (value []byte, found bool, err error) {
	if k.iterator == nil {
		if k.iterator, err = s.db.NewIter(nil); err != nil {
			return nil, false, tree.Classify(err)
		}
	}
	if found = k.search.Seek(s.filters, k.iterator, key); found {
		value, err = k.iterator.ValueAndErr()
	}
	if err = errors.Join(err, k.iterator.Error()); err != nil {
		return nil, false, tree.Classify(errors.Join(err, k.close()))
	}
	return bytes.Clone(value), found, nil
}

func (k *seeker) row(s *Store, key Key) (eval.Row, bool, error) {
	k.key = tree.DataKey(k.key[:0], tree.Rows, key.Table, key.Position, key.Key)
	if s.flat != nil {
		if row, exists, settled, err := s.flat.row(k.key); settled {
			return row, exists, err
		}
	}
	value, found, err := k.get(s, k.key)
	if !found {
		return eval.Row{}, false, err
	}
	row, err := eval.ParseRow(value)
	return row, err == nil, tree.Corrupt(err)
}

func (k *seeker) close() error {
	err := k.finder.Close()
	if k.iterator != nil {
		err = errors.Join(err, k.iterator.Close())
	}
	*k = seeker{key: k.key}
	return err
}
