package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// undatedRecord puts a third of the records on one tag, and the rest in four stripes.
func undatedRecord(n int) eval.Retry {
	position := keyspace.PositionOf(orderKey(n)) >> 10
	if n%3 == 0 {
		position = stripeMask / 2
	}
	return eval.Retry{Position: position, ID: orderID(n), Record: orderKey(n)}
}

func undatedRecords(first, count int) (e eval.Effects) {
	for n := first; n < first+count; n++ {
		e.Retries = append(e.Retries, undatedRecord(n))
	}
	return e
}

// countUndated returns how many of some records the store has.
func (r rig) countUndated(first, count int) (found int) {
	r.t.Helper()
	for _, want := range undatedRecords(first, count).Retries {
		record, has, err := r.Retry(1, want.Position, want.ID)
		if err != nil || has && !slices.Equal(record, want.Record) {
			r.t.Fatalf("the record %q reads as %q: %v", want.Record, record, err)
		} else if has {
			found++
		}
	}
	return found
}

func TestUndatedIDsTakeFewKeysAndNewOnesFewReads(t *testing.T) {
	const spills, each = 22, 500
	var reads atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "store/retries/") {
			reads.Add(1)
		}
		return nil
	}))
	r := openInBulk(t, fs)
	defer func() { r.close() }()
	state := r.created(1)
	for i := range spills {
		r.spillEntry(state, undatedRecords(i*each, each))
		r.must(r.Tend(t.Context()))
	}
	if keys, runs := strings.Count(r.dump(), "\n"), len(r.ids.Runs()); keys > spills*each/20 || runs > 6 {
		t.Errorf("%d records take %d keys, and their index has %d runs", spills*each, keys, runs)
	}
	for _, c := range []struct{ bitsPerID, mostReads int64 }{{32, 15}, {16, 100}, {3, 2100}, {0, 5000}} {
		r.must(r.Flush())
		r.close()
		r = openInBulk(t, fs)
		if found := r.countUndated(0, each); found != each {
			t.Errorf("before any filter is built, %d of %d records are found", found, each)
		}
		memory := spills * each * c.bitsPerID / 8
		r.must(errors.Join(r.ids.FitFilters(t.Context(), 1<<30), r.ids.FitFilters(t.Context(), memory)))
		reads.Store(0)
		if r.countUndated(1<<20, 1000) > 0 || reads.Load() > c.mostReads || r.ids.Memory() > memory+1024 {
			t.Errorf("with %d bytes of %d, 1,000 new IDs took %d reads, or were found", r.ids.Memory(), memory, reads.Load())
		}
		if found := r.countUndated(0, spills*each); found != spills*each {
			t.Errorf("with %d bits for each, %d of %d records are found", c.bitsPerID, found, spills*each)
		}
	}
	r.apply(state, eval.Effects{})
	fresh := undatedRecord(1 << 20)
	r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Position: fresh.Position, ID: fresh.ID}}))))
	if reads.Store(0); r.countUndated(1<<20, 1) > 0 || reads.Load() > 0 {
		t.Errorf("a new ID that had been read ahead took %d reads, or was found", reads.Load())
	}
	r.spillEntry(state, eval.Effects{ClearSlot: true})
	r.expectRetryFiles(0)
	if r.countUndated(0, each) > 0 || len(r.ids.Runs()) > 0 {
		t.Error("records or runs have outlived their slot")
	}
}

func TestALaterRecordReplacesOneThatASnapshotBrought(t *testing.T) {
	const count = 3000 // Far more keys than a spill steps through.
	from, to := openInBulk(t, vfs.NewMem()), openInBulk(t, vfs.NewMem())
	defer from.close()
	defer to.close()
	state, earlier := from.created(1), undatedRecords(0, count)
	for i := range earlier.Retries {
		earlier.Retries[i].Record = []byte("earlier")
	}
	from.spillEntry(state, earlier)
	to.must(to.stage(from, 1, 5000).Install(state.Range.Bounds))
	for _, r := range []rig{from, to} {
		r.spillEntry(new(*state), undatedRecords(0, 2*count))
		if found := r.countUndated(0, 2*count); found != 2*count {
			t.Errorf("%d of %d records are found", found, 2*count)
		}
	}
	if from.contents(1) != to.contents(1) {
		t.Error("the replicas differ")
	}
}

