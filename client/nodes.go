package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A node is an address at which the client has been told that there is a node. Knowing one costs no connection.
type node struct {
	addr string
	cell *cellState

	overdue overdueDial

	stated atomic.Pointer[clockCorrection] // The time in its latest welcome.

	// The router's lock guards these fields.
	conn         *conn     // Nil unless the node is connected or being dialed.
	failingSince time.Time // Zero if the node has answered since its last failure.
	redialAt     time.Time
	lastFailure  reason
	follower     followerState
}

func (n *node) clearFailure() {
	n.failingSince = time.Time{}
	n.lastFailure = reason{}
}

// heardSince reports whether any byte has come from the node after a time. n may be nil.
func (n *node) heardSince(t time.Time) bool {
	return n != nil && n.conn != nil && n.conn.heardAt().After(t)
}

// rejects reports whether the node has turned the client away for a reason that will not pass.
func (n *node) rejects() bool { return isRejection(n.lastFailure.code) }

func isRejection(code string) bool {
	return code == wire.RejectToken || code == wire.RejectForbidden || code == wire.RejectVersion
}

// A cellState is what the client knows of one cell.
type cellState struct {
	name, id string

	// The router's lock guards these fields.
	nodes  []*node
	byAddr map[string]*node
	turn   int // The index of the node that nextNode last returned.

	informant *node // The node that last answered a search. It may be nil.
	detour    detour

	// These fields are safe for concurrent use.
	lastFailure sharedReason // Of any of the cell's nodes.
	roundTrip   roundTripEstimate
	patience    patience
	correction  atomic.Pointer[clockCorrection] // Nil unless the cell has found this machine's clock wrong.
	clock       *highestClock                   // It may be shared with other clients.
	bytes       atomic.Int64                    // Of the pending calls that are routed to the cell.
}

func newCellState(name, id string) *cellState {
	// The first turn is random, so that clients with the same list of nodes do not all ask the same node.
	return &cellState{name: name, id: id, byAddr: map[string]*node{}, turn: rand.N(1 << 16), clock: new(highestClock)}
}

// A highestClock holds the highest clock that a cell has sent as a home, or nil before the first.
type highestClock = atomic.Pointer[signedClock]

// A signedClock is a kv.Result.Clock with its signature.
type signedClock struct {
	at        kv.Timestamp
	signature kv.ClockSignature
}

// seenClock returns the value for kv.Command.Seen, which orders a write after all that the client has been answered.
func (c *cellState) seenClock() signedClock {
	if seen := c.clock.Load(); seen != nil {
		return *seen
	}
	return signedClock{}
}

// observeClock raises seenClock, unless the clock is unsigned, which would hide lower ones that the cell accepts. It must be
// called before the result is delivered.
func (c *cellState) observeClock(result *kv.Result) {
	for result.ClockSignature != 0 {
		seen := c.clock.Load()
		if seen != nil && result.Clock <= seen.at {
			return
		}
		if c.clock.CompareAndSwap(seen, &signedClock{result.Clock, result.ClockSignature}) {
			return
		}
	}
}

// node returns the node at addr, which it adds if that is new. It returns nil if addr is empty.
func (c *cellState) node(addr string) *node {
	if addr == "" {
		return nil
	}
	n := c.byAddr[addr]
	if n == nil {
		n = &node{addr: addr, cell: c, overdue: overdueDial{result: make(chan dialResult)}}
		c.byAddr[addr] = n
		c.nodes = append(c.nodes, n)
	}
	return n
}

// nextNode goes round the nodes, and skips those that have just failed. It returns nil if all have.
func (c *cellState) nextNode(now time.Time) *node {
	for range c.nodes {
		c.turn = (c.turn + 1) % len(c.nodes)
		if n := c.nodes[c.turn]; !now.Before(n.redialAt) {
			return n
		}
	}
	return nil
}

// A nodeSet lists the cells and nodes that were configured or named in an answer. Its methods need the router's lock.
type nodeSet struct {
	// seeds holds the configured addresses whose cells are not known yet. They are sent only lookups. Ports get
	// reused, so a call goes only over a connection that was opened for its cell, or that has answered for it.
	seeds *cellState

	cells       []*cellState // The seeds, and then the cells in the order in which the client learned of them.
	turn        int          // The index of the cell that nextInAnyCell last used.
	lastFailure sharedReason // Of any node.

	watermarks *Watermarks // They hold the cells' clocks.
}

