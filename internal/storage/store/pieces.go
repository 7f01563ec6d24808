package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A large replica is copied in pieces. Two replicas that have applied the same entries have the same rows and records, so
// each piece may come from any of them. They pack the records of dated IDs differently, so those are never divided.

// A Piece is one of the parts into which a replica's data is divided.
type Piece struct{ Number, Of int }

// isSliced reports whether a section is cut by position. Only these grow with the range.
func isSliced(s tree.Section) bool {
	return s == tree.Rows || s.HoldsLastingRetries() || s.HoldsDeletes()
}

// unslicedSections have a piece each.
var unslicedSections = slices.DeleteFunc(slices.Clone(tree.DataSections), isSliced)

// MinPieces has one piece for all that can be sliced, and one for each other section.
var MinPieces = len(unslicedSections) + 1

// Valid reports whether a replica can be divided in that way.
func (p Piece) Valid(bounds keyspace.Bounds) bool {
	return 0 <= p.Number && p.Number < p.Of && p.Of >= MinPieces &&
		bounds.First <= bounds.Last && keyspace.Position(p.Of-MinPieces) < bounds.Last-bounds.First
}

// within returns the piece's share of a replica's extents. The slices come last, because the other pieces may be the largest.
func (p Piece) within(bounds keyspace.Bounds, all []tree.Extent) []tree.Extent {
	n := len(unslicedSections)
	if p.Number < n {
		return slices.DeleteFunc(all, func(e tree.Extent) bool { return e.Section() != unslicedSections[p.Number] })
	}
	return slices.DeleteFunc(tree.ExtentsOf(bounds.Slice(p.Number-n, p.Of-n)), func(e tree.Extent) bool { return !isSliced(e.Section()) })
}

// Piece returns an Export of a valid piece. Several may be read at once. They are not closed, and e must outlive them.
func (e *Export) Piece(p Piece) *Export {
	bounds := e.State.Range.Bounds
	left := p.within(bounds, tree.ExportedExtents(bounds, bounds))
	return &Export{State: e.State, store: e.store, snapshot: e.snapshot, piece: e.piece, left: left, digest: xxhash.New()}
}

// ImportPiece is Import for a valid piece. Once finished, it must be discarded or given to Assemble.
func (s *Store) ImportPiece(id uint64, state State, p Piece) *Import {
	im := s.Import(id, state)
	im.left, im.isPiece = p.within(state.Range.Bounds, im.left), true
	return im
}

// Assemble finishes an import that has had no chunks, from all the pieces of its replica. It owns their files from now
// on, even if it fails.
func (im *Import) Assemble(pieces []*Import) error {
	for _, piece := range pieces {
		im.paths, im.covered = append(im.paths, piece.paths...), append(im.covered, piece.covered...)
	}
	if !slices.EqualFunc(joinExtents(im.covered), im.left, tree.Extent.Equal) {
		return fmt.Errorf("the %d pieces of range %d do not make up the whole of it", len(pieces), im.state.Range.ID)
	}
	im.left = nil
	return im.writeState()
}

// joinExtents sorts extents, and joins those that touch.
func joinExtents(extents []tree.Extent) (joined []tree.Extent) {
	slices.SortFunc(extents, func(a, b tree.Extent) int { return bytes.Compare(a.Start, b.Start) })
	for _, e := range extents {
		if last := len(joined) - 1; last >= 0 && bytes.Equal(joined[last].End, e.Start) {
			joined[last].End = e.End
		} else {
			joined = append(joined, e)
		}
	}
	return joined
}
