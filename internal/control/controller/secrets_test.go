package controller

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestAnOperatorSeesTheRowsOfTheMapWithoutItsSecret(t *testing.T) {
	var d cell.Delta
	d.Rows.CellID, d.Rows.Version, d.Rows.Ledger.ClockSecret = "the-cell", 1, "the-secret"
	var stored, shown string
	for _, op := range writes(new(cell.Map), &d) {
		stored += string(op.Value)
		shown += string(WithoutSecrets(op.Key, op.Value))
	}
	if !strings.Contains(stored, "the-secret") || strings.Contains(shown, "the-secret") || !strings.Contains(shown, "the-cell") {
		t.Errorf("the rows %s are shown as %s", stored, shown)
	}
}
