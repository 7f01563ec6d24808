package fleet

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// A SharedTable has no spans or ranges of its own. Its keys are stored in a Table, its group, whose policy it has. See
// package sharedtable.
type SharedTable struct {
	Name  string `json:"name"`
	Group string `json:"group"`

	// Number stands for the table in its aliases. Nothing is stored under it. Draws counts the numbers that the name has
	// had or passed over. They follow from the name, and none is given out again, since a client may still have it.
	Number   uint32   `json:"number"`
	Draws    uint32   `json:"draws,omitempty"`
	Revision Revision `json:"revision"`

	// Unwitnessed says that two cells have yet to store the record. Until then the table has its name, but no alias means
	// it. So no group has rows of a table that a restored directory could fail to learn of.
	Unwitnessed bool `json:"unwitnessed,omitempty"`

	// The record of a table that is Dropped stays, to outrank the older ones. Drops counts those of its name.
	Dropped bool   `json:"dropped,omitempty"`
	Drops   uint32 `json:"drops,omitempty"`

	// Incarnation is a part of the table's stored keys. It is what Drops was when the table was created, or zero if that was
	// before protocol 15.
	Incarnation uint32 `json:"incarnation,omitempty"`

	FilledBy uint64 `json:"filled_by,omitempty"` // See Restores.Fill.
}

// Owner returns what a node needs to store the table's keys and request IDs.
func (t SharedTable) Owner() sharedtable.Owner {
	return sharedtable.Owner{Name: t.Name, Drops: t.Drops, Incarnation: t.Incarnation}
}

// HasDroppedTableOf reports whether a row is known to be of a shared table that has been dropped.
func (m *Map) HasDroppedTableOf(storedTable string, storedKey []byte) bool {
	if !sharedtable.IsGroup(storedTable) {
		return false
	}
	name, _ := sharedtable.Unwrap(storedTable, storedKey)
	record, incarnation := m.SharedRecord(name), sharedtable.IncarnationOf(storedTable, storedKey)
	return incarnation < record.Incarnation || record.Dropped && incarnation == record.Incarnation
}

// SharesKeysWithDropped reports whether a shared table stores its keys as a dropped one did. Only a name that was used again
// before protocol 15 does.
func (m *Map) SharesKeysWithDropped(name string) bool {
	record := m.SharedRecord(name)
	return !record.Dropped && record.Incarnation < record.Drops
}

// A client names a table only by the ID that its routes give for a copy. For a shared table that is an alias: a high bit, the
// table's Number, and the low bits of the copy's ID. Those make the client forget its routes when a cell gets another copy.
// The fleet's own copies have the high bit too, but clients never name those, and nodes never name aliases.
const (
	aliasCopyBits = 12

	// The Number of a SharedTable is at least FirstSharedNumber, and below SharedNumberLimit.
	FirstSharedNumber = 1
	SharedNumberLimit = uint32(FirstSystemCopy) >> aliasCopyBits
)

// Alias returns the ID by which clients know the table's part of one of its group's copies.
func (t SharedTable) Alias(groupCopy keyspace.TableID) keyspace.TableID {
	return FirstSystemCopy | keyspace.TableID(t.Number)<<aliasCopyBits | groupCopy%(1<<aliasCopyBits)
}

// MayBeAlias reports whether an ID that a client has sent has the form of an alias.
func MayBeAlias(id keyspace.TableID) bool { return IsSystem(id) && numberOf(id) >= FirstSharedNumber }

func numberOf(alias keyspace.TableID) uint32 { return uint32(alias-FirstSystemCopy) >> aliasCopyBits }

func orderSharedTables(a, b SharedTable) int { return cmp.Compare(a.Name, b.Name) }

func (t SharedTable) compareAge(other SharedTable) int {
	return cmp.Compare(t.Revision, other.Revision)
}

// SharedTable finds a shared table by its name. A directory that had forgotten a Table may have given its name to a shared
// one, and the name then means the Table.
func (m *Map) SharedTable(name string) (SharedTable, bool) {
	table := m.SharedRecord(name)
	if _, taken := m.Table(name); taken || table.Group == "" || table.Dropped {
		return SharedTable{}, false
	}
	return table, true
}

