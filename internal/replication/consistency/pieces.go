package consistency

import (
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A check keeps the store from reclaiming whatever it has yet to read, and a restart loses its work. So a large range is
// checked a piece at a time, each at a mark of its own. See journal/3403.
const (
	pieceSize = 1 << 30

	// maxMarks is how many pieces of a range are checked in one period. With the usual period, that is about as much as a
	// full node reads at a Checker's pace. More would only have its replicas sit out different marks.
	maxMarks = 12
)

func piecesOf(size uint64) uint64 { return size/pieceSize + 1 }

// Interval returns the time between the marks of a range of some size.
func Interval(period time.Duration, size uint64) time.Duration {
	return period / time.Duration(min(piecesOf(size), maxMarks))
}

// NextPiece returns the piece of a range that begins at from, which is the position after the last piece. If that is outside
// the range, it returns the first piece.
func NextPiece(whole keyspace.Bounds, size uint64, from keyspace.Position) keyspace.Bounds {
	piece := whole
	if piecesOf(size) > 1 && whole.Contains(whole.Table, from) {
		piece.First = from
	}
	piece.Last = piece.First + min((whole.Last-whole.First)/keyspace.Position(piecesOf(size)), whole.Last-piece.First)
	return piece
}

// AnyStart turns a random number into a position at which a replica that has seen no mark may begin. If it always began
// with the first piece, the others would go unchecked in a cell that is restarted often.
func AnyStart(whole keyspace.Bounds, random uint64) keyspace.Position {
	offset, _ := bits.Mul64(uint64(whole.Last-whole.First), random)
	return whole.First + keyspace.Position(offset)
}
