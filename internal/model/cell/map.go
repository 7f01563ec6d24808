// Package cell describes one cell: its nodes, tables and ranges, what nodes
// report about them, and the changes that can be ordered. It holds data and
// the questions that can be asked of it, and does no I/O.
package cell

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A NodeID names a node within its cell. A node that loses its disk keeps its
// ID, which it finds again by its name.
type NodeID uint32

// The pools that a node can work for. Only checkout nodes hold replicas.
const (
	PoolCheckout = "checkout"
	PoolBatch    = "batch"
)

// DefaultTable is the table that every cell starts with.
const DefaultTable = "default"

// A Node is a member of the cell.
type Node struct {
	ID     NodeID `json:"id"`
	Name   string `json:"name"`
	Addr   string `json:"addr"`
	Domain string `json:"domain"`
	Pool   string `json:"pool"`

	// Machine names the first node of the same machine, if that runs several and this is not the first. It never changes.
	Machine string `json:"machine,omitempty"`

	Draining bool `json:"draining,omitempty"`

	// Boot is the run that listens at Addr, and Counted is how much of that
	// run's counters the ledger's totals include.
	Boot    Boot     `json:"boot,omitempty"`
	Counted Counters `json:"counted,omitzero"`

	BootSince uint64 `json:"boot_since,omitempty"` // The version that recorded Boot, unless that is the run that joined.

	// Silence is how long controllers have listened for the node in vain, rounded
	// down. Without it, controllers that came and went would never find it dead.
	Silence time.Duration `json:"silence,omitempty"`

	// KeepsWrites says that the node last reported a checkpoint, or a copy that may need one. TrustEpoch is the latest
	// that the map had at that time. Together they tell whether a node that is down may have writes that the cell lacks.
	KeepsWrites bool       `json:"keeps_writes,omitempty"`
	TrustEpoch  TrustEpoch `json:"trust_epoch,omitempty"`

	Changed uint64 `json:"changed,omitempty"` // The version that last changed this row.
}

// MachineName is the same for all the nodes that share a machine's clock, disk and fate.
func (n *Node) MachineName() string { return cmp.Or(n.Machine, n.Name) }

// SharesMachineWith reports whether two different nodes run on one machine.
func (n *Node) SharesMachineWith(other *Node) bool {
	return (n.Machine != "" || other.Machine != "") && n.MachineName() == other.MachineName()
}

// SharedMachines returns the MachineName of each node whose machine has others.
func (m *Map) SharedMachines() map[NodeID]string {
	shared, machines := map[string]bool{}, map[NodeID]string{}
	for i := range m.Nodes {
		if name := m.Nodes[i].Machine; name != "" {
			shared[name] = true
		}
	}
	for i := range m.Nodes {
		if n := &m.Nodes[i]; shared[n.MachineName()] {
			machines[n.ID] = n.MachineName()
		}
	}
	return machines
}

// A Removal records that a node has left for good. Its ID is never used again.
type Removal struct {
	Node    NodeID `json:"node"`
	Name    string `json:"name,omitempty"`
	Changed uint64 `json:"changed"`
}

// A Table is a named set of keys.
type Table struct {
	ID       keyspace.TableID `json:"id"`
	Name     string           `json:"name"`
	Replicas int              `json:"replicas"`
	Changed  uint64           `json:"changed,omitempty"`

	Resized bool `json:"resized,omitempty"` // Some ranges may not have that many: Replicas was altered.

	Feed changefeed.Settings `json:"feed,omitzero"`  // Only in a cell that stands alone.
	Fill kv.Fill             `json:"fill,omitempty"` // Likewise.

	// These are as in a fleet.Table, for an inventory of a cell that stands alone.
	Shards        int                `json:"shards,omitempty"`
	Keep          time.Duration      `json:"keep_ns,omitempty"`
	Owners        bool               `json:"owners,omitempty"`
	RestoredCells inventory.CellList `json:"restored_cells,omitempty"`

	// Copy marks a table that the cell keeps for its fleet. Only its Parts are kept,
	// and no range of it should reach across two. Parts only ever split or go, and
	// the row stays when all have gone, to tell the nodes so.
	Copy  bool              `json:"copy,omitempty"`
	Parts []keyspace.Bounds `json:"parts,omitempty"`

	// FreedTrusts outlast the ranges of the parts that have gone. A node that was away may have writes that they gave up.
	FreedTrusts []FreedTrust `json:"freed_trusts,omitempty"`

	// FirstRange is the ID of the first range that the table was given. If the map loses a copy, the fleet has it made
	// again under the same table ID, and this tells the two apart.
	FirstRange RangeID `json:"first_range,omitempty"`

	// A cell that stands alone drops a table by making it a Copy with no Parts. While it is Dropping, its name is not free.
	Dropping bool `json:"dropping,omitempty"`
}

