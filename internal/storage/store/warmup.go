package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Bloom filters are lost when a store closes, so a store that has just been opened has none. A leader without one searches
// Pebble for every new key, which a busy range cannot afford. So the store builds the filters of its active replicas at
// once, and reports that it is warming up, and the cell's controller gives the node no leaderships back until that is over.
// See journal/672.
const (
	// maxWarmUp bounds how long the other nodes carry this one's leaderships. The filters that have not been built by
	// then are left to tendFilters.
	maxWarmUp = 3 * time.Minute

	// maxWarmUpWithFiles is for a store whose keys need filter files. A leader without a filter is slowest there, and the
	// keys take longer to read. This is time enough for about two billion.
	maxWarmUpWithFiles = 15 * time.Minute

	// A smaller replica is left to tendFilters too, which builds its filter after very few lookups.
	minWarmUpSize = fewLookups * bytesPerLookup

	// A replica with so many keys is large whatever its size is estimated to be. Pebble spreads the values of a file
	// evenly over its keys, so a replica's estimate can be a fraction of its true size. See journal/1460.
	minWarmUpKeys = minWarmUpSize / 256
)

// WarmingUp reports whether the store is building the Bloom filters that it lost when it was last closed. It gives
// right answers meanwhile, but more slowly.
func (s *Store) WarmingUp() bool { return s.warmingUp.Load() }

// warmUp builds a Bloom filter for every large replica that is being written to and has none. It runs in the first
// call of Tend, by when such a replica has begun to replay its log, and so has a holding.
func (s *Store) warmUp(ctx context.Context) error {
	defer s.warmingUp.Store(false)
	limited, cancel := context.WithTimeout(ctx, maxWarmUp)
	defer cancel()
	extended, cancelExtended := context.WithTimeout(ctx, maxWarmUpWithFiles)
	defer cancelExtended()
	replicas, err := s.countKeysToWarmUp(ctx)
	if err != nil {
		return err
	}
	if s.keysOutgrowMemory() {
		limited = extended
		s.warmingUp.Store(true)
	} else {
		replicas = slices.DeleteFunc(replicas, func(r coldReplica) bool { return !r.large() })
	}
	for _, r := range replicas {
		err := s.buildFilterAt(limited, r.bounds.Table, r.bounds.First, r.keys)
		if err != nil && err == limited.Err() {
			return ctx.Err() // Running out of time is no error.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A coldReplica is one that is in use and has no filter.
type coldReplica struct {
	bounds keyspace.Bounds
	size   uint64
	keys   int // Zero unless it has been counted.
}

func (r coldReplica) large() bool { return r.size >= minWarmUpSize || r.keys >= minWarmUpKeys }

// countKeysToWarmUp counts the keys of the replicas before any filter is built, so that each gets its share of the
// memory. To build a filter takes as long as to count its keys, so the counting stops when half the time has passed. It
// also stops once the keys are known to need filter files, and the rest are then estimated from the replicas' sizes.
func (s *Store) countKeysToWarmUp(ctx context.Context) (replicas []coldReplica, err error) {
	counting, cancel := context.WithTimeout(ctx, maxWarmUp/2)
	defer cancel()
	var countedKeys, countedBytes float64
	for _, bounds := range s.boundsToWarmUp() {
		r := coldReplica{bounds: bounds}
		if r.size, err = s.Size(bounds); err != nil {
			return nil, err
		}
		if r.large() {
			s.warmingUp.Store(true)
		}
		if !s.keysOutgrowMemory() {
			keys, err := s.countKeys(counting, bounds)
			if err != nil && err == counting.Err() {
				break
			}
			if err != nil {
				return nil, err
			}
			r.keys = keys
			countedKeys += float64(keys)
			countedBytes += float64(r.size)
			s.noteKeys(bounds, keys)
		} else if countedBytes > 0 {
			s.noteKeys(bounds, int(float64(r.size)*countedKeys/countedBytes))
		}
		if r.large() {
			s.warmingUp.Store(true)
		}
		replicas = append(replicas, r)
	}
	return replicas, nil
}

func (s *Store) keysOutgrowMemory() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.needsFilterFiles()
}

func (s *Store) noteKeys(bounds keyspace.Bounds, count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.holdings.at(bounds.Table, bounds.First); h != nil {
		h.keys = count
	}
}

// boundsToWarmUp returns the replicas that have used keys and have no filter, the busiest first, because the time or
// the memory may not be enough for all. A replica that has applied only empty entries, as after an election, is left out.
func (s *Store) boundsToWarmUp() (all []keyspace.Bounds) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := map[keyspace.Bounds]int64{}
	for _, h := range s.holdings {
		if keys := h.keysUsedWithoutFilter(); h.filter == nil && keys > 0 {
			used[h.bounds] = keys
			all = append(all, h.bounds)
		}
	}
	slices.SortStableFunc(all, func(a, b keyspace.Bounds) int { return cmp.Compare(used[b], used[a]) })
	return all
}

// keysUsedWithoutFilter returns about how many keys a replica that has never had a filter has written, or looked for in
// vain. The caller has s.mu.
func (h *holding) keysUsedWithoutFilter() int64 {
	keys := h.wasted.Load()
	for _, b := range h.buffers {
		if b != nil {
			keys += int64(b.changes.length + b.retries.length)
		}
	}
	return keys
}
