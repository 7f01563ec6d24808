package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

func orderKey(n int) []byte { return fmt.Appendf(nil, "order-%d", n) }

func orderID(n int) kv.RequestID { return kv.ParseRequestID(string(orderKey(n))) }

// follow adds some new orders and reads nothing. It then calls Tend.
func (r rig) follow(t *testing.T, state *State, first, count int) {
	r.addOrders(state, first, count)
	r.must(r.Tend(t.Context()))
}

// addOrders applies and flushes some new orders, each with an undated request ID.
func (r rig) addOrders(state *State, first, count int) {
	var e eval.Effects
	for n := first; n < first+count; n++ {
		e.Changes = append(e.Changes, eval.Change{Key: orderKey(n), Row: eval.Row{Value: []byte("v")}})
		e.Retries = append(e.Retries, eval.Retry{ID: orderID(n), Record: []byte("r")})
	}
	r.apply(state, e)
}

// lookUp looks for some orders and their request IDs. It returns how many lookups found something, and how many
// searched Pebble in vain.
func (r rig) lookUp(table keyspace.TableID, first, count int) (found, wasted int) {
	before := r.vainSearches.Load()
	for n := first; n < first+count; n++ {
		_, hasRow, err := r.Row(table, 0, orderKey(n))
		r.must(err)
		_, hasRecord, err := r.Retry(table, 0, orderID(n))
		r.must(err)
		for _, has := range []bool{hasRow, hasRecord} {
			if has {
				found++
			}
		}
	}
	return found, int(r.vainSearches.Load() - before)
}

func TestAFollowerKeepsAFilterForWhenItLeads(t *testing.T) {
	const rounds, each = 30, 2000 // The first filter fills several times over.
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	for round := range rounds {
		r.follow(t, &state, round*each, each)
	}
	if found, _ := r.lookUp(1, 0, rounds*each); found != 2*rounds*each {
		t.Errorf("%d of %d rows and records were found", found, 2*rounds*each)
	}
	if found, wasted := r.lookUp(1, rounds*each, 1000); found > 0 || wasted > 200 {
		t.Errorf("of 2,000 lookups for new keys, %d found something and %d searched Pebble", found, wasted)
	}
}

// replaceFilters gives a store whose memtable is empty filters with so much memory, which read through fs.
func (r rig) replaceFilters(memory int64, fs vfs.FS) {
	r.replaceFiltersReporting(memory, fs, func(error) {})
}

func (r rig) replaceFiltersReporting(memory int64, fs vfs.FS, failed func(error)) {
	o := options(fs)
	o.CacheSize, o.Failed = 5*memory, failed
	var err error
	r.filters, err = openFilters(r.db, o)
	r.must(err)
}

func (r rig) expectOrders(table keyspace.TableID, orders int) {
	r.t.Helper()
	if found, _ := r.lookUp(table, 0, orders); found != 2*orders {
		r.t.Errorf("table %d: %d of %d rows and records were found", table, found, 2*orders)
	}
}

func (r rig) expectCheapNewKeys(table keyspace.TableID) {
	r.t.Helper()
	if found, wasted := r.lookUp(table, 1<<30, 1000); found > 0 || wasted > 100 {
		r.t.Errorf("table %d: of 2,000 lookups for new keys, %d found something and %d searched Pebble", table, found, wasted)
	}
}

func TestAFilterHasRoomForARangeThatGrowsQuickly(t *testing.T) {
	const rounds, each = 8, 5000
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	for round := range rounds {
		r.addOrders(&state, round*each, each)
	}
	r.expectCheapNewKeys(1)
}

// Any replica may have to lead at any moment, even in the first second after a restart, and however little memory there is.
func TestNewKeysAreCheapFromTheMomentOfARestart(t *testing.T) {
	expectFiltersAfterARestart(t, 2000, 0, 2, 8, 32)
}

func TestEveryReplicaKeepsAFilterWhenKeysOutgrowTheirMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("this test takes seconds")
	}
	expectFiltersAfterARestart(t, 20000, 8)
}

// expectFiltersAfterARestart gives six replicas so many orders each, and restarts them with each amount of memory.
func expectFiltersAfterARestart(t *testing.T, orders int, bitsPerKey ...int64) {
	const replicas = 6
	keys := int64(replicas * 2 * orders) // Each order has a row and a request ID.
	fs := vfs.NewMem()
	r := open(t, fs)
	var states [replicas]State
	for i := range states {
		states[i] = *r.created(keyspace.TableID(i + 1))
		r.addOrders(&states[i], 0, orders)
		r.must(r.Flush())
	}
	r.close()
	for _, bits := range bitsPerKey {
		memory := keys * bits / 8
		r = open(t, fs)
		var reads atomic.Int64
		r.replaceFilters(memory, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			reads.Add(1)
			return nil
		})))
		for _, state := range states {
			r.addOrders(&state, orders, 10)
			r.expectCheapNewKeys(state.Range.Bounds.Table)
		}
		r.must(r.Tend(t.Context()))
		reads.Store(0)
		for _, state := range states {
			r.expectOrders(state.Range.Bounds.Table, orders+10)
			r.expectCheapNewKeys(state.Range.Bounds.Table)
		}
		if used := r.filters.Memory(); used > memory || r.WarmingUp() {
			t.Errorf("the filters take %d bytes of %d, or are still being read", used, memory)
		}
		if memory == 4*keys && reads.Load() > 0 {
			t.Errorf("with four bytes for each key, filters were read from the disk %d times", reads.Load())
		}
		r.close()
	}
}

