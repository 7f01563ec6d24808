package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/keyspace"
)

// An Update is one step in the life of a replica.
type Update struct {
	State State // The replica's, afterwards.

	Effects  [][]byte // Encoded eval.Effects, in log order.
	Reshaped bool     // State.Range has changed, or the replica is new.
	Right    *State   // The new side of a split.

	// Erase deletes the replica and its data instead. It leaves Tombstone
	// behind, if that is set.
	Erase     bool
	Tombstone *cell.Range
}

// Apply makes updates visible, all at once. It does not wait for the disk.
func (s *Store) Apply(updates []Update) error {
	// Writing to a batch fails only past 4 GB.
	var batch *pebble.Batch
	if slices.ContainsFunc(updates, func(u Update) bool { return u.Right != nil }) {
		batch = s.db.NewIndexedBatch()
	} else {
		batch = s.db.NewBatch()
	}
	defer batch.Close()
	for i := range updates {
		u := &updates[i]
		if u.Erase {
			erase(batch, u.State.Range, u.Tombstone)
			continue
		}
		for _, encoded := range u.Effects {
			if err := s.effects.Parse(encoded); err != nil {
				return corrupt(err)
			}
			s.writeEffects(batch, u.State.Range.Bounds, u.Right)
			s.writeOutbox(batch, u.State.Range.Bounds, encoded)
		}
		writeState(batch, &u.State, u.Reshaped)
		if u.Right != nil {
			writeState(batch, u.Right, true)
			if err := copyOutbox(batch, u.State.Range.Bounds, u.Right.Range.Bounds); err != nil {
				return err
			}
		}
	}
	return classify(batch.Commit(pebble.NoSync))
}

func (s *Store) writeEffects(batch *pebble.Batch, bounds keyspace.Bounds, right *State) {
	if right != nil {
		bounds.Last = right.Range.Bounds.Last // The effects come before the split.
	}
	slot := s.effects.Meta.Window.Slot
	if s.effects.ClearSlot {
		e := extentOf(retrySection(slot), bounds)
		batch.DeleteRange(e.start, e.end, nil)
	}
	for i := range s.effects.Changes {
		if c := &s.effects.Changes[i]; !c.Superseded {
			s.writeChange(batch, bounds.Table, c)
		}
	}
	for _, retry := range s.effects.Retries {
		s.key = retryKey(s.key[:0], slot, bounds.Table, retry.Position, retry.ID)
		batch.Set(s.key, retry.Record, nil)
	}
}

func (s *Store) writeChange(batch *pebble.Batch, table keyspace.TableID, c *eval.Change) {
	s.key = dataKey(s.key[:0], sectionRows, table, c.Position, c.Key)
	if c.Deleted {
		batch.Delete(s.key, nil)
	} else {
		s.value = eval.AppendRow(s.value[:0], c.Row)
		batch.Set(s.key, s.value, nil)
	}
	s.key[0] = byte(sectionExpiries)
	if c.Row.Expires != 0 {
		s.value = codec.AppendInt(s.value[:0], c.Row.Expires)
		batch.Set(s.key, s.value, nil)
	} else if c.WasExpiring {
		batch.Delete(s.key, nil)
	}
}

func writeState(batch *pebble.Batch, state *State, reshaped bool) {
	batch.Set(rangeKey(sectionApplied, state.Range.ID), encodeApplied(state), nil)
	if reshaped {
		batch.Set(rangeKey(sectionRange, state.Range.ID), encodeRange(state.Range), nil)
	}
}

func erase(batch *pebble.Batch, r cell.Range, tombstone *cell.Range) {
	for _, e := range extentsOf(r.Bounds) {
		batch.DeleteRange(e.start, e.end, nil)
	}
	batch.Delete(rangeKey(sectionApplied, r.ID), nil)
	if tombstone != nil {
		batch.Set(rangeKey(sectionRange, r.ID), encodeRange(*tombstone), nil)
	} else {
		batch.Delete(rangeKey(sectionRange, r.ID), nil)
	}
}
