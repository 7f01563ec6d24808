package controller_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// The first node to report a split does so before the new range has a leader, and before its peers have reported again.
func TestASplitThatOnlyOneNodeHasReportedIsNoLostDisk(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "promises-2", Symptom: `no_quorum: .* is gone from the disks`}) {
		return
	}
	w := settledWorld(t, 3, 3, placement.Policy{})
	survey := w.model.Survey(2)
	i := slices.IndexFunc(survey.Replicas, func(s cell.ReplicaSurvey) bool { return s.Range.ID != cell.GroupRange })
	old := survey.Replicas[i].Range
	left, right := old.SplitBy(cell.Split{At: old.Bounds.First + 1000, Right: w.core.Map().Ledger.LastRange + 1})
	survey.Replicas[i].Range = left
	survey.Replicas = append(survey.Replicas, cell.ReplicaSurvey{Range: right})
	w.core.Report(w.now, controller.Report{Node: 2, Boot: 1, Survey: survey})
	w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil })

	status := w.status()
	if got, want := status.Cells[0].Ranges, len(w.model.Ranges)+1; got != want {
		t.Fatalf("the scene is not set: status has %d ranges, and not %d", got, want)
	}
	for _, p := range status.Problems {
		if p.Code == "no_quorum" || strings.Contains(p.Message, "node trust") {
			t.Errorf("%s: %s", p.Code, p.Message)
		}
	}
}
