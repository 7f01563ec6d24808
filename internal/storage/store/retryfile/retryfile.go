// Package retryfile keeps retry records in files beside Pebble.
//
// Nearly every write leaves a record, which is hardly ever read. A file is a sequence of packs, which are the records of
// dated IDs or the blocks of package idrun. Pebble keeps a Ref to each pack, or to the block from which it is reached. A file
// is synced before any Ref to it exists, never changes afterwards, and is deleted whole once no Ref to it can return.
package retryfile

import (
	"bufio"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/durable"
)

// ErrDamaged marks a pack that is missing, or is not as it was written.
var ErrDamaged = errors.New("retry records are damaged")

// Category is that of every file. A writer that finds no space gives its file up.
const Category vfs.DiskWriteCategory = "retry-records"

// IsNoSpace reports whether a write has failed for lack of blocks, inodes or quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// A Number names a file.
type Number uint64

// A Ref says where a pack is, and has its checksum.
type Ref struct {
	File           Number
	Offset, Length int64
	Sum            uint32
}

// Append appends the encoding of a Ref.
func (ref Ref) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, ref.File), uint64(ref.Offset)), uint64(ref.Length))
	return codec.AppendUint(b, ref.Sum)
}

// ParseRef decodes a Ref.
func ParseRef(b []byte) (Ref, error) {
	r := codec.NewReader(b)
	ref := Ref{File: Number(r.Uint()), Offset: int64(r.UintUpTo(math.MaxInt64)), Length: int64(r.UintUpTo(math.MaxInt32))}
	ref.Sum = uint32(r.UintUpTo(math.MaxUint32))
	return ref, r.Finish()
}

// A Folder is a store's files. It is safe for concurrent use.
type Folder struct {
	fs      vfs.FS
	dir     string
	created atomic.Bool

	mu    sync.Mutex
	files map[Number]*file // Those that are complete.
	next  Number

	maxOpen int
	handles map[Number]*handle
	opened  []Number // The same files, in the order of their opening.
}

type file struct {
	size    int64
	pins    int
	retired bool
}

// Open opens a folder. It cannot tell a file that a crash cut short from the others, but no Ref names one. The folder is
// created only with the first file, so that a store which has none opens on a full disk. So many files may stay open between reads.
func Open(fs vfs.FS, dir string, maxOpen int) (*Folder, error) {
	names, err := fs.List(dir)
	if errors.Is(err, iofs.ErrNotExist) {
		err = nil
	}
	f := &Folder{fs: fs, dir: dir, files: map[Number]*file{}, next: 1, maxOpen: maxOpen, handles: map[Number]*handle{}}
	for _, name := range names {
		number, err := strconv.ParseUint(name, 10, 63)
		if err != nil {
			continue
		}
		info, err := fs.Stat(fs.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		f.files[Number(number)] = &file{size: info.Size()}
		f.next = max(f.next, Number(number)+1)
	}
	return f, err
}

func (f *Folder) path(n Number) string { return f.fs.PathJoin(f.dir, fmt.Sprintf("%09d", n)) }

// Sizes returns the size of each file that is complete, and has not been retired.
func (f *Folder) Sizes() map[Number]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	sizes := map[Number]int64{}
	for n, file := range f.files {
		if !file.retired {
			sizes[n] = file.size
		}
	}
	return sizes
}

// Pin calls takeView, and keeps every file that a view of the Refs could then name until release is called.
func (f *Folder) Pin(takeView func()) (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	takeView()
	pinned := slices.DeleteFunc(slices.Collect(maps.Values(f.files)), func(file *file) bool { return file.retired })
	for _, file := range pinned {
		file.pins++
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, file := range pinned {
			file.pins--
		}
	}
}

// Retire says that no Ref names these files, and that no crash could bring one back. It deletes them, and those that
// were retired earlier, unless they are pinned.
func (f *Folder) Retire(numbers ...Number) (err error) {
	f.mu.Lock()
	for _, n := range numbers {
		if file := f.files[n]; file != nil {
			file.retired = true
		}
	}
	var unused []Number
	for n, file := range f.files {
		if file.retired && file.pins == 0 {
			unused = append(unused, n)
			delete(f.files, n)
			if h := f.takeHandle(n); h != nil {
				h.release()
			}
		}
	}
	f.mu.Unlock()
	if len(unused) == 0 {
		return nil
	}
	for _, n := range unused {
		if failure := f.fs.Remove(f.path(n)); !errors.Is(failure, iofs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, durable.SyncDir(f.fs, f.dir))
}

// A Writer fills one new file, which it creates for the first pack. It keeps any error for Finish.
type Writer struct {
	folder *Folder
	end    Ref
	file   vfs.File
	buffer *bufio.Writer
	err    error
}

// NewWriter returns a Writer, which must be finished.
func (f *Folder) NewWriter() *Writer {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.next++
	return &Writer{folder: f, end: Ref{File: f.next - 1}}
}

// Add appends a pack. Its Ref may be used only once Finish has succeeded.
func (w *Writer) Add(pack []byte) Ref {
	if w.file == nil && w.err == nil {
		w.err = w.create()
	}
	if w.err == nil {
		_, w.err = w.buffer.Write(pack)
	}
	w.end.Offset += w.end.Length
	w.end.Length, w.end.Sum = int64(len(pack)), codec.Checksum(0, pack)
	return w.end
}

// create makes the folder durable, if this process has yet to.
func (f *Folder) create() error {
	if f.created.Load() {
		return nil
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	err := durable.SyncDir(f.fs, f.fs.PathDir(f.dir))
	f.created.Store(err == nil)
	return err
}

func (w *Writer) create() error {
	if err := w.folder.create(); err != nil {
		return err
	}
	created, err := w.folder.fs.Create(w.folder.path(w.end.File), Category)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps a large last sync from holding up the log's.
	w.file = vfs.NewSyncingFile(created, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	w.buffer = bufio.NewWriterSize(w.file, 128<<10)
	return nil
}

// Discard gives the file up, instead of Finish.
func (w *Writer) Discard() {
	if w.file != nil {
		w.file.Close()
		w.folder.fs.Remove(w.folder.path(w.end.File)) // As in Finish.
	}
}

// Finish makes the file durable. If it fails, the file is gone.
func (w *Writer) Finish() error {
	if w.file == nil {
		return w.err
	}
	f := w.folder
	if err := errors.Join(w.err, w.buffer.Flush(), w.file.Sync(), w.file.Close(), durable.SyncDir(f.fs, f.dir)); err != nil {
		f.fs.Remove(f.path(w.end.File)) // If this fails, the next process finds that no Ref names the file.
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files[w.end.File] = &file{size: w.end.Offset + w.end.Length}
	return nil
}
