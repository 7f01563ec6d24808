package sim

import (
	"io"
	"testing"
)

// Ranges and leaders follow the load, as they do by default, and every range counts as large, so it is copied in pieces.
func TestLargeRangeSeeds(t *testing.T) {
	const seeds = 8
	sweep(t, runWithLargeRanges, seedsToRun(seeds), seeds, Happenings{pieceFetched, pieceRefused, leadOrdered, repairOrdered})
}

func runWithLargeRanges(seed uint64, trace io.Writer) Outcome {
	return runAdjusted(seed, trace, func(s *settings) {
		s.policy.RangesPerNode, s.policy.SplitLoad = 0, 20
		s.copiesInPieces = true
	})
}
