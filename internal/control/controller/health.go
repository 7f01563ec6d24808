package controller

import (
	"log/slog"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// silenceSteps is how many times a node's silence is recorded on its way to
// DeadAfter. A controller that is new, or was paused, starts from the last record,
// so it listens for at least one step itself, and loses at most one.
const silenceSteps = 6

// health judges nodes. Two missed reports, or the word of two machines, make a node
// suspect, which costs it nothing that is hard to give back. It is dead only
// when neither the controller nor any peer has heard it for DeadAfter.
type health struct {
	policy placement.Policy
	pulses map[cell.NodeID]*pulse
	awake  time.Time // When the judge last ran.
	since  time.Time // When the judge began to listen without a break.
	young  bool      // All the nodes have just started, together.
}

// A pulse is the evidence about one node.
type pulse struct {
	machine string

	due      time.Time // It is suspect after this, unless it reports.
	heard    time.Time // By anyone.
	faltered time.Time
	known    bool // It has reported since the judge began to listen, or was missing before.
	boot     cell.Boot
	restarts restarts
	stuck    string
	stuckAt  time.Time // When it last said so.
	stopped  bool      // It was told to stop, and stuck says what its operator must do.
	sick     bool

	sickChangedAt time.Time // When it last fell sick or was cured.

	refused         uint64 // The node's own count of requests.
	refusingReports int    // In a row, in which that count rose.

	accusers map[cell.NodeID]time.Time // The peers that cannot hear it.
	accuses  []cell.NodeID

	// The peer that last reported hearing the node, and when.
	// The time is zero if that peer has since stopped hearing it.
	voucher cell.NodeID
	vouched time.Time

	logged placement.Health
}

func newHealth(now time.Time, m *cell.Map, policy placement.Policy) *health {
	h := &health{policy: policy, pulses: map[cell.NodeID]*pulse{}}
	for _, n := range m.Nodes {
		h.welcome(now, n)
		if m.Version > 1 {
			h.pulses[n.ID].faltered = now // For all that a new controller knows, it just did.
		}
	}
	h.listen(now, m)
	return h
}

// welcome adds a node that has just joined, and so has nothing to live down.
func (h *health) welcome(now time.Time, n cell.Node) {
	h.pulses[n.ID] = &pulse{machine: n.MachineName(), due: now.Add(h.grace()), heard: now, accusers: map[cell.NodeID]time.Time{}, logged: placement.Steady}
}

func (h *health) forget(id cell.NodeID) {
	h.accuse(time.Time{}, id, nil)
	delete(h.pulses, id)
}

// grace is how long nodes are given to find a new controller.
func (h *health) grace() time.Duration { return freshFor(h.policy) + h.policy.ReportInterval }

// freshFor is how long the word of a node holds, if it may be at rest.
func freshFor(p placement.Policy) time.Duration { return (restFactor + 1) * p.ReportInterval }

// wake notices that the judge has itself been away. Silence in that time says
// nothing about anyone else.
func (h *health) wake(now time.Time, m *cell.Map) {
	if now.Sub(h.awake) > h.policy.ReportInterval*3/2 {
		h.listen(now, m)
	}
	h.awake = now
}

func (h *health) listen(now time.Time, m *cell.Map) {
	h.awake, h.since = now, now
	for _, n := range m.Nodes {
		p := h.pulses[n.ID]
		p.heard, p.due, p.known = now.Add(-n.Silence), now.Add(h.grace()), n.Silence > 0
		if n.Silence > 0 {
			p.due = time.Time{}
		}
	}
}

// informed reports whether the judge knows enough to act on.
func (h *health) informed(now time.Time) bool {
	if now.Sub(h.since) > h.grace() {
		return true
	}
	for id, p := range h.pulses {
		if !p.known && h.of(now, id).Live() {
			return false
		}
	}
	return true
}

// observe takes in a member's report, and says whether it changes the picture.
// The next is expected within period.
func (h *health) observe(now time.Time, r *Report, period time.Duration) (news bool) {
	p := h.pulses[r.Node]
	if p.stuck = r.Stuck; r.Stuck != "" {
		p.faltered, p.stuckAt = now, now
		return false
	}
	restarted := p.boot != 0 && p.boot != r.Boot
	p.restarts.observe(now, restarted, h.policy)
	back := now.After(p.due) || restarted
	if back {
		clear(p.accusers) // They spoke of its absence, and will say so again if they still cannot hear it.
	}
	// A sickness may last for days, and ranges with a replica on a node that is not steady neither split nor move.
	// So the wait to become steady starts only when the sickness ends.
	cured := p.sick && r.StatusReport.Sick == ""
	if sick := r.StatusReport.Sick != ""; sick != p.sick {
		p.sick, p.sickChangedAt = sick, now
	}
	if back || r.StatusReport.Unfit || r.StatusReport.WarmingUp || cured {
		p.faltered = now
	}
	if p.refusingReports++; r.StatusReport.Counters.Refused <= p.refused || !p.known {
		p.refusingReports = 0
	}
	p.refused = r.StatusReport.Counters.Refused
	news = back || !p.known || r.Leaving
	p.due, p.heard, p.known, p.boot = now.Add(period+h.policy.ReportInterval), now, true, r.Boot
	h.accuse(now, r.Node, r.StatusReport.Silent)
	h.vouch(now, r)
	return news
}

// mayRelapse reports whether a node has fallen sick or been cured within a minute, by default. Under load, most verdicts
// are relapses within that time.
func (h *health) mayRelapse(now time.Time, id cell.NodeID) bool {
	at := h.pulses[id].sickChangedAt
	return !at.IsZero() && now.Sub(at) < 6*h.policy.SteadyAfter
}

// accuse replaces the list of peers that a node cannot hear.
func (h *health) accuse(now time.Time, accuser cell.NodeID, silent []cell.NodeID) {
	for _, id := range h.pulses[accuser].accuses {
		if p := h.pulses[id]; p != nil {
			delete(p.accusers, accuser)
		}
	}
	h.pulses[accuser].accuses = silent
	for _, id := range silent {
		if p := h.pulses[id]; p != nil {
			p.accusers[accuser], p.faltered = now, now
			if p.voucher == accuser {
				p.vouched = time.Time{}
			}
		}
	}
}

// vouch credits the peers that a node can hear. Only a leader and its followers
// are sure to be listening to each other. A node's own word that it is stuck
// outweighs theirs.
func (h *health) vouch(now time.Time, r *Report) {
	var credited []cell.NodeID // A node has few peers, however many replicas it has.
	for i := range r.StatusReport.Replicas {
		s := &r.StatusReport.Replicas[i]
		for _, replica := range s.Range.Replicas {
			id := replica.ID.Node()
			if s.Leader != r.Node && s.Leader != id || slices.Contains(credited, id) {
				continue
			}
			credited = append(credited, id)
			if p := h.pulses[id]; p != nil && p.stuck == "" && !slices.Contains(r.StatusReport.Silent, id) {
				p.heard = now
				p.voucher = r.Node
				p.vouched = now
			}
		}
	}
}

func (h *health) of(now time.Time, id cell.NodeID) placement.Health {
	switch p := h.pulses[id]; {
	case p == nil || now.Sub(p.heard) >= h.policy.DeadAfter:
		return placement.Dead
	case now.After(p.due) || h.isAccused(now, p):
		return placement.Suspect
	case now.Sub(p.faltered) < h.policy.SteadyAfter && !h.young:
		return placement.Recovering
	}
	return placement.Steady
}

// heardOnlyByPeers reports whether a node's reports are overdue although its
// peers still hear it, as when its link to the controller is cut. Such a node is
// suspect, but it goes on voting and leading. The peers must have heard it after
// its report was due, so a node that has just died does not count.
func (h *health) heardOnlyByPeers(now time.Time, id cell.NodeID) bool {
	p := h.pulses[id]
	if p == nil || p.stuck != "" || h.isAccused(now, p) {
		return false
	}
	return p.vouched.After(p.due) && now.Sub(p.vouched) <= freshFor(h.policy)
}

// isAccused reports whether two machines cannot hear a node. If only one cannot, the fault may be its own.
func (h *health) isAccused(now time.Time, p *pulse) bool {
	var first *pulse
	for id, at := range p.accusers {
		switch accuser := h.pulses[id]; {
		case now.Sub(at) > freshFor(h.policy):
		case first == nil:
			first = accuser
		case first.machine != accuser.machine:
			return true
		}
	}
	return false
}

// review stops the clock for nodes under maintenance, and logs what has changed.
func (h *health) review(now, date time.Time, m *cell.Map, log *slog.Logger) {
	h.young = startedTogether(date, m, h.policy.SteadyAfter)
	for _, n := range m.Nodes {
		p := h.pulses[n.ID]
		if m.Ledger.Maintenance.Covers(n, date) && h.of(now, n.ID) != placement.Dead {
			p.heard = now
		}
		health := h.of(now, n.ID)
		if stateOf(health) != stateOf(p.logged) {
			log.Info("a node is "+string(stateOf(health)), "node", n.Name)
		}
		p.logged = health
	}
}

// startedTogether reports whether every node began within a moment of the others,
// and none has had the time to become steady. Then no node is a safer choice than
// any other, and waiting would only leave the leaders where they happened to fall.
func startedTogether(now time.Time, m *cell.Map, steadyAfter time.Duration) bool {
	youngest, oldest := steadyAfter, time.Duration(0)
	for _, n := range m.Nodes {
		age := now.Sub(n.Boot.Time()).Abs()
		youngest, oldest = min(youngest, age), max(oldest, age)
	}
	return oldest < steadyAfter && oldest-youngest < steadyAfter/4
}

// silence returns what the map should record of a node's silence.
func (h *health) silence(now time.Time, id cell.NodeID) time.Duration {
	silence := now.Sub(h.pulses[id].heard)
	if silence >= h.policy.DeadAfter {
		return h.policy.DeadAfter
	}
	if silence <= h.grace() {
		return 0
	}
	return silence.Truncate(h.policy.DeadAfter / silenceSteps)
}
