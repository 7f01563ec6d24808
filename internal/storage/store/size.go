package store

import (
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Size estimates the bytes that a range's flushed data takes on disk.
func (s *Store) Size(bounds keyspace.Bounds) (total uint64, err error) {
	for _, e := range tree.ExtentsOf(bounds) {
		size, err := s.estimateDiskUsage(e.Start, e.End)
		var inFiles uint64
		if err == nil {
			inFiles, err = s.retries.Size(e, size, s.estimateDiskUsage)
		}
		if err == nil && size > 0 {
			size, err = s.atMost(size, e)
		}
		if err != nil {
			return 0, tree.Classify(err)
		}
		total += size + inFiles
	}
	return total, nil
}

// SizeMiddle returns a position at which to split bounds so that neither side has under a tenth of the other's bytes. That is
// their middle if it will do. It returns zero if nearly all the bytes are one tag's.
func (s *Store) SizeMiddle(bounds keyspace.Bounds) (keyspace.Position, error) {
	const halvings = 20 // Tags are hashed, so one pair in a million is closer than that.
	heavy := bounds
	for i := 0; i < halvings && heavy.CanSplitAt(heavy.Middle()); i++ {
		at := heavy.Middle()
		left, right := bounds.SplitAt(at)
		a, errLeft := s.Size(left)
		b, errRight := s.Size(right)
		if err := errors.Join(errLeft, errRight); err != nil || min(a, b) >= max(a, b)/10 {
			return at, err
		}
		if lower, upper := heavy.SplitAt(at); a > b {
			heavy = lower
		} else {
			heavy = upper
		}
	}
	return 0, nil
}

// atMost corrects the estimate for an extent with few keys. Pebble charges it for each block
// of keys that it touches, and one block may stand for a hundred megabytes in blob files.
func (s *Store) atMost(estimate uint64, e tree.Extent) (uint64, error) {
	const few = 500
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End})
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

// estimateDiskUsage sums the parts of tables that lie between two keys, with the same share of their values in blob files.
//
// Pebble 2.1's EstimateDiskUsage gives the same sum, but must not be used. It adds to a cache without Pebble's lock,
// and so races with the choice of compactions (journal 5120).
func (s *Store) estimateDiskUsage(start, end []byte) (total uint64, _ error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes())
	s.scheduler.takeTurn() // The tables share their blob references with Pebble.
	defer s.scheduler.endTurn()
	for _, tables := range levels {
		for i := range tables {
			table := &tables[i]
			share := float64(table.ApproximateSpanBytes) / float64(table.Size)
			total += table.ApproximateSpanBytes + uint64(share*float64(blobBytes(&table.TableInfo)))
		}
	}
	return total, err
}

// blobBytes is the space that a table's values take in blob files. Pebble returns it, but in a field with no accessor.
func blobBytes(table *pebble.TableInfo) (total uint64) {
	references := reflect.ValueOf(table).Elem().FieldByName("blobReferences")
	for i := range references.Len() {
		total += references.Index(i).FieldByName("EstimatedPhysicalSize").Uint()
	}
	return total
}
