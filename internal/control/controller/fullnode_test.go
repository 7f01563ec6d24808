package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// sharedWith returns the bytes that each other node has of a node's ranges, and the number of those ranges.
func (w *world) sharedWith(id cell.NodeID) (shared map[cell.NodeID]uint64, replicas int) {
	shared = map[cell.NodeID]uint64{}
	for _, r := range w.model.Ranges[1:] {
		if _, holds := r.ReplicaOn(id); holds {
			replicas++
			for _, other := range r.Replicas {
				shared[other.ID.Node()] += r.Bytes
			}
		}
	}
	delete(shared, id)
	return shared, replicas
}

// fill gives each node so many bytes, and waits until nothing moves.
func (w *world) fill(perNode uint64) {
	for _, r := range w.model.Ranges[1:] {
		r.Bytes = uint64(float64(r.Bounds.Last-r.Bounds.First) / (1 << 64) * float64(perNode) * float64(len(w.nodes)) / 3)
	}
	for still, limit := false, w.now.Add(time.Hour); !still; still = w.log.Len() == 0 {
		if w.now.After(limit) {
			w.fatalf("the cell keeps changing:\n%s", w.log.String())
		}
		w.log.Reset()
		w.run(30 * time.Second)
	}
}

func TestANodeGainsPeersAsItFillsAndKeepsFewReplicas(t *testing.T) {
	t.Parallel()
	w := settledWorld(t, 30, 3, placement.Policy{})
	for _, c := range []struct {
		gigabytes                          uint64
		fewestPeers, mostPeers, mostRanges int
	}{{50, 2, 2, 1}, {110, 3, 4, 2}, {220, 6, 8, 4}, {450, 12, 16, 8}} {
		copies := w.model.Copies
		w.fill(c.gigabytes * 1e9)
		fewest, most := len(w.nodes), uint64(0)
		for _, n := range w.nodes {
			shared, replicas := w.sharedWith(n.ID)
			if len(shared) < c.fewestPeers || len(shared) > c.mostPeers || replicas > c.mostRanges {
				t.Errorf("with %d GB, %s has %d replicas and %d peers", c.gigabytes, n.Name, replicas, len(shared))
			}
			for _, bytes := range shared {
				fewest, most = min(fewest, len(shared)), max(most, bytes)
			}
		}
		t.Logf("%d GB: at least %d peers, at most %d GB shared, %d replicas copied", c.gigabytes, fewest, most/1e9, w.model.Copies-copies)
	}
}

func TestARangeIsNoLargerThanAnEighthOfItsDisks(t *testing.T) {
	t.Parallel()
	w := settledWorld(t, 3, 3, placement.Policy{})
	for _, n := range w.nodes {
		w.model.Node(n.ID).FreeBytes = 40 << 30
	}
	if w.fill(60 << 30); len(w.model.Ranges[1:]) != 8 {
		t.Errorf("60 GiB on disks of 100 GiB are in %d ranges", len(w.model.Ranges[1:]))
	}
}

func TestALargeRangeIsSplitWhereItsBytesAre(t *testing.T) {
	t.Parallel()
	w := settledWorld(t, 3, 3, placement.Policy{SplitSize: 1 << 30})
	large := w.model.Ranges[1]
	at := large.Bounds.First + (large.Bounds.Last-large.Bounds.First)/8
	large.Bytes, large.SizeMiddle = 1<<30+1<<20, at
	if w.run(5 * time.Minute); large.Bounds.Last != at-1 {
		t.Errorf("the range is now %v, and its bytes were either side of %x", large.Bounds, at)
	}
}

func TestARangeThatFitsNowhereIsSplitToBeRepaired(t *testing.T) {
	t.Parallel()
	w := settledWorld(t, 6, 3, placement.Policy{})
	w.fill(60 << 30)
	victim := w.model.Ranges[1].Replicas[0].ID.Node()
	w.model.Node(victim).Up = false
	w.run(10 * time.Second)
	for _, n := range w.nodes {
		w.model.Node(n.ID).FreeBytes = 40 << 30
	}
	w.run(5 * time.Minute)
	if slices.ContainsFunc(w.core.Map().Ranges, func(p cell.Placement) bool { _, holds := p.ReplicaOn(victim); return holds }) {
		t.Errorf("the dead node still has replicas: %+v", w.status().Problems)
	}
}

// Six nodes cannot give each other enough peers, and a store's estimate of a range changes with every compaction.
func TestASmallFullCellStopsTradingThoughItsSizesWander(t *testing.T) {
	t.Parallel()
	w := settledWorld(t, 6, 3, placement.Policy{})
	w.fill(450e9)
	copies := w.model.Copies
	for round := range 20 {
		for i, r := range w.model.Ranges[1:] {
			r.Bytes = uint64(30+(i*i+7*round)%31) << 30
		}
		w.run(20 * time.Second)
	}
	if moved := w.model.Copies - copies; moved > 0 {
		t.Errorf("%d more replicas were copied", moved)
	}
}
