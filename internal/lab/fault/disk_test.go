package fault

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type diskRig struct {
	*rig
	dir string
	fs  vfs.FS
}

func newDiskRig(t *testing.T) diskRig {
	r := newRig(t)
	return diskRig{rig: r, dir: t.TempDir(), fs: r.injector.FS("a", vfs.Default)}
}

func (r diskRig) set(rule Disk) {
	rule.Dir = r.dir
	r.must(Write(r.path, Rules{Disks: map[string]Disk{"a": rule, "b": {Hang: true}}}))
}

func (r diskRig) create(name string, size int) vfs.File {
	r.t.Helper()
	f, err := r.fs.Create(filepath.Join(r.dir, name), vfs.WriteCategoryUnspecified)
	r.must(err)
	r.t.Cleanup(func() { f.Close() })
	r.must(extend(f, size))
	return f
}

func extend(f vfs.File, n int) error {
	_, err := f.Write(make([]byte, n))
	return err
}

func (r diskRig) expectFailure(err, want error) {
	r.t.Helper()
	if !errors.Is(err, want) {
		r.t.Fatalf("got %v, want %v", err, want)
	}
}

func (r diskRig) expectFree(want uint64) {
	r.t.Helper()
	if usage, err := r.fs.GetDiskUsage(r.dir); err != nil || usage.AvailBytes != want {
		r.t.Fatalf("usage is %+v, %v; want %d bytes free", usage, err, want)
	}
}

func TestHang(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 10)
	r.set(Disk{Hang: true})
	synced := make(chan error)
	go func() { synced <- f.SyncData() }()
	select {
	case err := <-synced:
		t.Fatalf("a hung disk finished a sync: %v", err)
	case <-time.After(moment):
	}
	r.set(Disk{})
	r.must(<-synced)
}

func TestCrawl(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 10)
	r.set(Disk{SyncDelay: moment})
	start := time.Now()
	r.must(f.Sync())
	if took := time.Since(start); took < moment {
		t.Fatalf("the sync took only %v", took)
	}
}

func TestASyncLastsAsLongAsItsNewBytesTakeToWrite(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 10)
	r.set(Disk{WriteRate: uint64(1000 * time.Second / moment)})
	_, err := f.Write(make([]byte, 1000))
	r.must(err)
	start := time.Now()
	r.must(f.Sync())
	if took := time.Since(start); took < moment {
		t.Fatalf("the sync took only %v", took)
	}
	r.set(Disk{WriteRate: 1})
	r.must(f.Sync()) // If it paid for those bytes again, the test would time out.
}

func TestFailedSyncs(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 10)
	dir, err := r.fs.OpenDir(r.dir)
	r.must(err)
	defer dir.Close()
	r.set(Disk{FailSyncs: true})
	r.expectFailure(f.SyncData(), syscall.EIO)
	r.expectFailure(dir.Sync(), syscall.EIO)
	r.set(Disk{})
	r.must(f.Sync())
}

func TestFull(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 100)
	r.set(Disk{Full: true})
	r.expectFree(0)
	r.expectFailure(extend(f, 1), syscall.ENOSPC)
	_, err := f.WriteAt(make([]byte, 100), 0)
	r.must(err)
	r.set(Disk{})
	r.must(extend(f, 1))
}

func TestPreallocatedSpaceIsCountedAndCanBeUsedOnAFullDisk(t *testing.T) {
	r := newDiskRig(t)
	f := r.create("log", 0)
	r.must(f.Preallocate(0, 1<<20))
	r.set(Disk{Capacity: 1 << 20})
	r.expectFree(0)
	r.set(Disk{Full: true})
	r.must(extend(f, 1000))
	r.expectFailure(extend(f, 2<<20), syscall.ENOSPC)
}

func TestCapacity(t *testing.T) {
	r := newDiskRig(t)
	r.create("old", 600)
	r.set(Disk{Capacity: 1000})
	f := r.create("new", 300)
	r.expectFree(100)
	r.expectFailure(extend(f, 101), syscall.ENOSPC)
	r.must(r.fs.Remove(filepath.Join(r.dir, "old")))
	r.must(extend(f, 700))
	r.expectFree(0)
}
