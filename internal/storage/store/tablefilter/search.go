package tablefilter

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble can use a table's filter only by reading all of it into the block cache, which can be megabytes for one search.
// Without filters it reads blocks in every level. But it lets a search skip tables by a property. So each table gets a
// name as a property, by which a search finds the filter that the Set already has in memory. See journal/3841.

const nameProperty = "cellstone.name"

// A tableName is the SHA-256 of the hashes of a table's keys, so tables with the same name can share a filter. It is zero for
// a table of folder formats 6 to 8.
type tableName [sha256.Size]byte

// NewNamer returns the collector that names a table.
func NewNamer() pebble.BlockPropertyCollector { return &namer{sum: sha256.New()} }

type namer struct {
	sum    hash.Hash
	hashes []byte // Of the open block's keys.
}

func (n *namer) AddPointKey(key sstable.InternalKey, _ []byte) error {
	n.hashes = binary.LittleEndian.AppendUint64(n.hashes, Hash(key.UserKey))
	return nil
}

func (n *namer) FinishDataBlock(b []byte) ([]byte, error) {
	n.sum.Write(n.hashes)
	n.hashes = n.hashes[:0]
	return b, nil
}

func (n *namer) FinishTable(b []byte) ([]byte, error) {
	n.sum.Write(n.hashes)
	return n.sum.Sum(b), nil
}

func (*namer) Name() string                              { return nameProperty }
func (*namer) AddRangeKeys(sstable.Span) error           { return nil }
func (*namer) AddPrevDataBlockToIndexBlock()             {}
func (*namer) FinishIndexBlock(b []byte) ([]byte, error) { return b, nil }
func (*namer) SupportsSuffixReplacement() bool           { return false }

func (*namer) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return errors.ErrUnsupported }

// A Search looks for single keys, and reads only the tables that may have them. Its zero value is ready for use.
type Search struct {
	files   map[tableName]*file
	bounds  []byte // The key, and then a zero.
	hash    uint64
	filters [2]pebble.BlockPropertyFilter // Pebble appends one of its own.
}

// Seek moves an iterator to a key, and reports whether that exists. It replaces the iterator's options.
func (q *Search) Seek(s *Set, it *pebble.Iterator, key []byte) bool {
	q.files, q.hash, q.filters[0] = *s.byName.Load(), Hash(key), q
	q.bounds = append(append(q.bounds[:0], key...), 0)
	it.SetOptions(&pebble.IterOptions{LowerBound: q.bounds[:len(key)], UpperBound: q.bounds, PointKeyFilters: q.filters[:1]})
	return it.First()
}

// Name implements pebble.BlockPropertyFilter.
func (*Search) Name() string { return nameProperty }

// Intersects implements pebble.BlockPropertyFilter. Pebble still applies the range deletions of a table that it skips.
func (q *Search) Intersects(property []byte) (bool, error) {
	if len(property) != len(tableName{}) { // It is a block's.
		return true, nil
	}
	f := q.files[tableName(property)]
	if f == nil {
		return true, nil
	}
	resident := f.resident.Load()
	return resident == nil || !resident.Lacks(q.hash), nil
}

// SyntheticSuffixIntersects implements pebble.BlockPropertyFilter.
func (*Search) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
