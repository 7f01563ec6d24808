package reserve

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fillable is a real file system on which, while it is full, no file can be created, and a write to a file that was
// created earlier fails after one byte. The tests of the cellstone command use disks that are really full.
type fillable struct {
	vfs.FS
	full atomic.Bool
}

func (d *fillable) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	f, err := d.FS.Create(name, category)
	return fillableFile{f, d}, err
}

type fillableFile struct {
	vfs.File
	disk *fillable
}

func (f fillableFile) Write(p []byte) (int, error) {
	if f.disk.full.Load() {
		n, _ := f.File.Write(p[:min(1, len(p))])
		return n, syscall.ENOSPC
	}
	return f.File.Write(p)
}

type rig struct {
	*testing.T
	dir  string
	disk *fillable
	fs   *FS
	stop func()
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, dir: t.TempDir(), disk: &fillable{FS: vfs.Default}}
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	r.stop = stop
	isLog := func(path string) bool { return strings.HasSuffix(path, ".log") }
	r.fs = New(ctx, Config{
		FS: r.disk, Dir: filepath.Join(r.dir, "reserve"), OnShortage: func() {},
		Pools: []Pool{{Name: "log", FileSize: 1 << 20, Files: 1, Serves: isLog}},
	})
	r.must(r.fs.Refill())
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Error(err)
	}
}

func (r *rig) create(name string) vfs.File {
	f, err := r.fs.Create(filepath.Join(r.dir, name), vfs.WriteCategoryUnspecified)
	r.must(err)
	return f
}

// fill writes a text to a file, closes it, and checks that the file holds that text and no spare blocks.
func (r *rig) fill(f vfs.File, name string) {
	const text = "some text"
	_, err := f.Write([]byte(text))
	r.must(err)
	r.must(f.Close())
	got, err := os.ReadFile(filepath.Join(r.dir, name))
	r.must(err)
	var stat syscall.Stat_t
	r.must(syscall.Stat(filepath.Join(r.dir, name), &stat))
	if string(got) != text || stat.Blocks*512 >= 1<<20 {
		r.Errorf("%s holds %q in %d blocks", name, got, stat.Blocks)
	}
}

// blocked starts an operation, and returns once it waits for space. The channel is closed when the operation ends.
func (r *rig) blocked(operation func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		operation()
		close(done)
	}()
	for !r.fs.Waiting() {
		select {
		case <-done:
			r.Fatal("the operation did not wait for space")
		case <-time.After(time.Millisecond):
		}
	}
	return done
}

func TestEssentialFilesComeFromTheReserveUntilItIsUsedUp(t *testing.T) {
	r := newRig(t)
	for range 2 {
		r.disk.full.Store(true)
		r.fill(r.create("1.log"), "1.log")
		done := r.blocked(func() { r.fill(r.create("2.log"), "2.log") })
		r.disk.full.Store(false)
		<-done
		r.must(r.fs.Refill())
	}
}

func TestAWriteThatWaitedGoesOnWhereItStopped(t *testing.T) {
	r := newRig(t)
	f := r.create("1.sst")
	r.disk.full.Store(true)
	done := r.blocked(func() { r.fill(f, "1.sst") })
	r.disk.full.Store(false)
	<-done
}

func TestANodeThatStopsLearnsOfAWriteThatWillNotEnd(t *testing.T) {
	r := newRig(t)
	r.disk.full.Store(true)
	r.blocked(func() { r.create("1.sst") })
	r.stop()
	<-r.fs.Abandoned()
}

func TestAnExpendableFileDoesNotWaitForSpace(t *testing.T) {
	r := newRig(t)
	r.fs.config.Expendable = func(path string, _ vfs.DiskWriteCategory) bool { return strings.HasSuffix(path, ".staged") }
	f := r.create("1.staged")
	defer f.Close()
	r.disk.full.Store(true)
	if _, err := f.Write([]byte("some text")); !IsNoSpace(err) {
		t.Errorf("the write ended with %v", err)
	}
}

func TestADeletedFileReturnsToTheReserveAndShowsNoneOfItsOldContents(t *testing.T) {
	r := newRig(t)
	r.fs.config.Pools[0].Padding = func(string) byte { return '.' }
	r.disk.full.Store(true)
	path := filepath.Join(r.dir, "1.log")
	for _, c := range []struct{ write, want string }{{"a long text", "a long text"}, {"short", "short......"}} {
		f := r.create("1.log")
		_, err := f.Write([]byte(c.write))
		r.must(err)
		r.must(f.Close())
		if got, _ := os.ReadFile(path); string(got) != c.want {
			t.Errorf("the file holds %q", got)
		}
		r.must(r.fs.Remove(path))
		if _, err := os.Stat(filepath.Join(r.dir, "reserve", "log-0")); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAPoolIsNearlyUsedUpWhenOneFileIsLeft(t *testing.T) {
	r := newRig(t)
	r.fs.config.Pools[0].Files, r.fs.complete = 3, false
	r.must(r.fs.Refill())
	r.disk.full.Store(true)
	for _, name := range []string{"1.log", "2.log"} {
		if r.fs.NearlyUsedUp("log") {
			t.Errorf("the pool is nearly used up before %s is taken", name)
		}
		r.fill(r.create(name), name)
	}
	if !r.fs.NearlyUsedUp("log") || r.fs.NearlyUsedUp("another") {
		t.Error("the pool that has one file left is not the only one that is nearly used up")
	}
	r.disk.full.Store(false)
	r.must(r.fs.Refill())
	if r.fs.NearlyUsedUp("log") {
		t.Error("the pool is nearly used up though it has been refilled")
	}
}
