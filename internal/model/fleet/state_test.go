package fleet

import (
	"strings"
	"testing"
)

func TestAnIllegalRecordIsRejected(t *testing.T) {
	standby := &Follower{Copy: Copy{Cell: "west", Table: 2}}
	old := Span{Epoch: 2, Revision: 7, Phase: Frozen, Home: Copy{Cell: "east", Table: 1}, Standby: standby}
	move := func(s *Span) { s.Epoch, s.Phase, s.Home, s.Standby, s.Handover = 3, Serving, standby.Copy, nil, 7 }
	for want, change := range map[string]func(*Span){
		"":                               move,
		"an earlier epoch":               func(s *Span) { s.Epoch = 1 },
		"another home in the same epoch": func(s *Span) { s.Home.Table++ },
		"another beginning":              func(s *Span) { s.LossEpoch = 2 },
		"in the middle of something":     func(s *Span) { move(s); s.Phase = Frozen },
		"neither handed over nor a loss": func(s *Span) { move(s); s.Handover = 6 },
		"a rescue that is not frozen":    func(s *Span) { s.Phase, s.HomeBehind = Serving, true },
		"an unshared adoption":           func(s *Span) { s.Unshared = 2 },
		"a fallback beside a standby":    func(s *Span) { s.RetiredCopies = []RetiredCopy{{Fallback: true}} },
		"a follower in its home's cell":  func(s *Span) { s.Incoming = &Follower{Copy: Copy{Cell: "east"}} },
	} {
		next := old
		change(&next)
		if err := next.CheckFollows(old); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
