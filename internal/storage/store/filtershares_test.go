package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Any replica may have to lead at any moment, and a leader with no Bloom filter searches Pebble for every new key and
// request ID. So when the keys outgrow the memory for filters, every filter must get a little worse. None may be missing.
func TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds")
	}
	expectFiltersAfterARestart(t, 20000, keysPerWord*3/2)
}

// With keys enough, filters in memory would be too dense to be of use. They must then go to the disk.
func TestNewKeysStayCheapWhenKeysFarOutgrowTheMemoryForFilters(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds")
	}
	expectFiltersAfterARestart(t, 2000, 2*mostKeysPerWord)
}

// expectFiltersAfterARestart gives six replicas so many orders each, and memory for one word of filter to so many keys.
func expectFiltersAfterARestart(t *testing.T, orders, keysToAWord int) {
	const replicas = 6
	room := replicas * 2 * orders / keysToAWord // Each order has a row and a request ID.
	fs := vfs.NewMem()
	r := open(t, fs)
	r.filterRoom = room
	var states [replicas]State
	for i := range states {
		states[i] = stateOf(cell.RangeID(i+1), keyspace.Whole(keyspace.TableID(i+1)))
		r.addOrders(&states[i], 0, orders)
		r.addIncompressibleRows(&states[i], 2*minWarmUpSize)
	}
	r.must(r.db.Flush())
	r.close()

	r = open(t, fs)
	defer r.close()
	r.filterRoom = room
	for i := range states {
		r.addOrders(&states[i], orders, 10)
	}
	r.must(r.Tend(t.Context()))
	words := 0
	for i := range states {
		table := keyspace.TableID(i + 1)
		words += len(r.holdings.at(table, 0).filter)
		if found, _ := r.lookUp(table, 0, orders); found != 2*orders {
			t.Errorf("replica %d: %d of %d rows and records were found", i+1, found, 2*orders)
		}
		if _, wasted := r.lookUp(table, 2*orders, 1000); wasted > 200 {
			t.Errorf("replica %d has warmed up, but of 2,000 lookups for new keys, %d searched Pebble", i+1, wasted)
		}
	}
	if words > room {
		t.Errorf("the filters have %d words, and there is room for %d", words, room)
	}
}

// The estimate of this replica's size is below minWarmUpSize. So can that of a much larger one be.
func TestAReplicaWithManyKeysWarmsUpThoughItLooksSmall(t *testing.T) {
	const orders = 20000
	fs := vfs.NewMem()
	r := open(t, fs)
	state := stateOf(1, keyspace.Whole(1))
	r.addOrders(&state, 0, orders)
	r.must(r.db.Flush())
	r.close()

	r = open(t, fs)
	defer r.close()
	if size, err := r.Size(keyspace.Whole(1)); err != nil || size >= minWarmUpSize {
		t.Fatalf("the replica does not look small: %d bytes, %v", size, err)
	}
	r.addOrders(&state, orders, 10)
	r.must(r.Tend(t.Context()))
	if _, wasted := r.lookUp(1, 2*orders, 1000); wasted > 100 {
		t.Errorf("the replica has warmed up, but of 2,000 lookups for new keys, %d searched Pebble", wasted)
	}
}
