package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestAStoreSaysThatItIsWarmingUpAndStopsInTimeOnASlowDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const replicas, orders = 6, 2000
		fs := vfs.NewMem()
		r := open(t, fs)
		defer r.close()
		for table := range keyspace.TableID(replicas) {
			r.addOrders(r.created(table+1), 0, orders)
			r.must(r.Compact(t.Context(), keyspace.Whole(table+1)))
		}
		r.must(r.Flush())
		var slow, reported atomic.Bool
		r.replaceFilters(1<<20, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && slow.Load() {
				reported.Store(r.WarmingUp())
				time.Sleep(2 * time.Second)
			}
			return nil
		})))
		time.Sleep(time.Minute) // Pebble's background work ends first.
		slow.Store(true)
		began := time.Now()
		r.must(r.Tend(t.Context()))
		slow.Store(false)
		if took := time.Since(began); !reported.Load() || r.WarmingUp() || took < maxWarmUp || took > maxWarmUp+2*time.Second {
			t.Errorf("the store reported warming up: %v, and after %v still does: %v", reported.Load(), took, r.WarmingUp())
		}
		for table := range keyspace.TableID(replicas) {
			r.expectOrders(table+1, orders)
			r.expectCheapNewKeys(table + 1)
		}
	})
}
