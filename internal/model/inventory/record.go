package inventory

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Limits on input.
const (
	MaxLines     = 20
	MaxOrderSize = 64 << 10
	MaxNameSize  = 200
	MaxHold      = 30 * 24 * time.Hour

	// MaxStock bounds the units of one item, sold or not. It leaves the running totals room to move them all millions of times.
	MaxStock = 1_000_000_000_000
)

// A Line is some units of one item.
type Line struct {
	Item     string
	Quantity int64
}

// A State is how far a cart has come.
type State uint8

// The values are part of the stored format. Zero means that there is no cart.
const (
	Held State = iota + 1
	Placed
	Canceled
	Expired
)

func (s State) String() string {
	return [...]string{"absent", "held", "placed", "canceled", "expired"}[s]
}

// A Record is the row of a cart.
type Record struct {
	State   State
	Lines   []Line       // Sorted by item. A cart that has ended keeps its last lines, but not their units.
	Order   []byte       // The shop's own text.
	Expires kv.Timestamp // Of a hold. Until it has been expired, a hold can still be placed.
	Sealed  bool         // It is in the archive or on its way there, and its row never changes again. See Shard.canceledKey.

	// Waited says that the order was placed with waitRemote, so its cancel waits too.
	Waited bool

	keys uint64 // The digestOf the operations that were placed with the order.
}

// Units returns the lines that the cart has taken from the stock.
func (r Record) Units() []Line {
	if r.State == Held || r.State == Placed {
		return r.Lines
	}
	return nil
}

// difference returns what a cart takes by going from one record to another. A negative quantity is freed.
func difference(old, next Record) (lines []Line) {
	if len(old.Units()) == 0 {
		return slices.Clone(next.Units())
	}
	taken := map[string]int64{}
	for _, line := range next.Units() {
		taken[line.Item] += line.Quantity
	}
	for _, line := range old.Units() {
		taken[line.Item] -= line.Quantity
	}
	for _, item := range slices.Sorted(maps.Keys(taken)) {
		if taken[item] != 0 {
			lines = append(lines, Line{item, taken[item]})
		}
	}
	return lines
}

const recordFormat = 1

const (
	recordSealed = 1 << iota
	recordWaited
	recordHasKeys
	recordFlags = 1<<iota - 1
)

func (r Record) encode() []byte {
	const usualHeader, usualLine = 16, 24
	b := codec.AppendUint(make([]byte, 0, usualHeader+usualLine*len(r.Lines)+len(r.Order)), recordFormat)
	b = codec.AppendUint(b, r.State)
	b = codec.AppendUint(b, codec.Flag(r.Sealed, recordSealed)|codec.Flag(r.Waited, recordWaited)|codec.Flag(r.keys != 0, recordHasKeys))
	b = codec.AppendInt(b, r.Expires)
	b = codec.AppendUint(b, len(r.Lines))
	for _, line := range r.Lines {
		b = codec.AppendInt(codec.AppendBytes(b, line.Item), line.Quantity)
	}
	if b = codec.AppendBytes(b, r.Order); r.keys != 0 {
		b = codec.AppendWord(b, r.keys)
	}
	return b
}

// DecodeRecord reads the row of a cart, from a shard or from the archive.
func DecodeRecord(value []byte) (Record, error) {
	r := codec.NewReader(value)
	if format := r.Uint(); format > recordFormat {
		return Record{}, failf(Rejected, "the cart has format %d, and this version reads only format %d; upgrade it", format, recordFormat)
	} else if format == 0 {
		r.Fail()
	}
	state, flags := State(r.UintUpTo(uint64(Expired))), r.UintUpTo(recordFlags)
	record := Record{State: state, Sealed: flags&recordSealed != 0, Waited: flags&recordWaited != 0, Expires: kv.Timestamp(r.Int())}
	for range r.UintUpTo(MaxLines) {
		record.Lines = append(record.Lines, Line{string(r.Bytes()), r.Int()})
	}
	if record.Order = r.Bytes(); flags&recordHasKeys != 0 {
		record.keys = r.Word()
	}
	sorted, err := checkLines(record.Lines)
	if r.Finish() != nil || err != nil || record.State == 0 || !slices.Equal(sorted, record.Lines) || flags != 0 && record.State == Held {
		return Record{}, failf(Damaged, "the row of a cart cannot be decoded")
	}
	return record, nil
}

// checkLines returns a sorted copy of valid lines.
func checkLines(lines []Line) ([]Line, error) {
	if len(lines) > MaxLines {
		return nil, failf(BadRequest, "a cart has at most %d lines, not %d", MaxLines, len(lines))
	}
	sorted := append([]Line(nil), lines...)
	slices.SortFunc(sorted, func(a, b Line) int { return cmp.Compare(a.Item, b.Item) })
	for i, line := range sorted {
		switch err := checkItem(line.Item); {
		case err != nil:
			return nil, err
		case i > 0 && line.Item == sorted[i-1].Item:
			return nil, failf(BadRequest, "the cart lists %q twice; give one line with the sum", line.Item)
		case line.Quantity < 1:
			return nil, failf(BadRequest, "the quantity of %q must be at least 1, not %d", line.Item, line.Quantity)
		case line.Quantity > MaxStock:
			return nil, failf(Overflow, "the quantity of %q must be at most %d, not %d", line.Item, int64(MaxStock), line.Quantity)
		}
	}
	return sorted, nil
}

func checkItem(item string) error { return checkName("an item's name", item) }

// checkName refuses text that could leave its place in a key, or that looks like other text.
func checkName(what, name string) error {
	switch {
	case name == "" || len(name) > MaxNameSize:
		return failf(BadRequest, "%s has 1 to %d bytes, not %d", what, MaxNameSize, len(name))
	case strings.ContainsAny(name, "{}/"):
		return failf(BadRequest, "%s has no braces and no slash, but %q does", what, name)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name:
		return failf(BadRequest, "%s is UTF-8, with no control character and no space at either end, but %q is not", what, name)
	}
	return nil
}
