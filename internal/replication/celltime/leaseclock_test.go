package celltime_test

import (
	"testing"
	"time"
)

func (n *network) expectSkipped(at *node, least, most time.Duration) {
	n.t.Helper()
	if got := at.Skipped(n.read(at)); got < least || got > most {
		n.t.Fatalf("the lease clock of node %d has skipped %v, want %v to %v", at.id, got, least, most)
	}
}

// freeze stops a node and its monotonic clock for a while.
func (n *network) freeze(frozen *node, d time.Duration) {
	frozen.down = true
	began := n.now
	n.run(d)
	frozen.started += n.now - began
	frozen.down = false
}

func TestTheLeaseClockSkipsWhatTheWallClockShows(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	a := n.nodes[0]
	n.run(time.Minute)
	n.expectSkipped(a, 0, 0)
	n.freeze(a, 20*time.Second)
	n.expectSkipped(a, 20*time.Second, 21*time.Second)
}

func TestTheLeaseClockSkipsWhatPeersShowAndOnlyOnce(t *testing.T) {
	n := newNetwork(t, 0, 0, 0, 0, 0)
	a := n.nodes[0]
	n.run(time.Minute)
	for i := range time.Duration(2) {
		n.expectSkipped(a, i*19*time.Second, i*21*time.Second)
		started := a.started
		n.freeze(a, 20*time.Second)
		a.skew -= a.started - started // Its wall clock stood still too.
		n.deliver(n.nodes[1], a, n.nodes[1].Heartbeat(a.id, n.read(n.nodes[1])))
		n.expectSkipped(a, (i+1)*19*time.Second, (i+1)*21*time.Second)
		n.run(time.Minute)
	}
	n.expectSkipped(a, 38*time.Second, 42*time.Second)
}

func TestAWrongWallClockSkipsOnlyItsOwnLeaseClockAndHidesNoFreeze(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	a, b := n.nodes[0], n.nodes[1]
	n.run(time.Minute)
	n.expectSkipped(a, 0, 0)
	a.skew = 200 * year
	n.run(time.Minute)
	n.expectSkipped(a, time.Minute, time.Minute)
	n.expectSkipped(b, 0, 0)
	a.skew = 0
	n.expectSkipped(a, time.Minute, time.Minute)
	n.freeze(a, 20*time.Second)
	n.expectSkipped(a, 80*time.Second, 81*time.Second)
}

// Lags add the time that a node has missed, and a table with a lag limit refuses writes by them.
func TestOneWrongWallClockOrAPauseIsNotTakenForAFreeze(t *testing.T) {
	for _, skew := range []time.Duration{-year, -time.Hour, -time.Second, -150 * ms, 150 * ms, time.Second, time.Hour, year} {
		n := newNetwork(t, 0, 0, 0)
		wrong, paused := n.nodes[0], n.nodes[1]
		n.run(time.Minute)
		wrong.skew = skew
		n.run(time.Minute)
		n.start(wrong)
		n.run(time.Minute)
		paused.down = true
		n.run(time.Minute)
		paused.down = false
		n.run(time.Minute)
		wrong.skew = 0
		n.run(time.Minute)
		for _, each := range n.nodes {
			if missed := each.Missed(); missed > 150*ms {
				t.Errorf("with one clock wrong by %v, node %d has missed %v", skew, each.id, missed)
			}
		}
	}
}

func TestClocksThatStepBackTogetherAreNotTakenForAFreeze(t *testing.T) {
	for _, skews := range [][]time.Duration{{0, 0, 0}, {0, 0, 0, 0, 0}} {
		n := newNetwork(t, skews...)
		n.run(time.Minute)
		for _, each := range n.nodes {
			each.skew = -time.Minute
		}
		// The first node follows the step, and then hears from a peer that has yet to.
		first, last := n.nodes[0], n.nodes[len(n.nodes)-1]
		for _, from := range n.nodes[1:] {
			n.deliver(from, first, from.Heartbeat(first.id, n.read(from)))
		}
		n.deliver(last, first, last.Heartbeat(first.id, n.read(last)))
		n.run(time.Minute)
		n.expect(-time.Minute, 100*ms)
		for _, each := range n.nodes {
			if missed := each.Missed(); missed > 150*ms {
				t.Errorf("node %d of %d has missed %v", each.id, len(skews), missed)
			}
		}
	}
}

// A peer that was frozen too, and has since been told the time, looks at first like one that has yet to follow a step back.
func TestAPeerThatStaysAheadShowsAFreezeWhateverItsWallClockSays(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	a, b := n.nodes[0], n.nodes[1]
	n.run(time.Minute)
	for i := range 2 * lifetime / heartbeat {
		m := b.Heartbeat(a.id, n.read(b))
		m.CellTime = m.CellTime.Add(20 * time.Second)
		n.deliver(b, a, m)
		n.expectSkipped(a, 19*time.Second, 21*time.Second)
		if waited := i * heartbeat; waited > lifetime && a.Missed() < 19*time.Second {
			t.Fatalf("after %v, the node has missed %v", waited, a.Missed())
		}
		n.now += heartbeat
	}
}

// The peer's wall clock is close to this node's cell time, but only because the freeze was short.
func TestAShortFreezeIsCountedAtOnce(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	a, b := n.nodes[0], n.nodes[1]
	n.run(time.Minute)
	b.skew = -80 * ms
	n.now += 170 * ms
	a.started += 170 * ms
	a.skew = -170 * ms
	n.deliver(b, a, b.Heartbeat(a.id, n.read(b)))
	if missed := a.Missed(); missed < 160*ms {
		t.Errorf("the node has missed %v", missed)
	}
}
