package cell

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestACellCanBeReachedWithoutItsMetadataRange(t *testing.T) {
	m := &Map{Ranges: []Placement{{Range: NewRange(GroupRange, keyspace.Whole(GroupTable), []NodeID{1, 2, 9})}}}
	for i, n := range []Node{
		{Addr: "member-1", Domain: "a"},
		{Addr: "member-2", Domain: "b"},
		{Addr: "batch", Domain: "a", Pool: PoolBatch},
		{Addr: "draining", Domain: "a", Draining: true},
		{Addr: "other-1", Domain: "a"},
		{Addr: "in the same domain", Domain: "a"},
		{Addr: "other-2", Domain: "b"},
		{Addr: "other-3", Domain: "c"},
		{Addr: "member-3", Domain: "c"},
		{Addr: "one too many", Domain: "d"},
	} {
		n.ID = NodeID(i + 1)
		if n.Pool == "" {
			n.Pool = PoolCheckout
		}
		m.Nodes = append(m.Nodes, n)
	}
	want := []string{"member-1", "member-2", "member-3", "other-1", "other-2", "other-3"}
	if got := m.Contacts(); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAMapShowsWhatIsLeftOfACopy(t *testing.T) {
	part := func(first, last keyspace.Position) keyspace.Bounds {
		return keyspace.Bounds{Table: 7, First: first, Last: last}
	}
	m := &Map{Tables: []Table{{ID: 7, Copy: true, Parts: []keyspace.Bounds{part(10, 19), part(20, 29), part(40, 49)}}}}
	for _, c := range []struct {
		asked keyspace.Bounds
		kept  []keyspace.Bounds
		all   bool
	}{
		{part(12, 15), []keyspace.Bounds{part(12, 15)}, true},
		{part(10, 29), []keyspace.Bounds{part(10, 19), part(20, 29)}, true},
		{part(0, 19), []keyspace.Bounds{part(10, 19)}, false},
		{part(20, 39), []keyspace.Bounds{part(20, 29)}, false},
		{part(20, 49), []keyspace.Bounds{part(20, 29), part(40, 49)}, false},
		{part(30, 39), nil, false},
		{keyspace.Whole(8), []keyspace.Bounds{keyspace.Whole(8)}, true}, // It has yet to be made.
	} {
		if kept, all := m.Kept(c.asked), m.KeepsAll(c.asked); !slices.Equal(kept, c.kept) || all != c.all {
			t.Errorf("of %v, the map keeps %v (all: %v), and should keep %v (all: %v)", c.asked, kept, all, c.kept, c.all)
		}
	}
}
