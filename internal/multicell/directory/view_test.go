package directory

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// Otherwise one election in a standby's cell would throw a long backfill away.
func TestACopyStaysPlacedWhileANewSpanManagerFindsItsFeet(t *testing.T) {
	v := &view{cells: map[string]sighting{}}
	for _, step := range []struct {
		revision      fleet.Revision
		enacted, want bool
	}{{1, false, false}, {1, true, true}, {1, false, true}, {2, false, false}} {
		report := fleet.Report{Spans: []fleet.SpanReport{{Span: 7, Revision: step.revision, Enacted: step.enacted}}}
		report.Cell = "west-1"
		if v.observe(report); v.placed(fleet.Span{ID: 7, Revision: step.revision}, "west-1") != step.want {
			t.Errorf("after %+v", step)
		}
	}
}
