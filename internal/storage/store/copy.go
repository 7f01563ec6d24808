package store

import (
	"errors"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// CopyMissing copies from an earlier store of the same node each replica that overlaps any of the wanted bounds. What this
// store knows is newer, so a range is left out if it has been dropped here, or if any of its keys is held here.
// Nothing else may use either store meanwhile.
func (s *Store) CopyMissing(earlier *Store, wanted []keyspace.Bounds) error {
	held, tombstones, err := s.Replicas()
	if err != nil {
		return err
	}
	offered, _, err := earlier.Replicas()
	if err != nil {
		return err
	}
	for _, state := range offered {
		r := state.Range
		isHeld := slices.ContainsFunc(held, func(h State) bool { return h.Range.ID == r.ID || h.Range.Bounds.Overlaps(r.Bounds) })
		isDropped := slices.ContainsFunc(tombstones, func(t cell.Range) bool { return t.ID == r.ID })
		if isHeld || isDropped || !slices.ContainsFunc(wanted, r.Bounds.Overlaps) {
			continue
		}
		if err := s.copyReplica(earlier, r.ID); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) copyReplica(from *Store, id cell.RangeID) error {
	export, err := from.Export(id)
	if err != nil {
		return err
	}
	defer export.Close()
	im := s.Import(uint64(id), export.State)
	if err := im.addAll(export); err != nil {
		return errors.Join(err, im.Discard())
	}
	return im.Install(export.State.Range.Bounds)
}

func (im *Import) addAll(export *Export) error {
	const chunkSize = 1 << 20
	for !export.Done() {
		chunk, err := export.Next(chunkSize)
		if err == nil {
			err = im.Add(chunk)
		}
		if err != nil {
			return err
		}
	}
	return im.Finish(export.Digest())
}
