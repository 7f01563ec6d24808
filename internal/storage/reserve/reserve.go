// Package reserve keeps a node's log and store working on a full disk.
//
// A node refuses clients' writes well before its disk is full, but a task or another program can take the rest of the
// space between two checks. The node must then still be able to write a little: to finish the entries that are under
// way, to vote, and to open its log and its store after a restart. Without that, it cannot even answer a read.
//
// FS is a file system that never reports a lack of space. It does three things instead:
//
//   - It allocates the space of an essential file, such as a log segment, when the file is created. Later writes to the
//     file then cannot run out.
//   - It keeps a pool of empty files whose space is already allocated. When there is no space for an essential file,
//     it renames one of those to the file's name. The blocks are never free in between, so no other program can take
//     them, as it could if we deleted a ballast file to make room. An essential file that is deleted goes back to a
//     pool that is short of one; see recycle.go.
//   - Any other write waits until there is space. Flushes do so, while reads go on from memory.
//
// The exception is an expendable file, such as a part of a snapshot. Its writer is told of the lack of space and deletes
// the file, because a writer that waited would keep the very space that it was waiting for.
//
// See journal/551-a-full-disk.md.
package reserve

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryEvery is how often a write that found no space is tried again. It is short beside the half second in which the
// node notices that there is space.
const retryEvery = 100 * time.Millisecond

// A Pool describes one kind of essential file.
type Pool struct {
	Name     string
	FileSize int64 // The space that each file of this kind is given. A file may outgrow it, but may then have to wait.
	Files    int   // How many are kept in reserve.

	Serves func(path string) bool // Reports whether a file is of this kind.

	// Padding returns a byte that the reader of a file ignores after the file's contents. If it is nil, files of this
	// kind do not return to the reserve.
	Padding func(path string) byte
}

// Config is what an FS is made from.
type Config struct {
	FS    vfs.FS
	Dir   string // Holds the reserve. It must be on the same file system as the files that it serves.
	Pools []Pool

	// Expendable reports whether a new file's writes may fail for lack of space. If it is nil, none may.
	Expendable func(path string, category vfs.DiskWriteCategory) bool

	// OnShortage is called whenever an operation finds no space. It must not block.
	OnShortage func()
}

// An FS is safe for concurrent use.
type FS struct {
	vfs.FS
	config Config
	ctx    context.Context

	waiting   atomic.Int64 // The operations that are waiting for space.
	abandoned chan struct{}
	abandon   func()

	// mu is held while a file enters or leaves the reserve. complete is true only if every file of every pool exists
	// and has its space.
	mu       sync.Mutex
	complete bool
}

// New returns an FS whose operations wait for space until ctx ends. It uses any reserve that an earlier process has
// left in the folder. Call Refill to create one.
func New(ctx context.Context, config Config) *FS {
	fs := &FS{FS: config.FS, config: config, ctx: ctx, abandoned: make(chan struct{})}
	fs.abandon = sync.OnceFunc(func() { close(fs.abandoned) })
	return fs
}

// IsNoSpace reports whether an error is for lack of blocks, inodes or quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Waiting reports whether some operation is waiting for space.
func (fs *FS) Waiting() bool { return fs.waiting.Load() > 0 }

// Abandoned returns a channel that is closed if an operation is waiting for space when the context ends. That operation
// never returns, because Pebble would answer an error by trying again at once, for ever. So the store cannot be closed,
// and the process has to exit without closing it, which is as safe as a crash.
func (fs *FS) Abandoned() <-chan struct{} { return fs.abandoned }

// untilSpace repeats an operation for as long as it fails for lack of space.
func (fs *FS) untilSpace(operation func() error) error {
	err := operation()
	if !IsNoSpace(err) {
		return err
	}
	fs.waiting.Add(1)
	defer fs.waiting.Add(-1)
	fs.config.OnShortage()
	for IsNoSpace(err) {
		select {
		case <-time.After(retryEvery):
			err = operation()
		case <-fs.ctx.Done():
			fs.abandon()
			select {}
		}
	}
	return err
}

// Refill creates the files that the reserve lacks. It costs nothing if there are none, and it does not wait for space.
func (fs *FS) Refill() error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.complete {
		return nil
	}
	if err := fs.FS.MkdirAll(fs.config.Dir, 0o700); err != nil {
		return err
	}
	for _, pool := range fs.config.Pools {
		fs.FS.Remove(fs.transitPath(pool)) // A crash may have left it.
		for i := range pool.Files {
			if err := fs.addToReserve(fs.pathIn(pool, i), pool.FileSize); err != nil {
				return err
			}
		}
	}
	fs.complete = true
	return nil
}

// NearlyUsedUp reports whether a pool has at most one file left. It is false if there is no pool of that name.
func (fs *FS) NearlyUsedUp(name string) bool { return fs.hasAtMost(name, 1) }

// UsedUp reports whether a pool has no file left. It is false if there is no pool of that name.
func (fs *FS) UsedUp(name string) bool { return fs.hasAtMost(name, 0) }

