package fleet

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// history returns the maps that one directory goes through, oldest first.
func history(t *rapid.T) []*Map {
	maps := []*Map{{
		Cells:  []Cell{{Name: "a", Revision: 1}, {Name: "b", Revision: 1}},
		Tables: []Table{{Name: "t"}, {Name: "u"}},
		Spans: []Span{
			{ID: 1, Table: "t", Last: math.MaxUint64, Epoch: 1, Revision: 1},
			{ID: 2, Table: "u", Last: math.MaxUint64, Epoch: 1, Revision: 1},
		},
	}}
	for range rapid.IntRange(0, 20).Draw(t, "changes") {
		maps = append(maps, change(t, maps[len(maps)-1]))
	}
	return maps
}

func change(t *rapid.T, m *Map) *Map {
	next := &Map{Cells: slices.Clone(m.Cells), Tables: m.Tables, Spans: slices.Clone(m.Spans)}
	i := rapid.IntRange(0, len(m.Spans)-1).Draw(t, "span")
	s := &next.Spans[i]
	s.Revision++
	switch rapid.IntRange(0, 3).Draw(t, "kind") {
	case 0:
		right := *s
		right.First = s.Bounds(s.Home).Middle()
		s.Last, s.ID, right.ID = right.First-1, SpanID(2*len(m.Spans)), SpanID(2*len(m.Spans)+1)
		next.Spans = slices.Insert(next.Spans, i+1, right)
	case 1:
		s.Epoch++
	case 2:
		next.Cells[i%2].Revision++
	}
	return next
}

func TestMergingMapsOfOneHistoryGivesTheLatest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maps := history(t)
		var merged *Map
		latest := 0
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(maps)-1), 1, 5).Draw(t, "heard") {
			merged, latest = merged.Merge(maps[i]), max(latest, i)
			if !reflect.DeepEqual(merged, maps[latest]) || merged.Digest() != maps[latest].Digest() {
				t.Fatalf("got %+v, want %+v", merged, maps[latest])
			}
		}
		if latest > 0 && merged.Digest() == maps[latest-1].Digest() {
			t.Fatal("a change left the digest as it was")
		}
	})
}

// A restored directory can change records again from an old revision, though it
// splits nothing that it has not heard confirmed.
func TestCellsAgreeOnForkedRecordsInWhateverOrderTheyHear(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maps := history(t)
		base := maps[len(maps)-1]
		fork := func() *Map {
			m := base.Merge(nil)
			for i := range m.Spans {
				m.Spans[i].Revision += Revision(rapid.IntRange(0, 2).Draw(t, "revisions"))
				m.Spans[i].Epoch += Epoch(rapid.IntRange(0, 1).Draw(t, "epochs"))
				m.Spans[i].Home.Cell = rapid.SampledFrom([]string{"a", "b"}).Draw(t, "home")
			}
			return m
		}
		a, b, c := fork(), fork(), rapid.SampledFrom(maps).Draw(t, "stale")
		all := a.Merge(b).Merge(c)
		for _, other := range []*Map{b.Merge(a).Merge(c), a.Merge(c.Merge(b)), all.Merge(all), all.Merge(b)} {
			if !reflect.DeepEqual(all, other) {
				t.Fatalf("%+v differs from %+v", other, all)
			}
		}
		for i, s := range base.Spans {
			if got := all.Spans[i]; got.Bounds(Copy{}) != s.Bounds(Copy{}) || got.Epoch != max(a.Spans[i].Epoch, b.Spans[i].Epoch) {
				t.Fatalf("%+v became %+v", s, got)
			}
		}
	})
}

func TestARestoredDirectoryCannotMakeAnAdmittedCellANewcomerAgain(t *testing.T) {
	admitted := &Map{Cells: []Cell{{Name: "a", CellID: "first", Revision: 3}}}
	for _, id := range []string{"first", "second"} {
		for revision := range Revision(6) {
			forgetful := &Map{Cells: []Cell{{Name: "a", CellID: id, Revision: revision, Joining: true, Newcomer: true}}}
			for _, merged := range []*Map{admitted.Merge(forgetful), forgetful.Merge(admitted)} {
				if !reflect.DeepEqual(merged.Cells, admitted.Cells) {
					t.Errorf("the merge has %+v", merged.Cells)
				}
			}
		}
	}
}

func TestGrantsLeaveOutFencedSpansAndOtherHomes(t *testing.T) {
	m := &Map{Spans: []Span{
		{ID: 1, Home: Copy{Cell: "a"}, Phase: Serving, Epoch: 3, Revision: 7},
		{ID: 2, Home: Copy{Cell: "a"}, Phase: Fenced},
		{ID: 3, Home: Copy{Cell: "b"}, Phase: Serving},
		{ID: 4, Home: Copy{Cell: "a"}, Phase: Serving},
	}}
	got := m.Grants("a", func(s Span) bool { return s.ID != 4 })
	if want := []Grant{{Span: 1, Epoch: 3, Revision: 7}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

var held = Lease{Bounds: keyspace.Bounds{Table: 9, First: 10, Last: 20}, Epoch: 2, Until: 8 * time.Second}

func TestALeaseCoversOneCopyOneEpochAndNoLaterThanItsEnd(t *testing.T) {
	for _, c := range []struct {
		table keyspace.TableID
		p     keyspace.Position
		epoch Epoch
		now   time.Duration
		want  bool
	}{
		{9, 10, 2, 0, true}, {9, 20, 2, held.Until - 1, true},
		{9, 20, 2, held.Until, false}, {9, 9, 2, 0, false}, {9, 21, 2, 0, false}, {8, 10, 2, 0, false}, {9, 10, 3, 0, false},
	} {
		if got := (Leases{held}).Cover(c.table, c.p, LeaseNeed{Epoch: c.epoch}, c.now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestRenewingNeverCutsALeaseShort(t *testing.T) {
	shorter, longer := held, held
	shorter.Until, longer.Until = held.Until-1, held.Until+1
	for _, c := range []struct {
		latest, want Leases
		now          time.Duration
	}{
		{latest: nil, want: Leases{held}},
		{latest: Leases{shorter}, want: Leases{shorter, held}},
		{latest: Leases{longer}, want: Leases{longer}},
		{latest: nil, want: nil, now: held.Until},
	} {
		if got := (Leases{held}).Renew(c.latest, c.now); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
