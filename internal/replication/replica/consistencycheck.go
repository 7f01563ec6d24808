package replica

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/consistency"
)

// dueCheck returns the entry that begins the next consistency check, or nil if it is not yet time.
func (r *Replica) dueCheck() []byte {
	whole, size := r.state.Range.Bounds, uint64(0)
	if r.env.KnownSize != nil {
		size = r.env.KnownSize(whole)
	}
	if r.now()-r.checked < consistency.Interval(r.env.ConsistencyCheckEvery, size) {
		return nil
	}
	mark := []byte{entryConsistencyCheck}
	if piece := consistency.NextPiece(whole, size, r.unchecked); piece != whole {
		mark = codec.AppendWord(codec.AppendWord(mark, piece.First), piece.Last)
	}
	return mark
}

// applyCheck returns the piece to check. A split may have taken some or all of it from the range.
func (r *Replica) applyCheck(fields *codec.Reader) keyspace.Bounds {
	piece := r.state.Range.Bounds
	if fields.More() {
		piece.First, piece.Last = keyspace.Position(fields.Word()), keyspace.Position(fields.Word())
	}
	r.checked, r.unchecked = r.now(), piece.Last+1
	return piece
}
