package directory

import (
	"bytes"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

func TestAHistoryThatDoesNotFitInTheMapVouchesOnlyForWhatWasAcknowledged(t *testing.T) {
	sound := fleet.Tail{Copied: 200, Sent: 300, Runs: [fleet.MaxRuns]fleet.Run{{LastEntry: 250}}}
	behind := fleet.Tail{Copied: 100, LostEpoch: true}
	history := append(fleet.NewHistory(0, 9, &sound), fleet.NewHistory(10, 19, &behind)...)
	fit := func(room int) fleet.History {
		others := fleet.RetiredCopy{History: make(fleet.History, maxHistories-room)}
		var d draft
		d.Map = &fleet.Map{Spans: []fleet.Span{{RetiredCopies: []fleet.RetiredCopy{others}}}}
		return d.fitHistory(history)
	}

	if !bytes.Equal(fit(len(history)), history) {
		t.Error("a history that just fits was made coarse")
	}
	tails := fit(len(history) - 1).Tails()
	if len(tails) != 1 || !tails[0].IsCoarse() || tails[0].First != 0 || tails[0].Last < 19 {
		t.Fatalf("a history that does not fit became %+v", tails)
	}
	if coarse := tails[0]; !coarse.Has(100, 50) || coarse.Has(101, 50) || coarse.Has(250, 150) || !coarse.LostEpoch {
		t.Errorf("the coarse history vouches for the wrong entries: %+v", coarse)
	}
}
