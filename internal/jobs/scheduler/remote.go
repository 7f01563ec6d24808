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

// hostPatience is how soon a cell must answer to be given a remote lease. A relayed check-in waits for only job.CheckInEvery.
const hostPatience = 700 * time.Millisecond

type reserveRequest struct {
	Grantor      string               `json:"grantor"`
	Reservations []engine.Reservation `json:"reservations"`
	Shunned      []string             `json:"shunned,omitempty"` // See engine.Board.Shunned.
}

func hasRoom(rooms []engine.Room) bool {
	return slices.ContainsFunc(rooms, func(r engine.Room) bool { return r.Count > 0 })
}

// findHost has the first cell that has room for some tasks reserve it.
func (s *Scheduler) findHost(t *actor.Task, requests []engine.Reservation) (host string, reserved []engine.Reservation) {
	if len(requests) == 0 {
		return "", nil
	}
	var wants []engine.Want
	listed := map[engine.Demand]bool{}
	for _, r := range requests {
		if !listed[r.Demand] {
			listed[r.Demand], wants = true, append(wants, engine.Want{Demand: r.Demand, Count: 1})
		}
	}
	others := slices.DeleteFunc(s.cellsIn(""), func(name string) bool { return name == s.config.Name })
	var hosts []string // The quickest first.
	actor.Each(t, others, func(t *actor.Task, name string) {
		if rooms, err := s.askRooms(t, name, wants, hostPatience); err == nil && hasRoom(rooms) {
			hosts = append(hosts, name)
		}
	})
	for _, host := range hosts {
		if reserved := s.askHost(t, host, requests); len(reserved) > 0 {
			return host, reserved
		}
	}
	return "", nil
}

// askHost returns the requests that a cell has found room for. If its answer is lost, the room is soon free again.
func (s *Scheduler) askHost(t *actor.Task, host string, requests []engine.Reservation) []engine.Reservation {
	if c, _ := s.atlas.fleet.Cell(host); len(requests) == 0 || c.Duty != fleet.Active {
		return nil
	}
	req := reserveRequest{Grantor: s.config.Name, Reservations: requests, Shunned: s.board(t).Shunned(host)}
	reserved, _ := actor.Call[[]engine.Reservation](t, actor.Chief(host), methodReserve, req, hostPatience)
	return reserved
}

// keepReserving repeats the reservations that this cell has in another, whose leader may be new and know nothing of them.
func (s *Scheduler) keepReserving(t *actor.Task, host string) {
	for {
		t.Sleep(job.CheckInEvery)
		if held := s.core.RemoteLeases(host); len(held) > 0 {
			t.Go(func(t *actor.Task) {
				actor.Call[[]engine.Reservation](t, actor.Chief(host), methodReserve, reserveRequest{Grantor: s.config.Name, Reservations: held}, patience)
			})
		}
	}
}

func (s *Scheduler) reserve(t *actor.Task, req reserveRequest) ([]engine.Reservation, error) {
	return s.board(t).Reserve(req.Grantor, req.Reservations, req.Shunned), nil
}

// relayed answers the check-in of another cell's node.
func (s *Scheduler) relayed(t *actor.Task, r engine.Relay) (job.Orders, error) {
	if c, _ := s.atlas.fleet.Cell(r.Cell); c.Duty != fleet.Active {
		r.Draining = true
	}
	return s.answer(t, engine.RemoteName(r.Cell, r.CheckIn.Node), s.board(t).CheckInRemote(r), nil)
}
