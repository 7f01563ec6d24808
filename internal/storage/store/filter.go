package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A filter is a Bloom filter of the rows, and the undated request IDs, that Pebble has for a replica. Pebble has one for
// each file, but asking a dozen of those costs a hundred times as much, and every new order must be shown to be new.
//
// It is lost when the store closes. It is built, or built again once it has filled, when the lookups that it would have saved have
// cost as much as building it. A follower makes no lookups, so it counts those that it would have made as the leader.
// It then has a filter when it takes over, which is when it can least afford to be slow. See journal/641.
type filter []atomic.Uint64

const (
	keysPerWord     = 4 // When it is built. About 1 lookup in 200 then gets a false positive.
	fullKeysPerWord = 8 // When it counts as full, at about 1 in 30.

	// When the store's keys outgrow the memory for filters, all filters are built denser, up to mostKeysPerWord. About
	// 1 lookup in 5 then gets a false positive, which is still far better than having no filter. With more
	// keys than that, the filters go to the disk: see filterFile.
	mostKeysPerWord = 16

	// A lookup costs about as much as reading the keys of this many bytes of rows.
	bytesPerLookup = 8 << 10
	fewLookups     = 1000

	// A new filter has spare room for this many times the lookups that were wasted before it was built, but takes no
	// more than one part in spareShare of the free memory for that.
	growthFactor = 8
	spareShare   = 8

	// A replica that has made no lookup during so many calls of Tend is taken to be a follower.
	maxIdle = 10

	// maxFiltersPerTend lets a restarted node with the default number of ranges build its filters in one call.
	maxFiltersPerTend = 8
)

func (f filter) place(hash uint64) (*atomic.Uint64, uint64) {
	word, bits := placeInFilter(hash, len(f))
	return &f[word], bits
}

// placeInFilter returns the word that has a key's bits, in a filter of so many words, and those bits.
func placeInFilter(hash uint64, words int) (word int, bits uint64) {
	return int(hash >> 32 * uint64(words) >> 32), 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f filter) add(hash uint64) {
	if len(f) > 0 {
		word, bits := f.place(hash)
		word.Or(bits)
	}
}

// lacks is never true of a nil filter.
func (f filter) lacks(hash uint64) bool {
	if len(f) == 0 {
		return false
	}
	word, bits := f.place(hash)
	return word.Load()&bits != bits
}

// lacks reports whether memory alone shows that the tree lacks a key. The caller has s.mu.
func (h *holding) lacks(hash uint64) bool {
	h.idle = 0
	return h.file == nil && h.filter.lacks(hash)
}

// isIdle reports whether the replica has made no lookups lately. The caller has s.mu.
func (h *holding) isIdle() bool { return h.idle > maxIdle }

// noteFlushed accounts for the keys of a flush, of which some were new to the filter. The caller has s.mu.
func (h *holding) noteFlushed(keys, newKeys int) {
	h.keys += newKeys
	full := max(fullKeysPerWord*len(h.filter), h.counted*3/2)
	if h.file != nil {
		full = h.counted + fullKeysPerWord*len(h.filter)
	}
	if h.filter == nil || h.keys > full {
		h.wasted.Add(int64(keys))
	}
}

