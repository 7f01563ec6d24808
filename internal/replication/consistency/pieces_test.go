package consistency

import (
	"math"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestPiecesCoverARangeFromWhereverTheyBegin(t *testing.T) {
	for _, whole := range []keyspace.Bounds{keyspace.Whole(1), {Table: 1, First: 7, Last: 9}, {Table: 1, First: 1 << 40, Last: 1 << 50}} {
		for _, size := range []uint64{0, pieceSize, 64 * pieceSize} {
			for _, random := range []uint64{0, 1 << 63, math.MaxUint64} {
				from, covered := AnyStart(whole, random), 0.0
				width := float64(whole.Last-whole.First) + 1
				for i := range piecesOf(size) + 1 {
					piece := NextPiece(whole, size, from)
					share := (float64(piece.Last-piece.First) + 1) / width
					skips := i > 0 && piece.First != from && (from != whole.Last+1 || piece.First != whole.First)
					if skips || piece.Last > whole.Last || width > 100 && share*float64(size) > pieceSize {
						t.Fatalf("%v of %d bytes has the piece %v from %x", whole, size, piece, from)
					}
					from, covered = piece.Last+1, covered+share
				}
				if covered < 1-1e-9 {
					t.Errorf("only %v of %v, with %d bytes, was checked", covered, whole, size)
				}
			}
		}
	}
}

func TestAReplicaThatIsSlowerThanItsPeersNextMarkIsStillOutvoted(t *testing.T) {
	n := newTestNode(t)
	n.mark(rangeOn(1, 2, 3), "v")
	for index := uint64(9); index < 12; index++ {
		n.Hear(2, 2, Digest{index, 7})
		n.Hear(3, 2, Digest{index, 7})
	}
	if n.finish(); len(n.diverged) != 1 {
		t.Errorf("diverged: %v", n.diverged)
	}
}
