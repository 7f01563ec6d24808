package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Size estimates the bytes that a range's flushed data takes on disk.
func (s *Store) Size(bounds keyspace.Bounds) (total uint64, err error) {
	for _, e := range extentsOf(bounds) {
		size, err := s.db.EstimateDiskUsage(e.start, e.end)
		if err == nil && size > 0 {
			size, err = s.atMost(size, e)
		}
		if err != nil {
			return 0, classify(err)
		}
		total += size
	}
	return total, nil
}

// Lopsided reports whether one half of bounds has under a tenth of the other's bytes.
func (s *Store) Lopsided(bounds keyspace.Bounds) (bool, error) {
	if !bounds.CanSplitAt(bounds.Middle()) {
		return true, nil
	}
	left, right := bounds.SplitAt(bounds.Middle())
	a, errLeft := s.Size(left)
	b, errRight := s.Size(right)
	return min(a, b) < max(a, b)/10, errors.Join(errLeft, errRight)
}

// atMost corrects the estimate for an extent with few keys. Pebble charges it for each block
// of keys that it touches, and one block may stand for a hundred megabytes in blob files.
func (s *Store) atMost(estimate uint64, e extent) (uint64, error) {
	const few = 500
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: e.start, UpperBound: e.end})
	if err != nil {
		return 0, err
	}
	var size uint64
	it.First()
	for keys := 0; keys < few && size < estimate && it.Valid(); keys++ {
		value := it.LazyValue()
		size += uint64(len(it.Key()) + value.Len())
		it.Next()
	}
	if !it.Valid() {
		estimate = min(estimate, size)
	}
	return estimate, it.Close()
}
