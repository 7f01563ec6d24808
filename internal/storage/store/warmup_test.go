package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A filterWatcher calls a function whenever the store begins to fill a Bloom filter.
type filterWatcher struct {
	sync.Mutex
	begun func()
}

func (w *filterWatcher) Yield(p Point) {
	if p == FilterBegun {
		w.begun()
	}
}

func TestAReopenedStoreBuildsItsFiltersBeforeItIsAskedForKeys(t *testing.T) {
	const orders = 5000
	for name, large := range map[string]bool{"a large replica": true, "a small replica": false} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			r := open(t, fs)
			state := stateOf(1, keyspace.Whole(1))
			r.addOrders(&state, 0, orders)
			if large {
				r.addIncompressibleRows(&state, 2*minWarmUpSize)
			}
			r.must(r.db.Flush())
			r.close()

			reported := false
			o := options(fs)
			o.Interleaver = &filterWatcher{begun: func() { reported = r.WarmingUp() }}
			r = openWith(t, o)
			defer r.close()
			r.addOrders(&state, orders, 1)
			r.must(r.Tend(t.Context()))
			if reported != large || r.WarmingUp() {
				t.Errorf("the store reported warming up: %v, and still does: %v", reported, r.WarmingUp())
			}
			if found, _ := r.lookUp(1, 0, orders+1); found != 2*(orders+1) {
				t.Errorf("%d of %d rows and records were found", found, 2*(orders+1))
			}
			if _, wasted := r.lookUp(1, 2*orders, 1000); large && wasted > 100 {
				t.Errorf("of 2,000 lookups for new keys, %d searched Pebble", wasted)
			}
		})
	}
}

func (r rig) addIncompressibleRows(state *State, bytes int) {
	const rowSize = 64 << 10
	var e eval.Effects
	random := rand.NewChaCha8([32]byte{})
	for n := range bytes / rowSize {
		value := make([]byte, rowSize)
		random.Read(value)
		e.Changes = append(e.Changes, eval.Change{Key: orderKey(-1 - n), Row: eval.Row{Value: value}})
	}
	r.apply(state, e)
}

// One follower cannot take the memory of another's filter, so a filter that is built for a quiet replica stays.
func TestWarmingUpGivesTheMemoryForFiltersToTheBusiestReplicas(t *testing.T) {
	const orders = 5000
	for name, c := range map[string]struct{ quietOrders, room int }{
		"there is room for one filter":         {quietOrders: 1, room: 700},
		"the quiet replica has written no key": {quietOrders: 0, room: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			r := open(t, fs)
			quiet, busy := stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2))
			for _, state := range []*State{&quiet, &busy} {
				r.addOrders(state, 0, orders)
				r.addIncompressibleRows(state, 2*minWarmUpSize)
			}
			r.must(r.db.Flush())
			r.close()

			r = open(t, fs)
			defer r.close()
			r.filterRoom = c.room
			r.maxFilterFiles = 0 // With files, both replicas would get a filter.
			r.addOrders(&quiet, orders, c.quietOrders)
			r.follow(t, &busy, orders, 100)
			if r.holdings.at(1, 0).filter != nil || r.holdings.at(2, 0).filter == nil {
				t.Error("the busy replica should have a filter, and the quiet one none")
			}
		})
	}
}

// A node whose disk is too slow to read all its keys in the time for warming up must still get some filters.
func TestWarmingUpThatRunsOutOfTimeHasBuiltTheBusiestReplicasFilter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const replicas, orders = 6, 2000
		fs := vfs.NewMem()
		r := open(t, fs)
		var states [replicas]State
		for i := range states {
			states[i] = stateOf(cell.RangeID(i+1), keyspace.Whole(keyspace.TableID(i+1)))
			r.addOrders(&states[i], 0, orders)
			r.addIncompressibleRows(&states[i], minWarmUpSize*5/4)
		}
		r.must(r.db.Flush())
		r.close()

		var slow atomic.Bool
		r = open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slow.Load() {
				time.Sleep(3 * time.Second)
			}
			return nil
		})))
		defer r.close()
		for i := range states {
			r.addOrders(&states[i], orders, replicas-i)
		}
		time.Sleep(time.Minute) // Pebble's background work ends first.
		slow.Store(true)
		began := time.Now()
		r.must(r.Tend(t.Context()))
		slow.Store(false)
		if r.holdings.at(replicas, 0).filter != nil {
			t.Fatalf("the disk was quick enough for every filter, which took %v", time.Since(began))
		}
		if r.holdings.at(1, 0).filter == nil {
			t.Errorf("after %v of warming up, the busiest replica has no filter", time.Since(began))
		}
	})
}
