package sim

import (
	"testing"
)

const (
	quickJobSeeds      = 16
	quickFleetJobSeeds = 6
)

func TestJobSeeds(t *testing.T) {
	sweep(t, RunJobs, seedsToRun(quickJobSeeds), quickJobSeeds, jobHappenings)
}

func TestFleetJobSeeds(t *testing.T) {
	sweep(t, RunFleetJobs, seedsToRun(quickFleetJobSeeds), enoughFleetSeeds, jobHappenings)
}

func TestAJobSeedAlwaysGivesTheSameRun(t *testing.T)      { compareRuns(t, RunJobs, 2) }
func TestAFleetJobSeedAlwaysGivesTheSameRun(t *testing.T) { compareRuns(t, RunFleetJobs, 2) }
