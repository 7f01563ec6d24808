package changefeed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Cursor is all of a consumer's progress. Its parts, in any order, cover one run of positions.
type Cursor []Part

// Start returns a cursor that has yet to begin. With scanFirst, it lists the segment's rows before their changes.
func Start(segment kv.Segment, scanFirst bool) Cursor {
	part := Part{place: place{segment: segment, log: segment.First}}
	if scanFirst {
		part.scan.state = scanning
	}
	return Cursor{part}
}

func (c Cursor) sorted() Cursor {
	return slices.SortedFunc(slices.Values(c), func(a, b Part) int { return cmp.Compare(a.segment.First, b.segment.First) })
}

// Within returns what the cursor says of a segment, or false if it does not cover all of that.
func (c Cursor) Within(segment kv.Segment) (within Cursor, ok bool) {
	c = c.sorted()
	for _, p := range c {
		p.segment = kv.Segment{First: max(p.segment.First, segment.First), Last: min(p.segment.Last, segment.Last)}
		switch {
		case p.segment.First > p.segment.Last:
			continue
		case p.isFirstRequest():
			p.log = p.segment.First
		default:
			p.scan = p.scan.within(p.segment)
		}
		within = append(within, p)
	}
	return within, c[0].segment.First <= segment.First && segment.Last <= c[len(c)-1].segment.Last
}

// Halves divides a part that has yet to begin. Each answer reveals only one log, so a consumer that halves what is left
// finds them all in a few round trips. See Joined.
func (p Part) Halves() Cursor {
	if p.segment.First == p.segment.Last || !p.isFirstRequest() {
		return Cursor{p}
	}
	middle := keyspace.Bounds{First: p.segment.First, Last: p.segment.Last}.Middle()
	left, right := p, p
	left.segment.Last, right.segment.First, right.log = middle-1, middle, middle
	return Cursor{left, right}
}

// Joined is for a cursor whose parts have only just begun. It joins the neighbors that are in one log, at the earlier place.
func (c Cursor) Joined() (joined Cursor) {
	for _, p := range c.sorted() {
		last := len(joined) - 1
		if last < 0 || joined[last].log != p.log || joined[last].step != p.step ||
			joined[last].after.Epoch != p.after.Epoch || joined[last].generation != p.generation {
			joined = append(joined, p)
			continue
		}
		both := &joined[last]
		if both.segment.Last = p.segment.Last; p.next < both.next {
			both.next, both.after, both.scan.through = p.next, p.after, p.scan.through
		}
	}
	return joined
}

// cursorFormat is the first byte of a cursor. Those of scans have 1.
const cursorFormat = 2

// ErrBadCursor is the error of ParseCursor.
var ErrBadCursor = errors.New("the cursor is not one that a change feed gave, or it is cut short")

// String returns the cursor as text, with a checksum.
func (c Cursor) String() string {
	b := []byte{cursorFormat}
	for _, p := range c.sorted() {
		if b = codec.AppendUint(appendPlace(b, &p.place), p.scan.state); p.scan.state != noScan {
			b = codec.AppendUint(appendStamp(b, p.scan.through), p.scan.lossEpoch)
		}
		if p.scan.unfinished() {
			b = codec.AppendBytes(codec.AppendWord(b, p.scan.from), p.scan.after)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, codec.Checksum(0, b)))
}

// ParseCursor is the inverse of String.
func ParseCursor(text string) (c Cursor, _ error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) <= 1+crc32.Size {
		return nil, ErrBadCursor
	}
	r := codec.NewReader(b[1 : len(b)-crc32.Size])
	for r.More() {
		p := Part{place: readPlace(r), scan: firstScan{state: scanState(r.UintUpTo(uint64(scanPaused)))}}
		if p.scan.state != noScan {
			p.scan.through, p.scan.lossEpoch = readStamp(r), r.Uint()
		}
		if p.scan.unfinished() {
			p.scan.from, p.scan.after = keyspace.Position(r.Word()), r.Bytes()
		}
		if len(c) > 0 && p.segment.First != c[len(c)-1].segment.Last+1 {
			r.Fail()
		}
		c = append(c, p)
	}
	if r.Err() != nil || c.String() != text {
		return nil, ErrBadCursor
	}
	return c, nil
}
