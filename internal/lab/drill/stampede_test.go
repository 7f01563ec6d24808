package drill

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/workload/overload"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestOneNewHomeCannotServeThePeakForAnother(t *testing.T) {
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

func TestOnlyAFailoverOfItsSpanExcusesANeighborsMissingWrite(t *testing.T) {
	const key = "{crowd-4-23477}" // Its position is 94a72e133f8143c3.
	for name, tc := range map[string]struct {
		span adminapi.SpanStatus
		want bool
	}{
		"moved to a cell that was then lost": {adminapi.SpanStatus{First: "9000000000000000", RetiredCopies: []string{"east-2"}}, true},
		"never failed over":                  {adminapi.SpanStatus{First: "9000000000000000"}, false},
		"beside a span that was failed over": {adminapi.SpanStatus{First: "9500000000000000", RetiredCopies: []string{"east-2"}}, false},
	} {
		tc.span.Last = "9fffffffffffffff"
		u := &surge{lost: []string{"east-2"}}
		u.notePromoted([]adminapi.SpanStatus{tc.span})
		if got := u.mayHaveDropped("north-1", key); got != tc.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}