// tendFilters builds the filters that would pay for themselves.
func (s *Store) tendFilters(ctx context.Context) error {
	type candidate struct {
		bounds keyspace.Bounds
		wasted int64
	}
	var candidates []candidate
	s.mu.Lock()
	s.prefetching.Lock()
	seekers := s.takeSeekers() // They may be keeping files that a compaction has replaced.
	s.prefetching.Unlock()
	needsFiles := s.needsFilterFiles()
	for _, h := range s.holdings {
		h.idle++
		wasted := h.wasted.Load()
		getsFile := needsFiles && s.mayWriteFile(h)
		if wasted >= fewLookups && (!h.isIdle() || getsFile || h.keys/mostKeysPerWord < s.roomForFilter(h)) {
			candidates = append(candidates, candidate{h.bounds, wasted})
		}
	}
	s.mu.Unlock()
	s.removeUnusedFilterFiles()
	err := errors.Join(closeSeekers(seekers...), s.moveAFilterToDisk(ctx))
	if err != nil {
		return err
	}

	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.wasted, a.wasted) })
	for _, c := range candidates[:min(len(candidates), maxFiltersPerTend)] {
		size, err := s.Size(c.bounds)
		if err == nil && uint64(c.wasted) >= size/bytesPerLookup {
			err = s.BuildFilter(ctx, c.bounds.Table, c.bounds.First)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// roomForFilter returns how many words a replica's filter may have. A replica that makes lookups may take the memory
// of those that do not. The caller has s.mu.
func (s *Store) roomForFilter(h *holding) int {
	room := s.filterRoom
	for _, other := range s.holdings {
		if other != h && (h.isIdle() || !other.isIdle()) {
			room -= len(other.filter)
		}
	}
	return room
}

// dropIdleFilters drops the filters of idle replicas until the rest fit in their memory. The caller has s.mu.
func (s *Store) dropIdleFilters() {
	used := 0
	for _, h := range s.holdings {
		used += len(h.filter)
	}
	for _, h := range s.holdings {
		if used > s.filterRoom && h.isIdle() {
			used -= len(h.filter)
			h.filter = nil
			h.file = nil
		}
	}
}

// BuildFilter builds a new Bloom filter for the replica that holds a position, if there is memory for it. Tend calls
// it when a filter would pay for itself. Calls must not overlap with each other, or with Tend.
func (s *Store) BuildFilter(ctx context.Context, table keyspace.TableID, p keyspace.Position) error {
	return s.buildFilterAt(ctx, table, p, 0)
}

// buildFilterAt takes the number of the replica's keys, if they have just been counted, and otherwise zero.
func (s *Store) buildFilterAt(ctx context.Context, table keyspace.TableID, p keyspace.Position, count int) error {
	s.mu.Lock()
	h := s.holdings.at(table, p)
	if h == nil {
		s.mu.Unlock()
		return nil
	}
	bounds := h.bounds
	room := s.roomForFilter(h)
	s.mu.Unlock()
	return s.buildFilter(ctx, h, bounds, room, count)
}

// spareWords returns how much larger than its present keys need a replica's new filter should be, given the words that
// are free. Each new key wastes a lookup while the filter is missing or full, so the wasted lookups show how fast the
// replica is growing. A small range that gets a hot item would otherwise fill each filter as soon as it was built.
// See journal/691.
func (h *holding) spareWords(free int) int {
	return min(growthFactor*int(h.wasted.Load())/keysPerWord, free/spareShare)
}

// filterWords returns how large a new filter for so many keys should be, within some room, or zero to build none.
//
// If the memory is too small for all the replicas' keys, every filter is to be equally dense. Any replica may have to
// lead at any moment, and one that took all it could use would leave others with no filter. See journal/1087.
func (s *Store) filterWords(h *holding, keys, room int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := keys
	for _, other := range s.holdings {
		if other != h {
			total += other.keys
		}
	}
	ample, least := keys/keysPerWord+fewLookups, keys/mostKeysPerWord+1
	if total/keysPerWord > s.filterRoom {
		share := int(float64(s.filterRoom) * float64(keys) / float64(total))
		room = min(room, max(share, least))
	}
	switch {
	case room >= ample:
		return ample + h.spareWords(room-ample)
	case room < least:
		return 0
	}
	return room
}

// countKeys returns how many keys a filter for some bounds has to hold.
func (s *Store) countKeys(ctx context.Context, bounds keyspace.Bounds) (count int, err error) {
	err = s.eachKey(ctx, bounds, func([]byte) { count++ })
	return count, err
}

func (s *Store) buildFilter(ctx context.Context, h *holding, bounds keyspace.Bounds, room, count int) (err error) {
	if count == 0 && !s.knowsKeys(h) {
		if count, err = s.countKeys(ctx, bounds); err != nil {
			return err
		}
		s.noteKeys(bounds, count)
	}
	if built, err := s.buildFilterFile(ctx, h, bounds); built || err != nil {
		return err
	}
	if count == 0 {
		count, err = s.countKeys(ctx, bounds)
	}
	s.yield(FilterSized)
	var built filter
	if words := s.filterWords(h, count, room); err == nil && words > 0 {
		// From here on spills add to it, so it can miss no key that the reading does.
		built = make(filter, words)
		s.setBuilding(h, built)
		s.yield(FilterBegun)
		err = s.eachKey(ctx, bounds, func(key []byte) { built.add(hashOf(splitDataKey(key))) })
		s.yield(FilterFilled)
	}
	if err != nil {
		built = nil
	}
	s.installFilter(h, built, nil, count)
	return err
}

// knowsKeys reports whether a replica's keys have been counted or estimated, which its share of the memory depends on.
func (s *Store) knowsKeys(h *holding) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.keys > 0
}

func (s *Store) setBuilding(h *holding, building filter) {
	s.writing.Lock()
	defer s.writing.Unlock()
	h.building = building
}

// installFilter ends the building of a replica's filter, for which so many keys were counted. If built is nil, the
// replica keeps the filter and the file that it has.
func (s *Store) installFilter(h *holding, built filter, file *filterFile, count int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	h.building = nil
	h.wasted.Store(0)
	h.keys = count
	h.counted = count
	if built != nil {
		h.filter = built
		h.file = file
		s.dropIdleFilters()
	}
}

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
		}
	}
	return ctx.Err()
}

// keysPerIterator is how many keys a scan for a filter reads before it opens a new iterator. They take about 3 ms.
// An iterator keeps Pebble from reusing the memtables that it has flushed since; see awaitReusableMemtable.
//
// A filter needs no consistent view. Each iterator shows every key that Pebble had when the scan began, unless it has
// been deleted, and flushes add the later keys to the filter themselves.
const keysPerIterator = 8192

// visitSomeKeys lends visit the first keys of an extent. It returns the first key that is left, or nil if none is.
func (s *Store) visitSomeKeys(e extent, visit func([]byte)) (next []byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: e.start, UpperBound: e.end})
	if err != nil {
		return nil, classify(err)
	}
	it.First()
	for visited := 0; it.Valid() && visited < keysPerIterator; visited++ {
		visit(it.Key())
		it.Next()
	}
	if it.Valid() {
		next = bytes.Clone(it.Key())
	}
	return next, classify(it.Close())
}
