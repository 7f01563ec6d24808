package store

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A large replica is copied in pieces. Two replicas that have applied the same entries have the same rows, so each piece
// may come from any of them. They pack their retry records differently, so those are never divided.

// A Piece is one of the parts into which a replica's data is divided.
type Piece struct{ Number, Of int }

// MinPieces has one piece for all the rows, and one for each other section.
const MinPieces = 5 + 3*eval.Slots

// Valid reports whether a replica can be divided in that way.
func (p Piece) Valid(bounds keyspace.Bounds) bool {
	return 0 <= p.Number && p.Number < p.Of && p.Of >= MinPieces &&
		bounds.First <= bounds.Last && keyspace.Position(p.Of-MinPieces) < bounds.Last-bounds.First
}

// extent puts the rows last, because the other pieces may be the largest.
func (p Piece) extent(bounds keyspace.Bounds) extent {
	others := slices.DeleteFunc(extentsOf(bounds), func(e extent) bool { return section(e.start[0]) == sectionRows })
	if p.Number < len(others) {
		return others[p.Number]
	}
	return extentOf(sectionRows, bounds.Slice(p.Number-len(others), p.Of-len(others)))
}

// Piece returns an Export of a valid piece. Several may be read at once. They are not closed, and e must outlive them.
func (e *Export) Piece(p Piece) *Export {
	left := []extent{p.extent(e.State.Range.Bounds)}
	return &Export{State: e.State, store: e.store, snapshot: e.snapshot, piece: e.piece, left: left, digest: xxhash.New()}
}

// ImportPiece is Import for a valid piece. Once finished, it must be discarded or given to Assemble.
func (s *Store) ImportPiece(id uint64, state State, p Piece) *Import {
	im := s.Import(id, state)
	im.left, im.isPiece = []extent{p.extent(state.Range.Bounds)}, true
	return im
}

// Assemble finishes an import that has had no chunks, from all the pieces of its replica. It owns their files from now
// on, even if it fails.
func (im *Import) Assemble(pieces []*Import) error {
	im.left = nil
	for _, piece := range pieces {
		im.paths = append(im.paths, piece.paths...)
	}
	return im.writeState()
}
