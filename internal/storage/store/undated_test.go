package store

import (
	"fmt"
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
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// undatedRecord puts a third of the records on one tag, and the rest in four stripes.
func undatedRecord(n int) eval.Retry {
	position := keyspace.PositionOf(orderKey(n)) >> 10
	if n%3 == 0 {
		position = retries.StripeMask / 2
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

// turnTo has an entry fill a slot, among eval.AllSlots.
func turnTo(slot int, e eval.Effects) eval.Effects {
	e.Meta.Window.Extended = true
	e.Meta.Window.Slot, e.Meta.Window.OwnIDSlot = slot%eval.Slots, slot%eval.Slots
	for i := range e.Retries {
		e.Retries[i].Lasting = slot >= eval.Slots
	}
	return e
}

func TestANewUndatedIDTakesFewReadsWithAnyMemory(t *testing.T) {
	const spills, each, asked = 3 * eval.AllSlots, 500, 1000
	var reads atomic.Int64
	disk := vfs.NewMem()
	counting := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	r := openInBulk(t, disk)
	defer r.close()
	state := r.created(1)
	for i := range spills {
		r.spillEntry(state, turnTo(i%eval.AllSlots, undatedRecords(i*each, each)))
		if r.countUndated(i*each, each) != each {
			t.Errorf("slot %d hides records that are in the memtable", i%eval.AllSlots)
		}
		r.must(r.Flush())
	}
	r.must(r.Compact(t.Context(), state.Range.Bounds))
	for _, c := range []struct{ bitsPerID, mostReads int64 }{{32, 0}, {8, asked * eval.AllSlots * 2 / 3}, {0, asked * eval.AllSlots}} {
		memory := spills * each * c.bitsPerID / 8
		r.replaceFilters(memory, counting)
		r.must(r.LoadFilters(t.Context()))
		reads.Store(0)
		r.vainSearches.Store(0)
		if r.countUndated(1<<20, asked) > 0 || reads.Load() > c.mostReads || r.vainSearches.Load() > asked/8 || r.filters.Memory() > memory {
			t.Errorf("with %d bytes of %d, new IDs took %d reads and %d searches, or were found", r.filters.Memory(), memory, reads.Load(), r.vainSearches.Load())
		}
		if found := r.countUndated(0, spills*each); found != spills*each {
			t.Errorf("with %d bits for each, %d of %d records are found", c.bitsPerID, found, spills*each)
		}
	}
	fresh := undatedRecord(1 << 20)
	r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Position: fresh.Position, ID: fresh.ID}}))))
	if reads.Store(0); r.countUndated(1<<20, 1) > 0 || reads.Load() > 0 {
		t.Errorf("a new ID that had been read ahead took %d reads, or was found", reads.Load())
	}
	r.spillEntry(state, turnTo(eval.Slots, undatedRecords(1<<21, 1)))
	if reads.Store(0); r.countUndated(1<<20, 1) > 0 || reads.Load() > 0 {
		t.Errorf("after a spill of another ID it took %d reads, or was found", reads.Load())
	}
}

func TestEachSlotHasTablesOfItsOwnAndIsClearedAlone(t *testing.T) {
	const each = 100
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	state := r.created(1)
	for slot := range eval.AllSlots {
		e := turnTo(slot, undatedRecords(slot*each, each))
		e.Ship, e.Meta.Clock = true, kv.Timestamp(1+slot)
		r.spillEntry(state, e)
	}
	r.must(r.Flush())
	levels, err := r.db.SSTables()
	r.must(err)
	for _, table := range slices.Concat(levels...) {
		first, last := tree.Section(table.Smallest.UserKey[0]), tree.Section(table.Largest.UserKey[0])
		if first != last && (first.HoldsRetries() || last.HoldsRetries()) {
			t.Errorf("a table reaches from section %x to %x", first, last)
		}
	}
	for slot := range eval.AllSlots {
		r.spillEntry(state, turnTo(slot, eval.Effects{ClearSlot: slot < eval.Slots, ClearOwnIDSlot: slot >= eval.Slots}))
		if found, want := r.countUndated(0, eval.AllSlots*each), (eval.AllSlots-slot-1)*each; found != want {
			t.Errorf("once slot %d is cleared, %d records are left, and not %d", slot, found, want)
		}
	}
	if entries := strings.Count(r.dump(), fmt.Sprintf("\n%02x", tree.Backlog)); entries != eval.AllSlots {
		t.Errorf("the backlog is left with %d entries", entries)
	}
}

func TestALaterRecordReplacesOneThatASnapshotBrought(t *testing.T) {
	const count = 3000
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

func TestUndatedRecordsSurviveASplitWithinAStripe(t *testing.T) {
	const count = 900
	for _, at := range []keyspace.Position{retries.StripeMask / 2, retries.StripeMask/2 + 1} {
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
	}
}

func TestAnIDThatWasReadAheadAsNewIsFoundOnceItIsStored(t *testing.T) {
	for slot := range eval.AllSlots {
		r := openInBulk(t, vfs.NewMem())
		state, record := r.created(1), undatedRecord(0)
		keys := slices.Values([]Key{{Table: 1, Position: record.Position, ID: record.ID}})
		if misses := r.Misses(keys); len(misses) > 0 {
			t.Error("a new ID needs the disk")
		}
		if r.spillEntry(state, turnTo(slot, undatedRecords(0, 1))); r.countUndated(0, 1) != 1 {
			t.Errorf("the record in slot %d is hidden", slot)
		}
		if r.must(r.Fetch(r.Misses(keys))); r.countUndated(0, 1) != 1 {
			t.Errorf("reading ahead hides the record in slot %d", slot)
		}
		r.close()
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
	before, rows := r.metrics().BlockCache.Misses, 0
	for _, err := range r.Rows(1, 0, scan.Key) {
		if r.must(err); rows == scan.Limit {
			break
		}
		rows++
	}
	if misses := r.metrics().BlockCache.Misses - before; misses > 0 || rows != scan.Limit {
		t.Errorf("%d rows took %d blocks from the disk", rows, misses)
	}
}
