package store

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
			r.addOrders(&quiet, orders, c.quietOrders)
			r.follow(t, &busy, orders, 100)
			if r.holdings.at(1, 0).filter != nil || r.holdings.at(2, 0).filter == nil {
				t.Error("the busy replica should have a filter, and the quiet one none")
			}
		})
	}
}