func TestUndatedRecordsSurviveASplitAndAMergeWithinAStripe(t *testing.T) {
	const count = 900
	for _, at := range []keyspace.Position{stripeMask / 2, stripeMask/2 + 1} {
		r := openInBulk(t, vfs.NewMem())
		defer r.close()
		state := r.created(1)
		r.spillEntry(state, undatedRecords(0, count))
		want, whole, right := r.contents(1), state.Range, *state
		state.Range, right.Range = whole.SplitBy(cell.Split{At: at, Right: 2})
		split := next(state, eval.Effects{})
		split.Right = &right
		r.must(r.Apply([]Update{split}))
		if r.countUndated(0, count) != count || r.contents(1)+r.contents(2) != want {
			t.Error("the split has changed the records")
		}
		state.Range = whole
		merge := next(state, eval.Effects{})
		merge.Absorbed = &right.Range
		r.must(r.Apply([]Update{merge}))
		if r.countUndated(0, count) != count || r.contents(1) != want {
			t.Error("the merge has changed the records")
		}
	}
}

func TestDamageToAnyPartOfAFileOfUndatedRecordsHidesNone(t *testing.T) {
	const path, count = "store/retries/000000001", 4
	disk := vfs.NewCrashableMem()
	r := openInBulk(t, disk)
	r.spillEntry(r.created(1), undatedRecords(0, count))
	r.must(r.Flush())
	size := r.retryFiles.Sizes()[1]
	r.close()
	for offset := size; offset >= 0; offset -= 7 {
		fs := disk.CrashClone(vfs.CrashCloneCfg{})
		if file, _ := fs.OpenReadWrite(path, ""); offset == size {
			r.must(fs.Remove(path))
		} else {
			b := make([]byte, 1)
			file.ReadAt(b, offset)
			file.WriteAt([]byte{^b[0]}, offset)
		}
		s, err := Open(options(fs))
		if err == nil {
			for _, record := range undatedRecords(0, count).Retries {
				_, _, failure := s.Retry(1, record.Position, record.ID)
				err = errors.Join(err, failure)
			}
			r.must(s.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("damage at byte %d of %d gave %v", offset, size, err)
		}
	}
}

func TestAnIDThatWasReadAheadAsNewIsFoundOnceItIsStored(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	state, record := r.created(1), undatedRecord(0)
	if misses := r.Misses(slices.Values([]Key{{Table: 1, Position: record.Position, ID: record.ID}})); len(misses) > 0 {
		t.Error("a new ID needs the disk")
	}
	if r.spillEntry(state, undatedRecords(0, 1)); r.countUndated(0, 1) != 1 {
		t.Error("the record is hidden")
	}
}

func TestAScanThatWasReadAheadReadsNoDisk(t *testing.T) {
	o := options(vfs.NewMem())
	o.CacheSize = 64 << 20
	r := openWith(t, o)
	defer r.close()
	var e eval.Effects
	for n := range 2000 {
		e.Changes = append(e.Changes, eval.Change{Key: orderKey(n), Row: eval.Row{Value: []byte(noise(1, 300))}})
	}
	r.apply(r.created(1), e)
	r.must(r.Flush())
	scan := &kv.Op{Kind: kv.Scan, Key: []byte("order-1"), Limit: 500}
	r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Scan: scan}}))))
	before, rows := r.db.Metrics().BlockCache.Misses, 0
	for _, err := range r.Rows(1, 0, scan.Key) {
		if r.must(err); rows == scan.Limit {
			break
		}
		rows++
	}
	if misses := r.db.Metrics().BlockCache.Misses - before; misses > 0 || rows != scan.Limit {
		t.Errorf("%d rows took %d blocks from the disk", rows, misses)
	}
}
