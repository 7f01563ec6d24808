//go:build e2e

package reproduce

import (
	"os"
	"testing"
)

// This script has shown refusals in some runs, though not in the latest. It has no mark, since a mark for a bug that shows by
// chance would let it fail nothing. It asserts speed, so it runs only in the soak test.
func TestABusyCellRefusesNothingWhileNodesWithManyKeysRestart(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it needs a quiet machine: set CELLSTONE_SOAK=1")
	}
	buildProgram(t)
	for range playsToPass {
		script{command: "restart-on-a-large-store.py 8MiB", fixed: true}.run(t)
	}
}
