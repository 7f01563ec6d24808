package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// seedWithPartitions is one with which workers carry even the smallest span.
const seedWithPartitions = 3

// A range cannot split while its controller is down, or while it is being copied. Any report of lost data fails the run.
func TestStoryAStandbyHasNoGapThoughItsRangesSplitLongAfterTheirSpan(t *testing.T) {
	leaveToFullRun(t)
	t.Parallel()
	tellSeedsOfFleet(t, seedWithPartitions, 1, fleetOf(2), func(sc *scene) {
		sc.home.unguided, sc.standby.unguided = true, true
		sc.addCell()
		var half fleet.Span
		sc.expect("a range of the standby reached beyond its span", func() bool {
			return slices.ContainsFunc(fleet.OfUsers(sc.chronicle.Map.Spans), func(s fleet.Span) bool {
				half = s
				return s.Standby != nil && sc.site(s.Standby.Cell).rangeAt(s.Standby.Table, s.First).Bounds.First < s.First
			})
		})
		sc.list, sc.home = sc.listIn(half), sc.site(half.Home.Cell)
		sc.home.unguided = false
		for range 3 * fleet.StallAfter / time.Second {
			sc.writeAcrossSpan(20, 10)
			sc.wait(800 * ms)
		}
	})
}
