package controller_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// The node has a new disk, and has been sent only the metadata range so far. Each other range has two copies.
func TestANodeThatLacksAReplicaIsNoSpareForIt(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "replication-5", Symptom: `can_lose is 1`}) {
		return
	}
	w := settledWorld(t, 3, 3, placement.Policy{})
	survey := w.model.Survey(2)
	survey.Replicas = slices.DeleteFunc(survey.Replicas, func(s cell.ReplicaSurvey) bool { return s.Range.ID != cell.GroupRange })
	w.core.Report(w.now, controller.Report{Node: 2, Boot: 1, Survey: survey})
	if status := w.status(); status.Cells[0].CanLose != 0 {
		t.Errorf("can_lose is %d, and the verdict is: %s", status.Cells[0].CanLose, status.Verdict)
	}
}
