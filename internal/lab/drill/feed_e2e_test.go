//go:build e2e

package drill_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// The home goes on serving the consumer beside it until it is failed over, and afterwards gets its spans back by backfills.
func TestTheChangeFeedSaysWhatAFailoverDropped(t *testing.T) {
	t.Parallel()
	o := betweenCells("split-brain", fleettest.PlainBinary(t), "cut-off")
	o.Feed, o.Rate, o.RecordRate, o.LightRecord = true, 200, 200, true
	report := pass(t, "split-brain", o)
	if !slices.ContainsFunc(report.Figures, func(f drill.Figure) bool { return f.Name == "delivered changes that were dropped" && f.Value > 0 }) {
		t.Errorf("no delivered change was dropped: %v", report.Figures)
	}
}
