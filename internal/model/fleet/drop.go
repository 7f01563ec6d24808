package fleet

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// An Incarnation tells apart the tables that have had one name. It counts the name's drops, and like a Revision, it ranks
// a table of a later era above all that the directory may have forgotten. It is zero in a fleet's first era until a drop.
type Incarnation = Revision

// A Drop stands for the tables of one name that are gone. Maps are merged, so without it any cell that had been away
// would bring them back. It is written only once every home range has stopped serving. See Table.Dropping.
type Drop struct {
	Table       string      `json:"table"`
	Incarnation Incarnation `json:"incarnation"` // The latest that is gone.
	Epochs      Epoch       `json:"epochs"`      // The sum of their spans', since an EpochSum must never fall.
}

func orderDrops(a, b Drop) int { return cmp.Compare(a.Table, b.Table) }

func (d Drop) compareAge(other Drop) int {
	return cmp.Or(cmp.Compare(d.Incarnation, other.Incarnation), cmp.Compare(d.Epochs, other.Epochs))
}

// LastDrop returns what is left of the earlier tables of a name, if there were any.
func (m *Map) LastDrop(table string) (Drop, bool) {
	i, found := slices.BinarySearchFunc(m.orEmpty().Drops, Drop{Table: table}, orderDrops)
	if !found {
		return Drop{}, false
	}
	return m.Drops[i], true
}

// HasDropped reports whether one incarnation of a table is gone.
func (m *Map) HasDropped(table string, incarnation Incarnation) bool {
	drop, found := m.LastDrop(table)
	return found && incarnation <= drop.Incarnation
}

// DropsOf counts the dropped tables of a name, whether they were shared or not.
func (m *Map) DropsOf(table string) uint64 {
	count := uint64(m.SharedRecord(table).Drops)
	if drop, found := m.LastDrop(table); found {
		count += drop.Incarnation.Count() + 1
	}
	return count
}

// NextIncarnation returns that of a table which is created now.
func (m *Map) NextIncarnation(table string) (next Incarnation) {
	if drop, found := m.LastDrop(table); found {
		next = drop.Incarnation + 1
	}
	if m.Era.IsFirst() {
		return next
	}
	return max(next, next.In(m.Era))
}

// withDrops returns the map without the tables that some drops stand for.
func (m *Map) withDrops(drops []Drop) *Map {
	if slices.Equal(m.Drops, drops) {
		return m
	}
	next := *m
	next.Drops = drops
	next.Tables = slices.DeleteFunc(slices.Clone(m.Tables), func(t Table) bool { return next.HasDropped(t.Name, t.Incarnation) })
	next.Spans = slices.DeleteFunc(slices.Clone(m.Spans), func(s Span) bool { return next.HasDropped(s.Table, s.Incarnation) })
	return &next
}

// Dropping returns the table of some name, or else its group, if that table is being dropped.
func (m *Map) Dropping(name string) (Table, bool) {
	if table, own := m.Table(name); own {
		return table, table.Dropping
	}
	shared := m.SharedRecord(name)
	group, _ := m.Table(shared.Group)
	return group, shared.Dropped && group.Purge.Pending && group.Purge.Table == name
}

// PurgedSince returns a cell's copies of the groups that have finished a purge since an earlier map.
func (m *Map) PurgedSince(earlier *Map, cell string) (copies []keyspace.Bounds) {
	for _, group := range m.orEmpty().Tables {
		if group.Purge.Number == 0 {
			continue
		}
		before, known := earlier.Table(group.Name)
		if !known || before.Purge == group.Purge || group.Purge.Pending && !before.Purge.Pending {
			continue
		}
		for _, s := range m.Spans {
			for _, c := range s.Copies() {
				if s.Table == group.Name && c.Cell == cell {
					copies = append(copies, s.Bounds(c))
				}
			}
		}
	}
	return copies
}
