package store

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A section is the first byte of every key.
//
//	sectionApplied     range            → index, term, eval.Meta
//	sectionRange       range            → cell.Range as JSON; alone, it is a tombstone
//	sectionWhole                        → nothing; see Store.MarkWhole
//	sectionRunTables   file             → the description of a table of package idrun
//	sectionRows        table, position, key → eval.Row
//	sectionExpiries    table, position, key → when
//	sectionKept        table, position, key → eval.Row, as it was at the range's eval.Cut
//	sectionFeedHeads   table, position, key → nothing; the row is the head of a log of the change feed
//	sectionRetries + n table, position, id  → the retry record of an undated ID, in slot n
//	sectionPacks + n   table, first position, … → those of dated IDs; see pack
//	sectionBacklog      table, first position, clock → eval.Effects
//	sectionDeletes + n table, position, version, key → nothing for a delete, or else eval.Row; slot n of an eval.DeleteLog
//
// Data keys name no range, so a split moves nothing. It only copies the backlog, and cuts a few packs.
type section byte

const (
	sectionApplied   section = 0x01
	sectionRange     section = 0x02
	sectionWhole     section = 0x03
	sectionRunTables section = 0x04
	sectionRows      section = 0x10
	sectionExpiries  section = 0x11
	sectionKept      section = 0x12
	sectionFeedHeads section = 0x13
	sectionRetries   section = 0x20
	sectionPacks     section = 0x28
	sectionBacklog   section = 0x30
	sectionDeletes   section = 0x31
)

// dataSections lists, in order, every section that holds a range's data. Erasures, exports, pieces and sizes all go by it.
var dataSections = slices.Concat(
	[]section{sectionRows, sectionExpiries, sectionKept, sectionFeedHeads},
	sectionsFrom(sectionRetries, eval.AllSlots),
	sectionsFrom(sectionPacks, eval.Slots),
	[]section{sectionBacklog},
	sectionsFrom(sectionDeletes, eval.DeleteSlots),
)

func sectionsFrom(first section, count int) (sections []section) {
	for i := range section(count) {
		sections = append(sections, first+i)
	}
	return sections
}

const dataPrefixSize = 1 + 4 + 8

func retrySection(slot int) section { return sectionRetries + section(slot) }

func packSection(slot int) section { return sectionPacks + section(slot) }

func (s section) holdsPacks() bool { return sectionPacks <= s && s < sectionPacks+eval.Slots }

func (s section) holdsRetries() bool { return sectionRetries <= s && s < sectionRetries+eval.AllSlots }

func (s section) holdsLastingRetries() bool { return s.holdsRetries() && s >= retrySection(eval.Slots) }

func (s section) holdsDeletes() bool {
	return sectionDeletes <= s && s < sectionDeletes+eval.DeleteSlots
}

// holdsLog reports whether a range keeps all of its keys in the section under its first position.
func (s section) holdsLog() bool { return s == sectionBacklog }

func rangeKey(s section, id cell.RangeID) []byte { return codec.AppendWord([]byte{byte(s)}, id) }

func dataKey(b []byte, s section, table keyspace.TableID, p keyspace.Position, key []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(s)), uint32(table))
	return append(codec.AppendWord(b, p), key...)
}

func retryKey(b []byte, slot int, table keyspace.TableID, p keyspace.Position, id kv.RequestID) []byte {
	return kv.AppendRequestID(dataKey(b, retrySection(slot), table, p, nil), id)
}

func splitDataKey(key []byte) (keyspace.Position, []byte) {
	return keyspace.Position(binary.BigEndian.Uint64(key[dataPrefixSize-8:])), key[dataPrefixSize:]
}

// An extent is the keys from start up to, but without, end.
type extent struct{ start, end []byte }

func (e extent) section() section { return section(e.start[0]) }

func extentOf(s section, b keyspace.Bounds) extent {
	start := dataKey(nil, s, b.Table, b.First, nil)
	switch {
	case b.Last < math.MaxUint64:
		return extent{start, dataKey(nil, s, b.Table, b.Last+1, nil)}
	case b.Table < math.MaxUint32:
		return extent{start, dataKey(nil, s, b.Table+1, 0, nil)[:1+4]}
	}
	return extent{start, []byte{byte(s + 1)}}
}

// extentsOf returns all the data within bounds, in key order.
func extentsOf(b keyspace.Bounds) []extent {
	extents := make([]extent, len(dataSections))
	for i, sec := range dataSections {
		extents[i] = extentOf(sec, b)
	}
	return extents
}

// exportedExtents returns what every replica of a range has within a part of it. A log belongs to the part that has the
// range's first position. Anything at another position was left by copyBacklogAhead, and other replicas need not have it.
func exportedExtents(whole, part keyspace.Bounds) (extents []extent) {
	for _, sec := range dataSections {
		switch {
		case !sec.holdsLog():
			extents = append(extents, extentOf(sec, part))
		case part.First == whole.First:
			extents = append(extents, extentOf(sec, keyspace.Bounds{Table: whole.Table, First: whole.First, Last: whole.First}))
		}
	}
	return extents
}
