package tablefilter

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
)

// A Bloom is a blocked Bloom filter. All the bits of a key are in one line of 64 bytes, one in each of its first seven
// words. On the disk the last word is a checksum, so that a line can be read and trusted alone.
type Bloom []byte

// LineSize is the bytes in one line of a Bloom.
const LineSize = 64

const bitsSize = LineSize - 8

// NewBloom returns an empty filter for so many keys. With 16, 32 and 44 keys to a line, it is wrong about one absent key
// in 10,000, 400 and 80.
func NewBloom(keys, keysPerLine int) Bloom { return make(Bloom, (keys/keysPerLine+1)*LineSize) }

// Hash returns the hash by which filters know a key of Pebble's.
func Hash(key []byte) uint64 { return xxhash.Sum64(key) }

// LineAt returns the offset of a hash's line in a filter of some size.
func LineAt(hash uint64, size int) int { return int(hash>>32*uint64(size/LineSize)>>32) * LineSize }

// bitsOf returns the numbers of a hash's bits, six bits for each word. They do not follow from its line.
func bitsOf(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 >> 22 }

// Add adds the hash of a key.
func (f Bloom) Add(hash uint64) {
	line, bits := f.line(hash), bitsOf(hash)
	for at := 0; at < bitsSize; at, bits = at+8, bits>>6 {
		binary.LittleEndian.PutUint64(line[at:], binary.LittleEndian.Uint64(line[at:])|1<<(bits&63))
	}
}

// Lacks reports whether a hash was surely not added.
func (f Bloom) Lacks(hash uint64) bool {
	if len(f) < LineSize {
		return true
	}
	line, bits, all := f.line(hash), bitsOf(hash), uint64(1)
	for at := 0; at < bitsSize; at, bits = at+8, bits>>6 {
		all &= binary.LittleEndian.Uint64(line[at:]) >> (bits & 63)
	}
	return all == 0
}

func (f Bloom) line(hash uint64) *[LineSize]byte { return (*[LineSize]byte)(f[LineAt(hash, len(f)):]) }

// Prefetch starts to bring a hash's line into the processor's cache.
func (f Bloom) Prefetch(hash uint64) { cpucache.PrefetchBytes(f[LineAt(hash, len(f)):], bitsSize) }

// checksum covers a line's offset in its filter too.
func checksum(line []byte, offset int) uint64 { return xxhash.Sum64(line[:bitsSize]) + uint64(offset) }

// Seal gives each line its checksum.
func (f Bloom) Seal() {
	for offset := 0; offset < len(f); offset += LineSize {
		binary.LittleEndian.PutUint64(f[offset+bitsSize:], checksum(f[offset:], offset))
	}
}

// IsSoundLine reports whether f is the line that a sealed filter had at an offset.
func (f Bloom) IsSoundLine(offset int) bool {
	return binary.LittleEndian.Uint64(f[bitsSize:]) == checksum(f, offset)
}

// A Policy has Pebble put a Bloom in each table that it writes, with so many keys to a line.
type Policy int

const policyName = "cellstone.bloom.1"

// Name implements pebble.FilterPolicy.
func (Policy) Name() string { return policyName }

// MayContain implements pebble.FilterPolicy.
func (Policy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	return !Bloom(filter).Lacks(Hash(key))
}

// NewWriter implements pebble.FilterPolicy.
func (p Policy) NewWriter(pebble.FilterType) pebble.FilterWriter { return &writer{keysPerLine: int(p)} }

type writer struct {
	keysPerLine int
	hashes      []uint64
}

func (w *writer) AddKey(key []byte) {
	if len(w.hashes) == cap(w.hashes) {
		w.hashes = slices.Grow(w.hashes, len(w.hashes)) // Append would copy a long slice five times over.
	}
	w.hashes = append(w.hashes, Hash(key))
}

func (w *writer) Finish(b []byte) []byte {
	f := NewBloom(len(w.hashes), w.keysPerLine)
	for _, hash := range w.hashes {
		f.Add(hash)
	}
	f.Seal()
	w.hashes = w.hashes[:0]
	return append(b, f...)
}
