// Package consistency has a range's replicas compare their contents.
//
// The leader puts a mark in the log. Each replica reads what it held at the
// mark, slowly, and tells the others the digest. One that a majority outvotes
// has diverged, and must be rebuilt. The reading also checks every block's
// checksum, so damage is found before a repair depends on that copy.
package consistency

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/store"
)

const (
	chunkSize = 256 << 10

	// The pause after a chunk is a multiple of the time that it took, waiting
	// included. So consistency checks yield when the processor or the disk is short.
	pauseFactor = 19
	chunkPause  = 10 * time.Millisecond // At least.
	maxPause    = 5 * time.Second

	// maxWaiting bounds the consistency checks that hold old data in the store. At the
	// bound, a replica sits one out.
	maxWaiting = 8
)

// A Digest sums up one replica at a mark.
type Digest struct {
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// A Node is what a Checker needs from its owner.
type Node interface {
	Now() time.Duration
	Background(work func() error, then func())
	SendDigest(to cell.NodeID, id cell.RangeID, d Digest)

	// ShortOfSpace reports that the store must free what has been deleted, which it cannot while a check may yet read that.
	ShortOfSpace() bool

	// Diverged reports that this node's replica differs from a majority.
	Diverged(id cell.RangeID)
}

// A Checker checks one node's replicas, one at a time.
type Checker struct {
	self      cell.NodeID
	node      Node
	waiting   []*store.Export
	busy      bool
	nextChunk time.Duration
	rounds    map[cell.RangeID][]*round
}

// A round gathers the digests of one mark.
type round struct {
	index uint64
	sums  map[cell.NodeID]uint64
	own   *cell.Range // Set once this node's sum is in.
}

// New returns a Checker.
func New(self cell.NodeID, node Node) *Checker {
	return &Checker{self: self, node: node, rounds: map[cell.RangeID][]*round{}}
}

// Start checks a replica that has just applied a mark. It closes the export.
func (a *Checker) Start(export *store.Export) {
	if len(a.waiting) == maxWaiting {
		export.Close()
		return
	}
	a.waiting = append(a.waiting, export)
}

// Work reads on. It returns the sooner of wake and the time at which it has
// more to do. A node that is short of space sits its checks out.
func (a *Checker) Work(wake time.Duration) time.Duration {
	if a.busy || len(a.waiting) == 0 {
		return wake
	}
	if a.node.ShortOfSpace() {
		a.Close()
		return wake
	}
	if a.node.Now() < a.nextChunk {
		return min(wake, a.nextChunk)
	}
	export, began := a.waiting[0], a.node.Now()
	a.busy = true
	a.node.Background(func() error {
		_, err := export.Next(chunkSize)
		return err
	}, func() {
		now := a.node.Now()
		a.busy, a.nextChunk = false, now+min(max(chunkPause, pauseFactor*(now-began)), maxPause)
		if export.Done() {
			a.waiting = a.waiting[1:]
			a.finish(export)
		}
	})
	return wake
}

func (a *Checker) finish(export *store.Export) {
	r, digest := export.State.Range, Digest{Index: export.State.Index, Sum: export.Contents()}
	export.Close()
	for _, id := range r.Members() {
		if id.Node() != a.self {
			a.node.SendDigest(id.Node(), r.ID, digest)
		}
	}
	if round := a.round(r.ID, digest.Index); round != nil {
		round.own = &r
	}
	a.Hear(a.self, r.ID, digest)
}

// round returns the round for a mark, or nil if it is too old. A node may be maxWaiting marks behind its peers.
func (a *Checker) round(id cell.RangeID, index uint64) *round {
	rounds := a.rounds[id] // The latest first.
	i, found := slices.BinarySearchFunc(rounds, index, func(r *round, index uint64) int { return cmp.Compare(index, r.index) })
	if i > maxWaiting {
		return nil
	}
	if !found {
		rounds = slices.Insert(rounds[:min(len(rounds), maxWaiting)], i, &round{index: index, sums: map[cell.NodeID]uint64{}})
		a.rounds[id] = rounds
	}
	return rounds[i]
}

// Hear takes a replica's digest.
func (a *Checker) Hear(from cell.NodeID, id cell.RangeID, d Digest) {
	r := a.round(id, d.Index)
	if r == nil {
		return
	}
	r.sums[from] = d.Sum
	if r.own != nil && r.outvoted(a.self) {
		delete(a.rounds, id)
		a.node.Diverged(id)
	}
}

func (r *round) outvoted(self cell.NodeID) bool {
	for _, sum := range r.sums {
		agrees := func(node cell.NodeID) bool {
			theirs, heard := r.sums[node]
			return heard && theirs == sum
		}
		if sum != r.sums[self] && r.own.HasQuorum(agrees) {
			return true
		}
	}
	return false
}

// Close releases the store. No background work may be running.
func (a *Checker) Close() {
	for _, export := range a.waiting {
		export.Close()
	}
	a.waiting = nil
}
