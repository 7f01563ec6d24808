package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// openWithFilterFile returns a store with one replica of so many orders, whose filter is on the disk.
func openWithFilterFile(t *testing.T, fs vfs.FS, orders int) (rig, *State) {
	o := options(fs)
	o.AlwaysFilterFiles = true
	r := openWith(t, o)
	t.Cleanup(r.close)
	state := stateOf(1, keyspace.Whole(1))
	r.follow(t, &state, 0, orders)
	return r, &state
}

func (r rig) filterFileNames() []string {
	names, err := r.options.FS.List(r.staging)
	r.must(err)
	return names
}

func (r rig) expectOrders(table keyspace.TableID, orders int) {
	r.t.Helper()
	if found, _ := r.lookUp(table, 0, orders); found != 2*orders {
		r.t.Errorf("table %d: %d of %d rows and records were found", table, found, 2*orders)
	}
}

func (r rig) expectCheapNewKeys(table keyspace.TableID) {
	r.t.Helper()
	if found, wasted := r.lookUp(table, 1<<30, 1000); found > 0 || wasted > 200 {
		r.t.Errorf("table %d: of 2,000 lookups for new keys, %d found something and %d searched Pebble", table, found, wasted)
	}
}

func TestAFilterFileOfManySegmentsHidesNoKey(t *testing.T) {
	const orders = keysPerSegment + 1000
	r, state := openWithFilterFile(t, vfs.NewMem(), orders)
	if f := r.holdings.at(1, 0).file; f == nil || len(f.segments) != 4 {
		t.Fatalf("the replica should have a file with two segments for rows, and two for records: %v", f)
	}
	r.addOrders(state, orders, 1000)
	r.expectOrders(1, orders+1000)
	r.expectCheapNewKeys(1)
}

// The event loop must not wait for the disk, so a prefetch reads the file.
func TestAPrefetchAsksTheFilterFile(t *testing.T) {
	var reads atomic.Int64
	r, _ := openWithFilterFile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "filter-") {
			reads.Add(1)
		}
		return nil
	})), 2000)
	key := Key{Table: 1, Key: orderKey(5000)}
	misses := r.Misses(slices.Values([]Key{key}))
	if len(misses) != 1 || reads.Load() != 0 {
		t.Fatalf("there are %d misses after %d reads", len(misses), reads.Load())
	}
	r.must(r.Fetch(misses))
	fetched := reads.Load()
	if _, found, err := r.Row(key.Table, key.Position, key.Key); found || err != nil || fetched != 1 || reads.Load() != 1 {
		t.Errorf("found: %v, %v, after %d reads by the prefetch and %d in all", found, err, fetched, reads.Load())
	}
}

func TestADamagedFilterFileHidesNoKeyAndIsReplaced(t *testing.T) {
	const orders = 2000
	fs := vfs.NewMem()
	r, _ := openWithFilterFile(t, fs, orders)
	damaged := r.holdings.at(1, 0).file
	file, err := fs.OpenReadWrite(damaged.name, stagingCategory)
	r.must(err)
	info, err := file.Stat()
	r.must(err)
	_, err = file.WriteAt(make([]byte, info.Size()), 0)
	r.must(err)
	r.must(file.Close())

	r.expectOrders(1, orders)
	r.lookUp(1, orders, fewLookups)
	r.must(r.Tend(t.Context()))
	r.must(r.Tend(t.Context()))
	r.expectCheapNewKeys(1)
	if names := r.filterFileNames(); len(names) != 1 || names[0] == fs.PathBase(damaged.name) {
		t.Errorf("the files are %v", names)
	}
}

func TestAFilterFileThatCannotBeWrittenIsGivenUp(t *testing.T) {
	const orders = 2000
	r, _ := openWithFilterFile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "filter-") {
			return syscall.ENOSPC
		}
		return nil
	})), orders)
	r.must(r.Tend(t.Context()))
	r.expectOrders(1, orders)
	r.expectCheapNewKeys(1) // There is memory enough here.
	if names := r.filterFileNames(); len(names) > 0 {
		t.Errorf("the files are %v", names)
	}
}

// The first replica takes all the memory while it is alone. The second then grows to many times what the memory could filter.
func TestARunningStoreMovesItsFiltersToTheDiskAsItGrows(t *testing.T) {
	const rounds, each = 12, 2000
	r := open(t, vfs.NewMem())
	defer r.close()
	r.filterRoom = 1000
	first, second := stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2))
	r.follow(t, &first, 0, each)
	for round := range rounds {
		r.follow(t, &second, round*each, each)
		r.lookUp(1, 0, 1) // Both replicas lead.
		r.lookUp(2, 1<<30, fewLookups)
	}
	r.must(r.Tend(t.Context()))
	r.expectOrders(1, each)
	r.expectOrders(2, rounds*each)
	r.expectCheapNewKeys(1)
	r.expectCheapNewKeys(2)
	if words := len(r.holdings.at(1, 0).filter) + len(r.holdings.at(2, 0).filter); words > r.filterRoom {
		t.Errorf("the filters have %d words, and there is room for %d", words, r.filterRoom)
	}
}

// The disk has far more space than compactions must leave, but the node is about to refuse its clients' writes.
func TestAFilterFileLeavesTheSpaceThatClientsNeed(t *testing.T) {
	const orders, minimum = 2000, 64 << 20
	disk := &smallDisk{FS: vfs.NewMem()}
	disk.capacity.Store(minimum)
	o := options(disk)
	o.AlwaysFilterFiles = true
	o.CompactionFloor = minimum / 8
	o.FilterFileFloor = minimum * 5 / 4
	o.Sleep = time.Sleep
	r := openWith(t, o)
	defer r.close()
	r.follow(t, new(stateOf(1, keyspace.Whole(1))), 0, orders)
	if names := r.filterFileNames(); len(names) > 0 {
		t.Errorf("a disk that is low was given the files %v", names)
	}
	r.expectOrders(1, orders)

	disk.capacity.Store(2 * minimum)
	for range pauseAfterFailedFile + 1 {
		r.must(r.Tend(t.Context()))
	}
	if names := r.filterFileNames(); len(names) != 1 {
		t.Errorf("there is space again, and the files are %v", names)
	}
	r.expectOrders(1, orders)
}

// The two sides of a split share a file, so to replace it for one of them takes one more.
func TestSplitsDoNotTakeFilterFilesPastTheirLimit(t *testing.T) {
	const orders, limit = 2000, 2
	r, left := openWithFilterFile(t, vfs.NewMem(), orders)
	r.maxFilterFiles = limit
	for id := cell.RangeID(2); id < 10; id++ {
		right := *left
		left.Range, right.Range = left.Range.SplitBy(cell.Split{At: left.Range.Bounds.Middle() + 1, Right: id})
		r.must(r.Apply([]Update{{State: *left, Right: &right, Reshaped: true}}))
		r.must(r.BuildFilter(t.Context(), 1, right.Range.Bounds.First))
		r.must(r.BuildFilter(t.Context(), 1, 0))
	}
	r.must(r.Tend(t.Context()))
	if names := r.filterFileNames(); len(names) > limit {
		t.Errorf("the limit is %d, and the files are %v", limit, names)
	}
	r.expectOrders(1, orders)
}
