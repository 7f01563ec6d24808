package engine

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A scheduler shares its process with a store, and its successor reads the same jobs. So it must either refuse a job, or
// be able to hold it. A node keeps within 2 GiB by default.
func TestAcceptedJobsFitInTheSchedulersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds, and much memory")
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	r, before, accepted := newRig(1, largeNode), heap(), 0
	for i := range 30 {
		if _, err := r.shard.Submit(specOf(fmt.Sprint("sweep-", i), cell.PoolBatch, job.MaxCount)); err == nil {
			accepted++
		}
	}
	if used := (heap() - before) >> 20; used > 512 {
		t.Errorf("%d accepted jobs, none of which has started, take %d MiB", accepted, used)
	}
	runtime.KeepAlive(r)
}
