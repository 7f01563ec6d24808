package credentials

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// Callers arrive at three times the rate that the gate allows, and each gives up after 2 s.
func TestAFloodOfHandshakesTakesItsShareAndStillCompletesThem(t *testing.T) {
	const cost, callers = time.Millisecond, 6000
	bubble.Test(t, func(t *testing.T) {
		var gate handshakeGate
		var inside, timely atomic.Int64
		var all sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		for range callers {
			all.Go(func() {
				arrived := time.Now()
				leave, err := gate.enter(ctx)
				if err != nil {
					return
				}
				defer leave()
				defer inside.Add(-1)
				if inside.Add(1) > 1 {
					t.Error("two handshakes ran at once")
				}
				if time.Sleep(cost); time.Since(arrived) < 2*time.Second {
					timely.Add(1)
				}
			})
			time.Sleep(cost)
		}
		stop()
		all.Wait()
		if got, want := timely.Load(), int64(callers/handshakeShare); got < want || got > want+int64(handshakeBurst/cost) {
			t.Errorf("%d handshakes were completed in time, want about %d", got, want)
		}
		if _, err := gate.enter(t.Context()); err != nil {
			t.Errorf("after the flood: %v", err)
		}
	})
}

func TestACrowdIsArrivingUntilItsHandshakesAreDone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var gate handshakeGate
		arrive := func(every time.Duration) bool {
			for range 100 {
				time.Sleep(every)
				leave, _ := gate.enter(t.Context())
				leave()
			}
			return gate.isCrowded()
		}
		if gate.isCrowded() || !arrive(10*time.Millisecond) || arrive(200*time.Millisecond) {
			t.Error("want a crowd at 100 callers a second, and none at 5 or before the first")
		}
	})
}
