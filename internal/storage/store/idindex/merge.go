package idindex

import (
	"errors"
	"slices"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

const (
	// So many runs of like size become one. An entry is then rewritten about four times, and a search asks about ten filters.
	fanIn = 4

	// maxRunEntries bounds the time of one merge, and the memory of a filter that is being replaced.
	maxRunEntries = 1 << 26
)

// Due returns the runs that should now be merged, or nil.
func (x *Index) Due() []*Run {
	runs := x.Runs()
	for start := len(runs) - fanIn; start >= 0; start-- {
		total, largest := 0, 0
		for end := start; end < len(runs) && runs[end].Last-runs[start].First < 1<<fileBits; end++ {
			if total, largest = total+runs[end].entries, max(largest, runs[end].entries); total > maxRunEntries {
				break
			}
			if end-start+1 >= fanIn && 2*total >= 5*largest {
				return runs[start : end+1]
			}
		}
	}
	return nil
}

// Merge writes a durable run that can replace some consecutive ones. It leaves out the entries of files that are gone.
func (x *Index) Merge(runs []*Run) (*Run, error) {
	first, last := runs[0].First, runs[len(runs)-1].Last
	exists := make([]bool, last-first+1)
	for n := range x.folder.Sizes() {
		if first <= n && n <= last {
			exists[n-first] = true
		}
	}
	total, scanners := 0, make([]*scanner, len(runs))
	for i, r := range runs {
		total, scanners[i] = total+r.entries, &scanner{folder: x.folder, run: r}
	}
	file := x.folder.NewWriter()
	w := x.NewWriter(file, total)
	w.run.First, w.run.Last = first, last
	for open := slices.DeleteFunc(slices.Clone(scanners), func(s *scanner) bool { return !s.next() }); len(open) > 0; {
		lowest, least := 0, open[0].entry
		for i, s := range open {
			if s.entry < least {
				lowest, least = i, s.entry
			}
		}
		if e := least.movedBy(open[lowest].run.First - first); exists[e.fileOffset()] {
			w.add(e)
		}
		if !open[lowest].next() {
			open = slices.Delete(open, lowest, lowest+1)
		}
	}
	merged, err := w.Finish(), file.Finish()
	for _, s := range scanners {
		err = errors.Join(err, s.err)
	}
	return merged, err
}

// movedBy returns an entry for a run that begins so many files earlier.
func (e entry) movedBy(files retryfile.Number) entry { return e + entry(files)<<slotBits }
