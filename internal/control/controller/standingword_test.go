package controller_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestNeitherAShorterWordNorAWithdrawalPermitsAnEarlierRestore(t *testing.T) {
	m, _ := syntheticCell(3, 2)
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	take := func(word *cell.StandingWord) error {
		delta, err := core.TakeWord(now, adminapi.CellWord{Word: word})
		if delta != nil {
			core.Commit(now, delta)
		}
		return err
	}
	for name, bad := range map[string]*cell.StandingWord{
		"too long":          {Given: now, Until: now.Add(cell.MaxWordTerm + 1)},
		"for no time":       {Given: now, Until: now},
		"by a clock ahead":  {Given: now.Add(time.Hour), Until: now.Add(2 * time.Hour)},
		"by a clock behind": {Given: now.Add(-time.Hour), Until: now.Add(time.Hour)},
	} {
		if take(bad) == nil || core.Map().Ledger.Word != nil {
			t.Fatalf("a word was taken that is %s", name)
		}
	}
	end := now.Add(cell.MaxWordTerm)
	for _, word := range []*cell.StandingWord{{Given: now, Until: end}, {Given: now, Until: now.Add(time.Hour)}, nil, nil} {
		if err := take(word); err != nil {
			t.Fatal(err)
		}
		if words := core.Status(now, true).StandingWords; len(words) != 1 || !words[0].NoRestoreBefore.Equal(end) || words[0].Stands != (word != nil) {
			t.Errorf("after %+v, the status has %+v", word, words)
		}
	}
	if words := core.Status(end, true).StandingWords; len(words) > 0 {
		t.Errorf("at its end, the status has %+v", words)
	}
}
