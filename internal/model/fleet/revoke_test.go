package fleet

import (
	"reflect"
	"testing"
)

func TestARevocationVoidsItsMoveAndYieldsToTheDirectorysOtherRecords(t *testing.T) {
	home, target := Copy{Cell: "east-1"}, Copy{Cell: "west-1"}
	frozen := Span{ID: 1, Last: 9, Epoch: 1, Revision: 5, Phase: Frozen, Home: home, Standby: &Follower{Copy: target}}
	revoked := frozen.Revoke()
	next := func(s Span, change func(*Span)) Span {
		s.Revision++
		change(&s)
		return s
	}
	moved := next(frozen, func(s *Span) { s.Epoch, s.Phase, s.Home, s.Handover = 2, Serving, target, frozen.Revision })
	frozenAgain := next(revoked, func(s *Span) { s.Phase = Frozen })
	for name, c := range map[string]struct {
		other Span
		wins  bool
	}{
		"the freeze":              {frozen, false},
		"the move":                {moved, false},
		"the move in a later era": {next(moved, func(s *Span) { s.Revision = s.Revision.In(7) }), false},
		"a half of the move":      {next(moved, func(s *Span) { s.ID, s.Last = 2, 4 }), false},
		"a fence":                 {next(frozen, func(s *Span) { s.Phase = Fenced }), true},
		"a resumption":            {next(frozen, func(s *Span) { s.Phase = Serving }), true},
		"a later move":            {next(frozenAgain, func(s *Span) { s.Epoch, s.Handover = 2, frozenAgain.Revision }), true},
	} {
		want := []Span{revoked}
		if c.wins {
			want = []Span{c.other}
		}
		a, b := &Map{Spans: []Span{revoked}}, &Map{Spans: []Span{c.other}}
		if !reflect.DeepEqual(a.Merge(b).Spans, want) || !reflect.DeepEqual(b.Merge(a).Spans, want) {
			t.Errorf("with %s, the merges give %+v and %+v", name, a.Merge(b).Spans, b.Merge(a).Spans)
		}
	}
}

func TestOnlyATargetWhoseMoveDeletesNoCopyMayRevokeIt(t *testing.T) {
	m := &Map{Tables: []Table{{Name: "bare", NoStandby: true}, {Name: "orders"}}}
	target, other := &Follower{Copy: Copy{Cell: "west-1"}}, &Follower{Copy: Copy{Cell: "north-1"}}
	for name, c := range map[string]struct {
		span Span
		may  bool
	}{
		"the standby":          {Span{Table: "orders", Phase: Frozen, Standby: target}, true},
		"the only copy":        {Span{Table: "orders", Phase: Frozen, Incoming: target}, true},
		"another cell":         {Span{Table: "orders", Phase: Frozen, Standby: other}, false},
		"one of two followers": {Span{Table: "orders", Phase: Frozen, Standby: other, Incoming: target}, false},
		"no standby is kept":   {Span{Table: "bare", Phase: Frozen, Incoming: target}, false},
		"a failover":           {Span{Table: "orders", Phase: Fenced, Standby: target}, false},
		"a home that is stale": {Span{Table: "orders", Phase: Frozen, HomeBehind: true, Standby: target}, false},
	} {
		if m.MayRevoke(c.span, "west-1") != c.may {
			t.Errorf("%s: want %v", name, c.may)
		}
	}
}
