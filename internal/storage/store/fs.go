package store

import (
	"bufio"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/durable"
)

// orderedFS syncs a folder before Pebble creates a marker in it. A marker names
// the manifest just made, and Pebble syncs the folder only after both. A file
// system may keep the second of the two and lose the first, and the store would
// then come back from a power cut looking corrupt.
type orderedFS struct {
	vfs.FS
	failed    func(error)
	rewriting atomic.Pointer[string] // The name of the blob file that Pebble last set out to rewrite.
	jobFailed atomic.Bool
	guard     *spaceGuard // Nil if compactions may use all the space.
}

func (fs *orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := durable.SyncDir(fs, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	if category == rewriteCategory {
		if fs.jobFailed.Load() {
			return nil, ErrFailed // Pebble repeats a rewrite at once, and leaves the output of each one that fails.
		}
		if err := fs.admitRewrite(fs.PathDir(name)); err != nil {
			return nil, err
		}
		if err := fs.checkRewritten(fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := fs.create(name, category)
	switch {
	case err != nil:
	case strings.HasSuffix(name, ".sst"):
		file = inBulk(file)
	case isBlob(name):
		file = blobFile{inBulk(file), fs.failed}
	}
	return file, err
}

func (fs *orderedFS) create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	switch {
	case fs.guard == nil:
	case category == rewriteCategory:
		return fs.guard.createRewritten(name, fs.rewrittenSize(fs.PathDir(name)))
	case category == compactionCategory && isBlob(name):
		return fs.guard.createBlob(name)
	case category == compactionCategory:
		return fs.guard.createTable(name)
	}
	return fs.FS.Create(name, category)
}

// admitRewrite checks that the disk has room for a copy of the blob file that Pebble has set out to rewrite.
func (fs *orderedFS) admitRewrite(dir string) error {
	if fs.guard == nil || fs.guard.hasRoom(uint64(fs.rewrittenSize(dir))) {
		return nil
	}
	return fs.guard.cancelRewrite()
}

// rewrittenSize returns the size of the blob file that Pebble has set out to rewrite.
func (fs *orderedFS) rewrittenSize(dir string) int64 {
	info, err := fs.Stat(fs.PathJoin(dir, *fs.rewriting.Load()))
	if err != nil {
		return 0 // checkRewritten reports that.
	}
	return info.Size()
}

func (fs *orderedFS) Unwrap() vfs.FS { return fs.FS }

// bulkFile gathers the writes to a table or a blob file. Pebble makes one for each
// 4 KiB, and the calls cost more than the bytes.
type bulkFile struct {
	vfs.File
	writer *bufio.Writer
}

func inBulk(file vfs.File) vfs.File { return bulkFile{file, bufio.NewWriterSize(file, 128<<10)} }

func (f bulkFile) Write(p []byte) (int, error) { return f.writer.Write(p) }
func (f bulkFile) Close() error                { return errors.Join(f.writer.Flush(), f.File.Close()) }
func (f bulkFile) Sync() error                 { return f.then(f.File.Sync) }
func (f bulkFile) SyncData() error             { return f.then(f.File.SyncData) }

func (f bulkFile) SyncTo(length int64) (whole bool, err error) {
	err = f.then(func() error {
		whole, err = f.File.SyncTo(length)
		return err
	})
	return whole, err
}

func (f bulkFile) then(sync func() error) error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return sync()
}

// emptyFolder creates a folder, or deletes what it holds. It keeps the folder itself, because making a new one needs
// space that a full disk does not have.
func emptyFolder(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := fs.List(dir)
	for _, name := range names {
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
	}
	return err
}

// removeUnusedLogs deletes Pebble's write-ahead logs, which hold nothing. Pebble creates one whenever it opens, although
// we have turned its log off. If it finds one, it runs a flush while it opens. That flush starts any compaction that is
// due, and opening then waits for the compaction, which on a full disk does not end.
//
// A store in another format is left untouched, because the version that wrote it may have used its log.
func removeUnusedLogs(fs vfs.FS, dir string, names []string, format pebble.FormatMajorVersion) error {
	found, err := pebble.Peek(dir, fs)
	if err != nil || found.FormatMajorVersion != format {
		return nil // Opening the store reports whatever is wrong with it.
	}
	for _, name := range names {
		if !strings.HasSuffix(name, ".log") {
			continue
		}
		if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
			return err
		}
	}
	return nil
}
