package retryfile

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// Read returns a pack, or several that follow each other in one file.
func (f *Folder) Read(refs ...Ref) ([]byte, error) {
	file, err := f.open(refs[0].File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return f.readFrom(file, refs...)
}

func (f *Folder) open(n Number, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.fs.Open(f.path(n), options...)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return file, err
}

func (f *Folder) readFrom(file vfs.File, refs ...Ref) ([]byte, error) {
	first, last := refs[0], refs[len(refs)-1]
	packs := make([]byte, last.Offset+last.Length-first.Offset)
	n, err := file.ReadAt(packs, first.Offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	for _, ref := range refs {
		if n < len(packs) || codec.Checksum(0, packs[ref.Offset-first.Offset:][:ref.Length]) != ref.Sum {
			return nil, fmt.Errorf("%w: %s, at offset %d", ErrDamaged, f.path(ref.File), ref.Offset)
		}
	}
	return packs, nil
}

// A Reader keeps one file open from its first read, because opening costs more than reading does. Its zero value is ready
// for concurrent use.
type Reader struct {
	opening sync.Once
	mu      sync.RWMutex
	file    vfs.File // Nil if it could not be opened, and once it is closed.
}

// Read is Folder.Read. It works even after Close.
func (r *Reader) Read(f *Folder, ref Ref) ([]byte, error) {
	r.opening.Do(func() {
		if file, err := f.open(ref.File, vfs.RandomReadsOption); err == nil {
			r.file = file
		}
	})
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.file == nil {
		return f.Read(ref)
	}
	return f.readFrom(r.file, ref)
}

// Close waits for the reads under way.
func (r *Reader) Close() {
	r.opening.Do(func() {})
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
