package cell

import (
	"cmp"
	"math"
	"slices"
)

// A Delta brings a map of version From, or any later one, up to Rows.Version.
//
// Every row of a map carries the version that last changed it, so any node can
// make a delta from any version, and nobody keeps a history.
type Delta struct {
	From uint64 `json:"from"`
	Rows Map    `json:"rows"` // The whole header and ledger, and the rows that changed.
}

// Since returns what changed after a version, or nil if nothing did. The delta
// since zero is the whole map.
func (m *Map) Since(version uint64) *Delta {
	if m.Version <= version {
		return nil
	}
	d := &Delta{From: version, Rows: m.Header()}
	d.Rows.Nodes = keep(m.Nodes, func(n *Node) bool { return n.Changed > version })
	d.Rows.Tables = keep(m.Tables, func(t *Table) bool { return t.Changed > version })
	d.Rows.Ranges = keep(m.Ranges, func(p *Placement) bool { return p.Changed > version })
	d.Rows.Removed = keep(m.Removed, func(r *Removal) bool { return r.Changed > version })
	return d
}

func keep[T any](rows []T, wanted func(*T) bool) (kept []T) {
	for i := range rows {
		if wanted(&rows[i]) {
			kept = append(kept, rows[i])
		}
	}
	return kept
}

// Header returns m without its rows.
func (m *Map) Header() Map {
	return Map{CellID: m.CellID, Name: m.Name, Region: m.Region, Version: m.Version, InFleet: m.InFleet, Ledger: m.Ledger}
}

// Next returns an empty delta to the version after m, for the caller to fill.
func (m *Map) Next() *Delta {
	d := &Delta{From: m.Version, Rows: m.Header()}
	d.Rows.Version++
	return d
}

// PutNode adds or replaces a node.
func (d *Delta) PutNode(n Node) {
	n.Changed = d.Rows.Version
	d.Rows.Nodes = append(d.Rows.Nodes, n)
}

// RemoveNode removes a node for good.
func (d *Delta) RemoveNode(n Node) {
	d.Rows.Removed = append(d.Rows.Removed, Removal{Node: n.ID, Name: n.Name, Changed: d.Rows.Version})
}

// PutTable adds or replaces a table.
func (d *Delta) PutTable(t Table) {
	t.Changed = d.Rows.Version
	d.Rows.Tables = append(d.Rows.Tables, t)
}

// PutRange adds or replaces a range.
func (d *Delta) PutRange(p Placement) {
	p.Changed = d.Rows.Version
	d.Rows.Ranges = append(d.Rows.Ranges, p)
}

// Len returns the number of rows in the delta.
func (d *Delta) Len() int {
	return len(d.Rows.Nodes) + len(d.Rows.Tables) + len(d.Rows.Ranges) + len(d.Rows.Removed)
}

// Apply returns the map that d leads to. It returns m itself if d is nil, holds
// nothing newer, starts later than m, or is about another cell. The zero Map
// accepts a whole map of any cell.
func (m *Map) Apply(d *Delta) *Map {
	if d == nil || d.From > m.Version || d.Rows.Version <= m.Version || m.CellID != "" && m.CellID != d.Rows.CellID {
		return m
	}
	next := d.Rows.Header()
	next.Removed = merge(m.Removed, d.Rows.Removed, func(a, b Removal) int { return cmp.Compare(a.Node, b.Node) })
	next.Tables = merge(m.Tables, d.Rows.Tables, func(a, b Table) int { return cmp.Compare(a.ID, b.ID) })
	next.Ranges = m.Ranges
	if len(d.Rows.Tables) > 0 && d.Rows.Version > m.Version+1 {
		next.Ranges = withoutOverlapped(m.Ranges, d.Rows.Ranges)
	}
	next.Ranges = merge(next.Ranges, d.Rows.Ranges, compareRanges)
	isAbandoned := func(p Placement) bool { return next.Abandons(p.Bounds) }
	hasCopies := slices.ContainsFunc(next.Tables, func(t Table) bool { return t.Copy })
	if hasCopies && (len(d.Rows.Tables) > 0 || slices.ContainsFunc(d.Rows.Ranges, isAbandoned)) {
		next.Ranges = slices.DeleteFunc(slices.Clone(next.Ranges), isAbandoned)
	}
	next.Nodes = merge(m.Nodes, d.Rows.Nodes, compareNodes)
	if len(d.Rows.Removed) > 0 {
		next.Nodes = keep(next.Nodes, func(n *Node) bool { return !d.Rows.WasRemoved(n.ID) })
	}
	return &next
}

// withoutOverlapped drops the rows whose keys a later row has. No delta names a range that was abandoned, and the table's
// parts need not show that it was: it may have split first, or its span may have returned.
func withoutOverlapped(rows, later []Placement) []Placement {
	later = slices.SortedFunc(slices.Values(later), compareRanges)
	return keep(rows, func(p *Placement) bool {
		i, _ := slices.BinarySearchFunc(later, *p, compareRanges)
		return !slices.ContainsFunc(later[max(i-1, 0):min(i+1, len(later))], func(l Placement) bool { return l.Bounds.Overlaps(p.Bounds) })
	})
}

func compareNodes(a, b Node) int { return cmp.Compare(a.ID, b.ID) }

// A range keeps its first position for life, so that identifies it too.
func compareRanges(a, b Placement) int {
	return cmp.Or(cmp.Compare(a.Bounds.Table, b.Bounds.Table), cmp.Compare(a.Bounds.First, b.Bounds.First))
}

// merge returns sorted rows with changes added, or put in the place of their equals.
func merge[T any](rows, changes []T, compare func(a, b T) int) []T {
	if len(changes) == 0 {
		return rows
	}
	merged := make([]T, 0, len(rows)+len(changes))
	for _, change := range slices.SortedFunc(slices.Values(changes), compare) {
		i, found := slices.BinarySearchFunc(rows, change, compare)
		merged = append(append(merged, rows[:i]...), change)
		if found {
			i++
		}
		rows = rows[i:]
	}
	return append(merged, rows...)
}

// WithAddress returns m with a node's address as a later run of it has given
// it, or m itself if that is no news. The version stays: this is hearsay, for
// when the metadata range cannot meet until its members find each other.
func (m *Map) WithAddress(id NodeID, addr string, boot Boot) *Map {
	n, ok := m.Node(id)
	if !ok || n.Addr == addr || n.Boot >= boot {
		return m
	}
	n.Addr, n.Boot = addr, boot
	n.BootSince = math.MaxInt64 // No version has recorded it.
	next := *m
	next.Nodes = merge(m.Nodes, []Node{n}, compareNodes)
	return &next
}
