package retryfile

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// Read returns a pack.
func (f *Folder) Read(ref Ref) ([]byte, error) { return f.ReadInto(nil, ref) }

// ReadInto is Read, but reuses some memory if that is large enough.
func (f *Folder) ReadInto(memory []byte, ref Ref) ([]byte, error) {
	pack := slices.Grow(memory[:0], int(ref.Length))[:ref.Length]
	if err := f.ReadAt(pack, ref.File, ref.Offset, func() bool { return codec.Checksum(0, pack) == ref.Sum }); err != nil {
		return nil, err
	}
	return pack, nil
}

// ReadAt fills b from a file, and has isSound judge it.
func (f *Folder) ReadAt(b []byte, n Number, offset int64, isSound func() bool) error {
	h, err := f.borrow(n)
	if errors.Is(err, iofs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer h.release()
	read, err := h.ReadAt(b, offset)
	if err != nil && err != io.EOF {
		return err
	}
	if read < len(b) || !isSound() {
		return fmt.Errorf("%w: %s, at offset %d", ErrDamaged, f.path(n), offset)
	}
	return nil
}

// A handle is an open file, which its last user closes. The folder is one of them for as long as it keeps the handle.
type handle struct {
	vfs.File
	users atomic.Int32
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 {
		h.Close() // Nothing was written.
	}
}

// borrow keeps the file open for later reads. It makes room by closing the file that was opened longest ago.
func (f *Folder) borrow(n Number) (*handle, error) {
	f.mu.Lock()
	h := f.handles[n]
	if h != nil {
		h.users.Add(1)
	}
	f.mu.Unlock()
	if h != nil {
		return h, nil
	}
	opened, err := f.fs.Open(f.path(n))
	if err != nil {
		return nil, err
	}
	h = &handle{File: opened}
	h.users.Store(1)
	if evicted := f.keep(n, h); evicted != nil {
		evicted.release()
	}
	return h, nil
}

func (f *Folder) keep(n Number, h *handle) (evicted *handle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files[n] == nil || f.handles[n] != nil || f.maxOpen == 0 {
		return nil
	}
	if len(f.opened) == f.maxOpen {
		evicted = f.takeHandle(f.opened[0])
	}
	h.users.Add(1)
	f.handles[n], f.opened = h, append(f.opened, n)
	return evicted
}

// takeHandle returns nil if the file is not open. The caller has f.mu.
func (f *Folder) takeHandle(n Number) *handle {
	h := f.handles[n]
	if h != nil {
		i := slices.Index(f.opened, n)
		f.opened = slices.Delete(f.opened, i, i+1)
		delete(f.handles, n)
	}
	return h
}

// Close closes the files that are open.
func (f *Folder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.maxOpen = 0; len(f.opened) > 0; {
		f.takeHandle(f.opened[0]).release()
	}
}