func (fs *FS) hasAtMost(name string, files int) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	i := slices.IndexFunc(fs.config.Pools, func(pool Pool) bool { return pool.Name == name })
	if i < 0 || fs.complete {
		return false
	}
	pool, left := fs.config.Pools[i], 0
	for n := range pool.Files {
		if _, err := fs.Stat(fs.pathIn(pool, n)); err == nil {
			left++
		}
	}
	return left <= files
}

func (fs *FS) pathIn(pool Pool, i int) string {
	return fs.PathJoin(fs.config.Dir, fmt.Sprintf("%s-%d", pool.Name, i))
}

// addToReserve allocates the space even if the file exists, because a power cut may have undone that.
func (fs *FS) addToReserve(path string, size int64) error {
	f, err := fs.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(allocate(f, size), f.Close())
	if err != nil {
		fs.FS.Remove(path) // It may hold all the space that was left.
	}
	return err
}

// allocate gives a file its blocks without changing its length. A file system that cannot do so has no reserve, and
// every write to it waits when it is full.
func allocate(f vfs.File, size int64) error {
	err := f.Preallocate(0, size)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// take renames a file of the reserve to name, and opens it. It returns nil if the pool has none left.
func (fs *FS) take(pool Pool, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.config.OnShortage() // The lock is held, so whoever then counts the pool's files finds this one gone.
	fs.complete = false
	for i := range pool.Files {
		path := fs.pathIn(pool, i)
		info, err := fs.Stat(path)
		if err == nil && (info.Size() == 0 || fs.blank(pool, path, info, name)) {
			return fs.FS.ReuseForWrite(path, name, category)
		}
	}
	return nil, nil
}

func (fs *FS) poolFor(name string) (Pool, bool) {
	for _, pool := range fs.config.Pools {
		if pool.Serves(name) {
			return pool, true
		}
	}
	return Pool{}, false
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.config.Expendable != nil && fs.config.Expendable(name, category) {
		return fs.FS.Create(name, category)
	}
	pool, essential := fs.poolFor(name)
	if _, err := fs.Stat(name); essential && err == nil {
		fs.Remove(name) // Create would free its blocks. It also reports any failure.
	}
	var created vfs.File
	var taken bool
	err := fs.untilSpace(func() (err error) {
		if essential {
			created, taken, err = fs.createEssential(pool, name, category)
		} else {
			created, err = fs.FS.Create(name, category)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{File: created, fs: fs, trims: essential && !pool.keepsBlocks(taken)}, nil
}

// createEssential also reports whether the file was taken from the reserve.
func (fs *FS) createEssential(pool Pool, name string, category vfs.DiskWriteCategory) (vfs.File, bool, error) {
	created, err := fs.FS.Create(name, category)
	if err == nil {
		err = allocate(created, pool.FileSize)
		if err != nil {
			created.Close()
			fs.FS.Remove(name)
		}
	}
	if !IsNoSpace(err) {
		return created, false, err
	}
	taken, takeErr := fs.take(pool, name, category)
	if taken == nil && takeErr == nil {
		return nil, false, err
	}
	return taken, true, takeErr
}

// ReuseForWrite implements vfs.FS. The old file may be shorter than the new one will be, so it needs space too.
func (fs *FS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var reused vfs.File
	err := fs.untilSpace(func() (err error) {
		reused, err = fs.FS.ReuseForWrite(oldname, newname, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	pool, essential := fs.poolFor(newname)
	if essential && IsNoSpace(allocate(reused, pool.FileSize)) {
		taken, err := fs.take(pool, newname, category)
		if err != nil {
			return nil, errors.Join(err, reused.Close())
		}
		if taken != nil {
			reused.Close()
			return &file{File: taken, fs: fs, trims: !pool.keepsBlocks(true)}, nil
		}
	}
	return &file{File: reused, fs: fs, trims: essential}, nil
}

// Rename implements vfs.FS. Like Link and MkdirAll, it may need a block for a folder.
func (fs *FS) Rename(oldname, newname string) error {
	rename := func() error { return fs.FS.Rename(oldname, newname) }
	return fs.untilSpace(func() error { return fs.recycle(newname, rename) })
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	return fs.recycle(name, func() error { return fs.FS.Remove(name) })
}

// Link implements vfs.FS.
func (fs *FS) Link(oldname, newname string) error {
	return fs.untilSpace(func() error { return fs.FS.Link(oldname, newname) })
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.untilSpace(func() error { return fs.FS.MkdirAll(dir, perm) })
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// A file is open for writing, and its writes wait for space. A failed sync is not repeated, whatever its cause: the
// kernel may have dropped the pages, and a second sync would then report a success that is false.
type file struct {
	vfs.File
	fs    *FS
	trims bool // It may have blocks beyond its end, and gives them back when it is closed.
}

func (f *file) Write(p []byte) (written int, err error) {
	err = f.fs.untilSpace(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f *file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.fs.untilSpace(func() (err error) {
		written, err = f.File.WriteAt(p, offset)
		return err
	})
	return written, err
}

// Close gives back the blocks that the file did not use, which truncating it to its own length does.
func (f *file) Close() error {
	if f.trims && f.Fd() != vfs.InvalidFd {
		if info, err := f.Stat(); err == nil {
			syscall.Ftruncate(int(f.Fd()), info.Size()) // If this fails, they are given back when the file is deleted.
		}
	}
	return f.File.Close()
}
