package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/release"
)

// A Digest tells two maps apart without sending either. It is the sum of the hashes of the records, so a change of a few
// records takes a few hashes. It is never stored.
type Digest uint64

// Digest sums up the map. It reads all of it, so keep the answer.
func (m *Map) Digest() Digest {
	m = m.orEmpty()
	return digestOf(m.header()) + digestOf(m.Cells...) + digestOf(m.Tables...) + digestOf(m.Spans...) +
		digestOf(m.Failovers...) + digestOf(m.SharedTables...) + digestOf(m.Drops...)
}

func digestOf[T any](records ...T) (sum Digest) {
	for i := range records {
		text, _ := json.Marshal(&records[i]) // It is plain data.
		sum += Digest(xxhash.Sum64(text))
	}
	return sum
}

// A header is the part of a Map that is no list of records.
type header struct {
	Fleet string   `json:"fleet,omitempty"`
	Era   Era      `json:"era,omitempty"`
	Heard []string `json:"heard,omitempty"`

	Restores Restores `json:"restores,omitzero"`

	Protocol release.Protocol `json:"protocol,omitempty"`
}

func (m *Map) header() header { return header{m.Fleet, m.Era, m.Heard, m.Restores, m.Protocol} }

// Changes turn one particular map into another. They mean nothing for any other map.
type Changes struct {
	header
	Cells     edit[Cell]     `json:"cells,omitzero"`
	Tables    edit[Table]    `json:"tables,omitzero"`
	Spans     edit[Span]     `json:"spans,omitzero"`
	Failovers edit[Failover] `json:"failovers,omitzero"`

	SharedTables edit[SharedTable] `json:"shared_tables,omitzero"`
	Drops        edit[Drop]        `json:"drops,omitzero"`
}

// A Delta stands for a whole map in a message. Its receiver builds that map again from the base, and then treats it as if
// it had been sent whole. So the rules for believing and merging maps never see a part of one.
type Delta struct {
	Base   Digest `json:"base"`
	Result Digest `json:"result"`
	Changes
}

// An edit changes one sorted list.
type edit[T any] struct {
	Drop []int `json:"drop,omitempty"` // The indexes of the records that are gone or replaced, in order.
	Put  []T   `json:"put,omitempty"`
	At   []int `json:"at,omitempty"` // The index that each record of Put has afterwards.
}

// ChangesTo returns what turns m into another map.
func (m *Map) ChangesTo(next *Map) Changes {
	m, next = m.orEmpty(), next.orEmpty()
	return Changes{
		header: next.header(),
		Cells:  editOf(m.Cells, next.Cells, orderCells), Tables: editOf(m.Tables, next.Tables, orderTables),
		Spans: editOf(m.Spans, next.Spans, orderSpans), Failovers: editOf(m.Failovers, next.Failovers, orderFailovers),
		SharedTables: editOf(m.SharedTables, next.SharedTables, orderSharedTables), Drops: editOf(m.Drops, next.Drops, orderDrops),
	}
}

var errOtherBase = errors.New("the changes were made for another map")

// With returns the map that some changes make of m.
func (m *Map) With(c Changes) (*Map, error) {
	m = m.orEmpty()
	if !c.Cells.fits(m.Cells) || !c.Tables.fits(m.Tables) || !c.Spans.fits(m.Spans) ||
		!c.Failovers.fits(m.Failovers) || !c.SharedTables.fits(m.SharedTables) || !c.Drops.fits(m.Drops) {
		return nil, errOtherBase
	}
	return &Map{
		Fleet: c.Fleet, Era: c.Era, Heard: c.Heard, Restores: c.Restores, Protocol: c.Protocol,
		Cells: c.Cells.apply(m.Cells), Tables: c.Tables.apply(m.Tables),
		Spans: c.Spans.apply(m.Spans), Failovers: c.Failovers.apply(m.Failovers),
		SharedTables: c.SharedTables.apply(m.SharedTables), Drops: c.Drops.apply(m.Drops),
	}, nil
}

// DigestChange returns what some changes that fit m add to its digest.
func (m *Map) DigestChange(c Changes) Digest {
	m = m.orEmpty()
	return digestOf(c.header) - digestOf(m.header()) + c.Cells.digestChange(m.Cells) + c.Tables.digestChange(m.Tables) +
		c.Spans.digestChange(m.Spans) + c.Failovers.digestChange(m.Failovers) + c.SharedTables.digestChange(m.SharedTables) +
		c.Drops.digestChange(m.Drops)
}

func orderCells(a, b Cell) int   { return cmp.Compare(a.Name, b.Name) }
func orderTables(a, b Table) int { return cmp.Compare(a.Name, b.Name) }

func orderSpans(a, b Span) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.First, b.First))
}

func editOf[T any](before, after []T, order func(a, b T) int) (e edit[T]) {
	for i, j := 0, 0; i < len(before) || j < len(after); {
		switch {
		case i < len(before) && j < len(after) && reflect.DeepEqual(&before[i], &after[j]):
			i, j = i+1, j+1
		case j == len(after) || i < len(before) && order(before[i], after[j]) <= 0:
			e.Drop, i = append(e.Drop, i), i+1
		default:
			e.Put, e.At, j = append(e.Put, after[j]), append(e.At, j), j+1
		}
	}
	return e
}

func (e edit[T]) fits(records []T) bool {
	return len(e.At) == len(e.Put) && riseBelow(e.Drop, len(records)) && riseBelow(e.At, len(records)-len(e.Drop)+len(e.Put))
}

func riseBelow(indexes []int, limit int) bool {
	last := -1
	for _, i := range indexes {
		if i <= last {
			return false
		}
		last = i
	}
	return last < limit
}

// apply returns the very same list if nothing changes, so that successive maps share it.
func (e edit[T]) apply(records []T) []T {
	if len(e.Drop)+len(e.Put) == 0 {
		return slices.Clip(records)
	}
	result := make([]T, 0, len(records)-len(e.Drop)+len(e.Put))
	for i, put, dropped := 0, 0, 0; len(result) < cap(result); {
		switch {
		case put < len(e.At) && e.At[put] == len(result):
			result, put = append(result, e.Put[put]), put+1
		case dropped < len(e.Drop) && e.Drop[dropped] == i:
			dropped, i = dropped+1, i+1
		default:
			result, i = append(result, records[i]), i+1
		}
	}
	return result
}

func (e edit[T]) digestChange(records []T) Digest {
	change := digestOf(e.Put...)
	for _, i := range e.Drop {
		change -= digestOf(records[i])
	}
	return change
}
