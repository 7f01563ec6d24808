package directory

import (
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestOnlyAnUndoubtedLaterHomeReplacesAFreedOne(t *testing.T) {
	type reports = map[string]fleet.SpanReport
	for name, spoil := range map[string]func(*fleet.Map, *fleet.Span, reports){
		"":                           func(*fleet.Map, *fleet.Span, reports) {},
		"the home has its copy":      func(_ *fleet.Map, _ *fleet.Span, r reports) { r["first"] = fleet.SpanReport{} },
		"the stray lacks some range": func(_ *fleet.Map, _ *fleet.Span, r reports) { r["later"] = fleet.SpanReport{} },
		"the stray is partly freed": func(_ *fleet.Map, _ *fleet.Span, r reports) {
			r["later"] = fleet.SpanReport{Enacted: true, PartlyFreed: []keyspace.TableID{0}}
		},
		"the stray is freed": func(_ *fleet.Map, _ *fleet.Span, r reports) {
			r["later"] = fleet.SpanReport{Enacted: true, Freed: []keyspace.TableID{0}}
		},
		"a cell is silent":          func(_ *fleet.Map, _ *fleet.Span, r reports) { delete(r, "other") },
		"a cell has not been heard": func(m *fleet.Map, _ *fleet.Span, _ reports) { m.Heard = m.Heard[:2] },
		"the stray is no later":     func(_ *fleet.Map, s *fleet.Span, _ reports) { s.RetiredCopies[0].Epoch = 1 },
		"the span was given up":     func(_ *fleet.Map, s *fleet.Span, _ reports) { s.RetiredCopies[0].Whole = true },
		"there are two strays": func(_ *fleet.Map, s *fleet.Span, _ reports) {
			s.RetiredCopies = append(s.RetiredCopies, s.RetiredCopies[0])
		},
	} {
		m := &fleet.Map{Cells: []fleet.Cell{{Name: "first"}, {Name: "later"}, {Name: "other"}}, Heard: []string{"first", "later", "other"}}
		s := fleet.Span{Epoch: 1, Home: fleet.Copy{Cell: "first"}}
		s.RetiredCopies = []fleet.RetiredCopy{{Copy: fleet.Copy{Cell: "later"}, Epoch: 2, Stray: true}}
		said := reports{"first": {Freed: []keyspace.TableID{0}}, "later": {Enacted: true}, "other": {}}
		spoil(m, &s, said)
		d := newDraft(ledger{Map: m}, newView(0, fleet.Reading{}, 0), Pace{}, nil)
		for cellName, r := range said {
			d.observe(fleet.Report{RenewRequest: fleet.RenewRequest{Cell: cellName}, Spans: []fleet.SpanReport{r}})
		}
		if found := d.laterHome(s) >= 0; found != (name == "") {
			t.Errorf("case %q: a later home was found: %v", name, found)
		}
	}
}

func TestWhatBecomesOfASpanWithAFreedCopy(t *testing.T) {
	const home, standby, incoming keyspace.TableID = 1, 2, 3
	type copies = []keyspace.TableID
	for name, c := range map[string]struct {
		said fleet.SpanReport
		want string
	}{
		"nothing is freed":            {fleet.SpanReport{}, ""},
		"the standby is freed":        {fleet.SpanReport{Freed: copies{standby}}, "lost its standby"},
		"the incoming copy is freed":  {fleet.SpanReport{Freed: copies{incoming}}, "backfill given up"},
		"the home is partly freed":    {fleet.SpanReport{PartlyFreed: copies{home}}, "backfill given up,split"},
		"the standby is partly freed": {fleet.SpanReport{PartlyFreed: copies{standby}}, "backfill given up,split"},
	} {
		d := draftOfNoCells()
		d.Map.Spans = []fleet.Span{{
			ID: 1, Last: 100, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east", Table: home},
			Standby:  &fleet.Follower{Copy: fleet.Copy{Cell: "west", Table: standby}},
			Incoming: &fleet.Follower{Copy: fleet.Copy{Cell: "north", Table: incoming}},
		}}
		for range 2 {
			s := d.Map.Spans[0]
			c.said.Span, c.said.Revision = s.ID, s.Revision
			for _, held := range s.Copies() {
				d.observe(fleet.Report{RenewRequest: fleet.RenewRequest{Cell: held.Cell}, Spans: []fleet.SpanReport{c.said}})
			}
			d.giveUpFreedCopies(s)
		}
		var done []string
		for _, e := range d.events {
			done = append(done, e.what)
		}
		if got := strings.Join(slices.Compact(done), ","); got != c.want {
			t.Errorf("%s: the directory did %q, and should have done %q", name, got, c.want)
		}
	}
}
