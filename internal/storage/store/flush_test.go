package store

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// awaitMetrics waits for a condition, because Pebble's own goroutines may hold a file or a memtable for a moment.
func (r rig) awaitMetrics(failure string, holds func(*pebble.Metrics) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(r.metrics()); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Errorf("%s", failure)
			return
		}
	}
}

func noReplacedFiles(m *pebble.Metrics) bool { return m.Table.ZombieCount == 0 }

func TestAFlushThatMeetsAnotherAllocatesNoThirdMemtable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	o := options(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-released
		}
		return nil
	})))
	o.MemTableSize = 256 << 10 // Pebble begins at this size, so every memtable can be reused.
	o.Sleep = func(d time.Duration) {
		release()
		time.Sleep(d)
	}
	r := openWith(t, o)
	defer r.close()

	// Pebble begins a flush, and cannot finish it until the store sleeps. The lookup leaves an iterator over its memtable.
	state := stateOf(1, keyspace.Whole(1))
	r.apply(&state, filling("a", edges...))
	_, err := r.db.AsyncFlush()
	r.must(err)
	r.apply(&state, filling("b", edges...))
	r.expect(1, "bxb", "bxb", "bxb", "bxb", "bxb", "bxb")

	// This timer only ends the test if the store does not sleep.
	defer time.AfterFunc(10*time.Second, release).Stop()
	r.must(r.Flush())

	// Pebble counts the memtable that it keeps for reuse as a zombie. A third would be held by the lookup's iterator.
	r.awaitMetrics("Pebble has more than two memtables", func(m *pebble.Metrics) bool {
		return m.MemTable.Count+m.MemTable.ZombieCount == 2
	})
	afterPowerLoss := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer afterPowerLoss.close()
	afterPowerLoss.expect(1, "bxb", "bxb", "bxb", "bxb", "bxb", "bxb")
}

// atPoint is an Interleaver that calls a function at one Point.
type atPoint struct {
	sync.Mutex
	point Point
	call  func()
}

func (a *atPoint) Yield(p Point) {
	if p == a.point {
		a.call()
	}
}

func TestAPrefetchLeavesItsIteratorForMaintenanceToClose(t *testing.T) {
	interleaver := &atPoint{point: PrefetchRead}
	o := options(vfs.NewMem())
	o.Interleaver = interleaver
	r := openWith(t, o)
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	r.apply(&state, filling(strings.Repeat("a", 100), edges...)) // These rows are too large for the cache.
	r.must(r.Flush())

	// The prefetch's iterator becomes the last user of the files that a compaction replaces.
	interleaver.call = func() {
		r.apply(&state, filling("b", edges...))
		r.must(r.Flush())
		r.must(r.Compact(t.Context(), state.Range.Bounds))
	}
	r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Key: []byte("\xff")}}))))
	if r.metrics().Table.ZombieCount == 0 {
		t.Error("the prefetch released the replaced files, so its connection waited for that")
	}
	r.must(r.Tend(t.Context()))
	r.awaitMetrics("replaced files are still in use after maintenance", noReplacedFiles)
}
