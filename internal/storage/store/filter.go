package store

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// maxWarmUp bounds how long a restarted node asks not to lead. The filters that are not in memory by then are read
// from the disk, a line at a time, until they are.
const maxWarmUp = 3 * time.Second

// WarmingUp reports whether the store has just been opened, and is reading its Bloom filters into memory. It gives
// right answers meanwhile, but more slowly.
func (s *Store) WarmingUp() bool { return s.warmingUp.Load() }

func openFilters(db *pebble.DB, o Options) (*tablefilter.Set, error) {
	return tablefilter.New(tablefilter.Config{
		DB: db, FS: o.FS, Dir: o.Dir, Memory: o.filterMemory(), Priority: filterPriority,
		Failed: func(err error) { o.Failed(tree.Classify(err)) },
	})
}

// filterPriority implements tablefilter.Config.Priority. Undated IDs come first, because the event loop itself looks
// for those, while rows are read ahead. No other section is asked about.
func filterPriority(smallest, largest []byte) int {
	covers := func(first, last tree.Section) bool {
		return tree.Section(smallest[0]) <= last && first <= tree.Section(largest[0])
	}
	switch {
	case covers(tree.RetrySection(0), tree.RetrySection(eval.AllSlots-1)):
		return 2
	case covers(tree.Rows, tree.Rows):
		return 1
	}
	return 0
}

// filterHashes returns the hashes of the keys that a batch writes, and that the filters may be asked about.
func filterHashes(batch *pebble.Batch) (hashes []uint64, sections tablefilter.Sections, err error) {
	hashes = make([]uint64, 0, batch.Count())
	for reader := batch.Reader(); ; {
		kind, key, _, ok, err := reader.Next()
		if !ok {
			return hashes, sections, err
		}
		if kind == pebble.InternalKeyKindSet && filterPriority(key, key) > 0 {
			hashes, sections = append(hashes, tablefilter.Hash(key)), sections|tablefilter.SectionOf(key[0])
		}
	}
}

// lacksRow reports whether the filters show that the tree lacks a row.
func (s *Store) lacksRow(k Key, mayRead bool) bool {
	var scratch [128]byte
	key := tree.DataKey(scratch[:0], tree.Rows, k.Table, k.Position, k.Key)
	return (s.flat == nil || s.flat.placeOf(key) == 0) && s.filters.Lacks(key, mayRead)
}

// lacksUndated reports whether the filters in memory show that the tree has no record of an undated ID.
func (s *Store) lacksUndated(k Key) bool {
	return s.retries.LacksUndated(k.Table, k.Position, k.ID, s.filters)
}

// LoadFilters brings the Bloom filters of new tables into memory. Tend calls it.
func (s *Store) LoadFilters(ctx context.Context) error {
	used, err := s.retries.LoadFilters(ctx)
	return tree.Classify(errors.Join(err, s.filters.Load(ctx, used)))
}

func (s *Store) tendFilters(ctx context.Context) error {
	if s.tended == 1 {
		s.warmingUp.Store(true)
		defer s.warmingUp.Store(false)
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, maxWarmUp)
		defer cancel()
	}
	// The filters keep each committed key until a flush that they know of. So many would fill a memtable several times.
	if uint64(s.filters.Unflushed()) > s.options.MemTableSize/16 {
		return errors.Join(s.startFlush(), s.LoadFilters(ctx))
	}
	return s.LoadFilters(ctx)
}
