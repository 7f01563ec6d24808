package client

import (
	"math"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A new client asks for the routes of a whole table, and the answer is one frame of at most 8 MiB. With real names and
// addresses a route takes about 320 bytes, so a table of over 26,000 ranges in one cell, or 26 TiB, cannot be used at all.
func TestANewClientCanUseATableOfManyRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits out a timeout of 5 s")
	}
	bug := knownbug.Bug{ID: "records-K17", Symptom: `malformed frame: \d+ bytes, and the limit is`, ByChance: true}
	if knownbug.Expect(t, bug) {
		return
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
	f := newFakeCell(t)
	f.setRoutes(routes...)
	if _, err := f.table(Config{Timeout: 5 * time.Second}).Put(t.Context(), "k", []byte("v")); err != nil {
		t.Errorf("with %d ranges, a new client cannot write: %v", ranges, err)
	}
}