// Abandons reports whether the map shows that a range is of no more use.
func (m *Map) Abandons(bounds keyspace.Bounds) bool {
	t, ok := m.TableByID(bounds.Table)
	return ok && t.Copy && !slices.ContainsFunc(t.Parts, bounds.Overlaps)
}

// Kept returns, in order, the parts of bounds that have not been freed. A table that has yet to be made has freed nothing.
func (m *Map) Kept(bounds keyspace.Bounds) (kept []keyspace.Bounds) {
	t, ok := m.TableByID(bounds.Table)
	if !ok || !t.Copy {
		return []keyspace.Bounds{bounds}
	}
	for _, part := range t.Parts {
		if part.Overlaps(bounds) {
			kept = append(kept, keyspace.Bounds{Table: t.ID, First: max(part.First, bounds.First), Last: min(part.Last, bounds.Last)})
		}
	}
	slices.SortFunc(kept, func(a, b keyspace.Bounds) int { return cmp.Compare(a.First, b.First) })
	return slices.Compact(kept)
}

// KeepsAll reports whether no part of bounds has been freed.
func (m *Map) KeepsAll(bounds keyspace.Bounds) bool {
	next := bounds.First
	for _, part := range m.Kept(bounds) {
		if part.First != next || part.Last == bounds.Last {
			return part.First == next
		}
		next = part.Last + 1
	}
	return false
}

// RangeAt finds the range that starts where bounds do.
func (m *Map) RangeAt(bounds keyspace.Bounds) (Placement, bool) {
	i, ok := slices.BinarySearchFunc(m.Ranges, Placement{Range: Range{Bounds: bounds}}, compareRanges)
	if !ok {
		return Placement{}, false
	}
	return m.Ranges[i], true
}

// RangeHolding finds the range that holds a position.
func (m *Map) RangeHolding(table keyspace.TableID, at keyspace.Position) (Placement, bool) {
	start := Placement{Range: Range{Bounds: keyspace.Bounds{Table: table, First: at}}}
	i, exact := slices.BinarySearchFunc(m.Ranges, start, compareRanges)
	if !exact {
		i--
	}
	if i < 0 || !m.Ranges[i].Bounds.Contains(table, at) {
		return Placement{}, false
	}
	return m.Ranges[i], true
}

// RangesIn returns the ranges that overlap some bounds, in order. The result is part of m.
func (m *Map) RangesIn(bounds keyspace.Bounds) []Placement {
	startingUpTo := func(at keyspace.Position) int {
		return sort.Search(len(m.Ranges), func(i int) bool {
			b := &m.Ranges[i].Bounds
			return b.Table > bounds.Table || b.Table == bounds.Table && b.First > at
		})
	}
	from, to := startingUpTo(bounds.First), startingUpTo(bounds.Last)
	if from > 0 && m.Ranges[from-1].Bounds.Overlaps(bounds) {
		from--
	}
	return m.Ranges[min(from, to):to:to]
}

// TableByID finds a table by its ID.
func (m *Map) TableByID(id keyspace.TableID) (Table, bool) {
	i, ok := slices.BinarySearchFunc(m.Tables, id, func(t Table, id keyspace.TableID) int { return cmp.Compare(t.ID, id) })
	if !ok {
		return Table{}, false
	}
	return m.Tables[i], true
}

// A Placement is the map's record of a range.
type Placement struct {
	Range

	// Started is set once the range has had a leader. Until then its nodes
	// create it, empty. Afterwards a node that lacks it has lost it, and must
	// be sent a copy.
	Started bool `json:"started"`

	// Leader is a hint, and may be stale or zero.
	Leader NodeID `json:"leader,omitempty"`

	// Trusted is set if this generation comes from a split that an operator has given up, until the trusted replicas
	// have repeated that split. It is the range as they have it.
	Trusted *Range `json:"trusted,omitempty"`

	Changed uint64 `json:"changed,omitempty"`
}

// A Ledger holds what is true of the cell as a whole.
type Ledger struct {
	LastNode    NodeID      `json:"last_node"`  // The highest ID given out.
	LastRange   RangeID     `json:"last_range"` // The highest ID given out or set aside.
	Totals      Counters    `json:"totals"`     // Over every run of every node.
	Maintenance Maintenance `json:"maintenance,omitzero"`
	Holdings    uint64      `json:"holdings,omitempty"` // The serial of the fleet map that the copies follow.
	Fleet       string      `json:"fleet,omitempty"`    // The ID of the cell's fleet, once that has one. It never changes.

	// RestoresBegun rises whenever the restore of a backup claims a cell that stands alone. It fences the drops that checked before that.
	RestoresBegun uint64 `json:"restores_begun,omitempty"`

	// LeastRestoreRun is the earliest run of a restore that may still create a table in such a cell. See fleet.Restores.
	LeastRestoreRun uint64 `json:"least_restore_run,omitempty"`

	// ClockSecret is the secret of the cell's kv.ClockKey. It never changes, and only nodes may see it.
	ClockSecret string `json:"clock_secret,omitempty"`

	Word *StandingWord `json:"standing_word,omitempty"` // The last that was given.
}

