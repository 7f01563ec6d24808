//go:build e2e

package reproduce

import (
	"os"
	"testing"
)

// This script showed bugs that are now fixed. It stays because it waits for real nodes to forget an id, and then moves its span.
// The Go tests of the fix have only two evaluators.
func TestAStandbyForgetsAnOwnIDWithItsHome(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("too slow for CI: set CELLSTONE_SOAK=1")
	}
	buildProgram(t)
	for _, scene := range []string{"reuse", "retry"} {
		t.Run(scene, script{command: "own-id-across-a-move.py " + scene, fixed: true}.run)
	}
}
