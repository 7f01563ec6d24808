package directory

import (
	"encoding/json"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// settleWith returns a span's retired copies after one step, given what the cells have reported of it.
func settleWith(s fleet.Span, reports map[string]fleet.SpanReport) []fleet.RetiredCopy {
	v := newView(0, fleet.Reading{}, 0)
	for name, report := range reports {
		report.Span, report.Revision = s.ID, s.Revision
		v.observe(fleet.Report{RenewRequest: fleet.RenewRequest{Cell: name}, Spans: []fleet.SpanReport{report}})
	}
	d := newDraft(ledger{Map: &fleet.Map{Spans: []fleet.Span{s}}}, v, Pace{}, nil)
	d.settleReplaced(s)
	return d.Map.Spans[0].RetiredCopies
}

func TestAReplacedStandbyIsFreedOnlyOnProof(t *testing.T) {
	const copied, cut, acknowledged, sent = 100, 150, 120, 200
	old := fleet.Follower{Copy: fleet.Copy{Cell: "west-1", Table: 2}, Stream: 7}
	history := fleet.NewHistory(0, 9, &fleet.Tail{Copied: acknowledged, Sent: sent})
	const freed, waits = -1, 0
	for name, c := range map[string]struct {
		failedOver bool
		figure     fleet.FinalFigure
		ahead      bool         // What the check finds, if there is one.
		from       kv.Timestamp // Where the salvage begins.
	}{
		"the successor has it all":          {from: freed},
		"the successor lags":                {figure: fleet.FinalFigure{AwaitsSuccessor: true}, from: waits},
		"the home has no record":            {figure: fleet.FinalFigure{Unknown: true}, from: copied + 1},
		"the home was cold, and lost none":  {figure: fleet.FinalFigure{History: history}, from: freed},
		"the home was cold, and lost some":  {figure: fleet.FinalFigure{History: history}, ahead: true, from: acknowledged + 1},
		"a complete successor was promoted": {failedOver: true, from: freed},
		"a laggard was promoted":            {true, fleet.FinalFigure{AwaitsSuccessor: true, SentToSuccessor: cut}, false, cut + 1},
		"and the home was cold":             {true, fleet.FinalFigure{AwaitsSuccessor: true, SentToSuccessor: cut, History: history}, false, cut + 1},
		"and it had followed other disks":   {true, fleet.FinalFigure{AwaitsSuccessor: true, SentToSuccessor: cut - 1}, false, copied + 1},
	} {
		s := keepUntilProven(fleet.Span{ID: 1, Last: 9, Epoch: 1, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east-1"}, Standby: &old}, copied)
		s.Standby = nil
		if c.failedOver {
			s.RetiredCopies = append(s.RetiredCopies, fleet.RetiredCopy{Copy: s.Home, Epoch: 1, Failover: 1, Cut: cut, CutKnown: true})
			s.Epoch, s.Home.Cell = 2, "north-1"
		}
		c.figure.Copy = old.Table
		s.RetiredCopies = settleWith(s, map[string]fleet.SpanReport{"east-1": {Figures: []fleet.FinalFigure{c.figure}}})
		s.RetiredCopies = settleWith(s, map[string]fleet.SpanReport{"west-1": {Ahead: map[keyspace.TableID]bool{old.Table: c.ahead}}, s.Home.Cell: {Enacted: true}})
		from := kv.Timestamp(freed)
		if len(s.RetiredCopies) > 0 && s.RetiredCopies[0].Copy == old.Copy {
			if from = s.RetiredCopies[0].BoundaryEntries[0].From; s.RetiredCopies[0].Unchecked != 0 {
				from = waits
			}
		}
		if from != c.from {
			t.Errorf("%s: the retired copies are %+v", name, s.RetiredCopies)
		}
	}
}

// The old home never sent the successor what that took from a keeper's log.
func TestATailIsNoSignThatASuccessorHasFollowedOtherDisks(t *testing.T) {
	const copied, streamed, cut = 100, 150, 180
	old := fleet.Follower{Copy: fleet.Copy{Cell: "west-1", Table: 2}, Stream: 7}
	for sent, from := range map[kv.Timestamp]kv.Timestamp{streamed: cut + 1, streamed - 1: copied + 1} {
		s := keepUntilProven(fleet.Span{ID: 1, Last: 9, Epoch: 1, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east-1"}, Standby: &old}, copied)
		s.RetiredCopies = append(s.RetiredCopies, fleet.RetiredCopy{Copy: s.Home, Epoch: 1, Failover: 1, Cut: cut, StreamedTo: streamed, CutKnown: true})
		s.Epoch, s.Home.Cell, s.Standby = 2, "north-1", nil
		figure := fleet.FinalFigure{Copy: old.Table, AwaitsSuccessor: true, SentToSuccessor: sent}
		s.RetiredCopies = settleWith(s, map[string]fleet.SpanReport{"east-1": {Figures: []fleet.FinalFigure{figure}}})
		if kept := settleWith(s, map[string]fleet.SpanReport{"west-1": {Ahead: map[keyspace.TableID]bool{old.Table: false}}}); kept[0].BoundaryEntries[0].From != from {
			t.Errorf("with %d sent, the old standby is kept as %+v", sent, kept[0])
		}
	}
}

// Seed 5024 of TestHastyKeeperSeeds showed this: the old standby was down until its home and its successor had been restored.
func TestAFigureFreesNoCopyOnceItsHomeHasGoneBack(t *testing.T) {
	old := fleet.Follower{Copy: fleet.Copy{Cell: "west-1", Table: 2}, Stream: 7}
	s := keepUntilProven(fleet.Span{ID: 1, Last: 9, Epoch: 1, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east-1"}, Standby: &old}, 100)
	s.Standby = nil
	figure := fleet.FinalFigure{Copy: old.Table, History: fleet.NewHistory(0, 9, &fleet.Tail{Copied: 120, Sent: 200})}
	s.RetiredCopies = settleWith(s, map[string]fleet.SpanReport{"east-1": {Figures: []fleet.FinalFigure{figure}}})
	checked := fleet.SpanReport{Ahead: map[keyspace.TableID]bool{old.Table: false}}
	for name, home := range map[string]fleet.SpanReport{"silent": {}, "closed": {Enacted: true, BelowMark: true}} {
		if len(settleWith(s, map[string]fleet.SpanReport{"west-1": checked, "east-1": home})) == 0 {
			t.Errorf("it was freed while the home was %s", name)
		}
	}
	if kept := settleWith(withDoubtedCuts(s), map[string]fleet.SpanReport{"west-1": checked, "east-1": {Enacted: true}}); len(kept) != 1 || kept[0].Unchecked != 0 {
		t.Errorf("once the home was adopted, the retired copies were %+v", kept)
	}
}

// The release of folder format 6 stored this retired copy. Its home has no figure that this version accepts.
func TestAStandbyThatFormat6HadJustReplacedIsKeptForASalvage(t *testing.T) {
	const stored = `{"cell":"west-1","table":1048577,"epoch":1,"heir":{"cell":"","table":0,"stream":0},"cut":0,"cut_known":true,` +
		`"straddles":[{"first":0,"last":9,"from":281,"at":90}],"ahead":true,"unchecked":9,"history":"AAAAAAAAAAAAAAAAAAAACdgEkAPR3wRkAsgBrAI=",` +
		`"provisional":true,"compared":true,"successor":{"table":1048578,"through":280}}`
	s := fleet.Span{ID: 1, Last: 9, Epoch: 1, Phase: fleet.Serving, Home: fleet.Copy{Cell: "east-1"}, RetiredCopies: make([]fleet.RetiredCopy, 1)}
	if err := json.Unmarshal([]byte(stored), &s.RetiredCopies[0]); err != nil {
		t.Fatal(err)
	}
	unknown := fleet.SpanReport{Figures: []fleet.FinalFigure{{Copy: s.RetiredCopies[0].Table, Unknown: true}}}
	kept := settleWith(s, map[string]fleet.SpanReport{"east-1": unknown})
	if len(kept) != 1 || kept[0].Unchecked != 0 || kept[0].Provisional || kept[0].BoundaryEntries[0].From != 101 {
		t.Errorf("it became %+v, where its salvage should begin after the last acknowledgment, at 100", kept)
	}
}
