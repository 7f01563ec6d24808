package fleet

import "testing"

func TestACutFromAnEarlierReleaseIsDoubtedUnlessLaterLossesAreExplained(t *testing.T) {
	old := RetiredCopy{Epoch: 1, Failover: 1, Cut: 100, CutKnown: true}
	standby := Follower{Stream: 1}
	for name, c := range map[string]struct {
		epoch, lossEpoch Epoch
		later            RetiredCopy
		doubted          bool
	}{
		"nothing followed":                 {epoch: 2, lossEpoch: 2},
		"moves":                            {epoch: 4, lossEpoch: 2},
		"a plain failover":                 {3, 3, RetiredCopy{Epoch: 2, Failover: 2, NewHome: standby, Cut: 200, CutKnown: true}, false},
		"an adoption":                      {epoch: 3, lossEpoch: 3, doubted: true},
		"an adoption that kept a standby":  {3, 3, RetiredCopy{Epoch: 2, Ahead: true, CutKnown: true}, true},
		"an adoption and a plain failover": {4, 4, RetiredCopy{Epoch: 3, Failover: 2, NewHome: standby, Cut: 200, CutKnown: true}, true},
		"a failover with a gap":            {3, 3, RetiredCopy{Epoch: 2, Failover: 2, NewHome: standby, Uncertain: true, CutKnown: true}, true},
		"the same with no loss epoch":      {3, 0, RetiredCopy{Epoch: 2, Failover: 2, NewHome: standby, Uncertain: true, CutKnown: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := Span{Epoch: c.epoch, LossEpoch: c.lossEpoch, RetiredCopies: []RetiredCopy{old, c.later}}
			if got := s.Doubts(old); got != c.doubted {
				t.Errorf("doubted is %v", got)
			}
			s = s.WithDoubtsOf(s)
			s.Epoch += 2
			s.LossEpoch = s.Epoch
			if got := s.Doubts(s.RetiredCopies[0]); got != c.doubted {
				t.Errorf("after an upgrade, a move and a failover, doubted is %v", got)
			}
		})
	}
}
