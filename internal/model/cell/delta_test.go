package cell_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func drawChange(t *rapid.T, m *cell.Map) *cell.Delta {
	d := m.Next()
	n := rapid.SampledFrom(m.Nodes).Draw(t, "node")
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case kind == 0:
		d.Rows.Ledger.LastNode++
		d.PutNode(cell.Node{ID: d.Rows.Ledger.LastNode})
	case kind == 1 && len(m.Nodes) > 1:
		d.RemoveNode(n)
	case kind == 2:
		d.PutTable(cell.Table{ID: keyspace.TableID(len(m.Tables) + 1)})
	case kind == 3:
		first := keyspace.Position(rapid.IntRange(0, 5).Draw(t, "first"))
		d.PutRange(cell.Placement{Range: cell.Range{Bounds: keyspace.Bounds{Table: 1, First: first}}, Leader: n.ID})
	default:
		n.Draining = !n.Draining
		d.PutNode(n)
	}
	return d
}

func TestAnyVersionCatchesUpFromAnyOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*cell.Map{{}, cell.Founding("cell-id", "east-1", "east", cell.Node{})}
		for range rapid.IntRange(1, 40).Draw(t, "changes") {
			m := versions[len(versions)-1]
			versions = append(versions, m.Apply(drawChange(t, m)))
		}
		version := rapid.SampledFrom(versions)
		have, from, to := version.Draw(t, "have"), version.Draw(t, "from"), version.Draw(t, "to")
		want := have
		if from.Version <= have.Version && have.Version < to.Version {
			want = to
		}
		if got := have.Apply(to.Since(from.Version)); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got\n%v\nwant\n%v", got, want)
		}
	})
}

func TestAMapCatchesUpOverRangesThatCameAndWent(t *testing.T) {
	keys := func(first, last keyspace.Position) keyspace.Bounds {
		return keyspace.Bounds{Table: 1, First: first, Last: last}
	}
	versions := []*cell.Map{cell.Founding("cell-id", "east-1", "east", cell.Node{})}
	change := func(parts []keyspace.Bounds, ranges ...keyspace.Bounds) {
		m := versions[len(versions)-1]
		d := m.Next()
		if parts != nil {
			d.PutTable(cell.Table{ID: 1, Copy: true, Parts: parts})
		}
		for _, bounds := range ranges {
			d.PutRange(cell.Placement{Range: cell.Range{Bounds: bounds}})
		}
		versions = append(versions, m.Apply(d))
	}
	change([]keyspace.Bounds{keys(0, 99)}, keys(0, 49), keys(50, 99))
	change(nil, keys(0, 19), keys(20, 49))              // A range splits,
	change([]keyspace.Bounds{keys(20, 99)})             // and its first half leaves.
	change([]keyspace.Bounds{})                         // So does the rest,
	change([]keyspace.Bounds{keys(0, 99)}, keys(0, 99)) // and all returns as one range.
	for i, have := range versions {
		for _, to := range versions[i+1:] {
			if got := have.Apply(to.Since(have.Version)); got.Stamp() != to.Stamp() {
				t.Errorf("from version %d to %d: got\n%v\nwant\n%v", have.Version, to.Version, got.Ranges, to.Ranges)
			}
		}
	}
}

func TestCellsOfOneNameDoNotMix(t *testing.T) {
	ours := cell.Founding("ours", "east-1", "east", cell.Node{})
	if ours.Apply(cell.Founding("theirs", "east-1", "east", cell.Node{}).Next()) != ours {
		t.Fatal("a map took another cell's delta")
	}
}
