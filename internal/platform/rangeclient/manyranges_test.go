package rangeclient

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// divide returns the routes within some bounds of a table that has a power of two of equal ranges.
func divide(like wire.Route, ranges uint64, within keyspace.Bounds) (routes []wire.Route) {
	size := keyspace.Position(1 << 63 / ranges * 2)
	for i := range keyspace.Position(ranges) {
		like.Range = uint64(i)
		like.Bounds = keyspace.Bounds{Table: within.Table, First: i * size, Last: (i+1)*size - 1}
		if like.Bounds.Overlaps(within) {
			routes = append(routes, like)
		}
	}
	return routes
}

func TestAStatusReportReadsEveryPageOfRoutes(t *testing.T) {
	story(t, 0, func(t *testing.T, f *farCell) {
		const ranges = 1 << 14 // More than a page.
		f.with(func() { f.ranges = ranges })
		found := make(chan int, 1)
		f.Ranges("far", 8, func(bounds []keyspace.Bounds) { found <- len(bounds) })
		if got := <-found; got != ranges {
			t.Errorf("the status report found %d of %d ranges", got, ranges)
		}
	})
}

func TestOneCommandFetchesOnlyTheRoutesNearIt(t *testing.T) {
	story(t, 0, func(t *testing.T, f *farCell) {
		f.with(func() { f.ranges = 1 << 14 })
		wantCode(t, f.Do(t.Context(), "far", kv.Internal(kv.Control, 8, 1<<63, []byte{0})), kv.OK)
		if known := len(f.cellConn("far").ranges(8)); known > wire.NearRoutes {
			t.Errorf("one command fetched %d routes", known)
		}
	})
}
