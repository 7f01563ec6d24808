package node

import (
	"errors"
	"io"
	iofs "io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readWatcher is a file system that times reads, and remembers some that failed. It sees those of Pebble's
// background jobs too, whatever Pebble makes of their errors.
type readWatcher struct {
	vfs.FS
	epoch time.Time

	// began holds the starts of some reads that are under way, since epoch. A read whose slot is taken is not timed,
	// because the one in that slot is older.
	began [8]atomic.Int64

	mu     sync.Mutex
	failed []failedRead // The latest of each file, oldest first.
}

// maxFailedReads bounds the files whose failures are remembered.
const maxFailedReads = 16

// A failedRead is a part of a file that could not be read. Its size is zero if the file could not be opened.
type failedRead struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
	Size   int    `json:"size"`
}

func newReadWatcher(fs vfs.FS) *readWatcher { return &readWatcher{FS: fs, epoch: time.Now()} }

func (w *readWatcher) Unwrap() vfs.FS { return w.FS }

func (w *readWatcher) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, options...)
	if err != nil {
		w.note(failedRead{Path: path}, err)
		return nil, err
	}
	return &watchedFile{File: file, watcher: w, path: path}, nil
}

func (w *readWatcher) note(read failedRead, err error) {
	if !isUnreadable(err) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failed = append(slices.DeleteFunc(w.failed, func(earlier failedRead) bool { return earlier.Path == read.Path }), read)
	w.failed = w.failed[max(0, len(w.failed)-maxFailedReads):]
}

// failuresWithin returns the failed reads of the files under a folder, at any depth. The node may have survived some of
// them, so the first need not be the one that stopped it.
func (w *readWatcher) failuresWithin(dir string) []failedRead {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.failed), func(read failedRead) bool { return !strings.HasPrefix(read.Path, dir+"/") })
}

func isUnreadable(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, iofs.ErrNotExist) && !errors.Is(err, iofs.ErrPermission)
}

// longestWait returns how long the oldest read that is under way has taken.
func (w *readWatcher) longestWait() (longest time.Duration) {
	for i := range w.began {
		if began := w.began[i].Load(); began != 0 {
			longest = max(longest, time.Since(w.epoch)-time.Duration(began))
		}
	}
	return longest
}

func (r *failedRead) repeat(fs vfs.FS) error {
	file, err := fs.Open(r.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.ReadAt(make([]byte, r.Size), r.Offset); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

type watchedFile struct {
	vfs.File
	watcher *readWatcher
	path    string
	offset  int64 // Of the next Read.
}

// Read is not timed, because only a start uses it.
func (f *watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.watcher.note(failedRead{f.path, f.offset, len(p)}, err)
	f.offset += int64(n)
	return n, err
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	w := f.watcher
	if slot := &w.began[rand.N(len(w.began))]; slot.CompareAndSwap(0, int64(time.Since(w.epoch))) {
		defer slot.Store(0)
	}
	n, err := f.File.ReadAt(p, offset)
	w.note(failedRead{f.path, offset, len(p)}, err)
	return n, err
}
