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
	MaxLines     = 100
	MaxReturns   = 256 // Of one order.
	MaxOrderSize = 64 << 10
	MaxNameSize  = 200
	MaxHold      = 30 * 24 * time.Hour

	// MaxStock bounds the units of one item, sold or not. It leaves the running totals room to move them all millions of times.
	MaxStock = 1_000_000_000_000

	maxRecordSize = MaxOrderSize + MaxLines*(MaxNameSize+24) + MaxReturns*16 + 128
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

// ParseState is the inverse of String, for a cart that exists.
func ParseState(name string) (State, error) {
	for s := Held; s <= Expired; s++ {
		if s.String() == name {
			return s, nil
		}
	}
	return 0, failf(BadRequest, "a cart is held, placed, canceled or expired, and not %.40q", name)
}

// A Record is the row of a cart.
type Record struct {
	State   State
	Lines   []Line       // Sorted by item, as they were held or placed. A cart that has ended keeps its last lines.
	Order   []byte       // The shop's own text.
	Expires kv.Timestamp // Of a hold. Until it has been expired, a hold can still be placed.
	Sealed  bool         // It is in the archive or on its way there. The next change unseals it.

	owner uint64 // A digest of its customer's name, or zero. See owner.go.

	// The rest is for a cart that has been placed.
	PlacedAt kv.Timestamp
	Version  kv.Version // At first it is PlacedAt. It rises with each change.
	Waited   bool       // The order is sure to survive a failover, so each change of it waits for the standby.
	Final    bool       // It cannot be canceled.
	Returned []Line     // The sum of its returns.
	Scrapped []Line     // The part of those that was not restocked.

	keys      uint64          // The digestOf the operations that were placed with the order.
	replaced  kv.Version      // The version that its last update replaced, by which a repeat of that is known. Zero if it has had none.
	firstText uint64          // The digestOfText with which it was placed, once that has been replaced.
	returns   []returnRequest // Those that it has had.
}

// Units returns the lines that the cart keeps from the stock.
func (r Record) Units() []Line {
	if r.State == Held || r.State == Placed {
		return plus(r.unreturned(), r.Scrapped, 1)
	}
	return r.Scrapped
}

func (r Record) unreturned() []Line { return plus(r.Lines, r.Returned, -1) }

// difference returns what a cart takes by going from one record to another. A negative quantity is freed.
func difference(old, next Record) []Line { return slices.Clone(plus(next.Units(), old.Units(), -1)) }

// plus adds a multiple of some sorted lines to others, and leaves out each sum of zero. The result may alias lines.
func plus(lines, others []Line, factor int64) (sums []Line) {
	if len(others) == 0 {
		return lines
	}
	byItem := map[string]int64{}
	for _, line := range lines {
		byItem[line.Item] += line.Quantity
	}
	for _, line := range others {
		byItem[line.Item] += factor * line.Quantity
	}
	for _, item := range slices.Sorted(maps.Keys(byItem)) {
		if byItem[item] != 0 {
			sums = append(sums, Line{item, byItem[item]})
		}
	}
	return sums
}

func quantityOf(item string, sorted []Line) int64 {
	if i, found := slices.BinarySearchFunc(sorted, item, func(l Line, item string) int { return cmp.Compare(l.Item, item) }); found {
		return sorted[i].Quantity
	}
	return 0
}

const (
	plainRecord  = 1
	ownedRecord  = 2 // It begins with the owner.
	recordFormat = ownedRecord
)

const (
	recordSealed = 1 << iota
	recordWaited
	recordHasKeys
	recordWasPlaced
	recordWasChanged
	recordFinal
	recordFlags = 1<<iota - 1
)

