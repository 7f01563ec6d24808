// Package liveness tells a node which of its peers it can work with.
//
// Each pair of nodes that share a range exchange one heartbeat, which speaks for all
// their ranges: it lists those that the sender leads. An idle range therefore
// sends nothing and runs no timer. A verdict here only ever starts an election,
// so a wrong one costs milliseconds and may be reached eagerly.
//
// Quick heartbeats are only worth their cost while somebody is waiting. A node is
// alert to a peer for a while after it last had a use for it. It then asks for
// quick heartbeats and judges by them; otherwise both go at a slow pace.
//
// A leader that is sending entries to a peer goes further, and promises it a frame
// every few milliseconds. That costs little, because the entries count. The peer then
// uses a short timeout, which it adapts to the link's jitter. See timeout.go.
//
// The package reads no clock and does no I/O.
package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/admission"
)

// A Claim says that a node leads a range in a term.
type Claim struct {
	Range cell.RangeID
	Term  uint64

	// Successor is the node that should lead the range next if the sender fails, or zero. It is only a preference.
	Successor cell.NodeID
}

// Fitness is what a node says of itself.
type Fitness struct {
	Unfit bool // It should not lead: it is stopping or sick, its disk is full, or its wall clock is wrong.
	Full  bool // Its disk is nearly full.

	// Exhausted says that its disk is too full even for deletes. It implies Full.
	Exhausted bool

	// Depleted says that it has also used most of the space that it had set aside for its log. It implies Exhausted.
	Depleted bool

	Strain admission.Strain

	// BacklogShare is zero unless the node keeps more for standbys than its limit allows. It is then the most bytes
	// that any one of its ranges may keep.
	BacklogShare uint64
}

// A Heartbeat is what one node tells another, again and again.
type Heartbeat struct {
	Fitness
	LoadLevel admission.LoadLevel // It changes too often to be worth a heartbeat of its own.
	Crowd     Crowd
	Hears     bool    // The sender hears the receiver. This exposes a one-way cut.
	Needs     bool    // The sender wants heartbeats in return, even from a node that has lost its disk.
	Alert     bool    // The sender wants them at the quick pace.
	Busy      bool    // The sender promises some frame in every BusyInterval, until it says otherwise.
	Claims    []Claim // Among the ranges that the two share, in order.
}

// A Peer is the verdict on one node.
type Peer struct {
	Fitness
	Up bool // Each hears the other.
}

const (
	minLinger = 2 * time.Second

	// slowPace stretches the interval and the silence of a link at rest.
	slowPace = 8
)

// A Monitor is one node's view of its peers.
type Monitor struct {
	self          cell.NodeID
	fitness       Fitness
	loadLevel     admission.LoadLevel
	patience      patience
	crowd         crowdWatch
	now           time.Duration
	nextHeartbeat time.Duration // At the quick pace.
	nextSlow      time.Duration
	links         []*link // In order of node.
	changed       []cell.NodeID

	unexcused time.Duration // How late the present iteration is, if Advance has not taken that off the peers' silences.
}

type link struct {
	node     cell.NodeID
	hearing  bool
	heardAt  time.Duration
	theirs   Heartbeat
	claims   []Claim
	shared   bool
	alertAt  time.Duration // When we last became alert to it.
	alertTo  time.Duration // We need it until then, shared or not.
	neededTo time.Duration // It needs us until then.
	urgent   bool          // It has news that should not wait for the next heartbeat.

	jitter       jitter
	sentAt       time.Duration // When we last sent it anything.
	busyTo       time.Duration // We are busy toward it until then.
	loadedTo     time.Duration // The link may still be carrying our large messages until then.
	promisedBusy bool          // Our last heartbeat said so.
}

// NewMonitor returns a Monitor that gives up on a peer after silence.
func NewMonitor(self cell.NodeID, silence time.Duration) *Monitor {
	return &Monitor{self: self, patience: patience{base: silence}}
}

// Interval is the time between heartbeats.
func (m *Monitor) Interval() time.Duration { return m.patience.base / 3 }

// Silence is how long a peer may be quiet, at present.
func (m *Monitor) Silence() time.Duration { return m.patience.limit() }

// Leeway is how much longer than usual anything may take, while this node is kept
// waiting for a processor. It is zero until that is for longer than an Interval.
func (m *Monitor) Leeway() time.Duration { return 3 * max(0, m.patience.worst-m.Interval()) }

// Linger is how long a node stays alert to a peer, and how long heartbeats go on
// between two nodes that share no range. It must span the gap between slow heartbeats.
func (m *Monitor) Linger() time.Duration { return max(minLinger, 2*slowPace*m.Interval()) }

func (m *Monitor) find(node cell.NodeID) (int, bool) {
	return slices.BinarySearchFunc(m.links, node, func(l *link, node cell.NodeID) int { return cmp.Compare(l.node, node) })
}

func (m *Monitor) link(node cell.NodeID) *link {
	i, ok := m.find(node)
	if !ok {
		m.links = slices.Insert(m.links, i, &link{node: node, urgent: true, jitter: newJitter(m.now)})
	}
	return m.links[i]
}

