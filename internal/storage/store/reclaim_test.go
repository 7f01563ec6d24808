package store

import (
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// rowsOf returns effects that write a row of some size at each of the first positions. A size of zero deletes them.
func rowsOf(count, size int) (e eval.Effects) {
	values := []byte(noise(1, count*size))
	for i := range count {
		row := eval.Row{Value: values[i*size:][:size], Version: 4}
		e.Changes = append(e.Changes, eval.Change{Position: keyspace.Position(i), Key: []byte("k"), Row: row, Deleted: size == 0})
	}
	return e
}

func TestSpaceComesBackWithNoFurtherWrite(t *testing.T) {
	remove := func(count int) func(rig, *State) {
		return func(r rig, state *State) { r.must(r.Apply([]Update{quick(state, rowsOf(count, 0))})) }
	}
	replace := func(r rig, state *State) {
		source := open(r.t, vfs.NewMem())
		defer source.close()
		source.apply(state, rowsOf(10, 100))
		r.must(r.stage(source, state.Range.ID, 1<<20).Install(state.Range.Bounds))
	}
	// A check of consistency, or a snapshot that is being sent, still reads the rows.
	removeUnderExport := func(count int) func(rig, *State) {
		return func(r rig, state *State) {
			export, err := r.Export(state.Range.ID)
			r.must(err)
			remove(count)(r, state)
			r.must(r.Reclaim(context.Background(), math.MaxInt64))
			r.must(export.Close())
		}
	}
	var answers eval.Effects
	for _, c := range rowsOf(500, 4000).Changes {
		answers.Retries = append(answers.Retries, eval.Retry{Position: c.Position, ID: requestID, Record: c.Row.Value})
	}
	forget := func(r rig, state *State) { r.must(r.Apply([]Update{quick(state, eval.Effects{ClearSlot: true})})) }
	for name, c := range map[string]struct {
		stored eval.Effects
		free   func(rig, *State)
		left   float64 // The share of the space that may stay in use.
	}{
		"small rows are deleted":            {rowsOf(5000, 100), remove(5000), 0.1},
		"large rows are deleted":            {rowsOf(500, 4000), remove(500), 0.1},
		"a fifth of a blob file is deleted": {rowsOf(500, 4000), remove(100), 0.85},
		"they are deleted under an export":  {rowsOf(500, 4000), removeUnderExport(500), 0.1},
		"a few of them are deleted so":      {rowsOf(500, 4000), removeUnderExport(40), 0.95},
		"a snapshot replaces the replica":   {rowsOf(500, 4000), replace, 0.1},
		"retry records are forgotten":       {answers, forget, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk := &smallDisk{FS: vfs.NewMem()}
				disk.capacity.Store(math.MaxInt64)
				r, state := open(t, disk), stateOf(1, keyspace.Whole(1))
				defer r.close()
				reclaim := func(room uint64) uint64 {
					for range 2 {
						r.must(r.Reclaim(t.Context(), room))
						time.Sleep(time.Minute) // A young blob file is not rewritten.
					}
					synctest.Wait()
					return disk.used()
				}
				r.SetShortOfSpace(true)
				r.apply(&state, c.stored)
				full := reclaim(math.MaxInt64)
				c.free(r, &state)
				flushes := r.metrics().Flush.Count
				if reclaim(0); r.metrics().Flush.Count != flushes {
					t.Error("a disk with no room was written to")
				}
				if used := reclaim(math.MaxInt64); float64(used) > c.left*float64(full) {
					t.Errorf("%d of %d bytes are still in use", used, full)
				}
			})
		})
	}
}

// Otherwise the flush that begins a Reclaim could take the space in which deletes are still accepted.
func TestRoomIsKeptForWhatIsNotFlushed(t *testing.T) {
	const size = 500 * 1000
	o := options(vfs.NewMem())
	o.MemTableSize = 64 << 20
	r, state := openWith(t, o), stateOf(1, keyspace.Whole(1))
	defer r.close()
	r.apply(&state, eval.Effects{})
	r.must(r.Apply([]Update{quick(&state, rowsOf(500, 1000))}))
	buffered := r.CompactionRoom()
	r.must(r.Flush())
	if flushed := r.CompactionRoom(); buffered < size || flushed > size/10 {
		t.Errorf("for %d bytes, the room is %d before their flush and %d after it", size, buffered, flushed)
	}
}

// A snapshot's tables hold their values themselves, so each compaction that touches one needs room for them all.
func TestASnapshotOfLargeValuesDoesNotKeepADiskFull(t *testing.T) {
	const rows, size = 500, 4000
	bubble.Test(t, func(t *testing.T) {
		source, r, state := open(t, vfs.NewMem()), open(t, vfs.NewMem()), stateOf(1, keyspace.Whole(1))
		defer source.close()
		defer r.close()
		source.apply(&state, rowsOf(rows, size))
		r.must(r.stage(source, state.Range.ID, 1<<20).Install(state.Range.Bounds))
		r.SetShortOfSpace(true)
		for i := range 2 {
			overwriteAndDelete := eval.Effects{Changes: []eval.Change{rowsOf(rows, size).Changes[100+i], rowsOf(rows, 0).Changes[200+i]}}
			r.must(r.Apply([]Update{quick(&state, overwriteAndDelete)}))
			r.must(r.Reclaim(t.Context(), math.MaxInt64))
		}
		if room := r.CompactionRoom(); room > rows*size/10 {
			t.Errorf("%d bytes are kept for compactions", room)
		}
	})
}

func TestScatteredDeletesAreReclaimedWithLittleRoom(t *testing.T) {
	const tables, rows = 6, 12_000 // Each table takes over a mebibyte.
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{FS: vfs.NewMem()}
		disk.capacity.Store(math.MaxInt64)
		o := options(disk)
		o.CompactionFloor, o.Sleep, o.MemTableSize = 1, time.Sleep, 16<<20
		r, state := openWith(t, o), stateOf(1, keyspace.Whole(1))
		defer r.close()
		var deletes eval.Effects
		for changes := range slices.Chunk(rowsOf(tables*rows, 100).Changes, rows) {
			for _, c := range changes {
				r.must(r.db.Set(tree.DataKey(nil, tree.Rows, 1, c.Position, c.Key), eval.AppendRow(nil, c.Row), pebble.NoSync))
			}
			r.must(r.Compact(t.Context(), state.Range.Bounds))
			for _, c := range changes[:rows/2] {
				deletes.Changes = append(deletes.Changes, eval.Change{Position: c.Position, Key: c.Key, Deleted: true})
			}
		}
		r.apply(&state, deletes)
		synctest.Wait()
		full := disk.used()
		disk.capacity.Store(full + full/3)
		r.must(r.Reclaim(t.Context(), math.MaxInt64))
		if synctest.Wait(); disk.used() > full*2/3 {
			t.Errorf("%d of %d bytes are still in use", disk.used(), full)
		}
	})
}
