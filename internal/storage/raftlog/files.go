package raftlog

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/durable"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	maxSpares     = segmentsKept / 2
)

// files is the part of the log that a Write touches.
//
// Retired segments are kept as spares and written over. Syncing blocks that a
// file already has needs no journal commit, and takes less than half the time.
type files struct {
	fs     vfs.FS
	dir    string
	head   vfs.File
	length int64 // Up to which the head needs no zeros; see extend.
	spares []string

	hadDamageMark bool
}

func (f *files) path(s segment) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%010d%s", s, segmentSuffix))
}

// list returns the segments in order, and takes note of the other files.
func (f *files) list() (segments []segment, err error) {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	f.hadDamageMark = slices.Contains(names, damageMark)
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			f.spares = append(f.spares, f.fs.PathJoin(f.dir, name))
		} else if n, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32); err == nil {
			segments = append(segments, segment(n))
		}
	}
	return segments, err
}

// FirstFile names the oldest file of the log in a folder, or is empty. While it stays the same, nothing has been trimmed.
func FirstFile(fs vfs.FS, dir string) (string, error) {
	f := files{fs: fs, dir: dir}
	segments, err := f.list()
	if len(segments) == 0 {
		return "", err
	}
	return fs.PathBase(f.path(segments[0])), err
}

func (f *files) read(s segment) ([]byte, error) {
	file, err := f.fs.Open(f.path(s))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	_, err = io.ReadFull(file, contents)
	return contents, err
}

// rewrite replaces a segment with contents, and makes it the head. What was
// read from it may have come from pages whose sync failed or never ran.
func (f *files) rewrite(s segment, contents []byte) (err error) {
	temporary := f.fs.PathJoin(f.dir, "rewrite.tmp")
	if f.head, err = f.fs.Create(temporary, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if _, err := f.head.Write(contents); err != nil {
		return err
	}
	if err := f.head.Sync(); err != nil {
		return err
	}
	if err := f.fs.Rename(temporary, f.path(s)); err != nil {
		return err
	}
	return durable.SyncDir(f.fs, f.dir)
}

func (f *files) write(at location, data []byte, ahead int) error {
	if at.offset == 0 {
		if err := f.start(at.segment); err != nil {
			return err
		}
	}
	if _, err := f.head.Write(data); err != nil {
		return err
	}
	if err := f.extend(int64(at.offset)+int64(len(data)), ahead); err != nil {
		return err
	}
	return f.head.SyncData()
}

func (f *files) start(s segment) (err error) {
	if err := f.close(); err != nil {
		return err
	}
	if len(f.spares) > 0 {
		f.head, err = f.fs.ReuseForWrite(f.spares[0], f.path(s), vfs.WriteCategoryUnspecified)
		f.spares, f.length = f.spares[1:], math.MaxInt64
	} else {
		f.length = 0
		f.head, err = f.fs.Create(f.path(s), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		f.head = nil
		return err
	}
	return durable.SyncDir(f.fs, f.dir)
}

func (f *files) retire(segments []segment) error {
	for _, s := range segments {
		var err error
		// A copy of a live folder can hold one file under both names.
		if path := f.path(s); len(f.spares) < maxSpares && !slices.Contains(f.spares, path+spareSuffix) {
			f.spares = append(f.spares, path+spareSuffix)
			err = f.fs.Rename(path, path+spareSuffix)
		} else {
			err = f.fs.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *files) close() (err error) {
	if f.head != nil {
		err, f.head = f.head.Close(), nil
	}
	return err
}
