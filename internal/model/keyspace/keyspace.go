// Package keyspace says where a key lives.
//
// A key's tag is hashed to a position, and a range owns a run of positions in
// one table. Keys with one tag therefore always share a range, whatever splits
// happen, while keys that count upward still spread over the whole cell.
package keyspace

import (
	"bytes"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

// A TableID names a table for life. IDs are never reused.
type TableID uint32

// A Position is the hash of a tag. The hash is part of the disk format.
type Position uint64

// Tag returns the text between the first '{' of key and the next '}', or the
// whole key if there is no such text. This is Redis Cluster's rule.
func Tag(key []byte) []byte {
	if tag, ok := BracedTag(key); ok {
		return tag
	}
	return key
}

// BracedTag returns key's tag if it is written in braces. Every key that
// starts with such a key has the same tag.
func BracedTag(key []byte) (tag []byte, ok bool) {
	open := bytes.IndexByte(key, '{')
	if open < 0 {
		return nil, false
	}
	length := bytes.IndexByte(key[open+1:], '}')
	if length <= 0 {
		return nil, false
	}
	return key[open+1 : open+1+length], true
}

// PositionOf returns the position of key's tag.
func PositionOf(key []byte) Position { return Position(xxhash.Sum64(Tag(key))) }

// Bounds are a run of positions in one table. Both ends are included, so that
// the last position needs no special case.
type Bounds struct {
	Table TableID  `json:"table"`
	First Position `json:"first"`
	Last  Position `json:"last"`
}

// Whole returns the bounds of all of a table.
func Whole(table TableID) Bounds { return Bounds{Table: table, Last: math.MaxUint64} }

// Contains reports whether b holds a position of a table.
func (b Bounds) Contains(table TableID, p Position) bool {
	return b.Table == table && b.First <= p && p <= b.Last
}

// Overlaps reports whether b and other share a position.
func (b Bounds) Overlaps(other Bounds) bool {
	return b.Table == other.Table && b.First <= other.Last && other.First <= b.Last
}

// CanSplitAt reports whether SplitAt(p) leaves both sides some position.
func (b Bounds) CanSplitAt(p Position) bool { return b.First < p && p <= b.Last }

// SplitAt cuts b in two. The right side starts at p.
func (b Bounds) SplitAt(p Position) (left, right Bounds) {
	return Bounds{b.Table, b.First, p - 1}, Bounds{b.Table, p, b.Last}
}

// Middle returns the position that halves b.
func (b Bounds) Middle() Position { return b.First + (b.Last-b.First)/2 + 1 }

func (b Bounds) String() string {
	return fmt.Sprintf("table %d [%016x, %016x]", b.Table, uint64(b.First), uint64(b.Last))
}

// Slice returns the i-th of n nearly equal slices. The bounds must hold more than n positions.
func (b Bounds) Slice(i, n int) Bounds {
	step := (b.Last - b.First) / Position(n)
	if b.First += Position(i) * step; i < n-1 {
		b.Last = b.First + step - 1
	}
	return b
}
