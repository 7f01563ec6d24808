package store

import (
	"context"
	"errors"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Tend does the chores that nothing waits for. It may take seconds. Call it about once a second, from one goroutine.
func (s *Store) Tend(ctx context.Context) error {
	s.tended++
	return errors.Join(
		s.tendFilters(ctx), s.spillScanned(), s.flushRangeDeletions(), s.reclaim(ctx), s.retries.Tend(ctx), s.dropSeekers(),
	)
}

// dropSeekers closes the long-lived iterators, which may be keeping files that a compaction has replaced.
func (s *Store) dropSeekers() error {
	s.mu.Lock()
	s.prefetching.Lock()
	seekers := s.takeSeekers()
	s.prefetching.Unlock()
	s.mu.Unlock()
	return closeSeekers(seekers...)
}

// spillScanned keeps small the buffers that are read in order, for each such read looks at all of one.
func (s *Store) spillScanned() error {
	return s.spillIf(func(h *holding) (scanned bool) {
		scanned, h.scanned = h.scanned, false
		return scanned
	})
}

// flushRangeDeletions bounds the range deletions in the memtable, because the first read after each new one goes
// through them all. They take so little room that a quiet node's memtable would otherwise gather them for hours.
func (s *Store) flushRangeDeletions() error {
	const most = 4096 // So many cost that read a few milliseconds.
	if s.rangeDeletions.Load() < most {
		return nil
	}
	return s.startFlush()
}

// reclaim gives back the space of erased replicas on a quiet node. Pebble looks for
// garbage only after a flush, and sees little gain where the values are in blob files.
func (s *Store) reclaim(ctx context.Context) error {
	const every = 30
	if s.tended%every != 0 {
		return nil
	}
	m := s.metrics()
	quiet := m.Flush.Count == s.flushes && m.Compact.NumInProgress == 0
	if s.flushes = m.Flush.Count; !quiet {
		return nil
	}
	if err := s.startBlobRewrites(m); err != nil {
		return err
	}
	return s.compactErased(ctx)
}

// ReclaimPurged has Tend give back the space of the rows that have been deleted within some bounds, once the node is quiet.
func (s *Store) ReclaimPurged(bounds keyspace.Bounds) {
	s.mu.Lock()
	for _, h := range s.holdings {
		h.scanned = h.scanned || h.bounds.Overlaps(bounds) // So that the deletes reach the tree.
	}
	s.mu.Unlock()
	s.noteErased(bounds)
}

func (s *Store) noteErased(bounds keyspace.Bounds) {
	const most = 1024 // A node too busy to get to them is compacting anyway.
	s.garbage.erased.Store(true)
	s.garbage.clean.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.erased = append(s.erased[max(0, len(s.erased)-most):], bounds)
}

func (s *Store) compactErased(ctx context.Context) error {
	s.mu.Lock()
	erased := s.erased
	s.erased = nil
	s.mu.Unlock()
	for _, bounds := range erased {
		if err := s.Compact(ctx, bounds); err != nil {
			return err
		}
	}
	return nil
}

// Compact has Pebble rewrite its files within some bounds, which frees the space of what has been deleted there.
func (s *Store) Compact(ctx context.Context, bounds keyspace.Bounds) error {
	for _, e := range tree.ExtentsOf(bounds) {
		if err := s.db.Compact(ctx, e.Start, e.End, false); err != nil {
			return tree.Classify(err)
		}
		s.yield(PartCompacted)
	}
	return nil
}