// Maintenance excuses one domain's absence for a while.
type Maintenance struct {
	Domain string    `json:"domain"`
	Until  time.Time `json:"until"`
}

// Active reports whether the maintenance is still going on.
func (m Maintenance) Active(now time.Time) bool { return m.Domain != "" && now.Before(m.Until) }

// Covers reports whether a node is under maintenance.
func (m Maintenance) Covers(n Node, now time.Time) bool { return n.Domain == m.Domain && m.Active(now) }

// A Map is the metadata range's record of the cell, at one version. Every node
// keeps a copy. A Map is never changed once it is shared.
type Map struct {
	CellID  string `json:"cell_id"` // Random, so that two cells of one name never mix.
	Name    string `json:"name"`
	Region  string `json:"region"`
	Version uint64 `json:"version"`

	// InFleet says that the cell keeps copies for a fleet, or is its directory, and has no tables of its own.
	// Like the region, it is fixed when the cell is founded.
	InFleet bool `json:"in_fleet,omitempty"`

	Nodes  []Node      `json:"nodes"`  // In order of ID.
	Tables []Table     `json:"tables"` // In order of ID, without GroupTable.
	Ranges []Placement `json:"ranges"` // In order of table and position.

	Removed []Removal `json:"removed,omitempty"`
	Ledger  Ledger    `json:"ledger"`
}

// Node finds a node by its ID.
func (m *Map) Node(id NodeID) (Node, bool) {
	i, ok := slices.BinarySearchFunc(m.Nodes, id, func(n Node, id NodeID) int { return cmp.Compare(n.ID, id) })
	if !ok {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// Table finds a table by its name.
func (m *Map) Table(name string) (Table, bool) {
	i := slices.IndexFunc(m.Tables, func(t Table) bool { return t.Name == name && !t.Copy })
	if i < 0 {
		return Table{}, false
	}
	return m.Tables[i], true
}

// NodeNamed finds a node by its name.
func (m *Map) NodeNamed(name string) (Node, bool) {
	i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// RangesOn returns the bounds of a table's ranges that have a replica on a node.
func (m *Map) RangesOn(node NodeID, table keyspace.TableID) (ranges []keyspace.Bounds) {
	for _, p := range m.RangesIn(keyspace.Whole(table)) {
		if _, holds := p.ReplicaOn(node); holds {
			ranges = append(ranges, p.Bounds)
		}
	}
	return ranges
}

// PlacedOn returns the ranges of all tables that have a replica on a node.
func (m *Map) PlacedOn(node NodeID) (placed []Placement) {
	for i := range m.Ranges {
		if slices.ContainsFunc(m.Ranges[i].Replicas, func(r Replica) bool { return r.ID.Node() == node }) {
			placed = append(placed, m.Ranges[i])
		}
	}
	return placed
}

// WasRemoved reports whether a node has left the cell for good.
func (m *Map) WasRemoved(id NodeID) bool {
	return slices.ContainsFunc(m.Removed, func(r Removal) bool { return r.Node == id })
}

// Group returns the metadata range's own range, whose table sorts first.
func (m *Map) Group() Placement {
	if len(m.Ranges) == 0 {
		return Placement{}
	}
	return m.Ranges[0]
}

// extraContacts is how many nodes outside the metadata range a cell publishes. With three, in
// different domains, one is left after the loss of the metadata range, a domain and one node more.
const extraContacts = 3

// Contacts returns the addresses by which other cells and their clients first reach this cell.
//
// The metadata range's members come first, because they are spread over the domains and seldom
// change. The others keep the cell's ranges in reach when all of those members are down.
func (m *Map) Contacts() []string {
	var members, others, domains []string
	for _, n := range m.Nodes {
		_, isMember := m.Group().ReplicaOn(n.ID)
		switch {
		case isMember:
			members = append(members, n.Addr)
		case n.Pool == PoolCheckout && !n.Draining && len(others) < extraContacts && !slices.Contains(domains, n.Domain):
			others = append(others, n.Addr)
			domains = append(domains, n.Domain)
		}
	}
	return append(members, others...)
}

// Founding returns the first map of a cell, in which one node is the whole
// metadata range.
func Founding(cellID, name, region string, founder Node) *Map {
	founder.ID, founder.Changed = 1, 1
	group := NewRange(GroupRange, keyspace.Whole(GroupTable), []NodeID{founder.ID})
	return &Map{
		CellID: cellID, Name: name, Region: region, Version: 1,
		Nodes:  []Node{founder},
		Ranges: []Placement{{Range: group, Changed: 1}},
		Ledger: Ledger{LastNode: founder.ID, LastRange: GroupRange},
	}
}
