package sim

import (
	"reflect"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file checks that every report of a failover gives the same figures, and that none leaves one out.

// promotions are what cells have stored of one outage of a cell.
type promotions struct {
	outage   fleet.Revision
	newHomes []string
}

// notePromotion remembers that a cell has stored a span's promotion. It goes by the span's own change
// of home, and not by the record of the failover, which is under test.
func (g *globe) notePromotion(old, s fleet.Span) {
	if s.System() || s.Epoch != old.Epoch+1 || old.Phase != fleet.Fenced || len(s.RetiredCopies) <= len(old.RetiredCopies) {
		return
	}
	c, _ := g.chronicle.Map.Cell(old.Home.Cell)
	if c.Duty != fleet.Failed {
		return // The map that brought the news had a failback in it already.
	}
	// The checks of each loss find what was stated for it by this ID, and would otherwise find nothing to check.
	id := s.RetiredCopies[len(s.RetiredCopies)-1].Failover
	recorded := slices.ContainsFunc(g.chronicle.Map.Failovers, func(f fleet.Failover) bool { return f.ID == id })
	if !recorded && g.directory.restores == 0 {
		g.failf("a cell has stored a promotion without its record: %s", describeSpan(s))
	}
	if g.promoted[c.Name].outage != c.Outage {
		g.promoted[c.Name] = promotions{outage: c.Outage}
	}
	p := g.promoted[c.Name]
	p.newHomes = append(slices.Clip(p.newHomes), s.Home.Cell)
	g.promoted[c.Name] = p
}

// noteDoubtfulCuts remembers the failovers that were to be whole, and have left an uncertain cut. No failover with such a cut is
// whole, and no other ceases to be.
func (g *globe) noteDoubtfulCuts(m *fleet.Map) {
	for _, s := range m.Spans {
		for _, r := range s.RetiredCopies {
			i := slices.IndexFunc(m.Failovers, func(f fleet.Failover) bool { return f.ID == r.Failover })
			if i < 0 || !r.Uncertain {
				continue
			}
			record := directory.DescribeFailovers(m.Failovers[i : i+1])[0]
			if g.cutsInDoubt[record.ID] = m.Failovers[i].Whole; record.Whole {
				g.failf("the failover of %s is called whole, and has left %s", record.Cell, describeSpan(s))
			}
		}
	}
}

// checkReport judges a reply, given the promotions that were known before its request was sent.
func (o *operator) checkReport(f adminapi.Failover, before promotions) {
	if f.Repeat {
		o.note(failoverRepeated, nil)
	}
	o.noteDoubtfulCuts(o.directory.stored)
	var recorded []adminapi.StreamStatus
	for _, record := range f.Records {
		recorded = append(recorded, record.Streams...)
		first, seen := o.reported[record.ID]
		if o.cutsInDoubt[record.ID] && (!record.Whole || o.directory.restores > 0) {
			first.Whole = record.Whole
		}
		if seen && !reflect.DeepEqual(first, record) {
			o.failf("a failover was reported as %+v, and then as %+v", first, record)
		}
		o.reported[record.ID] = record
	}
	// The checks of each loss read only the records, while an operator is shown the reply's own streams.
	sameStream := func(a, b adminapi.StreamStatus) bool { return reflect.DeepEqual(a, b) }
	if !f.DryRun && !slices.EqualFunc(f.Streams, recorded, sameStream) {
		o.failf("a failover's reply lists other streams than its records do: %+v", f)
	}

	// A failback ends an outage, and a restored directory may not have heard of a promotion yet.
	c, _ := o.directory.stored.Cell(f.Cell)
	if c.Duty != fleet.Failed || c.Outage != before.outage || o.directory.restores > 0 || f.DryRun {
		return
	}
	for _, newHome := range before.newHomes {
		if !slices.ContainsFunc(f.Streams, func(s adminapi.StreamStatus) bool { return s.Standby == newHome }) {
			o.failf("spans of %s were failed over to %s, and a later reply leaves that out: %+v", f.Cell, newHome, f)
		}
	}
}
