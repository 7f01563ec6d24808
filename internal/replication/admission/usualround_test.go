package admission

import (
	"testing"
	"time"
)

func TestTheUsualRoundFollowsMostWritesAndIgnoresStalls(t *testing.T) {
	g := NewGate()
	for _, usual := range []time.Duration{15 * time.Millisecond, 2 * time.Millisecond} {
		for i := range 200 {
			took := usual
			if i%5 == 0 {
				took = time.Second
			}
			g.finished(Own, Batch{Requests: 1, Wrote: true, Took: took}, 0, 0)
		}
		if got := g.UsualRound(); got != usual {
			t.Errorf("the usual round is %v, and not %v", got, usual)
		}
	}
}
