package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A smallDisk has a capacity for the files in the store's folder. A write beyond it fails.
type smallDisk struct {
	vfs.FS
	capacity atomic.Uint64
	silent   bool // It does not report its free space, as with a quota.
	overrun  atomic.Bool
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
	file, err := d.FS.Create(name, category)
	if err != nil || !Expendable(name, category) {
		return file, err
	}
	return smallDiskFile{file, d}, nil
}

type smallDiskFile struct {
	vfs.File
	disk *smallDisk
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
			for r.db.Metrics().Compact.CancelledCount < 2 || disk.used() > used+floor/2 {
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

// A snapshot's tables hold their own values, and the first compaction moves those to a blob file. Pebble cannot give such
// a file up once it has begun it.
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
	for r.db.Metrics().Compact.CancelledCount == 0 {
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
