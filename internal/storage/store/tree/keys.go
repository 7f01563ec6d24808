// Package tree has what the parts of the store share about its Pebble database: the layout of the keys, ways to read them,
// and the error for damage.
package tree

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Section is the first byte of every key.
//
//	Applied     range            → index, term, eval.Meta
//	Range       range            → cell.Range as JSON; alone, it is a tombstone
//	Whole                        → nothing; see Store.MarkWhole
//	RunTables   file             → the description of a table of package idrun
//	Rows        table, position, key → eval.Row
//	Expiries    table, position, key → when
//	Kept        table, position, key → eval.Row, as it was at the range's eval.Cut
//	FeedHeads   table, position, key → nothing; the row is the head of a log of the change feed
//	Retries + n table, position, id  → the retry record of an undated ID, in slot n
//	Packs + n   table, first position, … → those of dated IDs; see package retries
//	Backlog      table, first position, clock → eval.Effects
//	Deletes + n table, position, version, key → nothing for a delete, or else eval.Row; slot n of an eval.DeleteLog
//
// Data keys name no range, so a split moves nothing. It only copies the backlog, and cuts a few packs.
type Section byte

// These are all the sections.
const (
	Applied   Section = 0x01
	Range     Section = 0x02
	Whole     Section = 0x03
	RunTables Section = 0x04
	Rows      Section = 0x10
	Expiries  Section = 0x11
	Kept      Section = 0x12
	FeedHeads Section = 0x13
	Retries   Section = 0x20
	Packs     Section = 0x28
	Backlog   Section = 0x30
	Deletes   Section = 0x31
)

// DataSections lists, in order, every section that holds a range's data. Erasures, exports, pieces and sizes all go by it.
var DataSections = slices.Concat(
	[]Section{Rows, Expiries, Kept, FeedHeads},
	sectionsFrom(Retries, eval.AllSlots),
	sectionsFrom(Packs, eval.Slots),
	[]Section{Backlog},
	sectionsFrom(Deletes, eval.DeleteSlots),
)

func sectionsFrom(first Section, count int) (sections []Section) {
	for i := range Section(count) {
		sections = append(sections, first+i)
	}
	return sections
}

// DataPrefixSize is that of a section, a table and a position.
const DataPrefixSize = 1 + 4 + 8

// RetrySection returns the section of a slot's undated records.
func RetrySection(slot int) Section { return Retries + Section(slot) }

// PackSection returns the section of a slot's dated records.
func PackSection(slot int) Section { return Packs + Section(slot) }

// HoldsPacks reports whether s is a PackSection.
func (s Section) HoldsPacks() bool { return Packs <= s && s < Packs+eval.Slots }

// HoldsRetries reports whether s is a RetrySection.
func (s Section) HoldsRetries() bool { return Retries <= s && s < Retries+eval.AllSlots }

// HoldsLastingRetries reports whether s is a RetrySection of the second ring.
func (s Section) HoldsLastingRetries() bool { return s.HoldsRetries() && s >= RetrySection(eval.Slots) }

// HoldsDeletes reports whether s is a slot of the delete log.
func (s Section) HoldsDeletes() bool {
	return Deletes <= s && s < Deletes+eval.DeleteSlots
}

// RangeKey returns the key of a range's own state.
func RangeKey(s Section, id cell.RangeID) []byte { return codec.AppendWord([]byte{byte(s)}, id) }

// DataKey appends a key of any of the DataSections.
func DataKey(b []byte, s Section, table keyspace.TableID, p keyspace.Position, key []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(s)), uint32(table))
	return append(codec.AppendWord(b, p), key...)
}

// RetryKey appends the key of an undated ID's record.
func RetryKey(b []byte, slot int, table keyspace.TableID, p keyspace.Position, id kv.RequestID) []byte {
	return kv.AppendRequestID(DataKey(b, RetrySection(slot), table, p, nil), id)
}

// SplitDataKey returns what DataKey was given after the table.
func SplitDataKey(key []byte) (keyspace.Position, []byte) {
	return keyspace.Position(binary.BigEndian.Uint64(key[DataPrefixSize-8:])), key[DataPrefixSize:]
}

// An Extent is the keys from Start up to, but without, End.
type Extent struct{ Start, End []byte }

// Section returns the section in which the extent starts.
func (e Extent) Section() Section { return Section(e.Start[0]) }

// ExtentOf returns a section's keys within bounds.
func ExtentOf(s Section, b keyspace.Bounds) Extent {
	start := DataKey(nil, s, b.Table, b.First, nil)
	switch {
	case b.Last < math.MaxUint64:
		return Extent{start, DataKey(nil, s, b.Table, b.Last+1, nil)}
	case b.Table < math.MaxUint32:
		return Extent{start, DataKey(nil, s, b.Table+1, 0, nil)[:1+4]}
	}
	return Extent{start, []byte{byte(s + 1)}}
}

// ExtentsOf returns all the data within bounds, in key order.
func ExtentsOf(b keyspace.Bounds) []Extent {
	extents := make([]Extent, len(DataSections))
	for i, sec := range DataSections {
		extents[i] = ExtentOf(sec, b)
	}
	return extents
}

// ExportedExtents returns what every replica of a range has within a part of it. The backlog belongs to the part that has the
// range's first position. Anything at another position was left by copyBacklogAhead, and other replicas need not have it.
func ExportedExtents(whole, part keyspace.Bounds) (extents []Extent) {
	for _, sec := range DataSections {
		switch {
		case sec != Backlog:
			extents = append(extents, ExtentOf(sec, part))
		case part.First == whole.First:
			extents = append(extents, ExtentOf(sec, keyspace.Bounds{Table: whole.Table, First: whole.First, Last: whole.First}))
		}
	}
	return extents
}

// Equal reports whether two extents have the same ends.
func (e Extent) Equal(other Extent) bool {
	return bytes.Equal(e.Start, other.Start) && bytes.Equal(e.End, other.End)
}
