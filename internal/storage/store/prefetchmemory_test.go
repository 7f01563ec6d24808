package store

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A prefetchScale weighs the live heap at the moment when a prefetch has read its rows.
type prefetchScale struct {
	sync.Mutex
	heap int64
}

func (s *prefetchScale) Yield(p Point) {
	if p == PrefetchRead {
		s.heap = weighLiveHeap()
	}
}

func weighLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// docs/limits.md says that the rows which are read ahead for requests take at most 16 MiB. They are read before any
// limit on requests applies, and one hand-off from a connection may name 65,536 keys.
func TestRowsThatAreReadAheadStayWithinTheirLimit(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "load-3", Symptom: `reading ahead for two requests held \d+ MiB`}) {
		return
	}
	scale := new(prefetchScale)
	o := options(vfs.NewMem())
	o.Interleaver = scale
	r := openWith(t, o)
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	value := make([]byte, kv.MaxValueSize)
	rand.NewChaCha8([32]byte{}).Read(value)
	r.apply(&state, eval.Effects{Changes: []eval.Change{{Key: []byte("large"), Row: eval.Row{Value: value}}}})
	r.must(r.Flush())

	keys := slices.Repeat([]Key{{Table: 1, Key: []byte("large")}}, 2*kv.MaxOps) // Two transactions.
	misses := r.Misses(slices.Values(keys))
	before := weighLiveHeap()
	r.must(r.Fetch(misses))
	if grown := scale.heap - before; grown > 2*maxFetched {
		t.Errorf("reading ahead for two requests held %d MiB, and the limit is %d MiB", grown>>20, maxFetched>>20)
	}
	if row, found, err := r.Row(1, 0, []byte("large")); err != nil || !found || !slices.Equal(row.Value, value) {
		t.Errorf("afterwards the row was not as it was written: found %v, error %v", found, err)
	}
}
