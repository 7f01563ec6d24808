package sickness

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// Delays has a node's recent delay for each Resource.
type Delays [resourceCount]time.Duration

// unknown stands in Delays for a resource that the node has not used lately.
const unknown time.Duration = 0

// peerLifetime is how long a silent peer's delays still count. It is longer than the gap between the heartbeats of
// an idle directory, which is under 3 s.
const peerLifetime = 5 * time.Second

// linkMemory is the least time for which a link's longest round trip is remembered. When the whole network loses a
// few packets, every link has stalled within this time, so a node whose links happen to stall together does not stand
// out. See journal/621.
const linkMemory = 8 * time.Second

// A Message goes with every heartbeat.
type Message struct {
	Delays Delays

	// Sent is the sender's monotonic clock.
	Sent time.Duration

	// Echo is the Sent of the first Message that the sender has received since its last one to this node, or zero if
	// there was none. Held is how long ago that arrived. The first is echoed, and not the latest, because after a stall
	// many arrive together, and only the first has waited for the whole stall.
	Echo time.Duration
	Held time.Duration
}

// A peer is what the Detector knows of another node, and of the link to it.
type peer struct {
	node       cell.NodeID
	heardAt    time.Duration
	delays     Delays
	roundTrips recentMax
	spells     [cpuResources]spells
	wasAsSlow  bool // During the latest wait that made this node sick. See IsNoWorseThan.

	echo        time.Duration // For the next Message to it.
	echoArrived time.Duration
}

func (d *Detector) findPeer(node cell.NodeID) *peer {
	for _, p := range d.peers {
		if p.node == node {
			return p
		}
	}
	return nil
}

// Heartbeat returns the Message that goes with a heartbeat to a node.
func (d *Detector) Heartbeat(to cell.NodeID, now time.Duration) Message {
	m := Message{Sent: now}
	for resource := range m.Delays {
		m.Delays[resource] = max(d.history[resource].recent(now), d.peaks[resource].value(now))
	}
	m.Delays[Network] = d.networkDelay // Stalls are too rare for a history of a few windows.
	p := d.findPeer(to)
	if p != nil && d.networkDelay != unknown && p.roundTrips.value()-d.usualRTT <= d.networkDelay {
		// The link to this peer is not among the slower ones, so it is left out. The peer needs to know whether the
		// links that it has no part in are slow too, and must learn that before its own stalls make it sick.
		m.Delays[Network] = d.nextNetworkDelay
	}
	if p != nil && p.echo != 0 {
		m.Echo = p.echo
		m.Held = now - p.echoArrived
		p.echo = 0
	}
	return m
}

// Receive takes a peer's Message.
func (d *Detector) Receive(from cell.NodeID, m Message, now time.Duration) {
	p := d.findPeer(from)
	if p == nil {
		p = &peer{node: from}
		d.peers = append(d.peers, p)
	}
	p.heardAt = now
	p.delays = m.Delays
	if p.echo == 0 {
		p.echo = m.Sent
		p.echoArrived = now
	}
	if m.Echo != 0 {
		// The two clocks may run at different rates, so the difference can be negative.
		d.addRoundTrip(p, max(time.Microsecond, now-m.Echo-m.Held))
	}
	d.judgeOnset(now)
}

// NoteRoundTrip takes a round trip that was not a heartbeat's. Heartbeats go around a connection that packet loss has
// stalled, but clients cannot, so the node should still not lead.
func (d *Detector) NoteRoundTrip(node cell.NodeID, roundTrip time.Duration) {
	if p := d.findPeer(node); p != nil {
		d.addRoundTrip(p, roundTrip)
	}
}

func (d *Detector) addRoundTrip(p *peer, roundTrip time.Duration) {
	isLongest := roundTrip > p.roundTrips.value()
	p.roundTrips.add(roundTrip)
	if isLongest {
		d.updateNetworkDelay() // Peers must learn of it before they judge their own stalls.
	}
	d.window.longestRoundTrip = max(d.window.longestRoundTrip, roundTrip)
}

// Forget drops what is known of a node whose connection has ended. Its next process will have another clock.
func (d *Detector) Forget(node cell.NodeID) {
	d.peers = slices.DeleteFunc(d.peers, func(p *peer) bool { return p.node == node })
}

func (d *Detector) forgetSilentPeers(now time.Duration) {
	d.peers = slices.DeleteFunc(d.peers, func(p *peer) bool { return now-p.heardAt > peerLifetime })
}

// updateNetworkDelay finds the longest round trip that most of the node's links have lately had, beyond the usual one.
// A slow link has two ends, and only the end whose other links are slow too is to blame. So one link alone says nothing.
func (d *Detector) updateNetworkDelay() {
	var worst []time.Duration
	for _, p := range d.peers {
		if longest := p.roundTrips.value(); longest > 0 {
			worst = append(worst, longest)
		}
	}
	if len(worst) < 2 {
		d.networkDelay = unknown
		return
	}
	slices.Sort(worst)
	middle := (len(worst) - 1) / 2
	d.networkDelay = max(time.Microsecond, worst[middle]-d.usualRTT)
	d.nextNetworkDelay = max(time.Microsecond, worst[middle+1]-d.usualRTT)
}

// judgeLastLink keeps a node sick whose network was found lossy, while the only link that it has left goes on stalling. It
// would otherwise recover as soon as its other peers had failed, and be given leaderships when the cell can least bear that.
func (d *Detector) judgeLastLink(now time.Duration) {
	isSick := now < d.probation.end && d.probation.reason == cell.SlowNetwork
	if isSick && d.networkDelay == unknown && d.window.longestRoundTrip-d.usualRTT > harmless[Network] {
		d.probation.restart(now, cell.SlowNetwork)
	}
}
