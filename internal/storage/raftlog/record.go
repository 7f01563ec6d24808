package raftlog

import (
	"encoding/binary"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// A segment is a sequence of batches: a length, a checksum, and records.
const (
	batchHeaderSize = 4 + 4
	formatVersion   = 3
)

// A record starts with its kind. Those about a range go on with the range and
// the replica.
const (
	recordFormat  byte = iota + 1 // The format's version. First in a segment.
	recordSeal                    // Last in a segment, so that a lost end is noticed.
	recordPadding                 // Nothing.
	recordState                   // Term, vote, commit.
	recordEntry                   // Index, term, type, data. Replaces the entries from that index on.
	recordReset                   // The entries so far are void.
)

// batchChecksum depends on where the batch is. Files are reused, and what an
// earlier segment left in one must not pass for part of this one.
func batchChecksum(at location, records []byte) uint32 {
	var salt [8]byte
	binary.BigEndian.PutUint32(salt[:], uint32(at.segment))
	binary.BigEndian.PutUint32(salt[4:], at.offset)
	return codec.Checksum(codec.Checksum(0, salt[:]), records)
}

// batchAt returns the records of the batch at a place in a segment's contents,
// or nil if no whole batch is there.
func batchAt(contents []byte, at location) []byte {
	rest := contents[at.offset:]
	if len(rest) < batchHeaderSize {
		return nil
	}
	size := int(binary.BigEndian.Uint32(rest))
	if size == 0 || size > len(rest)-batchHeaderSize {
		return nil
	}
	records := rest[batchHeaderSize:][:size]
	if batchChecksum(at, records) != binary.BigEndian.Uint32(rest[4:]) {
		return nil
	}
	return records
}
