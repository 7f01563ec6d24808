package spanmanager

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// The directory would retire it again, and an operator's --forget would have freed nothing.
func TestALogThatHasBeenSalvagedIsNoLongerReportedAsAStray(t *testing.T) {
	stray := heldLog{Name: "orders", Unproven: true}
	salvaged := heldLog{Name: "orders", Salvaged: true}
	for held, want := range map[heldLog]int{stray: 1, salvaged: 0} {
		e := &Manager{
			fleet: &fleet.Map{Spans: []fleet.Span{{Table: "orders"}}}, strayLogs: []heldLog{stray},
			record: &actor.LoggedRecord[state, stateChanges]{Value: state{Logs: []heldLog{held}}},
		}
		if reports := e.reportLogs(nil); len(reports) != want {
			t.Errorf("while it holds %+v, the cell reports %+v", held, reports)
		}
	}
}
