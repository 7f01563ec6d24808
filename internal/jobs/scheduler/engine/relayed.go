package engine

import (
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A grantor's answer to a relayed check-in may take longer than the node can wait. So the host keeps the latest answer
// from each grantor, and adds it to the next orders that it gives the node. An answer is late if those orders answer a
// later check-in than the one that was relayed. A late answer must not do what the grantor did not allow:
//
//   - Its leases must end when they would have ended had it come in time. So they are shortened by the time between the
//     two check-ins. That time is taken from the node's own clock, because the host's may have been frozen meanwhile.
//   - It must not start a run that the node has had and forgotten. So it may start only a run that the node has never
//     reported, and may renew only a run that the node reports now.
//
// See journal/bugs/1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md.

// relayState is what a host remembers of a node for its grantors' answers.
type relayState struct {
	answers []relayedAnswer // One for each grantor that has answered.

	// reported holds the last visit that listed each run of another cell, for a lease's term. It is nil until the first relay.
	reported map[leaseID]*Visit
}

type relayedAnswer struct {
	grantor string
	visit   *Visit // That was relayed.
	orders  []job.Order
	given   bool // To the node.
}

// noteReports records the runs that a visit lists and that are not the host's own.
func (s *relayState) noteReports(v *Visit) {
	if s.reported == nil && len(v.node.reservations) > 0 {
		s.reported = map[leaseID]*Visit{}
	}
	if s.reported == nil {
		return
	}
	maps.DeleteFunc(s.reported, func(_ leaseID, last *Visit) bool { return v.arrived-last.arrived > job.LeaseWait })
	for _, r := range v.over {
		s.reported[leaseID{r.Task, r.Epoch}] = v
	}
}

// AddRemote takes a grantor's answer to a visit that was relayed to it, unless it has answered a later one.
func (b *Board) AddRemote(v *Visit, grantor string, orders []job.Order) {
	n := v.node
	i := slices.IndexFunc(n.relayed.answers, func(a relayedAnswer) bool { return a.grantor == grantor })
	if i < 0 {
		i = len(n.relayed.answers)
		n.relayed.answers = append(n.relayed.answers, relayedAnswer{})
	} else if n.relayed.answers[i].visit.arrived > v.arrived {
		return
	}
	n.relayed.answers[i] = relayedAnswer{grantor: grantor, visit: v, orders: orders}
	startsRun := func(o job.Order) bool { return o.Spec != nil && n.relayed.reported[leaseID{o.Task, o.Epoch}] == nil }
	if n.visit.answered && slices.ContainsFunc(orders, startsRun) {
		b.nudge(n)
	}
}

// HasRemote reports whether a grantor's answer, to this visit or to an earlier one, waits to be given to the node.
func (v *Visit) HasRemote(grantor string) bool {
	return slices.ContainsFunc(v.node.relayed.answers, func(a relayedAnswer) bool { return a.grantor == grantor && !a.given })
}

// remoteOrders takes the orders of the grantors' answers. It holds back an order to start unless the task still has its room.
func (v *Visit) remoteOrders() (orders []job.Order) {
	n := v.node
	for i := range n.relayed.answers {
		a := &n.relayed.answers[i]
		for _, o := range a.orders {
			if o.Spec != nil {
				o.Cell = a.grantor
			}
			hasRoom := n.reservedFor(o.Task) && o.Pool == n.pool && n.leaving() == 0 && covers(n.free(), job.Resources{})
			if o.Spec != nil && !o.Stop && !hasRoom {
				continue
			}
			if o, valid := v.updated(o, a.visit); valid {
				orders = append(orders, o)
			}
		}
		a.orders = nil
		a.given = true
	}
	return orders
}

// updated returns an order that answered a relayed visit as an answer to v, and whether it may still be given.
func (v *Visit) updated(o job.Order, relayed *Visit) (_ job.Order, valid bool) {
	if relayed == v {
		return o, true
	}
	elapsed := v.askedAt - relayed.askedAt
	if v.boot != relayed.boot || relayed.askedAt == 0 || elapsed < 0 { // An older node does not say when it asked.
		return o, false
	}
	if o.Forget {
		return o, true
	}
	o.Left -= elapsed
	lastReport := v.node.relayed.reported[leaseID{o.Task, o.Epoch}]
	return o, o.Left > 0 && (lastReport == v || lastReport == nil && o.Spec != nil)
}
