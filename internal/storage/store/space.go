package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

// A compaction frees nothing until it has written all its output. One that waited for space would keep that output, and
// so keep the disk full for ever. Two things prevent that:
//
//   - The node refuses clients' writes while the largest usual compaction still fits. See CompactionRoom.
//   - A compaction that reaches the last of the free space all the same is cancelled, and Pebble deletes its output.
//
// See journal/bugs/1104 and 1200.

const (
	stagingCategory    vfs.DiskWriteCategory = "snapshot-staging"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

	// CheckpointCategory is that of the files of package checkpoint.
	CheckpointCategory vfs.DiskWriteCategory = "checkpoint"
)

// Expendable reports whether the store can give a new file up if the disk has no space for it. The output of a blob file's
// rewrite is not expendable, and is given its space in advance instead.
func Expendable(_ string, category vfs.DiskWriteCategory) bool {
	return category == stagingCategory || category == compactionCategory || category == CheckpointCategory ||
		category == retryfile.Category
}

// IsNoSpace reports whether an expendable file has failed for lack of blocks, inodes or quota.
func IsNoSpace(err error) bool { return retryfile.IsNoSpace(err) }

// Padding returns a byte that Pebble ignores after the contents of one of its small files. It writes its options, which
// are text, to a temporary file. Zeros end a manifest or a log, and a marker's contents are never read.
func Padding(name string) byte {
	if strings.HasSuffix(name, ".dbtmp") {
		return '\n'
	}
	return 0
}

// CompactionRoom estimates the free space that flushes and compactions may yet need. The largest usual compaction
// rewrites all of level 0 and the level below it. Which level that is changes with each compaction, so all are counted, up to
// the size that it can have. Otherwise a disk near the line would be full and roomy by turns.
func (s *Store) CompactionRoom() uint64 {
	m := s.metrics()
	below := int64(0)
	for _, level := range m.Levels[1:] {
		below += level.TablesSize
	}
	room := m.Levels[0].TablesSize + min(below, 2*s.options.LBaseMaxBytes)
	return uint64(max(0, room-m.Compact.InProgressBytes)) + s.unflushed()
}

// unflushed estimates the space that a flush would take.
func (s *Store) unflushed() uint64 { return uint64(s.buffered.Load() + s.inMemtables.Load()) }

// noteFlush stops at zero, because Pebble's count includes the memtable's own index.
func (s *Store) noteFlush(info pebble.FlushInfo) {
	s.inMemtables.Add(-min(int64(info.InputBytes), s.inMemtables.Load()))
}

const (
	// checkSpaceEvery is how many bytes a compaction writes to a file between two looks at the free space.
	checkSpaceEvery = 1 << 20

	// Pebble starts a cancelled compaction again at once. So compactions pause after that, for at least minPause, and
	// for long enough that the failed attempts write no more than wasteRate bytes a second.
	minPause  = time.Second
	wasteRate = 8 << 20
)

var errNoRoom = fmt.Errorf("the disk is too full: %w", pebble.ErrCancelledCompaction)

// A spaceGuard cancels compactions before they take the last of the free space.
type spaceGuard struct {
	fs    vfs.FS
	dir   string
	floor uint64 // The free space that compactions must leave.
	sleep func(time.Duration)

	written atomic.Int64 // By compactions, since the last one ended.
	pause   atomic.Int64 // The nanoseconds for which compactions must still pause.
	closing atomic.Bool

	spoiled atomic.Int64 // Counts the blob files of compactions that have run out of space. See compactionBlob.
}

// attach puts the guard into the options of a store that has yet to open.
func (g *spaceGuard) attach(options *pebble.Options) {
	options.FS.(*orderedFS).guard = g
	options.AddEventListener(pebble.EventListener{CompactionEnd: func(pebble.CompactionInfo) { g.written.Store(0) }})
}

// hasRoom reports whether the disk has room for so many bytes. A disk that cannot tell, or that has no guard, has
// room for anything.
func (g *spaceGuard) hasRoom(size uint64) bool {
	if g == nil {
		return true
	}
	usage, err := g.fs.GetDiskUsage(g.dir)
	return err != nil || usage.AvailBytes >= g.floor+size
}

// check cancels a compaction unless the disk has room for so many bytes.
func (g *spaceGuard) check(size uint64) error {
	if g.hasRoom(size) {
		return nil
	}
	return g.cancel()
}

func (g *spaceGuard) cancel() error {
	wasted := time.Duration(g.written.Load()/wasteRate) * time.Second
	g.pause.Store(int64(minPause + wasted))
	return errNoRoom
}

// admit checks that there is room for a new table of a compaction. During a pause it cancels the compaction, before that
// has written anything. To wait here would hold up the rewrites of blob files, which may make the room.
func (g *spaceGuard) admit() error {
	const step = 200 * time.Millisecond
	if g.pause.Load() > 0 && !g.closing.Load() {
		g.sleep(step)
		g.pause.Add(-int64(step))
		return errNoRoom
	}
	return g.check(0)
}