func (r Record) encode() []byte {
	const usualHeader, usualLine = 32, 24
	b := make([]byte, 0, usualHeader+usualLine*len(r.Lines)+len(r.Order))
	if r.owner == 0 {
		b = codec.AppendUint(b, plainRecord)
	} else {
		b = codec.AppendWord(codec.AppendUint(b, ownedRecord), r.owner)
	}
	b = codec.AppendUint(b, r.State)
	b = codec.AppendUint(b, codec.Flag(r.Sealed, recordSealed)|codec.Flag(r.Waited, recordWaited)|codec.Flag(r.keys != 0, recordHasKeys)|
		codec.Flag(r.PlacedAt != 0, recordWasPlaced)|codec.Flag(r.wasChanged(), recordWasChanged)|codec.Flag(r.Final, recordFinal))
	b = codec.AppendInt(b, r.Expires)
	b = codec.AppendUint(b, len(r.Lines))
	for _, line := range r.Lines {
		b = codec.AppendInt(codec.AppendBytes(b, line.Item), line.Quantity)
	}
	if b = codec.AppendBytes(b, r.Order); r.keys != 0 {
		b = codec.AppendWord(b, r.keys)
	}
	if r.PlacedAt != 0 {
		b = codec.AppendInt(b, r.PlacedAt)
	}
	if r.wasChanged() {
		b = r.appendChanges(b)
	}
	return b
}

func (r Record) wasChanged() bool { return r.Version != r.PlacedAt }

func (r Record) appendChanges(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(codec.AppendInt(b, r.Version), r.replaced), r.firstText)
	for _, line := range r.Lines {
		b = codec.AppendUint(codec.AppendUint(b, uint64(quantityOf(line.Item, r.Returned))), uint64(quantityOf(line.Item, r.Scrapped)))
	}
	b = codec.AppendUint(b, len(r.returns))
	for _, request := range r.returns {
		b = codec.AppendWord(codec.AppendWord(b, request.id), request.digest)
	}
	return b
}

func (r *Record) readChanges(from *codec.Reader) {
	r.Version, r.replaced, r.firstText = kv.Version(from.Int()), kv.Version(from.Int()), from.Uint()
	for _, line := range r.Lines {
		returned := from.UintUpTo(uint64(line.Quantity))
		if returned > 0 {
			r.Returned = append(r.Returned, Line{line.Item, int64(returned)})
		}
		if scrapped := from.UintUpTo(returned); scrapped > 0 {
			r.Scrapped = append(r.Scrapped, Line{line.Item, int64(scrapped)})
		}
	}
	for range from.UintUpTo(MaxReturns) {
		r.returns = append(r.returns, returnRequest{from.Word(), from.Word()})
	}
	if r.Version <= r.PlacedAt {
		from.Fail()
	}
}

// DecodeRecord reads the row of a cart, from a shard or from the archive.
func DecodeRecord(value []byte) (Record, error) {
	r := codec.NewReader(value)
	var owner uint64
	if format := r.Uint(); format > recordFormat {
		return Record{}, failf(Rejected, "the cart has format %d, and this version reads only up to format %d; upgrade it", format, recordFormat)
	} else if format == 0 {
		r.Fail()
	} else if format == ownedRecord {
		owner = r.Word()
	}
	state, flags := State(r.UintUpTo(uint64(Expired))), r.UintUpTo(recordFlags)
	record := Record{
		owner: owner, State: state, Expires: kv.Timestamp(r.Int()),
		Sealed: flags&recordSealed != 0, Waited: flags&recordWaited != 0, Final: flags&recordFinal != 0,
	}
	for range r.UintUpTo(MaxLines) {
		record.Lines = append(record.Lines, Line{string(r.Bytes()), r.Int()})
	}
	if record.Order = r.Bytes(); flags&recordHasKeys != 0 {
		record.keys = r.Word()
	}
	if flags&recordWasPlaced != 0 {
		record.PlacedAt = kv.Timestamp(r.Int())
	}
	if record.Version = record.PlacedAt; flags&recordWasChanged != 0 {
		record.readChanges(r)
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
