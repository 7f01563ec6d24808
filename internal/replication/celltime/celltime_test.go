package celltime_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

const (
	ms   = time.Millisecond
	day  = 24 * time.Hour
	year = 365 * day

	lifetime  = 2 * time.Second
	heartbeat = 400 * ms
)

var epoch = kv.TimestampOf(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC))

// A network is a few nodes that are all peers, and the true time.
type network struct {
	t     *testing.T
	now   time.Duration
	delay time.Duration // Of each message.
	nodes []*node

	inFleet bool
}

type node struct {
	*celltime.Clock
	id      cell.NodeID
	started time.Duration
	skew    time.Duration
	down    bool
}

// newNetwork starts one node for each skew.
func newNetwork(t *testing.T, skews ...time.Duration) *network {
	n := &network{t: t, delay: ms}
	for i, skew := range skews {
		n.nodes = append(n.nodes, &node{id: cell.NodeID(i + 1), skew: skew})
	}
	for _, each := range n.nodes {
		n.start(each)
	}
	return n
}

// start does not tell the peers, which go on echoing the stamps of the earlier process.
func (n *network) start(starting *node) {
	nonce := (uint64(starting.id) + uint64(n.now)) * 0x9e3779b97f4a7c15
	starting.Clock = celltime.New(celltime.Config{Published: new(celltime.Published), Nonce: nonce, Lifetime: lifetime, InFleet: n.inFleet})
	starting.started = n.now
	var peers []cell.NodeID
	for _, other := range n.nodes {
		if other != starting {
			peers = append(peers, other.id)
		}
	}
	starting.SetPeers(peers)
}

func (n *network) read(at *node) celltime.Reading {
	return celltime.Reading{Wall: epoch.Add(n.now + at.skew), Mono: n.now - at.started}
}

func (n *network) deliver(from, to *node, m celltime.Message) {
	n.now += n.delay
	to.Receive(from.id, m, n.read(to).Mono, n.read(to))
	if m.Urgent {
		n.deliver(to, from, to.Reply(from.id, n.read(to)))
	}
}

// run exchanges heartbeats for a while.
func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += heartbeat {
		for _, from := range n.nodes {
			from.WallIsWrong(n.read(from))
			for _, to := range n.nodes {
				if from != to && !from.down && !to.down {
					n.deliver(from, to, from.Heartbeat(to.id, n.read(from)))
				}
			}
		}
	}
}

// expect fails unless every node that is up has a cell time that is ahead of the true time by offset.
func (n *network) expect(offset, within time.Duration) {
	n.t.Helper()
	for _, each := range n.nodes {
		got := each.Now(n.read(each)).Sub(epoch.Add(n.now))
		if !each.down && (!each.Known() || (got-offset).Abs() > within) {
			n.t.Fatalf("node %d is ahead by %v, not %v (known: %v)", each.id, got, offset, each.Known())
		}
	}
}

func (n *network) expectWrong(want ...bool) {
	n.t.Helper()
	for i, each := range n.nodes {
		if got := each.WallIsWrong(n.read(each)); got != want[i] {
			n.t.Errorf("whether node %d finds its clock wrong is %v", each.id, got)
		}
	}
}

func forEachSkew(t *testing.T, test func(t *testing.T, skew time.Duration)) {
	for _, skew := range []time.Duration{time.Second, -time.Second, year, -year} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) { test(t, skew) })
	}
}

func TestOneClockThatStepsMovesNothing(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		for _, peerIsDead := range []bool{false, true} {
			n := newNetwork(t, 0, 0, 0)
			n.run(time.Second)
			n.nodes[2].down = peerIsDead
			n.nodes[0].skew = skew
			n.expect(0, 0)
			n.run(time.Minute)
			n.expect(0, 0)
			n.expectWrong(true, false, false)
			n.nodes[0].skew = 0
			n.expectWrong(false, false, false)
		}
	})
}

