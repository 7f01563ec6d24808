package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A range with a standby takes one write and one scan each second, on a node with the default memtable. Each turn of the
// loop is one second: the node calls Tend that often. What a scan costs must not depend on how long this has gone on.
func TestAQuietRangeWithAStandbyCostsNoMoreAsTheHoursPass(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds")
	}
	const (
		hours     = 12
		mostBytes = 64 << 20 // That one scan may allocate.
	)
	o := options(vfs.NewMem())
	o.MemTableSize = 128 << 20
	r := openWith(t, o)
	defer r.close()
	bounds := keyspace.Whole(1)
	state := stateOf(2, bounds)
	r.apply(&state, eval.Effects{})

	allocated := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.TotalAlloc
	}
	for second := 1; second <= hours*3600; second++ {
		now := kv.Timestamp(1_800_000_000_000_000).Add(time.Duration(second) * time.Second)
		e := eval.Effects{Ship: true, Trim: true} // The standby has confirmed the last write.
		e.Meta.Clock, e.Meta.Time = now, now
		e.Meta.Span.Role = eval.Role{Mode: eval.Home, Epoch: 1}
		e.Meta.Span.Backlog = eval.Backlog{Start: 1, Floor: now.Add(-time.Second), Last: now}
		e.Changes = []eval.Change{{Position: 7, Key: []byte("{cart}item"), Row: eval.Row{Value: fmt.Append(nil, second), Version: now}}}
		e.Retries = []eval.Retry{{Position: 7, ID: kv.RequestID{Born: now, Session: 1, Seq: uint64(second)}, Record: make([]byte, 24)}}
		r.must(r.Apply([]Update{quick(&state, e)}))
		if second%600 != 0 {
			// Tend does just this after a scan. Leaving the scan itself out keeps the test short.
			r.must(r.Settle(bounds))
			r.must(r.Tend(t.Context()))
			continue
		}
		before, began := allocated(), time.Now()
		for _, err := range r.Within(bounds, nil) {
			r.must(err)
		}
		took, used := time.Since(began).Round(time.Millisecond), allocated()-before
		r.must(r.Tend(t.Context()))
		if used > mostBytes {
			t.Fatalf("after %v, a scan of one key takes %v and allocates %d MiB", time.Duration(second)*time.Second, took, used>>20)
		}
	}
}

// Deletions that do not overlap are cheap one by one, but the first read after each still goes through them all.
func TestAQuietStoreFlushesAMemtableThatHasGatheredManyRangeDeletions(t *testing.T) {
	const deletions = 5000
	o := options(vfs.NewMem())
	o.MemTableSize = 128 << 20
	r := openWith(t, o)
	defer r.close()
	bounds := keyspace.Whole(1)
	state := stateOf(2, bounds)
	r.apply(&state, eval.Effects{})
	r.must(r.Tend(t.Context()))
	for clock := range kv.Timestamp(deletions) {
		e := eval.Effects{Trim: true}
		e.Meta.Span.Role = eval.Role{Mode: eval.Home, Epoch: 1}
		e.Meta.Span.Backlog = eval.Backlog{Start: 1, Floor: clock + 1, Last: clock + 1}
		r.must(r.Apply([]Update{quick(&state, e)}))
		r.must(r.Settle(bounds))
	}

	before := r.metrics().Flush.Count
	for began := time.Now(); r.metrics().Flush.Count == before; time.Sleep(time.Millisecond) {
		r.must(r.Tend(t.Context()))
		if time.Since(began) > 30*time.Second {
			t.Fatalf("the memtable still has %d range deletions", deletions)
		}
	}
}
