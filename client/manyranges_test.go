package client

import (
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// An answer is one frame of at most 8 MiB, which holds the routes of about 26,000 ranges. The key is on the last page.
func TestANewClientCanUseATableOfManyRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("this test learns 50,000 routes")
	}
	const ranges = 50_000
	var routes []wire.Route
	for i, step := uint64(0), uint64(math.MaxUint64)/ranges; i < ranges; i++ {
		last := (i+1)*step - 1
		if i == ranges-1 {
			last = math.MaxUint64
		}
		routes = append(routes, testRoute(i+2, 1, keyspace.Position(i*step), keyspace.Position(last), "abc", "a", 1))
	}
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.setRoutes(routes...)
		if _, err := f.table(Config{Timeout: 5 * time.Second}).Put(t.Context(), keyIn(end-half/8, end), []byte("v")); err != nil {
			t.Errorf("with %d ranges, a new client cannot write: %v", ranges, err)
		}
	})
}
