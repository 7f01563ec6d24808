package node

import (
	"testing"
	"time"
)

func TestALargeReplicaThatTakesWritesIsWeighedOnlyNowAndThen(t *testing.T) {
	for _, c := range []struct {
		bytes uint64
		age   time.Duration
		fresh bool
	}{{1 << 20, time.Second, false}, {1 << 30, time.Second, true}, {1 << 30, largeWeightAge, false}} {
		w := weight{bytes: c.bytes, applied: 1}
		if fresh := w.isFresh(2, w.weighedAt.Add(c.age)); fresh != c.fresh {
			t.Errorf("with %+v, the weight is fresh: %v", c, fresh)
		}
	}
}
