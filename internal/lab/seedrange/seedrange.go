// Package seedrange lets one variable choose the seeds of the random searches that are outside the simulation.
package seedrange

import (
	"fmt"
	"iter"
	"os"
	"testing"
)

// Variable holds the first seed and the number of seeds, as in 5000+100.
const Variable = "CELLSTONE_SEEDS"

// Of yields the seeds that Variable names. Without it, it yields count seeds from first.
func Of(t *testing.T, first, count uint64) iter.Seq[uint64] {
	if text := os.Getenv(Variable); text != "" {
		if _, err := fmt.Sscanf(text, "%d+%d", &first, &count); err != nil {
			t.Fatalf("%s is %q, and should be like 5000+100: %v", Variable, text, err)
		}
	}
	return func(yield func(uint64) bool) {
		for seed := first; seed < first+count && yield(seed); seed++ {
		}
	}
}
