package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A smallDisk has a capacity for the files in the store's folder. A write beyond it fails.
type smallDisk struct {
	vfs.FS
	capacity atomic.Uint64
	silent   bool // It does not report its free space, as with a quota.
	overrun  atomic.Bool

	creating func(name string, category vfs.DiskWriteCategory) // If it is set, it is called before a file is created.
}

func (d *smallDisk) used() (total uint64) {
	names, _ := d.List("store")
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin("store", name)); err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.silent {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	capacity := d.capacity.Load()
	return vfs.DiskUsage{AvailBytes: capacity - min(capacity, d.used())}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.creating != nil {
		d.creating(name, category)
	}
	file, err := d.FS.Create(name, category)
	if err != nil || !Expendable(name, category) && category != rewriteCategory {
		return file, err
	}
	return smallDiskFile{file, d}, nil
}

type smallDiskFile struct {
	vfs.File
	disk *smallDisk
}

func (f smallDiskFile) Preallocate(_, size int64) error {
	if f.disk.used()+uint64(size) > f.disk.capacity.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (f smallDiskFile) Write(p []byte) (int, error) {
	if f.disk.used()+uint64(len(p)) > f.disk.capacity.Load() {
		f.disk.overrun.Store(true)
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func TestACompactionThatDoesNotFitGivesItsSpaceBack(t *testing.T) {
	const layers, rows, floor = 3, 16_000, 1 << 20 // The layers take 5 MiB.
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			disk := &smallDisk{FS: vfs.NewMem(), silent: silent}
			disk.capacity.Store(math.MaxInt64)
			o := options(disk)
			o.CompactionFloor = floor
			o.Sleep = func(time.Duration) { time.Sleep(10 * time.Millisecond) }
			failed := make(chan error, 1)
			o.Failed = func(err error) {
				select {
				case failed <- err:
				default:
				}
			}
			r := openWith(t, o)
			defer r.close()
			state := stateOf(1, keyspace.Whole(1))
			for layer := range layers {
				var effects eval.Effects
				values := []byte(noise(byte(layer), 100*rows))
				for i := range rows {
					row := eval.Row{Value: values[100*i:][:100], Version: 1}
					p := keyspace.Position(layers*i + layer)
					effects.Changes = append(effects.Changes, eval.Change{Position: p, Key: []byte("k"), Row: row})
				}
				r.apply(&state, effects)
				r.must(r.Flush())
			}
			want, used := r.dump(), disk.used()
			if room := r.CompactionRoom(); room < 100*rows*layers {
				t.Errorf("only %d bytes are kept for a compaction of %d", room, used)
			}

			disk.capacity.Store(used + 3*floor)
			compacted := make(chan error, 1)
			go func() { compacted <- r.Compact(context.Background(), state.Range.Bounds) }()
			for r.metrics().Compact.CancelledCount < 2 || disk.used() > used+floor/2 {
				select {
				case err := <-compacted:
					t.Fatalf("the compaction ended with %v", err)
				case <-time.After(time.Millisecond):
				}
			}
			if !silent && disk.overrun.Load() {
				t.Error("the compaction took the last byte")
			}

			disk.capacity.Store(math.MaxInt64)
			r.must(<-compacted)
			if r.dump() != want {
				t.Error("the store has changed")
			}
			if len(failed) > 0 {
				t.Errorf("the store failed: %v", <-failed)
			}
		})
	}
}

