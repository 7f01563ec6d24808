package liveness

import "time"

// Each client's connection has goroutines of its own. When thousands are ready to run, a node's heartbeats wait behind
// them for longer than the short timeout. An election then makes it worse, since every client asks who leads. The link's
// jitter shows that only after the first such delay, so the node warns its peers beforehand. See journal/3920.

// A Crowd says how far a node's clients may hold up its frames.
type Crowd uint8

// A Crowd is one of these, in order.
const (
	NoCrowd       Crowd = iota
	CrowdArriving       // Many clients have just connected. The node's links get the timeout of the greatest jitter.
	CrowdDelaying       // The node has many clients, and has been kept waiting. Its links get crowdedSilences.
)

const (
	// manyClients would take about 5 ms to run once each.
	manyClients = 100

	// A crowd is arriving for an arrivalWindow after manyClients have connected within one or two.
	arrivalWindow = time.Second

	// It is delaying for delayingLinger after a node with so many clients was late by a third of the short timeout.
	delayingClients = 5 * manyClients
	delayingLinger  = 3 * time.Second

	// crowdedSilences is the timeout then, as a multiple of the configured one.
	crowdedSilences = 4
)

// A crowdWatch follows the number of a node's clients.
type crowdWatch struct {
	windowEnds    time.Duration
	fewest        [2]int // In the last window, and in the present one.
	arrivingUntil time.Duration
	delayingUntil time.Duration
	level         Crowd
}

func (w *crowdWatch) note(now time.Duration, clients int, isLate bool) Crowd {
	if now >= w.windowEnds {
		w.windowEnds = now + arrivalWindow
		w.fewest = [2]int{w.fewest[1], clients}
	}
	w.fewest[1] = min(w.fewest[1], clients)
	if clients-min(w.fewest[0], w.fewest[1]) >= manyClients {
		w.arrivingUntil = now + arrivalWindow
	}
	if isLate && (clients >= delayingClients || now < w.arrivingUntil) {
		w.delayingUntil = now + delayingLinger
	}
	switch {
	case now < w.delayingUntil:
		return CrowdDelaying
	case now < w.arrivingUntil:
		return CrowdArriving
	}
	return NoCrowd
}

// SetClients gives the number of clients that are connected to this node. Call it after Advance.
func (m *Monitor) SetClients(clients int) {
	level := m.crowd.note(m.now, clients, m.patience.worst >= m.busyTimeout()/3)
	if level > m.crowd.level {
		for _, l := range m.links {
			l.urgent = true
		}
	}
	m.crowd.level = level
}

// crowdTimeout is the least timeout that a crowd at either end of a link calls for, or zero.
func (m *Monitor) crowdTimeout(l *link) time.Duration {
	switch max(m.crowd.level, l.theirs.Crowd) {
	case CrowdArriving:
		return m.expectedInterval(l) + m.maxDelay()
	case CrowdDelaying:
		return crowdedSilences * m.patience.base
	}
	return 0
}
