package scheduler

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// This file carries the messages of remote leases, which engine/remote.go describes.

const (
	// A cell that answers within quickAnswer is preferred as a host. Its relays are answered within the node's check-in.
	quickAnswer = 700 * time.Millisecond

	// hostPatience is how soon a cell must answer to be given a remote lease. The first renewal reaches the node two
	// round trips and up to one check-in after the lease began, and that must be within job.LeaseTerm.
	hostPatience = 5250 * time.Millisecond

	// relayPatience leaves the grantor a second to store what it grants.
	relayPatience = hostPatience + job.CheckInEvery
)

type reserveRequest struct {
	Grantor      string               `json:"grantor"`
	Reservations []engine.Reservation `json:"reservations"`
	Shunned      []string             `json:"shunned,omitempty"` // See engine.Board.Shunned.
}

func hasRoom(rooms []engine.Room) bool {
	return slices.ContainsFunc(rooms, func(r engine.Room) bool { return r.Count > 0 })
}

// findHost has a cell reserve room for some tasks, which were to be passed to their destination. The quick cells come
// first. A slow destination is not asked about room again, which would cost a lost task another round trip.
func (s *Scheduler) findHost(t *actor.Task, destination string, requests []engine.Reservation) (string, []engine.Reservation) {
	if len(requests) == 0 {
		return "", nil
	}
	var quick, slow []string
	for _, name := range s.cellsIn("") {
		switch roundTrip := s.shardRoutes.RoundTrip(name); {
		case name == s.config.Name:
		case roundTrip <= quickAnswer:
			quick = append(quick, name)
		case roundTrip <= hostPatience && !s.shardRoutes.isGone(name, t.Now()):
			slow = append(slow, name)
		}
	}
	if host, reserved := s.findHostAmong(t, quick, requests, quickAnswer); len(reserved) > 0 {
		return host, reserved
	}
	if i := slices.Index(slow, destination); i >= 0 {
		if reserved := s.askHost(t, destination, requests); len(reserved) > 0 {
			return destination, reserved
		}
		slow = slices.Delete(slow, i, i+1)
	}
	return s.findHostAmong(t, slow, requests, hostPatience)
}

// findHostAmong has the first of some cells that has room for some tasks reserve it.
func (s *Scheduler) findHostAmong(t *actor.Task, cells []string, requests []engine.Reservation, timeout time.Duration) (string, []engine.Reservation) {
	var wants []engine.Want
	listed := map[engine.Demand]bool{}
	for _, r := range requests {
		if !listed[r.Demand] {
			listed[r.Demand], wants = true, append(wants, engine.Want{Demand: r.Demand, Count: 1, Rerun: true, Preempts: r.ForCheckout()})
		}
	}
	var free, full []string // The quickest first.
	actor.Each(t, cells, func(t *actor.Task, name string) {
		switch rooms, err := s.askRooms(t, name, wants, timeout); {
		case err != nil || !hasRoom(rooms):
		case slices.ContainsFunc(rooms, func(r engine.Room) bool { return r.Count > r.Preempting }):
			free = append(free, name)
		default:
			full = append(full, name)
		}
	})
	for _, host := range slices.Concat(free, full) {
		if reserved := s.askHost(t, host, requests); len(reserved) > 0 {
			return host, reserved
		}
	}
	return "", nil
}

// askHost returns the requests that a cell has found room for. If its answer is lost, the room is soon free again.
func (s *Scheduler) askHost(t *actor.Task, host string, requests []engine.Reservation) []engine.Reservation {
	if c, _ := s.shardRoutes.fleet.Cell(host); len(requests) == 0 || c.Duty != fleet.Active {
		return nil
	}
	req := reserveRequest{Grantor: s.config.Name, Reservations: requests, Shunned: s.board(t).Shunned(host)}
	timeout := min(quickAnswer+2*s.shardRoutes.RoundTrip(host), s.shardRoutes.timeout(host))
	reserved, _ := actor.Call[[]engine.Reservation](t, actor.CellLeader(host), methodReserve, req, timeout)
	return reserved
}

// keepReserving repeats the reservations that this cell has in another, whose leader may be new and know nothing of them.
func (s *Scheduler) keepReserving(t *actor.Task, host string) {
	for {
		t.Sleep(job.CheckInEvery)
		if held := s.core.RemoteLeases(host); len(held) > 0 {
			t.Go(func(t *actor.Task) {
				actor.Call[[]engine.Reservation](t, actor.CellLeader(host), methodReserve, reserveRequest{Grantor: s.config.Name, Reservations: held}, hostPatience)
			})
		}
	}
}

func (s *Scheduler) reserve(t *actor.Task, req reserveRequest) ([]engine.Reservation, error) {
	return s.board(t).Reserve(req.Grantor, req.Reservations, req.Shunned, s.shardRoutes.RoundTrip(req.Grantor)), nil
}

// relay passes a node's check-in on to a cell that has room reserved on the node.
func (s *Scheduler) relay(t *actor.Task, visit *engine.Visit, r engine.Relay) {
	answer, err := actor.Call[job.Orders](t, actor.CellLeader(r.Grantor), methodRelay, r, relayPatience)
	if err == nil && len(answer.Orders) > 0 { // An empty answer must not replace one that the node has yet to be given.
		s.board(t).AddRemote(visit, r.Grantor, answer.Orders)
	}
}

// relayed answers the check-in of another cell's node.
func (s *Scheduler) relayed(t *actor.Task, r engine.Relay) (job.Orders, error) {
	if c, _ := s.shardRoutes.fleet.Cell(r.Cell); c.Duty != fleet.Active {
		r.Draining = true
	}
	return s.answer(t, engine.RemoteName(r.Cell, r.CheckIn.Node), s.board(t).CheckInRemote(r), nil)
}