func newNodeSet(seedAddrs []string, watermarks *Watermarks) *nodeSet {
	seeds := newCellState("", "")
	for _, addr := range seedAddrs {
		seeds.node(addr)
	}
	return &nodeSet{seeds: seeds, cells: []*cellState{seeds}, watermarks: watermarks}
}

func (s *nodeSet) all(yield func(*node) bool) {
	for _, c := range s.cells {
		for _, n := range c.nodes {
			if !yield(n) {
				return
			}
		}
	}
}

// cell returns the cell with an ID, which it adds if that is new.
func (s *nodeSet) cell(name, id string) *cellState {
	c := s.cellWithID(id)
	if c == nil {
		c = newCellState(name, id)
		c.clock = s.watermarks.clockOf(id)
		s.cells = append(s.cells, c)
	}
	return c
}

func (s *nodeSet) cellWithID(id string) *cellState {
	for _, c := range s.cells[1:] {
		if c.id == id {
			return c
		}
	}
	return nil
}

// cellNamed returns the newest cell that has a name, or else the seeds.
func (s *nodeSet) cellNamed(name string) *cellState {
	for _, c := range slices.Backward(s.cells) {
		if c.name == name && name != "" {
			return c
		}
	}
	return s.seeds
}

var errOtherFleet = errors.New("it belongs to another fleet")

// isFromOtherFleet keeps the client to the fleet that first said where a table is.
func (s *nodeSet) isFromOtherFleet(routes *wire.Routes) bool {
	known := func(c wire.Cell) bool { return s.cellWithID(c.ID) != nil }
	return len(s.cells) > 1 && s.cellWithID(routes.CellID) == nil && !slices.ContainsFunc(routes.Cells, known)
}

// addCells adds the cells that an answer names, and returns the cell that it came from.
func (s *nodeSet) addCells(routes *wire.Routes) *cellState {
	from := s.cell(routes.Cell, routes.CellID)
	for _, c := range routes.Cells {
		for _, addr := range c.Addrs {
			s.cell(c.Name, c.ID).node(addr)
		}
	}
	return from
}

// moveSeed moves a connected seed to the cell that it has answered for.
func (s *nodeSet) moveSeed(seed *node, c *cellState) {
	s.seeds.nodes = slices.DeleteFunc(s.seeds.nodes, func(n *node) bool { return n == seed })
	delete(s.seeds.byAddr, seed.addr)
	member := c.node(seed.addr)
	if member.conn != nil {
		seed.disconnect()
		return
	}
	member.conn = seed.conn
	member.conn.node = member
	member.clearFailure()
}

// nextInAnyCell returns a node of the next cell other than except, which may be nil. Going round the cells means that
// a dead one causes little delay.
func (s *nodeSet) nextInAnyCell(except *cellState, now time.Time) *node {
	for range s.cells {
		s.turn = (s.turn + 1) % len(s.cells)
		if s.cells[s.turn] == except {
			continue
		}
		if n := s.cells[s.turn].nextNode(now); n != nil {
			return n
		}
	}
	return nil
}

// makeNext has nextInAnyCell go on with a node.
func (s *nodeSet) makeNext(n *node) {
	s.turn = slices.Index(s.cells, n.cell) - 1
	n.cell.turn = slices.Index(n.cell.nodes, n) - 1
}

// nextIn returns the next node of a cell. The seeds stand for any cell.
func (s *nodeSet) nextIn(c *cellState, now time.Time) *node {
	if c == s.seeds {
		return s.nextInAnyCell(nil, now)
	}
	return c.nextNode(now)
}

// noteFailure records that a node's connection has failed, and decides when the node may be dialed again.
func (s *nodeSet) noteFailure(n *node, err error, now time.Time) {
	if n.failingSince.IsZero() {
		n.failingSince = now
	}
	n.redialAt = now.Add(pauseAfter(now.Sub(n.failingSince)))
	n.lastFailure = reasonOfConnFailure(n.addr, err)
	n.cell.lastFailure.store(n.lastFailure)
	s.lastFailure.store(n.lastFailure)
}

// allReject reports whether waiting is pointless. One node's rejection is not enough, because its address may have
// passed to another fleet.
func (s *nodeSet) allReject() bool {
	for n := range s.all {
		if !n.rejects() {
			return false
		}
	}
	return true
}