func TestTwoNodesIgnoreAStepOfEither(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		n := newNetwork(t, 0, 0)
		n.run(time.Second)
		n.nodes[1].skew = skew
		n.run(time.Minute)
		n.expect(0, 0)
		n.expectWrong(false, true)
	})
}

func TestClocksThatAreWrongInDifferentWaysOutvoteNobody(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(time.Second)
	n.nodes[0].skew = day
	n.nodes[1].skew = year
	n.run(time.Minute)
	n.expect(0, 0)
}

func TestAnOldVoteDoesNotCount(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(time.Second)
	n.nodes[0].skew = day
	n.run(time.Second)
	n.nodes[0].down = true
	n.run(lifetime)
	n.nodes[1].skew = day
	n.run(time.Second)
	n.expect(0, 0)
}

func TestClocksThatStepTogetherAreFollowed(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		skew = min(skew, celltime.MaxStep) // steps_test.go has the larger ones.
		n := newNetwork(t, 0, 0, 0)
		n.run(10 * time.Second)
		for _, each := range n.nodes {
			each.skew = skew
		}
		n.expectWrong(false, false, false)
		n.run(time.Second)
		n.expect(skew, 0)
		n.expectWrong(false, false, false)
	})
}

func TestACellThatStartsWithOneWrongClockAgreesOnTheRightTime(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		n := newNetwork(t, skew, 0, 0)
		n.run(heartbeat)
		n.expect(0, 2*ms)
	})
}

func TestARestartedNodeTakesTheTimeFromItsOnlyLivePeer(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		n := newNetwork(t, 0, 0, 0)
		n.run(time.Second)
		n.nodes[2].down = true
		n.nodes[1].skew = skew
		n.start(n.nodes[1])
		n.run(heartbeat)
		n.expect(0, 2*ms)
	})
}

func TestTwoStartingNodesThatDisagreeUseTheEarlierTimeUntilAThirdComes(t *testing.T) {
	forEachSkew(t, func(t *testing.T, skew time.Duration) {
		n := newNetwork(t, skew, 0, 0)
		n.nodes[2].down = true
		n.run(heartbeat)
		if n.nodes[0].Known() || n.nodes[1].Known() {
			t.Fatal("a node did not wait for a third clock")
		}
		n.run(2 * time.Second)
		n.expect(min(skew, 0), 2*ms)
		n.nodes[2].down = false
		n.run(time.Second)
		n.expect(0, 50*ms)
	})
}

func TestACellThatStartsWhileItIsStarvedTakesNoEarlyTime(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.delay = 400 * ms
	n.run(20 * time.Second)
	n.expect(0, 0)
}

// Read without their round trips, late messages would make a majority look behind.
func TestLateMessagesMoveNothing(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(time.Second)
	a, b, c := n.nodes[0], n.nodes[1], n.nodes[2]
	fromB := b.Heartbeat(a.id, n.read(b))
	fromC := c.Heartbeat(a.id, n.read(c))
	n.now += time.Second
	n.deliver(b, a, fromB)
	n.deliver(c, a, fromC)
	n.expect(0, 0)
}

func TestANodeWithoutPeersFollowsTheController(t *testing.T) {
	n := newNetwork(t, year)
	lone := n.nodes[0]
	if lone.Known() || lone.Now(n.read(lone)) != n.read(lone).Wall {
		t.Fatal("a node that has asked nobody does not use its own clock")
	}
	follow := func(offset, roundTrip time.Duration) {
		sent := n.read(lone).Mono
		cellTime := epoch.Add(n.now + offset)
		n.now += roundTrip
		lone.Follow(cellTime, sent, n.read(lone).Mono, n.read(lone))
	}
	follow(0, time.Second)
	if lone.Known() {
		t.Fatal("the node took a time that may be a second old")
	}
	follow(0, ms)
	n.expect(0, ms)
	follow(day, ms)
	n.expect(day, ms)
}
