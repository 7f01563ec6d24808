package fault

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS returns a file system that suffers the disk faults of the node self.
func (in *Injector) FS(self string, inner vfs.FS) vfs.FS {
	return &disk{FS: inner, injector: in, self: self}
}

type disk struct {
	vfs.FS
	injector *Injector
	self     string

	// Under a Capacity, used is the last count of the disk's files plus the
	// bytes granted since. Deleted files are noticed by counting again.
	mu      sync.Mutex
	used    uint64
	counted *edition // The rules under which that count was made.
}

// await returns the rules in force once the disk does not hang.
func (d *disk) await() *edition {
	for {
		e := d.injector.current()
		if !e.Disks[d.self].Hang {
			return e
		}
		select {
		case <-d.injector.whenReplaced(e):
		case <-d.injector.done:
			return e
		}
	}
}

// beforeSync does what the rules say to a sync of so many new bytes.
func (d *disk) beforeSync(name string, written int64) error {
	rule := d.await().Disks[d.self]
	delay := rule.SyncDelay
	if rule.WriteRate > 0 {
		delay += time.Duration(float64(written) / float64(rule.WriteRate) * float64(time.Second))
	}
	d.sleep(delay)
	if rule.FailSyncs {
		return &fs.PathError{Op: "sync", Path: name, Err: syscall.EIO}
	}
	return nil
}

// checkRead fails if the rules say that a file cannot be read.
func (d *disk) checkRead(rule Disk, name string) error {
	if bad, _ := filepath.Match(rule.FailReads, d.PathBase(name)); bad {
		return &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return nil
}

func (d *disk) rule() Disk { return d.injector.current().Disks[d.self] }

func (d *disk) sleep(delay time.Duration) {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-d.injector.done:
		}
	}
}

func (d *disk) limited(e *edition) bool {
	rule := e.Disks[d.self]
	return rule.Full || rule.Capacity > 0
}

// claim takes n more bytes of the disk for a file, or fails with ENOSPC.
func (d *disk) claim(e *edition, name string, n uint64) error {
	if n == 0 || !d.limited(e) {
		return nil
	}
	rule := e.Disks[d.self]
	noSpace := &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	if rule.Full {
		return noSpace
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.counted != e || d.used+n > rule.Capacity {
		d.used, d.counted = SizeOf(d.FS, rule.Dir), e
	}
	if d.used+n > rule.Capacity {
		return noSpace
	}
	d.used += n
	return nil
}

// spaceOf returns the bytes that a file holds: its length, or more if it has been preallocated. It ignores a small
// excess, which only comes from the real file system's rounding and bookkeeping.
func spaceOf(info fs.FileInfo) int64 {
	const blockSize, rounding = 512, 64 << 10
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Blocks*blockSize > info.Size()+rounding {
		return stat.Blocks * blockSize
	}
	return info.Size()
}

// SizeOf returns the bytes under path that count against a Capacity.
func SizeOf(files vfs.FS, path string) (total uint64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0 // Deleted since it was listed.
	}
	if !info.IsDir() {
		return uint64(spaceOf(info))
	}
	names, _ := files.List(path)
	for _, name := range names {
		total += SizeOf(files, files.PathJoin(path, name))
	}
	return total
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	rule := d.rule()
	if rule.Capacity > 0 && !rule.Full {
		used := min(SizeOf(d.FS, rule.Dir), rule.Capacity)
		return vfs.DiskUsage{TotalBytes: rule.Capacity, UsedBytes: used, AvailBytes: rule.Capacity - used}, nil
	}
	usage, err := d.FS.GetDiskUsage(path)
	if rule.Full {
		usage.UsedBytes, usage.AvailBytes = usage.TotalBytes, 0
	}
	return usage, err
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.claim(d.await(), name, 1); err != nil {
		return nil, err
	}
	f, err := d.FS.Create(name, category)
	return d.wrap(name, f, err)
}

func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	return d.wrap(name, f, err)
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	d.await()
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.wrap(name, f, err)
}

func (d *disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.await()
	f, err := d.FS.ReuseForWrite(oldname, newname, category)
	return d.wrap(newname, f, err)
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	return d.wrap(name, f, err)
}

func (d *disk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, name: name}, nil
}

func (d *disk) Link(oldname, newname string) error {
	d.await()
	return d.FS.Link(oldname, newname)
}

func (d *disk) Rename(oldname, newname string) error {
	d.await()
	return d.FS.Rename(oldname, newname)
}

func (d *disk) Remove(name string) error {
	d.await()
	return d.FS.Remove(name)
}

func (d *disk) RemoveAll(name string) error {
	d.await()
	return d.FS.RemoveAll(name)
}

func (d *disk) MkdirAll(dir string, perm os.FileMode) error {
	d.await()
	return d.FS.MkdirAll(dir, perm)
}

func (d *disk) Unwrap() vfs.FS { return d.FS }
