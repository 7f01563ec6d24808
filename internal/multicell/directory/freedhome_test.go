package directory

import (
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
		"the stray is no later":     func(_ *fleet.Map, s *fleet.Span, _ reports) { s.Remnants[0].Epoch = 1 },
		"the span was given up":     func(_ *fleet.Map, s *fleet.Span, _ reports) { s.Remnants[0].Whole = true },
		"there are two strays":      func(_ *fleet.Map, s *fleet.Span, _ reports) { s.Remnants = append(s.Remnants, s.Remnants[0]) },
	} {
		m := &fleet.Map{Cells: []fleet.Cell{{Name: "first"}, {Name: "later"}, {Name: "other"}}, Heard: []string{"first", "later", "other"}}
		s := fleet.Span{Epoch: 1, Home: fleet.Copy{Cell: "first"}}
		s.Remnants = []fleet.Remnant{{Copy: fleet.Copy{Cell: "later"}, Epoch: 2, Stray: true}}
		said := reports{"first": {Freed: []keyspace.TableID{0}}, "later": {Enacted: true}, "other": {}}
		spoil(m, &s, said)
		d := newDraft(ledger{Map: m}, newView(0, fleet.Reading{}, 0), Pace{}, nil)
		for cellName, r := range said {
			d.observe(fleet.Report{Petition: fleet.Petition{Cell: cellName}, Spans: []fleet.SpanReport{r}})
		}
		if found := d.laterHome(s) >= 0; found != (name == "") {
			t.Errorf("case %q: a later home was found: %v", name, found)
		}
	}
}