// Advance moves time on. Late is by how much this node missed the moment that
// it meant to wake; it was not listening then, so no peer is blamed for it.
func (m *Monitor) Advance(now, late time.Duration) {
	m.patience.note(now-m.now, late)
	m.now = now
	// A loaded node is a little late in most iterations. Excusing all of that doubled the time to detect a failure.
	if late < m.BusyInterval() {
		m.unexcused = late
		return
	}
	m.unexcused = 0
	for _, l := range m.links {
		l.heardAt, l.alertAt = l.heardAt+late, l.alertAt+late
	}
}

// Heard notes that anything at all arrived from a node.
func (m *Monitor) Heard(node cell.NodeID) {
	l := m.link(node)
	m.measureJitter(l)
	l.heardAt = m.now
	m.setHearing(l, true)
}

// Lost notes that a node's connection has ended.
func (m *Monitor) Lost(node cell.NodeID) {
	l := m.link(node)
	l.theirs = Heartbeat{}
	m.setHearing(l, false)
}

// Second accepts another node's verdict that a peer is gone, if the peer has been silent here too for the least
// timeout. So an election waits for the follower with the shorter timeout, and one node's hiccup cannot delay it.
func (m *Monitor) Second(node cell.NodeID) {
	l := m.link(node)
	if m.alert(l) && m.now >= max(l.heardAt, l.alertAt)+m.leastTimeout(l) {
		m.setHearing(l, false)
	}
}

func (m *Monitor) setHearing(l *link, hearing bool) {
	if l.hearing != hearing {
		l.hearing, l.urgent = hearing, true
		m.changed = append(m.changed, l.node)
	}
}

// Observe takes a heartbeat.
func (m *Monitor) Observe(node cell.NodeID, heartbeat Heartbeat) {
	l := m.link(node)
	if heartbeat.Hears != l.theirs.Hears || heartbeat.Fitness != l.theirs.Fitness || !slices.Equal(heartbeat.Claims, l.theirs.Claims) {
		m.changed = append(m.changed, node)
	}
	l.urgent = l.urgent || heartbeat.Alert && !l.theirs.Alert
	if l.theirs = heartbeat; heartbeat.Needs {
		l.neededTo = m.now + m.Linger()
	}
}

// Judge gives up on the peers that have been silent for too long, and returns
// every node about which something has changed since the last call.
func (m *Monitor) Judge() (changed []cell.NodeID) {
	for _, l := range m.links {
		if m.now >= m.deadline(l) {
			m.setHearing(l, false)
		}
	}
	changed, m.changed = m.changed, nil
	return changed
}

// deadline returns when a peer's silence will have been too long.
func (m *Monitor) deadline(l *link) time.Duration {
	atRest := l.heardAt + max(slowPace*m.patience.base, m.Silence())
	if m.alert(l) {
		timeout := m.timeout(l)
		return max(l.heardAt, min(l.alertAt, atRest-timeout)) + timeout
	}
	return atRest
}

func (m *Monitor) alert(l *link) bool { return m.now < l.alertTo }

// Peer returns the verdict on a node, which may be this one.
func (m *Monitor) Peer(node cell.NodeID) Peer {
	if node == m.self {
		return Peer{Fitness: m.fitness, Up: true}
	}
	i, ok := m.find(node)
	if !ok {
		return Peer{}
	}
	l := m.links[i]
	return Peer{Fitness: l.theirs.Fitness, Up: l.hearing && l.theirs.Hears}
}

// Up reports whether this node and another hear each other.
func (m *Monitor) Up(node cell.NodeID) bool { return m.Peer(node).Up }

// HasSpace reports whether a node is up, and its disk is not nearly full.
func (m *Monitor) HasSpace(node cell.NodeID) bool {
	peer := m.Peer(node)
	return peer.Up && !peer.Full
}

// LoadLevel returns what another node last said of its clients, if it is still heard.
func (m *Monitor) LoadLevel(node cell.NodeID) admission.LoadLevel {
	if i, ok := m.find(node); ok && m.links[i].hearing {
		return m.links[i].theirs.LoadLevel
	}
	return admission.Easy
}

// SomePeerIsHurt reports whether a peer that is fit to lead says that its own clients are suffering.
func (m *Monitor) SomePeerIsHurt() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.hearing && !l.theirs.Unfit && l.theirs.LoadLevel == admission.Hurt })
}

// SetLoadLevel changes what this node's next heartbeats say of its clients.
func (m *Monitor) SetLoadLevel(loadLevel admission.LoadLevel) { m.loadLevel = loadLevel }

// Claim returns what a node's last heartbeat claimed of a range, or the zero Claim.
func (m *Monitor) Claim(node cell.NodeID, id cell.RangeID) Claim {
	i, ok := m.find(node)
	if !ok {
		return Claim{}
	}
	for _, claim := range m.links[i].theirs.Claims {
		if claim.Range == id {
			return claim
		}
	}
	return Claim{}
}

