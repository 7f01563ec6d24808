package client

import (
	"encoding/base64"
	"errors"
	"hash/crc32"
	"math"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Cursor says what is left of a scan across tags. The empty Cursor is a whole table. It is text that may be stored, or
// passed to another client. It never expires, and stays valid through splits, moves and failovers. Any other table
// refuses it, even one that has the same name after a drop.
type Cursor string

// AcrossTags makes a scan list the keys of every tag, in every cell, from a cursor. Its prefix may then be anything, or
// empty. A key that exists throughout the scan is listed exactly once, in no promised order. A page can be empty before
// the end, so go on from [Result.Cursor] for as long as there is More.
func AcrossTags(from Cursor) Option { return Option{kind: optionCursor, text: string(from)} }

// Segments divides a table into n parts with about as many tags each, which can be scanned in parallel.
func Segments(n int) []Cursor {
	cursors := make([]Cursor, max(n, 1))
	width := math.MaxUint64 / keyspace.Position(len(cursors))
	for i := range cursors {
		s := kv.Segment{First: keyspace.Position(i) * width, Last: math.MaxUint64}
		if i < len(cursors)-1 {
			s.Last = s.First + width - 1
		}
		cursors[i] = newCursor(s.Encode(), nil)
	}
	return cursors
}

var (
	errBadCursor     = errors.New("the cursor is not one that a scan gave, or it is cut short")
	errForeignCursor = errors.New("the cursor is another table's")
)

// newCursor returns a cursor for any table. One that has come from a table begins with a tableMark.
func newCursor(segment, after []byte) Cursor { return Cursor(kv.ScanCursor(segment, after)) }

func (c Cursor) parse() (_ kv.Segment, after []byte, _ error) {
	if c == "" {
		return kv.Segment{Last: math.MaxUint64}, nil, nil
	}
	_, text := cutTableMark(string(c))
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) < 1+kv.SegmentSize+crc32.Size {
		return kv.Segment{}, nil, errBadCursor
	}
	encoded, after := b[1:1+kv.SegmentSize], b[1+kv.SegmentSize:len(b)-crc32.Size]
	segment, ok := kv.ParseSegment(encoded)
	if !ok || newCursor(encoded, after) != Cursor(text) {
		return kv.Segment{}, nil, errBadCursor
	}
	return segment, after, nil
}

// applyTo aims a scan. If its prefix holds a whole tag, only that tag's position can have keys.
func (c Cursor) applyTo(op *kv.Op, table *tableMark) error {
	*table, _ = cutTableMark(string(c))
	segment, after, err := c.parse()
	if _, hasTag := keyspace.BracedTag(op.Key); hasTag {
		if p := keyspace.PositionOf(op.Key); segment.First < p && p <= segment.Last {
			segment.First, after = p, nil
		}
		segment.Last = segment.First
	}
	op.Value, op.After = segment.Encode(), after
	return err
}

// takeCursor turns the last item of a page across tags into the page's cursor.
func (r *Result) takeCursor() {
	if n := len(r.Items) - 1; r.More && n >= 0 && !r.Items[n].Found && len(r.Items[n].Value) > 0 {
		r.Cursor, r.Items = newCursor(r.Items[n].Value, []byte(r.Items[n].Key)), r.Items[:n]
	}
}

// appendTo is the inverse of takeCursor.
func (c Cursor) appendTo(page []kv.Item) []kv.Item {
	if c == "" {
		return page
	}
	rest, after, _ := c.parse() // The client has just made it.
	return append(page, kv.Item{Key: after, Value: rest.Encode()})
}
