// Package disk is one folder of a simulated disk, for a Raft log to live in.
//
// It keeps what a reader sees apart from what a power cut would leave, and
// every choice between the two comes from the caller's randomness. Pebble's
// in-memory file system draws in map order and tears only at 4 KiB, so it could
// neither replay a seed nor tear a small write.
package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrStopped is for FailAfter, to stop a process between two changes. Unlike a
// disk's own error, it leaves unsynced pages waiting to be written.
var ErrStopped = errors.New("the process stopped")

// A Folder implements as much of vfs.FS as package raftlog uses.
type Folder struct {
	vfs.FS // Nil, so that any other call panics.

	// Synced is shown all bytes as they become durable. A bit that was flipped before that is shown as it was written.
	Synced func(data []byte)

	// BeforeSync is called before each sync of a file. The simulation lets time pass in it.
	BeforeSync func()

	// Renamed is told each new name.
	Renamed func(name string)

	rand  *rand.Rand
	names names
	past  []names // The listings since the folder's last sync, which is the first.
	fuse  fuse
}

type names map[string]*inode

// New returns an empty Folder.
func New(rand *rand.Rand) *Folder {
	return &Folder{Synced: func([]byte) {}, BeforeSync: func() {}, Renamed: func(string) {}, rand: rand, names: names{}}
}

// Unsynced returns how many bytes have been written to its files since their last syncs.
func (f *Folder) Unsynced() (bytes int) {
	for _, n := range f.names {
		for _, e := range n.dirty {
			bytes += e.end - e.start
		}
	}
	return bytes
}

// A fuse lets some changes through, and fails all the rest.
type fuse struct {
	left int
	err  error
}

// FailAfter makes every change fail with err, after the next n. A write that
// fails is torn, and a sync that fails drops its pages. A nil err mends it.
func (f *Folder) FailAfter(n int, err error) { f.fuse = fuse{left: n, err: err} }

func (f *Folder) change() error {
	if f.fuse.left--; f.fuse.left < 0 {
		return f.fuse.err
	}
	return nil
}

// relist runs a change to the listing.
func (f *Folder) relist(change func()) error {
	err := f.change()
	if err == nil {
		f.past = append(f.past, maps.Clone(f.names))
		change()
	}
	return err
}

// AfterPowerLoss returns what a power cut might leave now: the listing as it
// was at some time since its last sync, and any of the unsynced sectors.
func (f *Folder) AfterPowerLoss() *Folder {
	listing := f.names
	if i := f.rand.IntN(len(f.past) + 1); i < len(f.past) {
		listing = f.past[i]
	}
	left := New(f.rand)
	luck := []float64{0, 0, 0.5, 0.9, 1}[f.rand.IntN(5)]
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		left.names[name] = listing[name].survivor(func() bool { return f.rand.Float64() < luck })
	}
	return left
}

// FlipBit damages a file that matches a pattern, if one has any bytes.
func (f *Folder) FlipBit(pattern string) (name string, ok bool) {
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(f.names)), func(name string) bool {
		matches, _ := path.Match(pattern, path.Base(name))
		return !matches || len(f.names[name].cached) == 0
	})
	if len(candidates) == 0 {
		return "", false
	}
	name = candidates[f.rand.IntN(len(candidates))]
	f.names[name].flip(f.rand.IntN(len(f.names[name].cached)), 1<<f.rand.IntN(8))
	return name, true
}

func (f *Folder) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.relist(func() { f.names[name] = new(inode) }); err != nil {
		return nil, err
	}
	return f.Open(name)
}

func (f *Folder) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &file{folder: f, inode: f.names[name]}, nil
}

func (f *Folder) Rename(from, to string) error {
	if f.names[from] == nil {
		return fs.ErrNotExist
	}
	return f.relist(func() {
		f.names[to] = f.names[from]
		delete(f.names, from)
		f.Renamed(to)
	})
}

func (f *Folder) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(from, to); err != nil {
		return nil, err
	}
	return f.Open(to)
}

func (f *Folder) Remove(name string) error {
	if f.names[name] == nil {
		return fs.ErrNotExist
	}
	return f.relist(func() { delete(f.names, name) })
}

func (f *Folder) List(string) (list []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(f.names)) {
		list = append(list, path.Base(name))
	}
	return list, nil
}

// OpenDir takes "." for the folder's parent, whose sync does nothing for it.
func (f *Folder) OpenDir(name string) (vfs.File, error) {
	return directory{folder: f, parent: name == "."}, nil
}

func (f *Folder) MkdirAll(string, fs.FileMode) error { return nil }
func (f *Folder) PathJoin(parts ...string) string    { return path.Join(parts...) }
func (f *Folder) PathDir(name string) string         { return path.Dir(name) }

type directory struct {
	vfs.File
	folder *Folder
	parent bool
}

func (d directory) Close() error { return nil }

func (d directory) Sync() error {
	err := d.folder.change()
	if err == nil && !d.parent {
		d.folder.past = nil
	}
	return err
}
