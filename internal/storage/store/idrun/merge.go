package idrun

import (
	"bytes"
	"slices"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

const (
	// A run is merged with all the later ones once those are so many times its size. A small run has its filter in memory,
	// and costs a lookup next to nothing. A large one costs a read.
	smallRunRatio = 7
	largeRunRatio = 1

	// A run is large if its filters would take this part of the memory.
	largeRunShare = 0.25

	// A table is rewritten once less than this part of it is live.
	sparseShare          = 0.25
	sparseShareWhenShort = 0.75
)

// A merge makes one run of what those from one rank to another have within a span. It writes one table at a time, and each
// takes the place of its inputs at once. So it needs little room, later runs can be merged meanwhile, and a crash loses little.
type merge struct {
	oldest, latest retryfile.Number
	rest           Span
}

func (m *merge) takes(t *Table) bool { return m.oldest <= t.rank && t.rank <= m.latest }

// A Step is a part of a merge that has been written.
type Step struct {
	merge
	done  Span
	table *Table // Nil if nothing was live there.
}

// Records returns how many the step has written.
func (s *Step) Records() int {
	if s.table == nil {
		return 0
	}
	return s.table.records
}

// Merge writes the next table of the most urgent merge. It returns nil if none is due, or if there is no room for so many
// bytes. A step must be given to Edit.Apply and published before the next call, unless there will be none.
func (s *Set) Merge(shortOfSpace bool, hasRoom func(size uint64) bool) (*Step, error) {
	v := s.View()
	if m, due := s.dueMerge(v, shortOfSpace); due {
		s.merging = append(s.merging, m)
	}
	if len(s.merging) == 0 {
		return nil, nil
	}
	m := &s.merging[len(s.merging)-1]
	inputs := slices.DeleteFunc(slices.Clone(v.runs), func(r run) bool { return !m.takes(r[0]) })
	records, size := s.expectedOutput(inputs, m.rest)
	if !hasRoom(size) {
		s.merging = nil // Another may be smaller.
		return nil, nil
	}
	step, err := s.write(*m, inputs, records)
	if err != nil {
		return nil, err
	}
	if m.rest.Start = step.done.End; bytes.Equal(m.rest.Start, m.rest.End) {
		s.merging = s.merging[:len(s.merging)-1]
	}
	return step, nil
}

func (s *Set) expectedOutput(inputs []run, within Span) (records int, size uint64) {
	var count, total float64
	for _, t := range slices.Concat(inputs...) {
		share := t.share(within)
		count, total = count+share*float64(t.records), total+share*float64(t.size())
	}
	part := min(1, float64(s.tableRecords)/max(count, 1))
	return int(count * part), uint64(total * part)
}

func (s *Set) write(m merge, inputs []run, records int) (_ *Step, err error) {
	step, w := &Step{merge: m, done: m.rest}, s.NewWriter(records)
	c := scan(s.files, inputs, m.rest)
	for ; c.Valid() && len(w.hashes) < s.tableRecords; c.Next() {
		w.Add(c.Key(), c.Record())
	}
	if c.Err() != nil {
		w.out.Discard()
		return nil, c.Err()
	}
	if c.Valid() {
		step.done.End = bytes.Clone(c.Key())
	}
	step.table, err = w.Finish([]Span{step.done})
	return step, err
}

// Apply has a step's table take the place of its inputs. What has been deleted since they were read stays so, because a
// deletion narrows every table. It reports whether the table is of any use.
func (e *Edit) Apply(step *Step) (isUsed bool) {
	live := union(e.narrow(step.done, step.takes))
	if isUsed = step.table != nil && len(live) > 0; isUsed {
		e.Add(&Table{file: step.table.file, rank: step.latest, live: live})
	}
	return isUsed
}

// dueMerge looks only among the runs that are later than those of the merges under way.
func (s *Set) dueMerge(v *View, shortOfSpace bool) (m merge, due bool) {
	runs := v.runs
	if n := len(s.merging); n > 0 {
		runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return r[0].rank <= s.merging[n-1].latest })
	}
	if n := s.runsToMerge(runs, shortOfSpace); n > 1 {
		var live []Span
		for _, t := range slices.Concat(runs[:n]...) {
			live = append(live, t.live.hull())
		}
		return merge{oldest: runs[n-1][0].rank, latest: runs[0][0].rank, rest: union(live).hull()}, true
	}
	if len(s.merging) > 0 { // Its inputs are sparse for the moment.
		return m, false
	}
	return sparsest(v, shortOfSpace)
}

// runsToMerge returns how many of the latest runs should become one. A node that is short of space leaves the large ones,
// since a merge frees its inputs only after a flush.
func (s *Set) runsToMerge(runs []run, shortOfSpace bool) (n int) {
	large := largeRunShare * float64(s.memory) * keysPerLine / tablefilter.LineSize
	var laterRecords float64
	for i, r := range runs {
		records, ratio := r.records(), float64(smallRunRatio)
		if records >= large && shortOfSpace {
			break
		} else if records >= large {
			ratio = largeRunRatio
		}
		if laterRecords >= ratio*records {
			n = i + 1
		}
		laterRecords += records
	}
	return n
}

func (r run) records() (records float64) {
	for _, t := range r {
		records += float64(t.records) * t.liveShare()
	}
	return records
}

// sparsest chooses a table to rewrite. Otherwise the last records of an idle range would keep those of all others on the disk.
func sparsest(v *View, shortOfSpace bool) (m merge, found bool) {
	least := sparseShare
	if shortOfSpace {
		least = sparseShareWhenShort
	}
	for _, t := range v.tables() {
		if share := t.liveShare(); share < least {
			least, m, found = share, merge{oldest: t.rank, latest: t.rank, rest: t.live.hull()}, true
		}
	}
	return m, found
}
