package tree

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Walk lends each key in e to visit, until it returns false.
func Walk(r pebble.Reader, e Extent, visit func(key, value []byte) bool) error {
	return iterate(r, e, func(it *pebble.Iterator) bool {
		value, err := it.ValueAndErr()
		return err == nil && visit(it.Key(), value)
	})
}

// WalkKeys is Walk for a caller that needs no values, which may each take a read of the disk.
func WalkKeys(r pebble.Reader, e Extent, visit func(key []byte) bool) error {
	return iterate(r, e, func(it *pebble.Iterator) bool { return visit(it.Key()) })
}

func iterate(r pebble.Reader, e Extent, visit func(*pebble.Iterator) bool) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End})
	if err != nil {
		return Classify(err)
	}
	for it.First(); it.Valid() && visit(it); it.Next() {
	}
	return Classify(it.Close())
}

// Get returns a copy of one value.
func Get(r pebble.Reader, key []byte) (value []byte, found bool, err error) {
	lent, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, Classify(err)
	}
	value = bytes.Clone(lent)
	if err := closer.Close(); err != nil { // Only now does Pebble say that a blob file could not be read.
		return nil, false, Classify(err)
	}
	return value, true, nil
}
