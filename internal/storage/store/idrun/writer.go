package idrun

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

const (
	// With so many keys to a line, a filter takes 2.7 bytes for each, and is wrong about one absent key in 1,500.
	keysPerLine = 24

	// A file has from so many marks to twice as many, unless it has fewer records.
	fewestMarks = 24
)

// A Writer makes one table. It keeps any error for Finish.
type Writer struct {
	out       *retryfile.Writer
	blockSize int
	levels    []block // The open block of each, from the leaves up.
	hashes    []uint64
	marks     [][]byte
	stride    int // Between two marks, in records. It is a power of two.
}

// A block is a sequence of entries. Each is how many bytes its key shares with the one before, the rest of the key, and
// a value. Above the leaves, an entry is the last key of a block below, with that block's retryfile.Ref.
type block struct {
	encoded []byte
	entries int
	last    []byte
}

func (b *block) add(key, value []byte) {
	shared := 0
	if b.entries > 0 {
		shared = sharedPrefix(b.last, key)
	}
	b.encoded = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(b.encoded, shared), key[shared:]), value)
	b.last = append(b.last[:0], key...)
	b.entries++
}

func sharedPrefix(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	return n // It need not be the longest.
}

// NewWriter returns a Writer for about so many records. It must be finished.
func (s *Set) NewWriter(records int) *Writer {
	return &Writer{out: s.files.NewWriter(), blockSize: s.blockSize, levels: make([]block, 1), hashes: make([]uint64, 0, records), stride: 1}
}

// Add takes a record, whose key must come after all the others.
func (w *Writer) Add(key, record []byte) {
	if bytes.Compare(key, w.levels[0].last) <= 0 {
		panic(fmt.Sprintf("idrun: the key %x comes after %x", key, w.levels[0].last))
	}
	if len(w.hashes)&(w.stride-1) == 0 {
		w.mark(key)
	}
	w.hashes = append(w.hashes, hashOf(key))
	w.addAt(0, key, record)
}

func (w *Writer) mark(key []byte) {
	if len(w.marks) == 2*fewestMarks {
		for i := range fewestMarks {
			w.marks[i] = w.marks[2*i]
		}
		w.marks, w.stride = w.marks[:fewestMarks], 2*w.stride
	}
	w.marks = append(w.marks, bytes.Clone(key))
}

// addAt leaves the level's open block with an entry. A full block has two at least, so that the levels narrow.
func (w *Writer) addAt(level int, key, value []byte) {
	if level == len(w.levels) {
		w.levels = append(w.levels, block{})
	}
	if b := &w.levels[level]; len(b.encoded) >= w.blockSize && b.entries > 1 {
		w.closeBlock(level)
	}
	w.levels[level].add(key, value)
}

func (w *Writer) closeBlock(level int) {
	var scratch [32]byte
	w.addAt(level+1, w.levels[level].last, w.out.Add(w.levels[level].encoded).Append(scratch[:0]))
	w.levels[level].encoded, w.levels[level].entries = w.levels[level].encoded[:0], 0
}

// Finish makes the file durable, and returns it as a run that is later than all others. The spans must cover its
// records. It returns nil if there are none. If it fails, the file is gone.
func (w *Writer) Finish(covered []Span) (*Table, error) {
	if len(w.hashes) == 0 {
		return nil, nil
	}
	for level := 0; level < len(w.levels)-1; level++ {
		w.closeBlock(level)
	}
	filter := tablefilter.NewBloom(len(w.hashes), keysPerLine)
	for _, hash := range w.hashes {
		filter.Add(hash)
	}
	filter.Seal()
	f := &file{root: w.out.Add(w.levels[len(w.levels)-1].encoded), depth: len(w.levels), records: len(w.hashes), marks: w.marks}
	f.filter = w.out.Add(filter)
	f.resident.Store(&filter)
	if err := w.out.Finish(); err != nil {
		return nil, err
	}
	return &Table{file: f, rank: f.number(), live: union(covered)}, nil
}
