package drill

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/workload/overload"
)

func TestOneHeirCannotServeThePeakForAnother(t *testing.T) {
	served := func(a, b int64) *overload.Tally {
		parts := map[string]overload.Part{"a": {OK: a, Reads: a}, "b": {OK: b, Reads: b}}
		return &overload.Tally{Seconds: 1, OK: a + b, Reads: a + b, Parts: parts}
	}
	usual := served(30, 10)
	for _, tc := range []struct {
		a, b int64
		want bool
	}{{300, 100, true}, {900, 100, true}, {900, 0, false}, {200, 900, false}, {280, 90, false}} {
		if got := servesEachPart(served(tc.a, tc.b), usual, 400); got != tc.want {
			t.Errorf("with %d of 300 and %d of 100 served, got %v", tc.a, tc.b, got)
		}
	}
}
