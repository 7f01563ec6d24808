package kv

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A Segment is a run of positions, with both its ends. A Scan whose Value is an encoded Segment goes across tags, in the
// order of position and then key, and its After applies only at the first position.
//
// One range answers it, for as much of the segment as it has. If there is More, the page ends with an Item that is not
// Found, whose Value and Key are the next scan's Value and After. They name no range, so a scan goes on wherever its
// keys have moved meanwhile.
type Segment struct{ First, Last keyspace.Position }

// SegmentSize is the length of a Segment's encoding.
const SegmentSize = 16

// Encode returns the Value of a Scan of s.
func (s Segment) Encode() []byte { return codec.AppendWord(codec.AppendWord(nil, s.First), s.Last) }

// cursorFormat is the first byte of a scan's cursor.
const cursorFormat = 1

// ScanCursor returns the text by which a client names an encoded Segment, and the key to start after. It has a format, those
// two, and a checksum.
func ScanCursor(segment, after []byte) string {
	b := slices.Concat([]byte{cursorFormat}, segment, after)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseSegment is the inverse of Encode.
func ParseSegment(b []byte) (s Segment, ok bool) {
	r := codec.NewReader(b)
	s = Segment{First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())}
	return s, r.Finish() == nil && s.First <= s.Last
}

func (op *Op) validateScan() error {
	_, acrossTags := ParseSegment(op.Value)
	_, hasTag := keyspace.BracedTag(op.Key)
	switch {
	case !acrossTags && len(op.Value) > 0:
		return errors.New("the scan's segment is malformed")
	case !acrossTags && !hasTag:
		return fmt.Errorf("a scan stays within one tag unless it asks for all, so its prefix must hold a whole {tag}; %q does not", op.Key)
	case op.Limit < 1 || op.Limit > MaxScanLimit:
		return fmt.Errorf("a scan returns 1 to %d keys a page, not %d", MaxScanLimit, op.Limit)
	case op.If.Test != Always:
		return errors.New("a scan takes no condition")
	}
	return nil
}