// cancelRewrite pauses only the rewrite, which has wasted nothing.
func (g *spaceGuard) cancelRewrite() error {
	if !g.closing.Load() {
		g.sleep(minPause)
	}
	return errNoRoom
}

// translate makes a lack of space cancel a compaction. Any other error stops the node.
func (g *spaceGuard) translate(err error) error {
	if IsNoSpace(err) {
		return g.cancel()
	}
	return err
}

// createTable creates a table for a compaction.
func (g *spaceGuard) createTable(name string) (vfs.File, error) {
	if err := g.admit(); err != nil {
		return nil, err
	}
	file, err := g.create(name)
	if err != nil {
		return nil, err
	}
	return &compactionTable{File: file, guard: g, spoiledBefore: g.spoiled.Load()}, nil
}

// createBlob creates a blob file for a compaction.
func (g *spaceGuard) createBlob(name string) (vfs.File, error) {
	if err := g.admitBlob(); err != nil {
		return nil, err
	}
	file, err := g.create(name)
	if err != nil {
		return nil, err
	}
	return &compactionBlob{File: file, guard: g}, nil
}

// createRewritten creates the output of a rewrite, with the space for a copy of its input. Pebble panics if it cannot
// finish that file, and a rewrite has no table through which it could be cancelled later.
func (g *spaceGuard) createRewritten(name string, size int64) (vfs.File, error) {
	file, err := g.fs.Create(name, rewriteCategory)
	if err != nil {
		return nil, err
	}
	// After any other error the file is written as usual, because some file systems cannot preallocate.
	if err := file.Preallocate(0, size); IsNoSpace(err) {
		file.Close()
		g.fs.Remove(name) // If this fails, Pebble deletes the file when it next opens.
		return nil, g.cancelRewrite()
	}
	return preallocatedFile{file}, nil
}

func (g *spaceGuard) create(name string) (vfs.File, error) {
	file, err := g.fs.Create(name, compactionCategory)
	if err != nil {
		return nil, g.translate(err)
	}
	return &guardedFile{File: file, guard: g}, nil
}

// admitBlob checks that there is room for a blob file of a compaction. Pebble ends the file at twice the largest target
// size. A node with a small floor asks for less, or its compactions would stop long before its writes did.
func (g *spaceGuard) admitBlob() error {
	const largestBlob = 128 << 20
	return g.check(min(largestBlob, 2*g.floor))
}

// A guardedFile is an output of a compaction. Its writes fail with errNoRoom if the disk is too full.
type guardedFile struct {
	vfs.File
	guard     *spaceGuard
	unchecked int // The bytes written since the last look at the free space.
}

func (f *guardedFile) Write(p []byte) (int, error) {
	f.guard.written.Add(int64(len(p)))
	f.unchecked += len(p)
	if f.unchecked >= checkSpaceEvery {
		f.unchecked = 0
		if err := f.guard.check(checkSpaceEvery); err != nil {
			return 0, err
		}
	}
	n, err := f.File.Write(p)
	return n, f.guard.translate(err)
}

// A compactionBlob is a blob file that a compaction is writing. Pebble panics if it cannot finish such a file, so a lack of
// space is hidden from it, and the rest of the file is dropped. The compaction is cancelled through its table instead.
//
// The file is then incomplete, so the compaction must not succeed. Pebble creates a table before the blob file that holds
// its values, and closes the table after that file. So every table that is open when a blob file is spoiled fails.
type compactionBlob struct {
	vfs.File
	guard   *spaceGuard
	spoiled bool
}

func (f *compactionBlob) Write(p []byte) (int, error) {
	if !f.spoiled {
		if n, err := f.File.Write(p); !errors.Is(err, errNoRoom) {
			return n, err
		}
		f.spoiled = true
		f.guard.spoiled.Add(1)
	}
	return len(p), nil
}

// A compactionTable is a table that a compaction is writing.
type compactionTable struct {
	vfs.File
	guard         *spaceGuard
	spoiledBefore int64 // The guard's count when the table was created.
}

func (f *compactionTable) Close() error {
	err := f.File.Close()
	if err == nil && f.guard.spoiled.Load() != f.spoiledBefore {
		return f.guard.cancel()
	}
	return err
}

// A preallocatedFile gives back the blocks that it did not use when it is closed.
type preallocatedFile struct{ vfs.File }

func (f preallocatedFile) Close() error {
	if info, err := f.Stat(); err == nil && f.Fd() != vfs.InvalidFd {
		syscall.Ftruncate(int(f.Fd()), info.Size()) // If this fails, they are given back when the file is deleted.
	}
	return f.File.Close()
}
