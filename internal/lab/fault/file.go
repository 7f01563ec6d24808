package fault

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file is an open file or folder on a faulty disk.
type file struct {
	vfs.File
	disk   *disk
	name   string
	offset int64 // Of the next Read or Write.

	unsynced atomic.Int64 // Bytes written since the last sync.
}

func (f *file) Read(p []byte) (int, error) {
	if err := f.disk.checkRead(f.disk.rule(), f.name); err != nil {
		return 0, err
	}
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	rule := f.disk.rule()
	f.disk.sleep(rule.ReadDelay)
	if err := f.disk.checkRead(rule, f.name); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *file) Write(p []byte) (int, error) {
	if err := f.growTo(f.offset + int64(len(p))); err != nil {
		return 0, err
	}
	n, err := f.File.Write(p)
	f.unsynced.Add(int64(n))
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.growTo(offset + int64(len(p))); err != nil {
		return 0, err
	}
	n, err := f.File.WriteAt(p, offset)
	f.unsynced.Add(int64(n))
	return n, err
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.growTo(offset + length); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

// growTo claims the space past what the file holds. Overwriting needs none, nor does writing to
// preallocated blocks, so a log that does either goes on working on a full disk, as on a real one.
func (f *file) growTo(end int64) error {
	e := f.disk.await()
	if !f.disk.limited(e) {
		return nil
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return f.disk.claim(e, f.name, uint64(max(end-spaceOf(info), 0)))
}

func (f *file) Sync() error {
	if err := f.disk.beforeSync(f.name, f.unsynced.Swap(0)); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error {
	if err := f.disk.beforeSync(f.name, f.unsynced.Swap(0)); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.disk.beforeSync(f.name, f.unsynced.Swap(0)); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
