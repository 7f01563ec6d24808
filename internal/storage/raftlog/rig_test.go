package raftlog

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	testDir = "log"
	replica = cell.ReplicaID(1)

	// A segment of a log of this size fills with three or four small entries.
	smallLog = segmentsKept << 10
)

// A rig plays a log's owner.
type rig struct {
	t      rapid.TB
	fs     vfs.FS
	size   int64
	log    *Log
	ranges map[cell.RangeID]*RangeLog
}

func options(fs vfs.FS, size int64) Options {
	return Options{FS: fs, Dir: testDir, Size: size, Extends: true, Logger: slog.New(slog.DiscardHandler)}
}

func open(t rapid.TB, fs vfs.FS, size int64) *rig {
	r := &rig{t: t, fs: fs, size: size, ranges: map[cell.RangeID]*RangeLog{}}
	var err error
	r.log, err = Open(options(fs, size))
	r.must(err)
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

// first is where a new range starts.
var first = Position{Term: 1, Index: 1}

func (r *rig) attach(id cell.RangeID, applied Position) *RangeLog {
	r.ranges[id] = r.log.Attach(id, replica, applied)
	return r.ranges[id]
}

// restart opens what is on disk now, and attaches range 1.
func (r *rig) restart(applied Position) *RangeLog {
	r.must(r.log.Close())
	*r = *open(r.t, r.fs, r.size)
	return r.attach(1, applied)
}

// dataOf makes an entry's bytes, of which a few span several blocks of the disk.
func dataOf(id cell.RangeID, p Position) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "<%d/%d/%d>", id, p.Term, p.Index), []int{1, 2, 0, 1, 3, 1, 1200}[p.Index%7])
}

// save appends count entries, from a position on.
func (r *rig) save(id cell.RangeID, from Position, count int, commit uint64) {
	m := &pb.Message{Term: &from.Term, Vote: new(from.Term + 100), Commit: &commit}
	for i := range uint64(count) {
		p := Position{Term: from.Term, Index: from.Index + i}
		m.Entries = append(m.Entries, &pb.Entry{Term: &p.Term, Index: &p.Index, Data: dataOf(id, p)})
	}
	r.ranges[id].Save(m)
}

// grow appends and syncs entries of term 2, one at a time, up to an index.
func (r *rig) grow(id cell.RangeID, last uint64) {
	for index := r.ranges[id].Last().Index + 1; index <= last; index++ {
		r.save(id, Position{Term: 2, Index: index}, 1, index-1)
		r.sync()
		r.ranges[id].Release(index)
	}
}

func (r *rig) sync() {
	for r.log.Dirty() {
		w := r.log.Take()
		r.must(w.Perform())
		r.log.Synced(w)
	}
}

// terms reads back and checks every entry after an index, and returns their terms.
func (r *rig) terms(id cell.RangeID, after uint64) (terms []uint64) {
	entries, err := r.ranges[id].Entries(after+1, r.ranges[id].Last().Index+1, math.MaxUint64)
	r.must(err)
	for i, entry := range entries {
		p := Position{Term: entry.GetTerm(), Index: after + uint64(i) + 1}
		if entry.GetIndex() != p.Index || !bytes.Equal(entry.Data, dataOf(id, p)) {
			r.t.Fatalf("entry %v of range %d reads back as %.60q at index %d", p, id, entry.Data, entry.GetIndex())
		}
		terms = append(terms, p.Term)
	}
	return terms
}

// files returns the paths in the log's folder that end in a suffix, in order.
func (r *rig) files(suffix string) (paths []string) {
	names, err := r.fs.List(testDir)
	r.must(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, r.fs.PathJoin(testDir, name))
		}
	}
	return paths
}

// contents returns a file's own bytes, for a test to damage.
func contents(t rapid.TB, fs *vfs.MemFS, path string) []byte {
	b, err := fs.UnsafeGetFileDataBuffer(path)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func writeFile(t rapid.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(slices.Clone(data))
	}
	if err != nil || file.Close() != nil {
		t.Fatalf("cannot write %s: %v", path, err)
	}
}
