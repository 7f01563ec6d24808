package sim

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// routes carry commands and answers between cells, and within one.
type routes struct {
	world      *world
	farDelay   time.Duration // One way, between cells.
	byEnds     map[[2]*site]*route
	all        []*route
	unruliness float64
	detained   func(*rangeCall) bool // If it is set, these commands wait where they are.
	marksHeld  bool                  // No cell's marks reach the directory, even after a heal.

	cutLinks [][2]*machine // Pairs of machines, in different cells, that cannot reach each other.
}

// A route is one direction between two cells. Calls have a lane of their own, as
// they have their own connections.
type route struct {
	from, to *site

	cuts    int // Faults may overlap.
	held    []routedMessage
	delay   time.Duration   // Beyond the usual.
	rate    int             // Bytes a second in the bulk lane; zero for any.
	waiting []routedMessage // For that rate.
	queue   time.Duration   // How much of that rate's time calls can spend behind the bulk lane. See queueingDelay.
	lastDue [2]time.Duration
}

type routedMessage struct {
	size   int
	urgent bool
	arrive func()
	lost   func() // Its connection has broken.
}

func newRoutes(w *world) *routes {
	return &routes{world: w, farDelay: ms, byEnds: map[[2]*site]*route{}}
}

func (rs *routes) between(from, to *site) *route {
	key := [2]*site{from, to}
	if rs.byEnds[key] == nil {
		rs.byEnds[key] = &route{from: from, to: to}
		rs.all = append(rs.all, rs.byEnds[key])
	}
	return rs.byEnds[key]
}

// linking returns the routes from each of some cells to each of the others.
func (rs *routes) linking(senders, receivers []*site) (found []*route) {
	for _, from := range senders {
		for _, to := range receivers {
			if from != to {
				found = append(found, rs.between(from, to))
			}
		}
	}
	return found
}

// bothWays returns the routes between a cell and some others.
func (rs *routes) bothWays(s *site, others ...*site) []*route {
	return append(rs.linking([]*site{s}, others), rs.linking(others, []*site{s})...)
}

func (rs *routes) send(r *route, m routedMessage) {
	w, restores, arrive := rs.world, r.from.restores, m.arrive
	m.arrive = func() {
		if r.from.restores == restores {
			arrive()
		} else {
			m.lost() // Putting disks back takes longer than any connection lasts.
		}
	}
	switch {
	case w.chance(rs.unruliness):
		w.note(commandLost, nil)
		w.after(w.around(ms, time.Second), m.lost)
	case w.chance(rs.unruliness):
		w.note(commandLate, nil)
		r.land(m, w.around(rs.farDelay, 12*time.Second))
	case m.urgent:
		r.launch(m, r.queueingDelay())
	case r.rate == 0 && len(r.waiting) == 0:
		r.launch(m, 0)
	default:
		if r.waiting = append(r.waiting, m); len(r.waiting) == 1 {
			r.trickle()
		}
	}
}

// trickle sends what waits for a narrow route, at whatever its rate then is.
func (r *route) trickle() {
	const steps = 50 // In a second.
	r.from.after(time.Second/steps, func() {
		budget := r.rate / steps
		for ; len(r.waiting) > 0 && (r.rate == 0 || r.waiting[0].size <= budget); r.waiting = r.waiting[1:] {
			budget -= r.waiting[0].size
			r.launch(r.waiting[0], 0)
		}
		if len(r.waiting) > 0 {
			r.waiting[0].size -= budget
			r.trickle()
		}
	})
}

// queueingDelay returns how long a call waits in a narrow route's queue. Its own connection does not help it there. TCP
// keeps the queue as full as it can, and holds the rest of the bulk lane back at the sender.
func (r *route) queueingDelay() time.Duration {
	if r.rate == 0 {
		return 0
	}
	waiting := 0
	for _, m := range r.waiting {
		waiting += m.size
	}
	return min(r.queue, time.Duration(waiting)*time.Second/time.Duration(r.rate))
}

// launch sends a message after the others in its lane, and after a delay in a queue.
func (r *route) launch(m routedMessage, queued time.Duration) {
	w, delay, lane := r.from.world, queued+r.from.network.delay(), 0
	if r.from != r.to {
		delay += w.routes.farDelay + r.delay
	}
	if m.urgent {
		lane = 1
	}
	r.lastDue[lane] = max(r.lastDue[lane], w.now+delay)
	r.land(m, r.lastDue[lane]-w.now)
}

func (r *route) land(m routedMessage, delay time.Duration) {
	r.from.after(delay, func() {
		if r.cuts > 0 {
			r.held = append(r.held, m)
		} else {
			m.arrive()
		}
	})
}

func (rs *routes) cut(routes []*route) []*route {
	for _, r := range routes {
		rs.world.tracef(nil, "the route %s -> %s is cut", r.from.name, r.to.name)
		r.cuts++
	}
	return routes
}

// mend ends one cut of each route. What a route has held arrives late, or never.
func (rs *routes) mend(routes []*route) {
	w := rs.world
	if w.chance(0.5) {
		rs.drop(routes)
	}
	for _, r := range routes {
		if r.cuts = max(0, r.cuts-1); r.cuts > 0 {
			continue
		}
		w.tracef(nil, "the route %s -> %s is open", r.from.name, r.to.name)
		for _, m := range r.held {
			w.after(0, m.arrive)
		}
		r.held = nil
	}
}

// drop breaks the connections on some routes, with what they have held.
func (rs *routes) drop(routes []*route) {
	for _, r := range routes {
		for _, m := range r.held {
			rs.world.after(0, m.lost)
		}
		r.held = nil
	}
}

// detains reports whether a command must wait where it is.
func (rs *routes) detains(p *rangeCall) bool {
	return rs.marksHeld && p.callsMethod(fleet.MethodStoreMarks) || rs.detained != nil && rs.detained(p)
}

func (rs *routes) heal() {
	rs.unruliness, rs.detained = 0, nil
	rs.cutLinks = nil
	for _, r := range rs.all {
		r.cuts, r.delay, r.rate, r.queue = 0, 0, 0, 0
	}
	rs.mend(rs.all)
}
