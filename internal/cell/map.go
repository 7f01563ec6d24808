// Package cell describes one cell: its nodes, tables and ranges, what nodes
// report about them, and the changes that can be ordered. It holds data and
// the questions that can be asked of it, and does no I/O.
package cell

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/keyspace"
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
}

// A Table is a named set of keys.
type Table struct {
	ID       keyspace.TableID `json:"id"`
	Name     string           `json:"name"`
	Replicas int              `json:"replicas"`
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
}

// A Map is the cell group's record of the cell, at one version. Every node
// keeps a copy. A Map is never changed once it is shared.
type Map struct {
	CellID  string `json:"cell_id"` // Random, so that two cells of one name never mix.
	Name    string `json:"name"`
	Region  string `json:"region"`
	Version uint64 `json:"version"`

	Nodes  []Node      `json:"nodes"`  // In order of ID.
	Tables []Table     `json:"tables"` // In order of ID, without GroupTable.
	Ranges []Placement `json:"ranges"` // In order of table and position.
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
	i := slices.IndexFunc(m.Tables, func(t Table) bool { return t.Name == name })
	if i < 0 {
		return Table{}, false
	}
	return m.Tables[i], true
}
