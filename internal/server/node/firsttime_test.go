package node

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func TestACartIsNotDatedByANodesOwnClock(t *testing.T) {
	const never = time.Hour
	for _, c := range []struct {
		known, confirmed, waits time.Duration
		refused                 bool
	}{
		{0, 0, 0, false},
		{time.Second, 2 * time.Second, 2 * time.Second, false},
		{time.Second, never, time.Second + confirmationPatience, false},
		{never, never, timePatience, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			after := func(d time.Duration) func() bool { return func() bool { return time.Since(began) >= d } }
			f := firstTime{known: after(c.known), confirmed: after(c.confirmed)}
			if err := f.await(t.Context()); (err != nil) != c.refused || time.Since(began) != c.waits {
				t.Errorf("%+v: the first call took %v, and ended in %v", c, time.Since(began), err)
			}
			if err := f.await(t.Context()); !c.refused && (err != nil || time.Since(began) != c.waits) {
				t.Errorf("%+v: the second call ended after %v, in %v", c, time.Since(began), err)
			}
		})
	}
}
