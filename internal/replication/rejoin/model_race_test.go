//go:build race

package rejoin

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

// TestModel runs the test of the same name in model_test.go without the race detector. The search shares nothing between
// goroutines, and the detector would make it ten times slower.
func TestModel(t *testing.T) {
	output, err := gocmd.Command(t.Context(), "test", "-race=false", "-count=1", "-run=TestModel").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