// Silent returns the nodes that share a range with this one and are not heard.
func (m *Monitor) Silent() (nodes []cell.NodeID) {
	for _, l := range m.links {
		if l.shared && !l.hearing {
			nodes = append(nodes, l.node)
		}
	}
	return nodes
}

// Reach makes this node alert to another, and reports whether a message to it
// is worth sending.
func (m *Monitor) Reach(node cell.NodeID) bool {
	l := m.link(node)
	if !m.alert(l) {
		l.alertAt, l.urgent = m.now, true
	}
	l.alertTo = m.now + m.Linger()
	return l.hearing
}

// Sent notes that a message is on its way to a node, and whether it carries log entries.
func (m *Monitor) Sent(node cell.NodeID, hasEntries bool) {
	l := m.link(node)
	l.sentAt = m.now
	if hasEntries {
		l.busyTo = m.now + busyLinger
	}
}

// These bound how long large messages are taken to hold up a link.
const (
	largeMessage    = 64 << 10  // A smaller one takes under 130 ms on the slowest link.
	slowestLink     = 512 << 10 // Bytes a second, which is 4 Mbit/s.
	longestLinkLoad = 10 * time.Second
)

// SentData notes how much data a message to a node carries.
func (m *Monitor) SentData(node cell.NodeID, size int) {
	if size >= largeMessage {
		l := m.link(node)
		takes := time.Duration(size) * time.Second / slowestLink
		l.loadedTo = min(max(l.loadedTo, m.now)+takes, m.now+longestLinkLoad)
	}
}

// Loaded reports whether a message to a node may have to wait behind large ones.
func (m *Monitor) Loaded(node cell.NodeID) bool {
	i, ok := m.find(node)
	return ok && m.now < m.links[i].loadedTo
}

// Busy reports whether this node has promised any peer a frame in every BusyInterval.
func (m *Monitor) Busy() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.promisedBusy })
}

// Hears reports whether a message to a node is worth sending, without becoming
// alert to it.
func (m *Monitor) Hears(node cell.NodeID) bool {
	i, ok := m.find(node)
	return ok && m.links[i].hearing
}

// SetFitness changes what this node says of itself.
func (m *Monitor) SetFitness(fitness Fitness) {
	if fitness == m.fitness {
		return
	}
	m.fitness, m.changed = fitness, append(m.changed, m.self)
	for _, l := range m.links {
		l.urgent = true
	}
}

// Share lists every node that shares a range with this one, and what this one
// leads among those ranges.
func (m *Monitor) Share(claims map[cell.NodeID][]Claim) {
	for node := range claims {
		m.link(node)
	}
	for _, l := range m.links {
		latest, shared := claims[l.node]
		l.urgent = l.urgent || !slices.Equal(latest, l.claims)
		l.claims, l.shared = latest, shared
	}
}

// Heartbeat sends the heartbeats that are due, and returns when to call Judge and Heartbeat next.
func (m *Monitor) Heartbeat(send func(cell.NodeID, Heartbeat)) (next time.Duration) {
	soon := m.now
	if m.isSendingRound() {
		soon += m.Interval() / 5 // Heartbeats that share its frames need no wake-up of their own, at either end.
	}
	slowDue := soon >= m.nextSlow
	quickDue := slowDue || soon >= m.nextHeartbeat
	if quickDue {
		m.nextHeartbeat = max(m.now, min(m.nextHeartbeat, m.nextSlow)) + m.Interval()
	}
	if slowDue {
		m.nextSlow = max(m.now, m.nextSlow) + slowPace*m.Interval()
		m.links = slices.DeleteFunc(m.links, func(l *link) bool { return !l.hearing && !m.heartbeatsTo(l) })
	}
	next = m.nextSlow
	for _, l := range m.links {
		quick := m.alert(l) || l.hearing && l.theirs.Alert
		busy := m.now < l.busyTo
		busyDue := busy && !l.promisedBusy || l.promisedBusy && m.now >= l.sentAt+m.BusyInterval()
		if busyDue || m.heartbeatsTo(l) && (l.urgent || slowDue || quick && quickDue) {
			send(l.node, Heartbeat{
				Fitness: m.fitness, LoadLevel: m.loadLevel, Crowd: m.crowd.level, Claims: l.claims,
				Hears: l.hearing, Needs: l.shared || m.alert(l), Alert: m.alert(l), Busy: busy,
			})
			l.urgent = false
			l.sentAt = m.now
			l.promisedBusy = busy
		}
		if l.promisedBusy {
			next = min(next, l.sentAt+m.BusyInterval())
		}
		if quick {
			next = min(next, m.nextHeartbeat)
		}
		if l.hearing {
			next = min(next, m.deadline(l))
		}
	}
	return next
}

// isSendingRound reports whether this iteration sends a frame on a link that is carrying log entries.
func (m *Monitor) isSendingRound() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.sentAt == m.now && (l.promisedBusy || l.theirs.Busy) })
}

func (m *Monitor) heartbeatsTo(l *link) bool { return l.shared || m.alert(l) || m.now < l.neededTo }
