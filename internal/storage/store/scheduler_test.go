package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The race detector is the judge. Each table's small value shares a blob file with a large one that compresses to almost
// nothing, so its estimated size is zero once the large one is deleted.
func TestMetricsDoNotRaceWithTheMoveOfATable(t *testing.T) {
	const tables = 20
	fs := vfs.NewMem()
	o := pebbleOptions(options(fs))
	o.DisableAutomaticCompactions, o.LBaseMaxBytes = true, 1 // So compactions end above the last level.
	db, err := pebble.Open("store", o)
	r := rig{t: t}
	r.must(err)
	r.must(db.Set(tableKey(2*tables), []byte(noise(1, 70_000)), pebble.NoSync))
	r.must(db.Compact(t.Context(), tableKey(2*tables), tableKey(2*tables+1), false))
	for i := range tables {
		r.must(db.Set(tableKey(2*i), make([]byte, 128), pebble.NoSync))
		r.must(db.Set(tableKey(2*i+1), make([]byte, 1<<20), pebble.NoSync))
		r.must(db.Flush())
		r.must(db.Delete(tableKey(2*i+1), pebble.NoSync))
		r.must(db.Flush())
		r.must(db.Compact(t.Context(), tableKey(2*i), tableKey(2*i+1), false))
	}
	r.must(db.Close())

	r = open(t, fs)
	defer r.close()
	var done atomic.Bool
	var readers sync.WaitGroup
	for _, read := range []func(){func() { r.Debt() }, func() { r.estimateDiskUsage(tableKey(0), tableKey(2*tables)) }} {
		readers.Go(func() {
			for !done.Load() {
				read()
			}
		})
	}
	defer readers.Wait()
	defer done.Store(true)
	for i := range 3 * tables {
		r.must(r.db.Compact(t.Context(), tableKey(2*(i%tables)), tableKey(2*(i%tables)+1), false))
	}
	if r.metrics().Compact.MoveCount == 0 {
		t.Error("no table was moved")
	}
}
