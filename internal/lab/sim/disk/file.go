package disk

import (
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorSize is far below a real one, because simulated writes are as well.
const sectorSize = 32

type inode struct {
	cached  []byte
	durable []byte
	dirty   []extent
	flipped map[int]byte // The bits that were flipped since the last sync, by offset.
}

type extent struct{ start, end int }

func writeAt(contents []byte, at int, data []byte) []byte {
	contents = append(contents, make([]byte, max(0, at+len(data)-len(contents)))...)
	copy(contents[at:], data)
	return contents
}

// survivor returns the durable bytes, and those dirty sectors that are lucky.
func (n *inode) survivor(lucky func() bool) *inode {
	contents := slices.Clone(n.durable)
	for _, e := range n.dirty {
		for at := e.start; at < e.end; at += sectorSize {
			if lucky() {
				contents = writeAt(contents, at, n.cached[at:min(at+sectorSize, e.end)])
			}
		}
	}
	return &inode{cached: contents, durable: slices.Clone(contents)}
}

func (n *inode) flip(at int, bit byte) {
	if n.flipped == nil {
		n.flipped = map[int]byte{}
	}
	n.flipped[at] ^= bit
	n.cached[at] ^= bit
	if at < len(n.durable) {
		n.durable[at] ^= bit
	}
}

// asWritten returns an extent without the bits that were flipped while it waited for its sync.
func (n *inode) asWritten(e extent) []byte {
	data := n.cached[e.start:e.end]
	if len(n.flipped) > 0 {
		data = slices.Clone(data)
	}
	for at, bits := range n.flipped {
		if e.start <= at && at < e.end {
			data[at-e.start] ^= bits
		}
	}
	return data
}

type file struct {
	vfs.File
	folder *Folder
	inode  *inode
	at     int
}

func (f *file) Write(data []byte) (int, error) {
	err := f.folder.change()
	if err != nil {
		data = data[:f.folder.rand.IntN(len(data)+1)]
	}
	f.inode.cached = writeAt(f.inode.cached, f.at, data)
	maps.DeleteFunc(f.inode.flipped, func(at int, _ byte) bool { return f.at <= at && at < f.at+len(data) })
	f.inode.dirty = append(f.inode.dirty, extent{f.at, f.at + len(data)})
	f.at += len(data)
	return len(data), err
}

// Sync marks the pages clean even if it fails, as Linux does. They can still be
// read, and no later sync will write them.
func (f *file) Sync() error {
	f.folder.BeforeSync()
	n, err := f.inode, f.folder.change()
	if err == ErrStopped {
		return err
	}
	for _, e := range n.dirty {
		if err == nil {
			n.durable = writeAt(n.durable, e.start, n.cached[e.start:e.end])
			f.folder.Synced(n.asWritten(e))
		}
	}
	n.dirty = nil
	n.flipped = nil
	return err
}

func (f *file) ReadAt(data []byte, at int64) (int, error) {
	n := copy(data, f.inode.cached[min(int(at), len(f.inode.cached)):])
	if n < len(data) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Read(data []byte) (int, error) {
	n, err := f.ReadAt(data, int64(f.at))
	f.at += n
	return n, err
}

func (f *file) SyncData() error             { return f.Sync() }
func (f *file) Close() error                { return nil }
func (f *file) Stat() (vfs.FileInfo, error) { return info{size: len(f.inode.cached)}, nil }

type info struct {
	vfs.FileInfo
	size int
}

func (i info) Size() int64 { return int64(i.size) }
