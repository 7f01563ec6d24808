package eval

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A record is what a range keeps of one answered write. internal/storage/store/FORMAT.md has its encoding.
type record struct {
	recordHeader

	// answer is the first one. An item that has a Key is abridged: its value is left out, and Key is that value's hash.
	// Only a scan gives its items real keys, and a scan has no record.
	answer kv.Result
}

type recordHeader struct {
	print fingerprint

	// The rest is only for a caller's own ID. See ownids.go.
	expires  kv.Timestamp // In the range's watched time.
	lapses   kv.Timestamp // By Evaluator.recordDate. Folder format 8 stored none.
	clock    kv.Timestamp // The range's, if the record was made after the cut of a running backup. See backupids.go.
	salt     uint64       // That of its shared table, if the record is a lasting one. A restore finds the table by it.
	restores uint64       // Odd if a restore has disowned the record, and raised again when it loads it. See disown.go.
	short    bool         // The answer was shortened to fit in maxShortRecord.
	changed  bool         // The write changed a key.
}

// A byte with these flags follows the fingerprint of a record that expires. In any other record the answer follows at
// once, and its first byte is even, because that bit is kv.Result.More.
const (
	recordExpires = 1 << iota
	recordShort
	recordChanged
	recordLapses
	recordClock
	recordSalt
	recordRestores
	recordFlags = 1<<iota - 1
)

const (
	// maxShortRecord bounds a record that is kept for the whole OwnIDWindow. It has room for about 20 puts or adds.
	maxShortRecord = 264

	// maxLastingRecord also has room for its clock, its salt and its count of restores.
	maxLastingRecord = maxShortRecord + 3*8

	// recordEndsSize is what the flags and the two ends add to the record of an own ID.
	recordEndsSize = 1 + 8 + 8

	// maxUnchangedValues bounds the values in the record of a write that changed nothing.
	maxUnchangedValues = 1 << 10
)

func (h recordHeader) append(b []byte) []byte {
	b = codec.AppendWord(b, h.print)
	if h.expires == 0 {
		return b
	}
	b = codec.AppendUint(b, recordExpires|codec.Flag(h.short, recordShort)|codec.Flag(h.changed, recordChanged)|
		codec.Flag(h.lapses != 0, recordLapses)|codec.Flag(h.clock != 0, recordClock)|codec.Flag(h.salt != 0, recordSalt)|
		codec.Flag(h.restores != 0, recordRestores))
	b = codec.AppendWord(b, uint64(h.expires))
	if h.lapses != 0 {
		b = codec.AppendWord(b, uint64(h.lapses))
	}
	if h.clock != 0 {
		b = codec.AppendWord(b, uint64(h.clock))
	}
	if h.salt != 0 {
		b = codec.AppendWord(b, h.salt)
	}
	if h.restores != 0 {
		b = codec.AppendWord(b, h.restores)
	}
	return b
}

// splitRecord returns a record's header, and a reader of its answer.
func splitRecord(encoded []byte) (recordHeader, *codec.Reader) {
	r := codec.NewReader(encoded)
	h := recordHeader{print: fingerprint(r.Word())}
	if r.More() && encoded[len(encoded)-r.Len()]&recordExpires != 0 {
		flags := r.UintUpTo(recordFlags)
		h.short, h.changed = flags&recordShort != 0, flags&recordChanged != 0
		h.expires = kv.Timestamp(r.Word())
		if flags&recordLapses != 0 {
			h.lapses = kv.Timestamp(r.Word())
		}
		if flags&recordClock != 0 {
			h.clock = kv.Timestamp(r.Word())
		}
		if flags&recordSalt != 0 {
			h.salt = r.Word()
		}
		if flags&recordRestores != 0 {
			h.restores = r.Word()
		}
	}
	return h, r
}

func (rec *record) encode() []byte {
	size := 32
	if rec.expires != 0 {
		size = 64
	}
	return kv.AppendResult(rec.append(make([]byte, 0, size)), &rec.answer)
}

func parseRecord(encoded []byte) (record, error) {
	h, r := splitRecord(encoded)
	return record{h, kv.ReadResult(r)}, r.Finish()
}

// BetterRecord chooses between two records of one undated ID, either of which may be nil. A later use of the ID comes
// before an earlier one, then the record that a restore has written last, and then a whole answer before a short one.
func BetterRecord(a, b []byte) []byte {
	if a == nil {
		return b
	}
	if b == nil {
		return a
	}
	first, _ := splitRecord(a)
	second, _ := splitRecord(b)
	prefersSecond := first.short
	if !first.isOfSameUse(second) {
		prefersSecond = second.expires > first.expires
	} else if first.restores != second.restores {
		prefersSecond = second.restores > first.restores
	}
	if prefersSecond {
		return b
	}
	return a
}

// isOfSameUse reports whether two records of an ID are from one write. Their expiries differ a little if they came in
// different pages of a backfill.
func (h recordHeader) isOfSameUse(other recordHeader) bool {
	return h.expires == other.expires || h.lapses != 0 && h.lapses == other.lapses
}

func hashOfValue(value []byte) []byte { return codec.AppendWord(nil, xxhash.Sum64(value)) }

func isAbridged(item kv.Item) bool { return len(item.Key) > 0 }

// abridge replaces the answer's values by their hashes, except for those that are short enough to be counters.
func (rec *record) abridge() {
	rec.answer.Items = slices.Clone(rec.answer.Items)
	for i := range rec.answer.Items {
		if item := &rec.answer.Items[i]; len(item.Value) > longestNumber {
			item.Key, item.Value = hashOfValue(item.Value), nil
		}
	}
}

// restore gives an abridged item its value back, if that is the one offered.
func restore(item *kv.Item, value []byte) {
	if isAbridged(*item) && bytes.Equal(item.Key, hashOfValue(value)) {
		item.Key, item.Value = nil, value
	}
}

func valueBytes(items []kv.Item) (size int) {
	for i := range items {
		size += len(items[i].Value)
	}
	return size
}

// shortened encodes as much of a record as fits in maxShortRecord.
func (rec record) shortened() []byte {
	rec.short = true
	rec.abridge()
	if rec.answer.Detail != "" {
		rec.answer.Detail = "the first request with this id was invalid"
	}
	if encoded := rec.encode(); len(encoded) <= maxShortRecord {
		return encoded
	}
	rec.answer = kv.Result{Code: kv.TooOld}
	return rec.encode()
}

// outcomeOnly answers a repeat whose first answer cannot be given. It is an error, because a success that lacked its
// values would be a false answer.
func (h recordHeader) outcomeOnly() kv.Result {
	if !h.changed {
		return kv.Failure(kv.IDReused, "the first request with this id changed nothing, and its answer is no longer kept; use a new id")
	}
	result := kv.Failure(kv.TooOld, "the first request with this id was applied, and its answer is no longer kept")
	result.Duplicate = true
	return result
}
