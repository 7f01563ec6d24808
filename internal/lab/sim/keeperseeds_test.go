package sim

import (
	"io"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const quickKeeperSeeds = 4

// TestKeeperSeeds is TestFleetSeeds with keepers for every table but the default one. Half of their writes wait.
func TestKeeperSeeds(t *testing.T) {
	leaveToFullRun(t)
	wanted := Happenings{keeperReplaced, oldKeeperDropped, tailApplied, spanMoved, spanPromoted}
	sweep(t, runFleetWithKeepers, seedsToRun(quickKeeperSeeds), enoughFleetSeeds, wanted)
}

func runFleetWithKeepers(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables = slices.Clone(settings.tables)
	if len(settings.tables) == 1 || isBare(settings.tables[1]) {
		settings.tables = []adminapi.TableSpec{plainTable, {Name: "payments", Replicas: 3}}
	}
	settings.tables[1].Keeper = true
	return runFleet(w, seed, settings)
}
