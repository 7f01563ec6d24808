package idrun

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

// A run is the tables of one rank, in order of key. Their live parts do not interleave.
type run []*Table

// from returns the tables that end after a key.
func (r run) from(key []byte) run {
	return r[sort.Search(len(r), func(i int) bool { return bytes.Compare(key, r[i].live.hull().End) < 0 }):]
}

// at returns the table that would have a key's live record, or nil.
func (r run) at(key []byte) *Table {
	if rest := r.from(key); len(rest) > 0 && rest[0].live.contain(key) {
		return rest[0]
	}
	return nil
}

// A View is all the runs at one moment. It never changes.
type View struct {
	files *retryfile.Folder
	runs  []run // The latest is first.
}

// ParseView returns the view that some of Edit's descriptions make up. It keeps them.
func ParseView(files *retryfile.Folder, descriptions [][]byte) (_ *View, err error) {
	tables := make([]*Table, len(descriptions))
	for i := range tables {
		if tables[i], err = parseTable(descriptions[i]); err != nil {
			return nil, err
		}
	}
	return newView(files, tables), nil
}

// newView sorts the tables, and keeps their slice.
func newView(files *retryfile.Folder, tables []*Table) *View {
	slices.SortFunc(tables, func(a, b *Table) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), bytes.Compare(a.live[0].Start, b.live[0].Start))
	})
	v := &View{files: files}
	for start, end := 0, 1; end <= len(tables); end++ {
		if end == len(tables) || tables[end].rank != tables[start].rank {
			v.runs, start = append(v.runs, tables[start:end]), end
		} else if bytes.Compare(tables[end-1].live.hull().End, tables[end].live[0].Start) > 0 {
			panic("idrun: two tables of one run overlap")
		}
	}
	return v
}

func (v *View) tables() []*Table { return slices.Concat(v.runs...) }

// Lacks reports whether the filters in memory show that there is no record for a key, in its slot or in the next few.
// It changes the key while it works.
func (v *View) Lacks(key []byte, slots int) bool {
	if len(v.runs) == 0 {
		return true
	}
	hash, first := hashOf(key), key[0]
	asked := make([]*Table, 0, 32)
	for _, r := range v.runs {
		if len(r) == 1 && r[0].resident.Load() != nil { // It costs less to ask than to see whether that is needed.
			asked = append(asked, r[0])
			continue
		}
		for slot := range byte(slots) {
			key[0] = first + slot
			if t := r.at(key); t != nil {
				asked = append(asked, t)
			}
		}
	}
	key[0] = first
	for _, t := range asked {
		if filter := t.resident.Load(); filter != nil {
			filter.Prefetch(hash)
		}
	}
	return !slices.ContainsFunc(asked, func(t *Table) bool {
		filter := t.resident.Load()
		return filter == nil || !filter.Lacks(hash)
	})
}

// Get returns the latest record for a key.
func (v *View) Get(key []byte) (record []byte, found bool, err error) {
	hash := hashOf(key)
	for _, r := range v.runs {
		t := r.at(key)
		if t == nil {
			continue
		}
		if lacks, err := t.lacks(v.files, hash); err != nil {
			return nil, false, err
		} else if lacks {
			continue
		}
		c := fileCursor{files: v.files}
		if c.seek(t.file, key) && bytes.Equal(c.leaf().key, key) {
			return bytes.Clone(c.leaf().value), true, nil
		}
		if c.err != nil {
			return nil, false, c.err
		}
	}
	return nil, false, nil
}

// Scan returns a cursor over the records within a span.
func (v *View) Scan(s Span) *Cursor { return scan(v.files, v.runs, s) }

// Size estimates the bytes that the records within a span take on the disk.
func (v *View) Size(s Span) (size uint64) {
	for _, t := range v.tables() {
		size += uint64(float64(t.size()) * t.share(s))
	}
	return size
}

// Files yields the number and the size of each file that the view needs.
func (v *View) Files() iter.Seq2[retryfile.Number, int64] {
	return func(yield func(retryfile.Number, int64) bool) {
		for _, t := range v.tables() {
			if !yield(t.number(), t.size()) {
				return
			}
		}
	}
}

// fit keeps in memory only the filters that have room there, and returns the files whose filters have room and are
// not there. The latest runs come first, since they are the smallest, and each run costs a lookup one read.
func (v *View) fit(memory int64) (missing []*file, used int64) {
	for _, t := range v.tables() {
		if used+t.filter.Length > memory {
			t.resident.Store(nil)
		} else if used += t.filter.Length; t.resident.Load() == nil {
			missing = append(missing, t.file)
		}
	}
	return missing, used
}
