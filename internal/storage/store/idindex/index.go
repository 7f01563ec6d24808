// Package idindex finds the retry files that may have the record of an undated request ID.
//
// Such an ID is a hash, and says nothing of when it was used. Nearly all that are asked about are new, so the index must
// show that from memory. It is a log-structured merge tree of 8-byte entries, in which each run has a Bloom filter. The
// records themselves are never rewritten.
//
// The index knows nothing of ranges or of expiry. It may name a file that lacks the record, but it leaves out none that
// has it. See journal/3840-undated-request-ids-leave-pebble.md.
package idindex

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// A Place is where a record may be.
type Place struct {
	File retryfile.Number
	Slot int
}

// An Index is safe for concurrent use, but calls of Merge and FitFilters must not overlap.
type Index struct {
	folder *retryfile.Folder
	plan   atomic.Pointer[filterPlan]

	replacing sync.Mutex
	runs      atomic.Pointer[[]*Run] // Oldest first. It is never changed in place.
}

// New returns an empty Index.
func New(folder *retryfile.Folder) *Index {
	x := &Index{folder: folder}
	x.runs.Store(new([]*Run))
	x.plan.Store(planFilters(nil, 0))
	return x
}

// Restore adds a run that an earlier process wrote. Each search reads a block of it, until FitFilters has built its filter.
func (x *Index) Restore(encoded []byte) error {
	run, err := readRun(x.folder, encoded)
	if err == nil {
		x.Replace(nil, run)
	}
	return err
}

// Runs returns the runs, oldest first. The caller must not change the list.
func (x *Index) Runs() []*Run { return *x.runs.Load() }

// Replace removes some runs and adds others, in one step.
func (x *Index) Replace(removed []*Run, added ...*Run) {
	x.replacing.Lock()
	defer x.replacing.Unlock()
	runs := slices.DeleteFunc(slices.Concat(x.Runs(), added), func(r *Run) bool { return slices.Contains(removed, r) })
	slices.SortFunc(runs, func(a, b *Run) int { return cmp.Compare(a.First, b.First) })
	x.runs.Store(&runs)
	for _, r := range removed {
		r.reader.Close()
	}
}

// Close closes the files of the runs.
func (x *Index) Close() {
	for _, r := range x.Runs() {
		r.reader.Close()
	}
}

// NewWriter begins the run of a file's own records, of which there are so many.
func (x *Index) NewWriter(file *retryfile.Writer, entries int) *Writer {
	run := &Run{First: file.Number(), Last: file.Number()}
	return &Writer{file: file, run: run, filter: tablefilter.NewBloom(entries, x.plan.Load().keysPerLine(entries))}
}

// MayHave reports whether Places would read the disk.
func (x *Index) MayHave(hash uint64) bool {
	return slices.ContainsFunc(x.Runs(), func(r *Run) bool { return r.mayHave(entry(hash)) })
}

// Prefetch starts to bring what MayHave needs into the processor's cache.
func (x *Index) Prefetch(hash uint64) {
	for _, r := range x.Runs() {
		if filter := r.filter.Load(); filter != nil {
			filter.Prefetch(entry(hash).filterHash())
		}
	}
}

// Places returns where the records with a hash may be, newest first.
func (x *Index) Places(hash uint64) (places []Place, err error) {
	x.Prefetch(hash)
	for _, r := range x.Runs() {
		if err == nil && r.mayHave(entry(hash)) {
			places, err = r.appendPlaces(places, x.folder, entry(hash))
		}
	}
	slices.SortFunc(places, func(a, b Place) int { return cmp.Compare(b.File, a.File) })
	return places, err
}
