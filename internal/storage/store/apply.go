package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// An Update is one step in the life of a replica.
type Update struct {
	State State // The replica's, afterwards.

	Effects  [][]byte // Encoded eval.Effects, in log order. The store keeps them.
	Reshaped bool     // State.Range has changed, or the replica is new.
	Right    *State   // The new side of a split.

	// Checked is what a consistency check is to read just after this update, if one is. The store does nothing with it.
	Checked keyspace.Bounds

	// Discarded is set instead of Right if the replica deletes what a split takes from it.
	Discarded *keyspace.Bounds

	// Erase deletes the replica and its data instead. It leaves Tombstone
	// behind, if that is set.
	Erase     bool
	Tombstone *cell.Range

	// Revived may be set with Erase. They are new replicas, in order, that keep their keys as those are after Effects.
	// None may begin where the erased replica does.
	Revived []State
}

// Quick reports whether applying the update only fills memory, and so waits for nothing.
func (u *Update) Quick() bool { return !u.Reshaped && u.Right == nil && !u.Erase }

// Apply makes updates visible, in order. It does not wait for the disk, and
// leaves it to the caller to Spill.
func (s *Store) Apply(updates []Update) (err error) {
	for i := 0; i < len(updates) && err == nil; i++ {
		switch u := &updates[i]; {
		case u.Quick():
			_, err = s.buffer(u)
		case len(u.Revived) > 0:
			err = s.carve(u)
		case u.Erase:
			err = s.erase(u.State.Range, u.Tombstone)
		default:
			err = s.reshape(u)
		}
	}
	return err
}

func (s *Store) buffer(u *Update) (*holding, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, err := s.holdingFor(u)
	if err != nil {
		return nil, err
	}
	for len(s.parsed) < len(u.Effects) {
		s.parsed = append(s.parsed, parsedEntry{})
	}
	for i, encoded := range u.Effects {
		if err := s.parsed[i].parse(encoded); err != nil {
			return nil, tree.Corrupt(err)
		}
	}
	h.assertFollows(u, s.parsed[:len(u.Effects)])
	b := h.open()
	sizeBefore := b.size
	for i, encoded := range u.Effects {
		b.add(&s.parsed[i], encoded)
	}
	b.state = u.State
	s.buffered.Add(int64(b.size - sizeBefore))
	s.parsed = slices.Delete(s.parsed, min(len(s.parsed), 4), len(s.parsed)) // Only a replay needs more.
	return h, nil
}

// reshape goes straight to the tree. Other replicas' updates may rest on it, and
// after a crash none of those may be there without it.
func (s *Store) reshape(u *Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if u.Right != nil {
		return s.split(u)
	}
	h, err := s.buffer(u)
	if err != nil {
		return err
	}
	if u.Discarded != nil {
		return s.shorten(h, u.State.Range, *u.Discarded)
	}
	return s.spill(h, s.batch, func(batch *pebble.Batch) error { return writeRange(batch, u.State.Range) })
}

// split makes two replicas of one. The caller has s.writing.
func (s *Store) split(u *Update) error {
	left, right := u.State.Range, u.Right.Range
	copied, err := s.copyBacklogAhead(left.Bounds, u.Right)
	if err != nil {
		return err
	}
	h, err := s.buffer(u)
	if err != nil {
		return err
	}
	err = s.spill(h, s.db.NewIndexedBatch(), func(batch *pebble.Batch) error {
		writeApplied(batch, u.Right)
		writeRange(batch, left)
		writeRange(batch, right)
		return errors.Join(s.retries.CutPacks(batch, left.Bounds), copyBacklog(batch, left.Bounds, right.Bounds, copied))
	})
	s.yield(SplitCommitted)
	s.mu.Lock()
	defer s.mu.Unlock()
	h.bounds = left.Bounds
	s.holdings.add(&holding{id: right.ID, bounds: right.Bounds, life: h.life, spilled: h.spilled})
	return err
}

// shorten has the effect of a split whose right side is erased, in one step. The caller has s.writing.
func (s *Store) shorten(h *holding, left cell.Range, discarded keyspace.Bounds) error {
	defer s.noteErased(discarded)
	err := s.spill(h, s.db.NewIndexedBatch(), func(batch *pebble.Batch) error {
		if err := s.retries.CutPacks(batch, left.Bounds); err != nil {
			return err
		}
		for _, e := range tree.ExtentsOf(discarded) {
			s.deleteExtent(batch, e)
		}
		return writeRange(batch, left)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	h.bounds = left.Bounds
	return err
}

// carve erases a replica, all but the keys of the ranges that it revives, in one step.
func (s *Store) carve(u *Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	h, err := s.buffer(u)
	if err != nil {
		return err
	}
	whole := u.State.Range
	defer s.noteErased(whole.Bounds)
	defer s.forget(whole.Bounds)
	return s.spill(h, s.db.NewIndexedBatch(), func(batch *pebble.Batch) error {
		var erased []keyspace.Bounds
		rest := whole.Bounds
		cutAt := func(at keyspace.Position) (before keyspace.Bounds) {
			before, rest = rest.SplitAt(at)
			err = errors.Join(err, s.retries.CutPacks(batch, before))
			return before
		}
		for _, part := range u.Revived {
			bounds := part.Range.Bounds
			if rest.CanSplitAt(bounds.First) {
				erased = append(erased, cutAt(bounds.First))
			}
			if bounds.Last < rest.Last {
				cutAt(bounds.Last + 1)
			}
			writeApplied(batch, &part)
			err = errors.Join(err, writeRange(batch, part.Range), copyBacklog(batch, whole.Bounds, bounds, stretch{}))
		}
		if u.Revived[len(u.Revived)-1].Range.Bounds.Last < whole.Bounds.Last {
			erased = append(erased, rest)
		}
		for _, bounds := range erased {
			for _, e := range tree.ExtentsOf(bounds) {
				s.deleteExtent(batch, e)
			}
		}
		batch.Delete(tree.RangeKey(tree.Applied, whole.ID), nil)
		batch.Delete(tree.RangeKey(tree.Range, whole.ID), nil)
		return err
	})
}

func (s *Store) erase(r cell.Range, tombstone *cell.Range) error {
	if err := s.DrainFor(r.Bounds.Table); err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.forget(r.Bounds)
	s.yield(ReplicaDropped)
	defer s.noteErased(r.Bounds)
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, e := range tree.ExtentsOf(r.Bounds) {
		s.deleteExtent(batch, e)
	}
	batch.Delete(tree.RangeKey(tree.Applied, r.ID), nil)
	if tombstone != nil {
		batch.Set(tree.RangeKey(tree.Range, r.ID), encodeRange(*tombstone), nil)
	} else {
		batch.Delete(tree.RangeKey(tree.Range, r.ID), nil)
	}
	return s.commit(batch)
}

func writeApplied(batch *pebble.Batch, state *State) {
	batch.Set(tree.RangeKey(tree.Applied, state.Range.ID), encodeApplied(state), nil)
}

func writeRange(batch *pebble.Batch, r cell.Range) error {
	return batch.Set(tree.RangeKey(tree.Range, r.ID), encodeRange(r), nil)
}
