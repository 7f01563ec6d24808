// Package celltest models the replicas of a whole cell, for testing the code
// that gives them orders.
//
// The model knows who is up, so it needs no messages, but it keeps the rules
// that matter to a controller: a range needs a majority, a move takes several
// generations and some time, and an order is forgotten when its leader changes.
// It has no clock and no goroutines, and is not safe for concurrent use.
package celltest

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A Cell is the truth about every range. The zero Cell has none.
type Cell struct {
	Ranges   []*Range
	CopyTime time.Duration // For one replica.
	Copies   int           // Replicas whose copying has begun, ever.

	nodes   map[cell.NodeID]*Node
	created map[cell.RangeID][]cell.NodeID // Who has created each range that is yet to start.
	rows    map[string][]byte
}

// A Node is the state of one process.
type Node struct {
	Up        bool
	DiskFull  bool
	FreeBytes uint64
	Sick      cell.Sickness
	Stuck     bool // Its peers hear it, but it gives up what it leads.
	Counters  cell.Counters

	LoopPercent int
}

// Node returns a node, which is down until the caller says otherwise.
func (c *Cell) Node(id cell.NodeID) *Node {
	if c.nodes == nil {
		c.nodes = map[cell.NodeID]*Node{}
	}
	if c.nodes[id] == nil {
		c.nodes[id] = new(Node)
	}
	return c.nodes[id]
}

func (c *Cell) up(id cell.NodeID) bool { return c.Node(id).Up }

// Range finds a range that has started, or returns nil.
func (c *Cell) Range(id cell.RangeID) *Range {
	if i := slices.IndexFunc(c.Ranges, func(r *Range) bool { return r.ID == id }); i >= 0 {
		return c.Ranges[i]
	}
	return nil
}

// Found creates the metadata range of a founding map, unless it exists.
func (c *Cell) Found(m *cell.Map) {
	if c.Range(cell.GroupRange) == nil {
		c.start(m.Group().Range)
	}
}

func (c *Cell) start(r cell.Range) {
	c.Ranges = append(c.Ranges, &Range{Range: r, Leader: r.Replicas[0].ID.Node(), Term: 1, Bytes: 1 << 20})
}

// Learn has a node create its new ranges. Each starts once all its nodes have.
func (c *Cell) Learn(node cell.NodeID, m *cell.Map) {
	for _, p := range m.Ranges {
		if _, here := p.ReplicaOn(node); p.Started || !here || p.ID == cell.GroupRange || slices.Contains(c.created[p.ID], node) {
			continue
		}
		if c.created == nil {
			c.created = map[cell.RangeID][]cell.NodeID{}
		}
		if c.created[p.ID] = append(c.created[p.ID], node); len(c.created[p.ID]) == len(p.Replicas) {
			c.start(p.Range)
		}
	}
}

// Order gives a node an order, which it ignores unless it leads that generation.
func (c *Cell) Order(node cell.NodeID, order cell.Order) {
	r := c.Range(order.Range)
	switch {
	case r == nil || r.Leader != node || r.Generation != order.Generation:
	case order.Split != nil:
		c.split(r, *order.Split)
	case order.Lead != 0:
		if replica, _ := r.ReplicaOn(order.Lead); replica.Role == cell.Voter && c.up(order.Lead) {
			r.lead(order.Lead)
		}
	default:
		r.aim = order
	}
}

func (c *Cell) split(left *Range, split cell.Split) {
	if !left.Settled() || !left.Bounds.CanSplitAt(split.At) {
		return
	}
	if c.Range(split.Right) != nil {
		panic(fmt.Sprintf("range ID %d was given out twice", split.Right))
	}
	left.Generation++
	share := math.Round(1000*float64(left.Bounds.Last-split.At)/float64(left.Bounds.Last-left.Bounds.First)) / 1000
	right := &Range{Range: left.Range, Leader: left.Leader, Term: 1, Standby: left.Standby}
	right.Bytes, right.Load = uint64(share*float64(left.Bytes)), int(share*float64(left.Load))
	left.Bytes, left.Load = left.Bytes-right.Bytes, left.Load-right.Load
	right.ID = split.Right
	left.Bounds, right.Bounds = left.Bounds.SplitAt(split.At)
	c.Ranges = append(c.Ranges, right)
}

// StatusReport returns what a node would report.
func (c *Cell) StatusReport(node cell.NodeID) cell.StatusReport {
	statusReport := cell.StatusReport{DiskFull: c.Node(node).DiskFull, Sick: c.Node(node).Sick, Counters: c.Node(node).Counters}
	statusReport.Use.FreeBytes, statusReport.Use.LoopPercent = c.Node(node).FreeBytes, c.Node(node).LoopPercent
	for _, r := range c.Ranges {
		if _, here := r.ReplicaOn(node); here && r.copying[node] > 0 && !c.fits(r, node) {
			statusReport.NoRoomFor = append(statusReport.NoRoomFor, r.ID)
		}
		if _, here := r.ReplicaOn(node); !here || r.copying[node] > 0 {
			continue
		}
		s := cell.ReplicaStatusReport{Range: r.Range, Leader: r.Leader, Term: r.Term, Bytes: r.Bytes, SizeMiddle: r.SizeMiddle}
		for _, replica := range r.Replicas {
			peer := replica.ID.Node()
			if !c.up(peer) && !slices.Contains(statusReport.Silent, peer) {
				statusReport.Silent = append(statusReport.Silent, peer)
			}
			if r.Leader == node && (!c.up(peer) || r.copying[peer] > 0 || slices.Contains(r.Slow, peer)) {
				s.Behind = append(s.Behind, peer)
			}
		}
		if r.Leader == node {
			if s.Commands = r.commands; !r.OneTag {
				s.LoadMiddle = r.Bounds.Middle()
			}
			if r.Standby {
				s.Commands, s.Streamed = 0, r.commands
			}
		}
		statusReport.Replicas = append(statusReport.Replicas, s)
	}
	return statusReport
}

// Advance lets time pass. Each range takes at most one step.
func (c *Cell) Advance(d time.Duration) {
	for _, r := range c.Ranges {
		if c.elect(r) {
			r.commands += uint64(float64(r.Load) * d.Seconds())
			if r.aim.Voters != nil || !r.Settled() {
				c.copy(r, d)
				c.move(r)
			}
		}
	}
}
