//go:build race

package rejoin

import (
	"os/exec"
	"testing"
)

// TestModel runs the test of the same name in model_test.go without the race detector. The search shares nothing between
// goroutines, and the detector would make it ten times slower.
func TestModel(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "test", "-race=false", "-count=1", "-run=TestModel").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
