package sim

import (
	"io"
	"testing"
	"time"
)

const (
	quickJobSeeds      = 10
	quickFleetJobSeeds = 3
	enoughJobSeeds     = 100 // For everything in a Tally to happen.
)

func TestJobSeeds(t *testing.T) {
	sweep(t, RunJobs, seedsToRun(quickJobSeeds), enoughJobSeeds, jobHappenings)
}

func TestFleetJobSeeds(t *testing.T) {
	sweep(t, RunFleetJobs, seedsToRun(quickFleetJobSeeds), enoughJobSeeds, jobHappenings)
}

// One cell and one fleet, with their faults cut short.
func TestAJobSeedAlwaysGivesTheSameRun(t *testing.T) {
	compareRuns(t, func(seed uint64, trace io.Writer) Outcome {
		if seed == 0 {
			return runJobs(seed, trace, 1)
		}
		return runFleetJobs(seed, trace, 20*time.Second)
	}, 2)
}
