package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// merge gives a replica the keys of its right neighbor, and leaves a tombstone for that. Data keys name no range, so none
// moves. What memory knows of either side's rows and retry records does not hold for both, and is forgotten.
func (s *Store) merge(u *Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	merged, right := u.State.Range, *u.Absorbed
	s.mu.Lock()
	sides := slices.DeleteFunc(slices.Clone(s.holdings), func(h *holding) bool { return h.id != right.ID })
	s.mu.Unlock()
	for _, h := range sides {
		if err := s.spill(h, s.batch, func(*pebble.Batch) error { return nil }); err != nil {
			return err
		}
	}
	s.forget(right.Bounds)
	h, err := s.buffer(u)
	if err != nil {
		return err
	}
	defer s.forget(merged.Bounds)
	return s.spill(h, s.batch, func(batch *pebble.Batch) error {
		batch.Delete(rangeKey(sectionApplied, right.ID), nil)
		return errors.Join(writeRange(batch, right), writeRange(batch, merged))
	})
}
