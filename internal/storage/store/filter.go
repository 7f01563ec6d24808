package store

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// maxWarmUp bounds how long a restarted node asks not to lead. The filters that are not in memory by then are read
// from the disk, a line at a time, until they are.
const maxWarmUp = 3 * time.Second

// WarmingUp reports whether the store has just been opened, and is reading its Bloom filters into memory. It gives
// right answers meanwhile, but more slowly.
func (s *Store) WarmingUp() bool { return s.warmingUp.Load() }

// filterPriority implements tablefilter.Config.Priority. Undated IDs come first, because the event loop itself looks
// for those, while rows are read ahead. No other section is asked about.
func filterPriority(smallest, largest []byte) int {
	covers := func(first, last section) bool { return section(smallest[0]) <= last && first <= section(largest[0]) }
	switch {
	case covers(retrySection(0), retrySection(eval.Slots-1)):
		return 2
	case covers(sectionRows, sectionRows):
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

<<<<<<< HEAD
// eachKey lends visit every key within bounds that belongs in a filter. It reads no large value.
func (s *Store) eachKey(ctx context.Context, bounds keyspace.Bounds, visit func([]byte)) error {
	sections := []section{sectionRows}
	for slot := range eval.AllSlots {
		sections = append(sections, retrySection(slot))
	}
	for _, sec := range sections {
		rest := extentOf(sec, bounds)
		for rest.start != nil && ctx.Err() == nil {
			next, err := s.visitSomeKeys(rest, visit)
			if err != nil {
				return err
			}
			rest.start = next
||||||| 413acc76 (Return to the tree of 8ccf7e51)
// eachKey lends visit every key within bounds that belongs in a filter. It reads no large value.
func (s *Store) eachKey(ctx context.Context, bounds keyspace.Bounds, visit func([]byte)) error {
	sections := []section{sectionRows}
	for slot := range eval.Slots {
		sections = append(sections, retrySection(slot))
	}
	for _, sec := range sections {
		rest := extentOf(sec, bounds)
		for rest.start != nil && ctx.Err() == nil {
			next, err := s.visitSomeKeys(rest, visit)
			if err != nil {
				return err
			}
			rest.start = next
=======
// lacksRow reports whether the filters show that the tree lacks a row.
func (s *Store) lacksRow(k Key, mayRead bool) bool {
	var scratch [128]byte
	return s.filters.Lacks(dataKey(scratch[:0], sectionRows, k.Table, k.Position, k.Key), mayRead)
}

// lacksOwnKey reports whether the filters in memory show that an undated ID's record has no key of its own.
func (s *Store) lacksOwnKey(k Key) bool {
	var scratch [64]byte
	key := retryKey(scratch[:0], 0, k.Table, k.Position, k.ID)
	for slot := range eval.Slots {
		if key[0] = byte(retrySection(slot)); !s.filters.Lacks(key, false) {
			return false
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		}
	}
	return true
}

// LoadFilters brings the Bloom filters of new tables into memory, and those of the index of undated IDs. Each kind
// is sure of half the memory for filters, and may use what the other leaves. Tend calls it.
func (s *Store) LoadFilters(ctx context.Context) error {
	wanted, err := s.filters.Load(ctx, min(s.ids.Memory(), s.filterMemory/2))
	return errors.Join(classify(err), classifyRetryFile(s.ids.FitFilters(ctx, s.filterMemory-min(wanted, s.filterMemory/2))))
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
