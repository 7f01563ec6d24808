package idindex

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// An entry is the top bits of a hash, the number of a file less its run's first, and a slot.
type entry uint64

const (
	slotBits  = 2
	fileBits  = 18
	placeBits = fileBits + slotBits

	entrySize    = 8
	blockEntries = 512
	blockSize    = blockEntries * entrySize
)

func (e entry) hash() uint64 { return uint64(e) >> placeBits }
func (e entry) fileOffset() retryfile.Number {
	return retryfile.Number(e >> slotBits % (1 << fileBits))
}
func (e entry) slot() int { return int(e % (1 << slotBits)) }

// filterHash fills the bits that an entry has no room for. It keeps the order, so a filter is built line by line.
func (e entry) filterHash() uint64 {
	return e.hash()<<placeBits | e.hash()*0x9e3779b97f4a7c15>>(64-placeBits)
}

func entryAt(block []byte, i int) entry { return entry(binary.BigEndian.Uint64(block[i*entrySize:])) }

// A Run has the entries of some consecutive retry files, in order of hash. It is stored in a retry file too, as blocks
// that a directory follows. It never changes.
type Run struct {
	First, Last retryfile.Number // The files that it may name.

	entries   int
	directory retryfile.Ref
	blocks    []block
	reader    retryfile.Reader
	filter    atomic.Pointer[tablefilter.Bloom] // Nil until it has been built.
}

// A block is what a directory says of one.
type block struct {
	last uint32 // The top bits of its last entry.
	sum  uint32
}

// File returns the retry file that holds the run.
func (r *Run) File() retryfile.Number { return r.directory.File }

// Size returns the bytes that the run takes in its file.
func (r *Run) Size() int64 { return int64(r.entries)*entrySize + r.directory.Length }

// Append appends what Index.Restore needs to find the run again.
func (r *Run) Append(b []byte) []byte {
	return r.directory.Append(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, r.First), r.Last), r.entries))
}

func readRun(folder *retryfile.Folder, encoded []byte) (_ *Run, err error) {
	fields := codec.NewReader(encoded)
	r := &Run{First: retryfile.Number(fields.Uint()), Last: retryfile.Number(fields.Uint()), entries: int(fields.UintUpTo(math.MaxInt32))}
	if r.directory, err = retryfile.ParseRef(fields.Rest()); err != nil {
		return nil, fmt.Errorf("%w: %w", retryfile.ErrDamaged, err)
	}
	directory, err := folder.Read(r.directory)
	for words := codec.NewReader(directory); words.More(); {
		word := words.Word()
		r.blocks = append(r.blocks, block{last: uint32(word >> 32), sum: uint32(word)})
	}
	return r, err
}

// refs returns where some of the blocks are.
func (r *Run) refs(first, count int) (refs []retryfile.Ref) {
	start := r.directory.Offset - int64(r.entries)*entrySize
	for i := first; i < min(first+count, len(r.blocks)); i++ {
		offset := start + int64(i)*blockSize
		refs = append(refs, retryfile.Ref{File: r.File(), Offset: offset, Length: min(blockSize, r.directory.Offset-offset), Sum: r.blocks[i].sum})
	}
	return refs
}

func (r *Run) mayHave(sought entry) bool {
	filter := r.filter.Load()
	return filter == nil || !filter.Lacks(sought.filterHash())
}

// appendPlaces nearly always reads one block.
func (r *Run) appendPlaces(places []Place, folder *retryfile.Folder, sought entry) ([]Place, error) {
	top := uint32(sought >> 32)
	for i := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].last >= top }); i < len(r.blocks); i++ {
		block, err := r.reader.Read(folder, r.refs(i, 1)[0])
		if err != nil {
			return nil, err
		}
		count := len(block) / entrySize
		for j := sort.Search(count, func(j int) bool { return entryAt(block, j).hash() >= sought.hash() }); j < count; j++ {
			e := entryAt(block, j)
			if e.hash() != sought.hash() {
				return places, nil
			}
			places = append(places, Place{File: r.First + e.fileOffset(), Slot: e.slot()})
		}
	}
	return places, nil
}

// A scanner reads a run's entries in order.
type scanner struct {
	folder *retryfile.Folder
	run    *Run
	blocks int // How many it has read.
	unread []byte

	entry entry
	err   error
}

// next moves to the next entry, and reports whether there is one.
func (s *scanner) next() bool {
	const blocksAtOnce = 64
	if len(s.unread) == 0 && s.blocks < len(s.run.blocks) {
		s.unread, s.err = s.folder.Read(s.run.refs(s.blocks, blocksAtOnce)...)
		s.blocks += blocksAtOnce
	}
	if len(s.unread) == 0 {
		return false
	}
	s.entry, s.unread = entryAt(s.unread, 0), s.unread[entrySize:]
	return true
}

// A Writer appends a run to a retry file. Nothing else may be added to that meanwhile.
type Writer struct {
	file   *retryfile.Writer
	run    *Run
	filter tablefilter.Bloom
	block  []byte
}

// Add notes a record of the file itself. Hashes must come in rising order.
func (w *Writer) Add(hash uint64, slot int) { w.add(entry(hash>>placeBits<<placeBits) | entry(slot)) }

func (w *Writer) add(e entry) {
	w.filter.Add(e.filterHash())
	if w.block = binary.BigEndian.AppendUint64(w.block, uint64(e)); len(w.block) == blockSize {
		w.endBlock()
	}
}

func (w *Writer) endBlock() {
	count := len(w.block) / entrySize
	w.run.blocks = append(w.run.blocks, block{last: uint32(entryAt(w.block, count-1) >> 32), sum: w.file.Add(w.block).Sum})
	w.run.entries += count
	w.block = w.block[:0]
}

// Finish returns the run, which may be used once its file has been finished.
func (w *Writer) Finish() *Run {
	if len(w.block) > 0 {
		w.endBlock()
	}
	var directory []byte
	for _, b := range w.run.blocks {
		directory = codec.AppendWord(directory, uint64(b.last)<<32|uint64(b.sum))
	}
	w.run.directory = w.file.Add(directory)
	w.run.filter.Store(new(w.filter))
	return w.run
}