// A snapshot's tables hold their own values, and the first compaction moves those to a blob file.
func TestACompactionBeginsNoBlobFileThatMayNotFit(t *testing.T) {
	const floor = 1 << 20
	source := open(t, vfs.NewMem())
	defer source.close()
	state := stateOf(1, keyspace.Whole(1))
	source.apply(&state, filling(noise(1, 3000), edges...))
	export, err := source.Export(1)
	source.must(err)
	defer export.Close()
	chunk, err := export.Next(math.MaxInt)
	source.must(err)

	disk := &smallDisk{FS: vfs.NewMem()}
	disk.capacity.Store(2 * floor)
	o := options(disk)
	o.CompactionFloor = floor
	o.Sleep = func(time.Duration) { time.Sleep(time.Millisecond) }
	r := openWith(t, o)
	defer r.close()
	im := r.Import(1, export.State)
	r.must(errors.Join(im.Add(chunk), im.Finish(export.Digest()), im.Install(state.Range.Bounds)))
	r.apply(&state, filling("small", edges[0]))
	r.must(r.Flush())
	want := r.dump()

	compacted := make(chan error, 1)
	go func() { compacted <- r.Compact(context.Background(), state.Range.Bounds) }()
	for r.metrics().Compact.CancelledCount == 0 {
		select {
		case err := <-compacted:
			t.Fatalf("the compaction ended with %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	disk.capacity.Store(math.MaxInt64)
	r.must(<-compacted)
	if r.dump() != want {
		t.Error("the store has changed")
	}
}

// Another program takes the free space just after a compaction has found room for a blob file.
func TestABlobFileThatRunsOutOfSpaceIsGivenUp(t *testing.T) {
	const rows = 100
	fill := func(r rig, state *State) {
		for p := range keyspace.Position(rows) {
			r.must(r.Apply([]Update{quick(state, filling(noise(byte(p), 4000), p))}))
		}
		r.must(r.Flush())
	}
	for category, prepare := range map[vfs.DiskWriteCategory]func(rig, *State){
		compactionCategory: func(r rig, state *State) { // A snapshot's tables hold their own values.
			source := open(r.t, vfs.NewMem())
			defer source.close()
			source.apply(state, filling(noise(1, 30_000), edges...))
			r.must(r.stage(source, 1, math.MaxInt).Install(state.Range.Bounds))
			// Pebble compacts those tables by itself, and that begins the blob file. A compaction that came first, and also
			// had the next flush as input, would begin none, because that flush already refers to a blob file.
			synctest.Wait()
			r.apply(state, filling("small", edges[0]))
		},
		rewriteCategory: func(r rig, state *State) {
			fill(r, state)
			time.Sleep(time.Minute) // A young file is not rewritten.
			for p := range keyspace.Position(rows - 10) {
				r.must(r.Apply([]Update{quick(state, filling("small", p))}))
			}
		},
	} {
		t.Run(string(category), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { checkBlobIsGivenUp(t, category, prepare) })
		})
	}
}

func checkBlobIsGivenUp(t *testing.T, category vfs.DiskWriteCategory, prepare func(rig, *State)) {
	memory := vfs.NewMem()
	disk := &smallDisk{FS: memory}
	disk.capacity.Store(math.MaxInt64)
	var victim atomic.Pointer[string]
	disk.creating = func(name string, c vfs.DiskWriteCategory) {
		if isBlob(name) && c == category && victim.CompareAndSwap(nil, &name) {
			disk.capacity.Store(disk.used() + 20_000) // The table would fit, but the blob file does not.
		}
	}
	o := options(disk)
	o.CompactionFloor = 1 << 20
	o.Sleep = time.Sleep
	o.Failed = func(err error) { t.Errorf("the store failed: %v", err) }
	r := openWith(t, o)
	state := stateOf(1, keyspace.Whole(1))
	prepare(r, &state)
	r.must(r.Flush())
	want := r.dump()

	compacted := make(chan error, 1)
	go func() { compacted <- r.db.Compact(t.Context(), nil, []byte("\xff\xff"), false) }()
	for range 60 {
		time.Sleep(time.Second)
		if category == rewriteCategory {
			r.must(r.Tend(t.Context()))
		}
	}
	if victim.Load() == nil {
		t.Error("no blob file was begun")
	} else if slices.Contains(r.files(memory, ".blob"), *victim.Load()) {
		t.Error("the blob file that had no space is still there")
	}

	disk.capacity.Store(math.MaxInt64)
	r.must(<-compacted)
	time.Sleep(time.Minute)
	r.close()
	r = openWith(t, o)
	defer r.close()
	if r.dump() != want {
		t.Error("the store has changed")
	}
}
