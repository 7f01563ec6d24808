package idrun

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// A file has records in order of key, as the leaves of a tree of blocks, and then a Bloom filter. It never changes.
type file struct {
	root    retryfile.Ref
	depth   int // How many levels of blocks it has.
	filter  retryfile.Ref
	records int
	marks   [][]byte // Keys at even distances among the records. Sizes are estimated from them.

	resident atomic.Pointer[tablefilter.Bloom] // Nil unless the filter is in memory.
}

func (f *file) number() retryfile.Number { return f.root.File }

// size counts on the filter's being last.
func (f *file) size() int64 { return f.filter.Offset + f.filter.Length }

// A Table is a file, with the part of it that still counts. It never changes, but is replaced.
type Table struct {
	*file
	rank retryfile.Number // That of its run. A higher one has later records.
	live spans            // Never empty. Its records outside them have been deleted, or merged into another table.
}

// hashOf leaves out the slot, so that one look at a filter serves for all.
func hashOf(key []byte) uint64 { return tablefilter.Hash(key[1:]) }

// share estimates what part of the file is live and within a span.
func (t *Table) share(s Span) float64 {
	live, marks := t.live.within(s), 0
	for i := 0; i < len(t.marks) && len(live) > 0; i++ {
		if live.contain(t.marks[i]) {
			marks++
		}
	}
	return float64(marks) / float64(len(t.marks))
}

func (t *Table) liveShare() float64 { return t.share(t.live.hull()) }

// lacks asks the filter. If that is not in memory, it reads one line.
func (f *file) lacks(files *retryfile.Folder, hash uint64) (bool, error) {
	if resident := f.resident.Load(); resident != nil {
		return resident.Lacks(hash), nil
	}
	line, offset := make(tablefilter.Bloom, tablefilter.LineSize), tablefilter.LineAt(hash, int(f.filter.Length))
	err := files.ReadAt(line, f.number(), f.filter.Offset+int64(offset), func() bool { return line.IsSoundLine(offset) })
	return err == nil && line.Lacks(hash), err
}

func (t *Table) encode() []byte {
	b := codec.AppendBytes(codec.AppendBytes(nil, t.root.Append(nil)), t.filter.Append(nil))
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, t.depth), t.records), t.rank)
	b = codec.AppendUint(b, len(t.marks))
	for _, mark := range t.marks {
		b = codec.AppendBytes(b, mark)
	}
	b = codec.AppendUint(b, len(t.live))
	for _, s := range t.live {
		b = codec.AppendBytes(codec.AppendBytes(b, s.Start), s.End)
	}
	return b
}

// parseTable returns a table that aliases its encoding.
func parseTable(encoded []byte) (*Table, error) {
	const maxDepth = 64
	r := codec.NewReader(encoded)
	root, badRoot := retryfile.ParseRef(r.Bytes())
	filter, badFilter := retryfile.ParseRef(r.Bytes())
	t := &Table{file: &file{root: root, filter: filter, depth: int(r.UintUpTo(maxDepth)), records: int(r.UintUpTo(math.MaxInt32))}}
	t.rank = retryfile.Number(r.Uint())
	for range r.Count(1) {
		t.marks = append(t.marks, r.Bytes())
	}
	for range r.Count(2) {
		t.live = append(t.live, Span{r.Bytes(), r.Bytes()})
	}
	if r.Finish() != nil || badRoot != nil || badFilter != nil || t.depth == 0 || len(t.marks) == 0 || len(t.live) == 0 {
		return nil, fmt.Errorf("%w: the description of a table is malformed", retryfile.ErrDamaged)
	}
	return t, nil
}
