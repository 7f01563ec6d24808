package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// This is the host's side of a remote lease (see remote.go). The host stores nothing and grants nothing. It keeps room
// for as long as the granting cell keeps asking, and a run that has no reservation is a stranger like any other.

// reservationTerm is how long a reservation lasts. The granting cell repeats it every second. The first repeat comes a
// round trip later still, so a new reservation lasts that much longer. It must last no longer than it needs to: if the
// grantor's scheduler dies before it has used the room, the next one finds the host full until then.
const reservationTerm = 3 * time.Second

// A Reservation is room on a node for a task that another cell holds. Without a Node, it is a request for some.
type Reservation struct {
	Task job.TaskID `json:"task"`
	Demand
	Node string `json:"node,omitempty"`
}

// A reservation is a Reservation as its host keeps it.
type reservation struct {
	grantor string
	task    job.TaskID
	pool    string
	needs   job.Resources
	until   time.Duration
}

// Reserve keeps the reservations that name a node, and finds room for the others, on any node but the shunned ones.
// That may overbook a node, as an offer can. It returns those that it has added a node to. The round trip is to the grantor.
func (b *Board) Reserve(grantor string, reservations []Reservation, shunned []string, roundTrip time.Duration) (placed []Reservation) {
	var room *spareRoom
	var planner planner
	for _, r := range reservations {
		if r.Needs.CPU <= 0 || r.Needs.Memory <= 0 {
			continue
		}
		if n := b.byName[r.Node]; n != nil && !n.remote() {
			b.reserve(n, grantor, r, reservationTerm)
		}
		if r.Node != "" || !b.inRegion(r.Demand) {
			continue
		}
		if room == nil {
			room = b.roomForGuests()
			planner = b.newPlanner(room)
			room.holds = nil // These tasks have all run before.
			room.dropClaims(func(d Demand) bool {
				return slices.ContainsFunc(reservations, func(r Reservation) bool { return r.Demand == d })
			})
			for pool, candidates := range room.pools {
				room.pools[pool] = slices.DeleteFunc(candidates, func(c candidate) bool { return slices.Contains(shunned, c.node.name) })
			}
		}
		var n *node
		if c := best(room.openTo(r.Demand, true), new(part), r.Demand); c != nil {
			n = c.node
		} else if p := planner.chooseForGuest(r.Demand, shunned); p != nil {
			n = p.node
			b.makeRoom(p, r.Task.Job, true)
		} else {
			continue
		}
		b.reserve(n, grantor, r, reservationTerm+roundTrip)
		b.nudge(n)
		b.meetClaim(r.Demand)
		room.measure(n)
		r.Node = n.name
		placed = append(placed, r)
	}
	return placed
}

func (b *Board) reserve(n *node, grantor string, r Reservation, term time.Duration) {
	n.dropReservations(func(old reservation) bool { return old.grantor == grantor && old.task == r.Task })
	n.reservations = append(n.reservations, reservation{grantor, r.Task, r.Pool, r.Needs, b.now + term})
	n.used = plus(n.used, r.Needs)
	n.edition++
}

func (n *node) dropReservations(matches func(reservation) bool) (dropped bool) {
	n.reservations = slices.DeleteFunc(n.reservations, func(r reservation) bool {
		if !matches(r) {
			return false
		}
		n.used = minus(n.used, r.needs)
		dropped = true
		return true
	})
	return dropped
}

func (n *node) reservedFor(task job.TaskID) bool {
	return slices.ContainsFunc(n.reservations, func(r reservation) bool { return r.task == task })
}

// reservedForOtherPools counts the reservations that are for another pool than the node's present one.
func (n *node) reservedForOtherPools() (count int) {
	for _, r := range n.reservations {
		count += oneIf(r.pool != n.pool)
	}
	return count
}

// A Relay is a node's check-in as its host passes it on, with what the host knows of the node.
type Relay struct {
	Grantor string `json:"grantor"`
	Cell    string `json:"cell"`

	// CheckIn lacks the host's own leases, and its capacity is what the grantor has reserved.
	CheckIn job.CheckIn `json:"check_in"`

	Host     string `json:"host"` // Of the node's address.
	Pool     string `json:"pool"`
	Loan     Loan   `json:"loan,omitzero"`
	Draining bool   `json:"draining,omitempty"`
	Paused   bool   `json:"paused,omitempty"`
	Leaving  int    `json:"leaving,omitempty"` // See NodeStatus.

	// Lacks is how much of the reserved room preemptible tasks have yet to leave.
	Lacks job.Resources `json:"lacks,omitzero"`
}

// Relays returns a check-in that has just been taken in, for each cell that has room reserved on its node.
func (b *Board) Relays(c job.CheckIn) (relays []Relay) {
	n := b.node(c.Node)
	if len(n.reservations) == 0 {
		return nil
	}
	c.Fitness.Capacity = job.Resources{}
	c.Reports = slices.DeleteFunc(slices.Clone(c.Reports), func(r job.Report) bool { return n.granted[leaseID{r.Task, r.Epoch}] != nil })
	for _, r := range n.reservations {
		i := slices.IndexFunc(relays, func(relay Relay) bool { return relay.Grantor == r.grantor })
		if i < 0 {
			i, relays = len(relays), append(relays, Relay{
				Grantor: r.grantor, Cell: b.cell, CheckIn: c,
				Host: n.host, Pool: n.pool, Loan: b.loanOf(n), Draining: n.draining, Paused: n.paused, Leaving: n.leaving(),
				Lacks: greater(times(n.free(), -1), job.Resources{}),
			})
		}
		relays[i].CheckIn.Fitness.Capacity.CPU += r.needs.CPU
		relays[i].CheckIn.Fitness.Capacity.Memory += r.needs.Memory
	}
	return relays
}
