package store

import (
	"encoding/binary"
	"math"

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
//	sectionRows        table, position, key → eval.Row
//	sectionExpiries    table, position, key → when
//	sectionKept        table, position, key → eval.Row, as it was at the range's eval.Cut
//	sectionRetries + n table, position, id  → the retry record of an undated ID, in slot n
//	sectionPacks + n   table, first position, … → those of dated IDs; see pack
//	sectionBacklog      table, first position, clock → eval.Effects
//	sectionDeletes + n table, position, version, key → nothing for a delete, or else eval.Row; slot n of an eval.DeleteLog
//
// Data keys name no range, so a split moves nothing. It only copies the backlog, and cuts a few packs.
type section byte

const (
	sectionApplied  section = 0x01
	sectionRange    section = 0x02
	sectionWhole    section = 0x03
	sectionRows     section = 0x10
	sectionExpiries section = 0x11
	sectionKept     section = 0x12
	sectionRetries  section = 0x20
	sectionPacks    section = 0x28
	sectionBacklog  section = 0x30
	sectionDeletes  section = 0x31
)

const dataPrefixSize = 1 + 4 + 8

func retrySection(slot int) section { return sectionRetries + section(slot) }

func packSection(slot int) section { return sectionPacks + section(slot) }

func (s section) holdsPacks() bool { return sectionPacks <= s && s < sectionPacks+eval.Slots }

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
	return append(append(extentsBeforeBacklog(b), extentOf(sectionBacklog, b)), deleteLogExtents(b)...)
}

// exportedExtents leaves out of extentsOf what copyBacklogAhead may have put there, which other replicas need not have.
func exportedExtents(b keyspace.Bounds) []extent {
	return append(append(extentsBeforeBacklog(b), extent{backlogKey(b, 0), backlogKey(b, -1)}), deleteLogExtents(b)...)
}

func extentsBeforeBacklog(b keyspace.Bounds) []extent {
	extents := []extent{extentOf(sectionRows, b), extentOf(sectionExpiries, b), extentOf(sectionKept, b)}
	for slot := range eval.AllSlots {
		extents = append(extents, extentOf(retrySection(slot), b))
	}
	for slot := range eval.Slots {
		extents = append(extents, extentOf(packSection(slot), b))
	}
	return extents
}
