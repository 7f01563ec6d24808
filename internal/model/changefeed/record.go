package changefeed

import (
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Kind says what happened to a key.
type Kind uint8

// The values are part of the disk and wire formats.
const (
	Written Kind = iota
	Deleted
	Expired
	Scanned // A first scan found the key. This kind is never stored.
)

// A Change is one write, delete or expiry.
type Change struct {
	Kind    Kind
	Key     []byte
	Value   []byte
	Version kv.Version
	Expires kv.Timestamp // In the cell time. Zero for never.
	Epoch   uint64       // It is stored once for each record.
}

// A block is an encoded list of changes. It begins with a version, to which those of its changes are relative.
type block struct {
	encoded []byte
	base    kv.Version
}

func (b *block) add(c *Change) {
	if b.base == 0 {
		b.base, b.encoded = c.Version, codec.AppendInt(b.encoded, c.Version)
	}
	encoded := codec.AppendBytes(codec.AppendUint(b.encoded, c.Kind), c.Key)
	b.encoded = codec.AppendBytes(codec.AppendInt(codec.AppendInt(encoded, c.Version-b.base), c.Expires), c.Value)
}

// visitBlock lends each change of an encoded block to visit. Keys and values alias the block.
func visitBlock(encoded []byte, visit func(*Change)) error {
	return visitBlockAt(encoded, func(c *Change, _ int) { visit(c) })
}

// visitBlockAt also tells visit how many bytes follow the change's value.
func visitBlockAt(encoded []byte, visit func(c *Change, left int)) error {
	if len(encoded) == 0 {
		return nil
	}
	r := codec.NewReader(encoded)
	base := kv.Version(r.Int())
	for c := new(Change); r.More(); {
		*c = Change{
			Kind: Kind(r.UintUpTo(uint64(Expired))), Key: r.Bytes(),
			Version: base + kv.Version(r.Int()), Expires: kv.Timestamp(r.Int()), Value: r.Bytes(),
		}
		if r.Err() == nil {
			visit(c, r.Len())
		}
	}
	return r.Err()
}

// A record is a row with some or all of the changes that one Raft entry made within one log.
type record struct {
	previous, stamp Stamp             // The records of one entry have the same stamp.
	last            keyspace.Position // The last that the log covered then.
	time            kv.Timestamp      // The latest that the range's could have been. The record ages from it.
	end             uint64            // head.written, with this record.
	block           []byte
}

const (
	// recordSize is the size at which a record takes no more changes.
	recordSize = 64 << 10

	// MaxRecordOverhead bounds a record's key and value, apart from its changes.
	MaxRecordOverhead = recordKeySize + 80

	headKeySize   = kv.FeedKeyPrefixSize + 8
	recordKeySize = headKeySize + 8
)

// The keys include their position, because a leader hashes its pending rows by their keys alone.
func headKey(log keyspace.Position) []byte {
	return codec.AppendWord(append(make([]byte, 0, recordKeySize), kv.FeedKeyPrefix(log)...), log)
}

func recordKey(log keyspace.Position, number uint64) []byte {
	return codec.AppendWord(headKey(log), number)
}

// IsHeadKey reports whether a row is the head of a log. The store keeps an index of those.
func IsHeadKey(p keyspace.Position, key []byte) bool {
	return len(key) == headKeySize && kv.IsFeedKey(p, key)
}

// KeyAfterLog returns a key that follows every record that a log can ever have, if it is given the key of one of them.
func KeyAfterLog(p keyspace.Position, key []byte) (after []byte, isRecord bool) {
	if len(key) != recordKeySize || !kv.IsFeedKey(p, key) {
		return nil, false
	}
	return codec.AppendWord(slices.Clone(key[:headKeySize]), uint64(math.MaxUint64)), true
}

func (r *record) encode() []byte {
	b := appendStamp(appendStamp(make([]byte, 0, MaxRecordOverhead+len(r.block)), r.previous), r.stamp)
	b = codec.AppendUint(codec.AppendInt(codec.AppendWord(b, r.last), r.stamp.Clock-r.time), r.end)
	return append(b, r.block...)
}

func parseRecord(value []byte) (record, error) {
	r := codec.NewReader(value)
	parsed := record{previous: readStamp(r), stamp: readStamp(r), last: keyspace.Position(r.Word())}
	parsed.time, parsed.end, parsed.block = parsed.stamp.Clock-kv.Timestamp(r.Int()), r.Uint(), r.Rest()
	return parsed, r.Err()
}

// VisitValues calls visit with the key and the value of each change in a row, if that is a record, and with where in the row the
// value begins. It stops at any damage.
func VisitValues(p keyspace.Position, rowKey, row []byte, visit func(key, value []byte, offset int)) {
	if len(rowKey) != recordKeySize || !kv.IsFeedKey(p, rowKey) {
		return
	}
	if r, err := parseRecord(row); err == nil {
		_ = visitBlockAt(r.block, func(c *Change, left int) { visit(c.Key, c.Value, len(row)-left-len(c.Value)) })
	}
}

// A head is the row that describes a log. It is never deleted.
type head struct {
	generation kv.Timestamp
	born       Stamp             // In this generation.
	bornLast   keyspace.Position // The last position that it covered then.
	last       keyspace.Position
	newest     Stamp // Of its last record, or else born.

	// The halves of a span fail over separately, so one can lose changes from before their split that the other keeps.
	// These two let a reader tell where that may have happened. See reader.mayHaveDiverged.
	bornIn Span

	// severed has the positions of other spans that the log still covered when its own had a loss. It is zero for none.
	severed kv.Segment

	// The records from stored up to next exist. Those before first are of an earlier generation.
	stored, first, next uint64

	written, trimmed uint64 // Running totals of the records' bytes.
}

// MaxHeadSize bounds the key and value of a head.
const MaxHeadSize = headKeySize + 167

func (h *head) encode() []byte {
	b := appendStamp(codec.AppendInt(make([]byte, 0, MaxHeadSize), h.generation), h.born)
	b = appendStamp(codec.AppendWord(codec.AppendWord(b, h.bornLast), h.last), h.newest)
	for _, n := range [...]uint64{h.stored, h.first, h.next, h.written, h.trimmed, h.bornIn.LossEpoch} {
		b = codec.AppendUint(b, n)
	}
	for _, s := range [...]kv.Segment{h.bornIn.Segment, h.severed} {
		b = codec.AppendUint(codec.AppendUint(b, s.First), s.Last)
	}
	return b
}

func parseHead(value []byte) (head, error) {
	r := codec.NewReader(value)
	h := head{
		generation: kv.Timestamp(r.Int()), born: readStamp(r),
		bornLast: keyspace.Position(r.Word()), last: keyspace.Position(r.Word()), newest: readStamp(r),
		stored: r.Uint(), first: r.Uint(), next: r.Uint(), written: r.Uint(), trimmed: r.Uint(), bornIn: Span{LossEpoch: r.Uint()},
	}
	for _, s := range [...]*kv.Segment{&h.bornIn.Segment, &h.severed} {
		s.First, s.Last = keyspace.Position(r.Uint()), keyspace.Position(r.Uint())
	}
	return h, r.Finish()
}
