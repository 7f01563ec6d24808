package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// restFactor keeps weighing to a twentieth of the time, waiting included.
const restFactor = 19

// scales weigh the node's replicas in the background. A store that is busy can take
// seconds over that, and a status report that waited would make the node look stuck.
type scales struct {
	wanted  chan []keyspace.Bounds
	weights atomic.Pointer[map[keyspace.Bounds]weight]
}

type weight struct {
	bytes    uint64
	lopsided bool
}

func newScales() *scales {
	s := &scales{wanted: make(chan []keyspace.Bounds)}
	s.weights.Store(&map[keyspace.Bounds]weight{})
	return s
}

// fill gives replicas their last known sizes, and asks for new ones.
func (s *scales) fill(replicas []cell.ReplicaStatusReport) {
	weights, all := *s.weights.Load(), make([]keyspace.Bounds, len(replicas))
	for i := range replicas {
		all[i] = replicas[i].Range.Bounds
		replicas[i].Bytes, replicas[i].Lopsided = weights[all[i]].bytes, weights[all[i]].lopsided
	}
	select {
	case s.wanted <- all:
	default:
	}
}

func (s *scales) run(ctx context.Context, st *store.Store, splitSize uint64) error {
	for {
		var all []keyspace.Bounds
		select {
		case <-ctx.Done():
			return nil
		case all = <-s.wanted:
		}
		began := time.Now()
		weights, err := weigh(st, all, splitSize)
		if err != nil {
			return err
		}
		s.weights.Store(&weights)
		select {
		case <-ctx.Done():
		case <-time.After(min(restFactor*time.Since(began), 10*time.Second)):
		}
	}
}

func weigh(st *store.Store, all []keyspace.Bounds, splitSize uint64) (_ map[keyspace.Bounds]weight, err error) {
	weights := make(map[keyspace.Bounds]weight, len(all))
	for _, bounds := range all {
		var w weight
		if w.bytes, err = st.Size(bounds); err == nil && w.bytes > splitSize {
			w.lopsided, err = st.Lopsided(bounds)
		}
		if err != nil {
			return nil, err
		}
		weights[bounds] = w
	}
	return weights, nil
}
