package sim

import (
	"io"
	"testing"
)

// Each host runs one or two nodes, which share its clock and its power.
func TestSharedHostSeeds(t *testing.T) {
	const seeds = 4
	sweep(t, runWithSharedHosts, seedsToRun(seeds), seeds, Happenings{votersSwapped})
}

func runWithSharedHosts(seed uint64, trace io.Writer) Outcome {
	return runAdjusted(seed, trace, func(s *settings) {
		s.nodes, s.domains, s.processes = 6+3*int(seed%2), 3, 2
	})
}