// SharedRecord returns the record for a name even if it means no table now. If there is none, only its Name is set.
func (m *Map) SharedRecord(name string) SharedTable {
	if i, found := slices.BinarySearchFunc(m.orEmpty().SharedTables, SharedTable{Name: name}, orderSharedTables); found {
		return m.SharedTables[i]
	}
	return SharedTable{Name: name}
}

// StoredIn returns the Table that has the keys of a table, which is either that table or its group. It does not find
// a table that is being dropped.
func (m *Map) StoredIn(name string) (Table, bool) {
	shared, _ := m.SharedTable(name)
	table, found := m.Table(cmp.Or(shared.Group, name))
	return table, found && !table.Dropping
}

// Resolved is a shared table as one map has it.
type Resolved struct {
	SharedTable
	Purges uint32 // Of its group.

	Fill, GroupFill kv.Fill
}

// Rewrite makes a client's command into one for a copy of the table's group. See sharedtable.Rewrite for restore.
func (t Resolved) Rewrite(cmd *kv.Command, groupCopy keyspace.TableID) (restore func(kv.Result) kv.Result) {
	cmd.Table, cmd.PurgesKnown, cmd.SharedFill, cmd.GroupFill = groupCopy, t.Purges, t.Fill, t.GroupFill
	return sharedtable.Rewrite(cmd, t.Owner())
}

// Aliases tell one cell's nodes what clients mean by an alias. Nil Aliases know of none.
type Aliases struct {
	tables map[uint32]Resolved
	spans  []Span // Those with a copy in the cell.
	cell   string
}

// Aliases returns those of a cell. A Number that two tables have, from two directories, means neither.
func (m *Map) Aliases(cell string) *Aliases {
	if len(m.orEmpty().SharedTables) == 0 {
		return nil
	}
	a := &Aliases{cell: cell, tables: make(map[uint32]Resolved, len(m.SharedTables))}
	for _, t := range m.SharedTables {
		_, ambiguous := a.tables[t.Number]
		if _, taken := m.Table(t.Name); ambiguous || taken || t.Dropped || t.Unwitnessed {
			t.Group = ""
		}
		group, _ := m.Table(t.Group)
		a.tables[t.Number] = Resolved{t, group.Purge.Number, m.Restores.Fill(t.FilledBy), m.Restores.Fill(group.FilledBy)}
	}
	for _, s := range m.Spans {
		if s.Home.Cell == cell || s.Standby != nil && s.Standby.Cell == cell || s.Incoming != nil && s.Incoming.Cell == cell {
			a.spans = append(a.spans, s)
		}
	}
	return a
}

// Resolve returns the table and the group's copy that an alias stands for at a position. Should the standby and the incoming
// copy have one alias, it means the standby.
func (a *Aliases) Resolve(alias keyspace.TableID, p keyspace.Position) (table Resolved, groupCopy keyspace.TableID, found bool) {
	if a == nil {
		return Resolved{}, 0, false
	}
	t := a.tables[numberOf(alias)]
	i, found := sort.Find(len(a.spans), func(i int) int {
		s := &a.spans[i]
		return cmp.Or(strings.Compare(t.Group, s.Table), cmp.Compare(p, min(max(p, s.First), s.Last)))
	})
	if !found {
		return Resolved{}, 0, false
	}
	switch s := &a.spans[i]; {
	case s.Standby != nil && s.Standby.Cell == a.cell && t.Alias(s.Standby.Table) == alias:
		return t, s.Standby.Table, true
	case s.Home.Cell == a.cell && t.Alias(s.Home.Table) == alias:
		return t, s.Home.Table, true
	case s.Incoming != nil && s.Incoming.Cell == a.cell && t.Alias(s.Incoming.Table) == alias:
		return t, s.Incoming.Table, true
	}
	return Resolved{}, 0, false
}
