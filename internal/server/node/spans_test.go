package node

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A client holds a standby that was replaced to all that it has read from the same home. So it would get no answer
// from a new table's first standby while that one's stream was behind another.
func TestABackfillAloneDoesNotTellClientsThatAStandbyWasReplaced(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		span := describeSpan(fleet.Span{Standby: &fleet.Follower{Backfill: true, Replaces: replaces}})
		if span.StandbyReplaced != replaces {
			t.Errorf("the standby replaces another: %v, and clients are told %+v", replaces, span)
		}
	}
}
