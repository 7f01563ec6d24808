package tablefilter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Format6Policy is that of the tables that folder formats 6 to 8 have. Their filters can be used only whole.
const Format6Policy = bloom.FilterPolicy(10)

// ErrDamaged marks a filter that is not as it was written.
var ErrDamaged = errors.New("a table's filter is damaged")

// A file is the filter in one of Pebble's table files. Whatever cannot be read of it says that any key may be there, so
// a bad disk hides no key. The failure is reported too, since Pebble itself may never read that part.
type file struct {
	set  *Set
	path string

	locating sync.Mutex
	place    atomic.Pointer[place] // Nil until it has been found.
	resident atomic.Pointer[Bloom] // Nil unless it is in memory.
}

// A place says where in its file a filter is.
type place struct {
	block.Handle
	format6 bool
	table   tableName
}

// check reports whether an operation on the file has worked. A compaction may have deleted the file, which is no failure.
func (f *file) check(err error) bool {
	if errors.Is(err, fs.ErrNotExist) {
		f.set.outdated.Store(true)
	} else if err != nil {
		f.set.config.Failed(fmt.Errorf("reading the filter of %s: %w", f.path, err))
	}
	return err == nil
}

// locate returns nil if it fails.
func (f *file) locate() *place {
	f.locating.Lock()
	defer f.locating.Unlock()
	if f.place.Load() == nil {
		if found, err := f.readPlace(); f.check(err) {
			f.place.Store(found)
		}
	}
	return f.place.Load()
}

// readPlace returns nil if the table has no filter.
func (f *file) readPlace() (found *place, _ error) {
	opened, err := f.set.config.FS.Open(f.path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(opened)
	if err != nil {
		opened.Close()
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		readable.Close()
		return nil, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, name := range []string{Format6Policy.Name(), policyName} {
		if handle, ok := layout.FilterByName("fullfilter." + name); ok {
			found = &place{Handle: handle, format6: name != policyName}
			if property := reader.UserProperties[nameProperty]; property != "" {
				copy(found.table[:], property[1:]) // The first byte is Pebble's own.
			}
		}
	}
	return found, nil
}

// read fills b, and has isSound judge it. It opens the file each time, since a store can have more than may be open.
func (f *file) read(b []byte, offset uint64, isSound func() bool) error {
	opened, err := f.set.config.FS.Open(f.path)
	if err != nil {
		return err
	}
	defer opened.Close()
	n, err := opened.ReadAt(b, int64(offset))
	if err != nil && err != io.EOF {
		return err
	}
	if n < len(b) || !isSound() {
		return ErrDamaged
	}
	return nil
}

// load brings a filter into memory.
func (f *file) load(at *place) {
	b := make([]byte, at.Length+block.TrailerLen)
	isSound := func() bool { // Pebble compresses no filter. If it ever did, its bits would hide keys that are there.
		return block.ValidateChecksum(block.ChecksumTypeCRC32c, b, at.Handle) == nil &&
			block.CompressionIndicator(b[at.Length]) == block.NoCompressionIndicator
	}
	if f.check(f.read(b, at.Offset, isSound)) {
		f.resident.Store(new(Bloom(b[:at.Length])))
	}
}

// lacks is for a filter that is not a Bloom in memory. It reads at most one line, and only if it may.
func (f *file) lacks(key []byte, hash uint64, mayRead bool) bool {
	at := f.place.Load()
	if at == nil && mayRead {
		at = f.locate()
	}
	switch resident := f.resident.Load(); {
	case at == nil:
		return false
	case at.Length == 0:
		return true // The table has only range deletions.
	case at.format6:
		return resident != nil && !Format6Policy.MayContain(pebble.TableFilter, *resident, key)
	case !mayRead:
		return false
	}
	line, offset := make(Bloom, LineSize), LineAt(hash, int(at.Length))
	isSound := func() bool { return line.IsSoundLine(offset) }
	return f.check(f.read(line, at.Offset+uint64(offset), isSound)) && line.Lacks(hash)
}
