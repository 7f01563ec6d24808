package directory

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

func TestACellGetsItsMarksBack(t *testing.T) {
	w := settledWorld(t, 1)
	marks := fleet.CellMarks{Cell: "east-1", Encoded: fleet.EncodeMarks([]fleet.Mark{{Version: 7, Epoch: 1}})}
	if _, err := perform[struct{}](w, fleet.MethodStoreMarks, marks); err != nil {
		t.Fatal(err)
	}
	report := w.cell(marks.Cell).report()
	report.WantsMarks = true
	renewal, err := perform[fleet.Renewal](w, fleet.MethodReport, report)
	if err != nil || renewal.Marks == nil || string(renewal.Marks.Encoded) != string(marks.Encoded) {
		t.Errorf("got %+v, %v", renewal.Marks, err)
	}
}
