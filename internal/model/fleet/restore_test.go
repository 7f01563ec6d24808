package fleet

import "testing"

func TestAHomeIsAStrayUnlessAFollowerThatItKnowsWentOn(t *testing.T) {
	home, known, other, third := Copy{"a", 1}, Copy{"b", 2}, Copy{"c", 3}, Copy{"d", 4}
	failedOverTo := func(newHome Copy) []RetiredCopy {
		return []RetiredCopy{{Copy: home, Epoch: 1, NewHome: Follower{Copy: newHome}, Failover: 1}}
	}
	for _, c := range []struct {
		name  string
		phase Phase
		later Span
		stray bool
	}{
		{"a move that it froze for, and others since", Frozen, Span{Home: other}, false},
		{"a failover", Serving, Span{Home: known, RetiredCopies: failedOverTo(known)}, false},
		{"a failover, and moves since", Fenced, Span{Home: other, RetiredCopies: failedOverTo(known)}, false},
		{"a failover that was forgotten", Serving, Span{Home: known}, false},
		{"a move that kept its standby", Serving, Span{Home: other, Standby: &Follower{Copy: known}}, false},
		{"a failback", Serving, Span{Home: home, Standby: &Follower{Copy: other}}, false},
		{"a move to another standby", Serving, Span{Home: other, Standby: &Follower{Copy: home}}, true},
		{"two moves", Serving, Span{Home: other, Standby: &Follower{Copy: third}}, true},
		{"a failover to another standby", Serving, Span{Home: other, RetiredCopies: failedOverTo(other)}, true},
		{"a move, and its replacement as the standby", Serving,
			Span{Home: other, RetiredCopies: []RetiredCopy{{Copy: home, Epoch: 2, Ahead: true, Unchecked: 7}}}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			old := Span{Epoch: 1, Phase: c.phase, Home: home, Standby: &Follower{Copy: known}}
			c.later.Epoch = 3
			s, stray := c.later.SetAside([]Span{old})
			if stray != c.stray {
				t.Fatalf("set aside: %v, want %v", stray, c.stray)
			}
			if !stray {
				return
			}
			if r := s.RetiredCopies[0]; len(s.RetiredCopies) != 1 || !r.Stray || !r.Streamed || r.Unchecked != 0 || s.Strands(old) {
				t.Errorf("the retired copies are %+v", s.RetiredCopies)
			}
		})
	}
}
