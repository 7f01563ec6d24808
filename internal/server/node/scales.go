package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
)

// restFactor keeps weighing to a twentieth of the time, waiting included.
const restFactor = 19

// A replica that applies nothing changes its size only by flushes and compactions, which soon die down. It is weighed
// again after a quarter of the time for which it has been quiet, and at least this often.
const maxWeightAge = 20 * time.Second

// A large replica is costly to weigh, and a few seconds of writes change it by little.
const (
	largeWeight    = 64 << 20
	largeWeightAge = 5 * time.Second
)

// scales weigh the node's replicas in the background. A store that is busy can take
// seconds over that, and a status report that waited would make the node look stuck.
type scales struct {
	wanted  chan []weighedReplica
	weights atomic.Pointer[map[keyspace.Bounds]weight]
}

type weight struct {
	bytes    uint64
	lopsided bool
	middle   keyspace.Position // See cell.ReplicaStatusReport.SizeMiddle.

	applied   uint64
	changedAt time.Time // When applied or bytes last differed from the time before.
	weighedAt time.Time
}

func (w weight) isFresh(applied uint64, now time.Time) bool {
	age := now.Sub(w.weighedAt)
	return w.bytes >= largeWeight && age < largeWeightAge || applied == w.applied && age < min(now.Sub(w.changedAt)/4, maxWeightAge)
}

type weighedReplica struct {
	bounds  keyspace.Bounds
	applied uint64
}

func newScales() *scales {
	s := &scales{wanted: make(chan []weighedReplica)}
	s.weights.Store(&map[keyspace.Bounds]weight{})
	return s
}

func (s *scales) sizeOf(bounds keyspace.Bounds) uint64 { return (*s.weights.Load())[bounds].bytes }

// fill gives replicas their last known sizes, and asks for new ones.
func (s *scales) fill(replicas []cell.ReplicaStatusReport) {
	weights, all := *s.weights.Load(), make([]weighedReplica, len(replicas))
	for i := range replicas {
		all[i] = weighedReplica{replicas[i].Range.Bounds, replicas[i].Applied}
		w := weights[all[i].bounds]
		replicas[i].Bytes, replicas[i].Lopsided = w.bytes, replicas[i].Lopsided || w.lopsided
		if release.IsActive(release.Protocol15) {
			replicas[i].SizeMiddle = w.middle
		} else if w.middle != 0 { // The controller may be one that splits only in the middle.
			replicas[i].Lopsided = true
		}
	}
	select {
	case s.wanted <- all:
	default:
	}
}

func (s *scales) run(ctx context.Context, st sizer, splitSize uint64) error {
	for {
		var all []weighedReplica
		select {
		case <-ctx.Done():
			return nil
		case all = <-s.wanted:
		}
		began := time.Now()
		weights, err := s.weigh(st, all, splitSize, began)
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

// A sizer is what scales need of a store.Store.
type sizer interface {
	Size(keyspace.Bounds) (uint64, error)
	SizeMiddle(keyspace.Bounds) (keyspace.Position, error)
}

func (s *scales) weigh(st sizer, all []weighedReplica, splitSize uint64, now time.Time) (_ map[keyspace.Bounds]weight, err error) {
	known, weights := *s.weights.Load(), make(map[keyspace.Bounds]weight, len(all))
	for _, r := range all {
		last := known[r.bounds]
		if last.isFresh(r.applied, now) {
			weights[r.bounds] = last
			continue
		}
		w := weight{applied: r.applied, changedAt: now, weighedAt: now}
		if w.bytes, err = st.Size(r.bounds); err == nil && w.bytes > min(splitSize, placement.SmallRange) {
			w.middle, err = st.SizeMiddle(r.bounds)
			if w.lopsided = w.middle == 0; w.middle == r.bounds.Middle() {
				w.middle = 0
			}
		}
		if err != nil {
			return nil, err
		}
		if w.applied == last.applied && w.bytes == last.bytes {
			w.changedAt = last.changedAt
		}
		weights[r.bounds] = w
	}
	return weights, nil
}
