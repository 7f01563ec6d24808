package tablefilter

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Format6Policy is that of the tables that folder format 6 has. Their filters can be used only whole.
const Format6Policy = bloom.FilterPolicy(10)

// A file is the filter in one of Pebble's table files. Whatever cannot be read of it says that any key may be there, so
// a bad disk costs searches, and hides no key. Pebble reports the damage when it meets it.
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

func (f *file) open() (vfs.File, error) {
	opened, err := f.set.config.FS.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		f.set.outdated.Store(true)
	}
	return opened, err
}

// locate returns nil if it fails.
func (f *file) locate() *place {
	f.locating.Lock()
	defer f.locating.Unlock()
	if found := f.place.Load(); found != nil {
		return found
	}
	opened, err := f.open()
	if err != nil {
		return nil
	}
	readable, err := sstable.NewSimpleReadable(opened)
	if err != nil {
		opened.Close()
		return nil
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		readable.Close()
		return nil
	}
	defer reader.Close()
	if layout, err := reader.Layout(); err == nil {
		for _, name := range []string{Format6Policy.Name(), policyName} {
			if handle, ok := layout.FilterByName("fullfilter." + name); ok {
				found := &place{Handle: handle, format6: name != policyName}
				if property := reader.UserProperties[nameProperty]; property != "" {
					copy(found.table[:], property[1:]) // The first byte is Pebble's own.
				}
				f.place.Store(found)
			}
		}
	}
	return f.place.Load()
}

// read reports whether it has filled b. It opens the file each time, since a store can have more than may be open.
func (f *file) read(b []byte, offset uint64) bool {
	opened, err := f.open()
	if err != nil {
		return false
	}
	defer opened.Close()
	n, _ := opened.ReadAt(b, int64(offset))
	return n == len(b)
}

// load brings a filter into memory.
func (f *file) load(at *place) {
	b := make([]byte, at.Length+block.TrailerLen)
	if f.read(b, at.Offset) && block.ValidateChecksum(block.ChecksumTypeCRC32c, b, at.Handle) == nil {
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
	line, offset := make(Bloom, LineSize), lineAt(hash, int(at.Length))
	return f.read(line, at.Offset+uint64(offset)) &&
		binary.LittleEndian.Uint64(line[bitsSize:]) == checksum(line, offset) && line.Lacks(hash)
}
