package node

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/keyspace"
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

type oneTag uint64

func (size oneTag) Size(keyspace.Bounds) (uint64, error) { return uint64(size), nil }

func (oneTag) SizeMiddle(keyspace.Bounds) (keyspace.Position, error) { return 0, nil }

// On small disks, a range is split well under --split-size.
func TestOneTagIsLopsidedAtAnySizeThatCouldBeSplit(t *testing.T) {
	whole := keyspace.Whole(1)
	weights, err := newScales().weigh(oneTag(placement.SmallRange+1), []weighedReplica{{whole, 1}}, 32<<30, time.Now())
	if err != nil || !weights[whole].lopsided {
		t.Errorf("got %+v, %v", weights[whole], err)
	}
}
