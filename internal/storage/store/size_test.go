package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

func tableKey(i int) []byte {
	return tree.DataKey(nil, tree.Rows, 1, 1, fmt.Appendf(nil, "key-%04d", i))
}

// addTable flushes a table of two keys that overlaps no other. One of its values is in a blob file.
func (r rig) addTable(i int) {
	r.must(r.db.Set(tableKey(2*i), []byte(noise(byte(i), 100)), pebble.NoSync))
	r.must(r.db.Set(tableKey(2*i+1), []byte(noise(byte(i), 70_000)), pebble.NoSync))
	r.must(r.db.Flush())
}

func TestEstimatesAgreeWithPebblesOwn(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	for i := range 8 {
		r.addTable(i)
	}
	r.must(r.db.Compact(t.Context(), tableKey(0), tableKey(16), false))
	start, end := tableKey(3), append(tableKey(12), 0)
	got, err := r.estimateDiskUsage(start, end)
	r.must(err)
	want, err := r.db.EstimateDiskUsage(start, end)
	r.must(err)
	if got != want || got < 4*70_000 {
		t.Errorf("the estimate is %d bytes, and Pebble's is %d", got, want)
	}
}

// The race detector is the main judge here. Pebble's own estimates write to the inner nodes of its tree of tables,
// which a level has only once it holds some dozens.
func TestEstimatesDoNotRaceWithPebblesOtherWork(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	const tables = 120
	for i := range tables {
		r.addTable(i)
		r.must(r.db.Compact(t.Context(), tableKey(2*i), tableKey(2*i+1), false))
		var others sync.WaitGroup
		others.Go(func() { r.db.Metrics() })
		size, err := r.estimateDiskUsage(tableKey(0), tableKey(2*tables))
		others.Wait()
		if err != nil || size < uint64(i+1)*70_000 {
			t.Fatalf("%d tables count for %d bytes: %v", i+1, size, err)
		}
	}
}
