package fleet

import (
	"strings"
	"testing"
)

// A first failover with no room for a loss is always refused.
func TestOnlyACellThatWasFailedOverIsRetiredWithNoLoss(t *testing.T) {
	for duty, lossless := range map[Duty]bool{Failed: true, Active: false, Draining: false} {
		if command := RetireCommand(Cell{Name: "west-1", Duty: duty}); strings.Contains(command, "--max-loss 0") != lossless {
			t.Errorf("for a cell that is %s, the advice is %s", duty, command)
		}
	}
}
