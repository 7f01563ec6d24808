package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, one cell is up and cannot take a new copy, for as long as the story lasts. Another could.

// The cell reports by way of its neighbors, and such reports say nothing of streams.
func TestStoryASpanFindsAStandbyThoughACellCannotReachTheDirectory(t *testing.T) {
	settings := plainFleet()
	settings.cells = 4
	settings.tables = append(settings.tables, adminapi.TableSpec{Name: "orders", Replicas: 3})
	tellOfFleet(t, settings, func(sc *scene) {
		lost, aloof, newHome := sc.site("east-1"), sc.site("west-1"), sc.site("north-1")
		sc.part(aloof, sc.directory)
		lost.destroy()
		sc.wait(4 * time.Second)
		_, err := sc.operator.awaitFailover(adminapi.FailoverRequest{Cell: lost.name, MaxLoss: anyLoss, Partial: true})
		sc.must(err == nil, "the failover failed: %v", err)
		exposed := func(s fleet.Span) bool {
			return s.Home.Cell == newHome.name && (s.Standby == nil || s.Standby.Cell == lost.name)
		}
		sc.until(time.Minute, func() bool { return !slices.ContainsFunc(sc.chronicle.Map.Spans, exposed) })
		if i := slices.IndexFunc(sc.chronicle.Map.Spans, exposed); i >= 0 {
			s := sc.chronicle.Map.Spans[i]
			sc.must(false, "a minute after the failover, a span of %s has no live standby, though east-2 is well; it is being backfilled in %v", newHome.name, s.Incoming)
		}
	})
}

// The cell has a rack down, so it can start no range.
func TestStoryADrainGoesAroundACellThatCannotPlaceACopy(t *testing.T) {
	settings := plainFleet()
	settings.tables = append(settings.tables, bareTable)
	tellOfFleet(t, settings, func(sc *scene) {
		drained, weak := sc.site("east-1"), sc.site("west-1")
		weak.besides(weak.cellLeader())[0].cutPower()
		sc.wait(5 * time.Second)
		sc.drain(drained)
		left := func(s fleet.Span) bool { return s.Home.Cell == drained.name }
		sc.until(90*time.Second, func() bool { return !slices.ContainsFunc(sc.chronicle.Map.Spans, left) })
		if i := slices.IndexFunc(sc.chronicle.Map.Spans, left); i >= 0 {
			s := sc.chronicle.Map.Spans[i]
			sc.must(false, "after 90 s a span of table %s is still in %s, though north-1 is well; its record has been written %d times", s.Table, drained.name, s.Revision.Count())
		}
	})
}