func TestASnapshotBringsItsFilters(t *testing.T) {
	from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer from.close()
	defer to.close()
	state := from.created(1)
	from.addOrders(state, 0, 1000)
	to.must(to.stage(from, 1, 1<<20).Install(state.Range.Bounds))
	to.addOrders(state, 1000, 1)
	to.expectOrders(1, 1001)
	to.expectCheapNewKeys(1)
}

func TestTheFiltersOfFolderFormat6AreUsed(t *testing.T) {
	fs := vfs.NewMem()
	o := pebbleOptions(options(fs))
	o.Levels[0].FilterPolicy, o.BlockPropertyCollectors = tablefilter.Format6Policy, nil
	db, err := pebble.Open("store", o)
	for n := 0; n < 1000 && err == nil; n++ {
		err = errors.Join(
			db.Set(tree.DataKey(nil, tree.Rows, 1, 0, orderKey(n)), eval.AppendRow(nil, eval.Row{}), pebble.NoSync),
			db.Set(tree.RetryKey(nil, 0, 1, 0, orderID(n)), []byte("r"), pebble.NoSync))
	}
	if err := errors.Join(err, db.Flush(), db.Close()); err != nil {
		t.Fatal(err)
	}
	r := open(t, fs)
	defer r.close()
	r.created(1)
	r.expectOrders(1, 1000)
	r.must(r.Tend(t.Context()))
	r.expectOrders(1, 1000)
	r.expectCheapNewKeys(1)
}

// A zeroingFS reads only zeros once it is on. A filter of zeros would lack every key.
type zeroingFS struct {
	vfs.FS
	on *bool
}

type zeroingFile struct{ vfs.File }

func (fs zeroingFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name)
	if err == nil && *fs.on {
		file = zeroingFile{file}
	}
	return file, err
}

func (zeroingFile) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}

func TestADamagedFilterHidesNoKey(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.addOrders(r.created(1), 0, 1000)
	r.must(r.Flush())
	damaged := false
	r.replaceFilters(0, zeroingFS{r.options.FS, &damaged})
	r.cache = newRowCache(0)
	r.expectCheapNewKeys(1)
	damaged = true
	r.expectOrders(1, 1000)
	damaged = false
	r.expectCheapNewKeys(1)
}

// Nothing else may ever read a filter, and every error of a disk must reach the node.
func TestAFilterThatCannotBeReadIsReported(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.addOrders(r.created(1), 0, 1000)
	r.must(r.Flush())
	var broken bool
	failing := errorfs.Wrap(r.options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	for want, fs := range map[error]vfs.FS{syscall.EIO: failing, ErrCorrupt: zeroingFS{r.options.FS, &broken}} {
		for _, located := range []bool{false, true} {
			var reported error
			r.replaceFiltersReporting(0, fs, func(err error) { reported = err })
			if broken = false; located {
				r.expectCheapNewKeys(1)
			}
			broken = true
			if r.lookUp(1, 1000, 1); !errors.Is(reported, want) {
				t.Errorf("the node was told %v, and not %v", reported, want)
			}
		}
	}
}

func TestASectionWithNoFilterLacksNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.apply(r.created(1), filling("a", 0))
	if r.filters.Lacks(tree.DataKey(nil, tree.Expiries, 1, 0, []byte("\xff")), true) {
		t.Error("the filters hide a key")
	}
}

func TestAPrefetchReadsTheFiltersThatAreOnTheDisk(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.addOrders(r.created(1), 0, 1000)
	r.must(r.Flush())
	damaged := false
	r.replaceFilters(0, zeroingFS{r.options.FS, &damaged})
	var keys []Key
	for n := 1000; n < 2000; n++ {
		keys = append(keys, Key{Table: 1, Key: orderKey(n)})
	}
	r.must(r.Fetch(r.Misses(slices.Values(keys))))
	damaged = true // So a read of a filter would now lead to a search.
	for _, k := range keys {
		if _, found, err := r.Row(1, 0, k.Key); found || err != nil {
			t.Fatalf("%s gave %v, %v", k.Key, found, err)
		}
	}
	if wasted := r.vainSearches.Load(); wasted > 50 {
		t.Errorf("of 1,000 new keys, %d were searched for", wasted)
	}
}

// A countingFS counts the bytes that are read.
type countingFS struct {
	vfs.FS
	read *atomic.Int64
}

type countingFile struct {
	vfs.File
	read *atomic.Int64
}

