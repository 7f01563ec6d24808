package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// busyLayout loads a cell of some nodes, grows it to six, and counts the ranges and the copysets of its table.
func busyLayout(t *testing.T, nodes int) (ranges, copysets int) {
	const load = 480_000
	w := settledWorld(t, nodes, 3, placement.Policy{SplitSize: 1 << 30})
	for _, r := range w.model.Ranges {
		if r.ID != cell.GroupRange {
			r.Load = load / (len(w.model.Ranges) - 1)
		}
	}
	w.run(30 * time.Second)
	for i := nodes; i < 6; i++ {
		w.must(w.join(fmt.Sprint("rack", i%3), cell.PoolCheckout))
	}
	w.run(5 * time.Minute)
	sets := map[string]bool{}
	for _, r := range w.model.Ranges {
		if r.ID != cell.GroupRange {
			ranges++
			sets[fmt.Sprint(votingNodes(r.Range))] = true
		}
	}
	return ranges, len(sets)
}

func TestABusyCellThatGrowsEndsInTheLayoutOfAFreshOne(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "stress-17", Symptom: `the grown cell has \d+ ranges in \d+ copysets`}) {
		return
	}
	freshRanges, freshSets := busyLayout(t, 6)
	if ranges, sets := busyLayout(t, 3); ranges > freshRanges || sets > freshSets {
		t.Errorf("the grown cell has %d ranges in %d copysets, and a fresh one %d in %d", ranges, sets, freshRanges, freshSets)
	}
}
