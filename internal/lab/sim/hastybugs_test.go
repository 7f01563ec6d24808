package sim

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// These runs of a hasty operator showed open bugs. Any change can reshuffle them, and journal/6202 has their steps.

func replayHasty(t *testing.T, seed uint64) {
	if outcome := runHastyOperator(seed, openTrace(t)); outcome.Failure != nil {
		t.Error(outcome.Failure)
	}
}

func TestAHomeRestoredToBeforeItsStandbyWasRemovedGivesNoOldAnswer(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "hasty-5", Symptom: `an old answer`, ByChance: true, Soak: true}) {
		return
	}
	replayHasty(t, 8600231)
}