func (fs countingFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return countingFile{file, fs.read}, nil
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// The event loop must not wait for the disk.
func TestOnlyThePrefetchItselfReadsAFilter(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	r.addOrders(r.created(1), 0, 2000)
	r.must(r.Flush())
	fs := countingFS{r.options.FS, new(atomic.Int64)}
	r.replaceFilters(0, fs)
	for n := 5000; n < 5002; n++ { // For the first, the filter has yet to be found in its file.
		fs.read.Store(0)
		misses := r.Misses(slices.Values([]Key{{Table: 1, Key: orderKey(n)}}))
		if len(misses) != 1 || fs.read.Load() != 0 {
			t.Fatalf("there are %d misses after %d bytes were read", len(misses), fs.read.Load())
		}
		r.must(r.Fetch(misses))
	}
	const line = 64
	fetched := fs.read.Load()
	if _, found, err := r.Row(1, 0, orderKey(5001)); found || err != nil || fetched != line || fs.read.Load() != line {
		t.Errorf("found: %v, %v, after the prefetch read %d bytes, of %d in all", found, err, fetched, fs.read.Load())
	}
}

func TestASearchReadsNoWholeFilterThatTheBlockCacheCannotKeep(t *testing.T) {
	const orders, searches = 20000, 200 // Their filter has 80 KB.
	fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
	o := options(fs)
	o.CacheSize, o.MemTableSize = 1<<20, 8<<20
	r := openWith(t, o)
	defer r.close()
	r.cache = newRowCache(0)
	r.addOrders(r.created(1), 0, orders)
	r.must(errors.Join(r.Flush(), r.Tend(t.Context())))
	fs.read.Store(0)
	r.expectOrders(1, searches/2)
	if each := fs.read.Load() / searches; each > 20<<10 {
		t.Errorf("a search read %d bytes", each)
	}
}

func TestASearchReadsOnlyTheTableThatHasItsKey(t *testing.T) {
	const tables, each = 4, 500 // Too few for a compaction.
	r := open(t, vfs.NewMem())
	defer r.close()
	r.cache = newRowCache(0)
	state := r.created(1)
	for first := range tables {
		var e eval.Effects
		for n := first; n < tables*each; n += tables {
			e.Changes = append(e.Changes, eval.Change{Key: orderKey(n), Row: eval.Row{Value: make([]byte, 50)}})
		}
		r.apply(state, e)
		r.must(r.Flush())
	}
	r.must(r.LoadFilters(t.Context()))
	blocks := func() int64 { return r.metrics().BlockCache.Hits + r.metrics().BlockCache.Misses }
	before := blocks()
	for n := range tables * each {
		if _, found, err := r.Row(1, 0, orderKey(n)); !found {
			t.Fatalf("order %d is missing: %v", n, err)
		}
	}
	if mean := float64(blocks()-before) / (tables * each); mean > 2.2 {
		t.Errorf("a search read %.1f blocks, where an index and one more would do", mean)
	}
}

// BenchmarkRestart times how long a store of -orders keys, or ten million, takes to open and to bring its filters into
// memory. Its files are in the page cache.
func BenchmarkRestart(b *testing.B) {
	o, keys := options(vfs.Default), cmp.Or(*benchOrders, 10_000_000)
	o.Dir, o.CacheSize, o.MemTableSize = b.TempDir(), *benchMemory<<20/3, uint64(*benchMemory<<20/16)
	r := openWith(b, o)
	state := r.created(1)
	for n := 0; n < keys; {
		var e eval.Effects
		for ; n < keys && len(e.Changes) < 100_000; n++ {
			e.Changes = append(e.Changes, eval.Change{Position: keyspace.PositionOf(orderKey(n)), Key: orderKey(n)})
		}
		r.apply(state, e)
	}
	r.must(r.Flush())
	r.close()
	for b.Loop() {
		r = openWith(b, o)
		r.must(r.Tend(b.Context()))
		b.StopTimer()
		b.ReportMetric(float64(r.filters.Memory())/float64(keys), "bytes/key")
		r.close()
		b.StartTimer()
	}
}

func TestKeysThatAreCommittedDuringAFlushStayInTheFilters(t *testing.T) {
	interleaver := &atPoint{point: MemtableFlushed}
	o := options(vfs.NewMem())
	o.Interleaver = interleaver
	r := openWith(t, o)
	defer r.close()
	state := r.created(1)
	r.addOrders(state, 0, 10)
	interleaver.call = func() { r.addOrders(state, 10, 10) }
	r.must(r.Flush())
	r.expectOrders(1, 20)
}

func TestNewKeysStayCheapWhenACompactionDeletesFiltersThatWereOnTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	r := open(t, fs)
	defer r.close()
	state := r.created(1)
	for range 2 {
		r.addOrders(state, 0, 1000)
		r.must(r.Flush())
	}
	r.replaceFilters(0, fs)
	r.must(r.Compact(t.Context(), state.Range.Bounds))
	r.awaitMetrics("the old tables are still there", func(m *pebble.Metrics) bool {
		return int64(len(r.files(fs, ".sst"))) == m.Total().TablesCount
	})
	for n := 1000; n < 2000; n++ {
		r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Key: orderKey(n)}}))))
	}
	if wasted := r.vainSearches.Load(); wasted > 50 {
		t.Errorf("of 1,000 new keys, %d were searched for", wasted)
	}
}
