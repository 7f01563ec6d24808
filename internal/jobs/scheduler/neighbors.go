package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// A cell asks each other for room every shareEvery, and sooner when tasks of a new
	// kind are stuck. It asks even if it wants none, to know which cells are up.
	shareEvery = time.Second

	// patience is how long a question waits for another cell.
	patience = 1500 * time.Millisecond

	// sharingPatience is for the regular questions, which hold nothing up. Across a saturated link they take seconds.
	sharingPatience = 8 * time.Second
)

func (s *Scheduler) reviewNeighbors(t *actor.Task) {
	for _, c := range s.shardRoutes.fleet.Cells {
		if c.Name != s.config.Name && !s.tended[c.Name] {
			s.tended[c.Name] = true
			t.Go(func(t *actor.Task) { s.keepSharing(t, c.Name) })
			t.Go(func(t *actor.Task) { s.keepReserving(t, c.Name) })
		}
	}
}

// keepSharing asks at a steady pace, however long the answers take, so that a slow cell is not taken for a silent one.
// Wants can be large, so only one question at a time has any.
func (s *Scheduler) keepSharing(t *actor.Task, with string) {
	var offering *actor.Task
	var answered *actor.Task // The last offering that got its answer. It may go on to reserve room.
	idle := func() bool { return offering == nil || offering.Ended() }
	for {
		jams := s.core.Jams()
		offered := idle()
		if offered {
			offering = t.Go(func(t *actor.Task) {
				wants := s.board(t).Wants(with, s.shardRoutes)
				if roundTrip := s.shardRoutes.RoundTrip(with); roundTrip > quickAnswer {
					wants = s.core.WithExpected(wants, roundTrip+shareEvery)
				}
				if rooms, err := s.askRooms(t, with, wants, sharingPatience); err == nil {
					answered = t
					s.share(t, with, wants, rooms)
				}
			})
			t.Until(shareEvery/5, idle)
		} else {
			overtaken := offering
			t.Go(func(t *actor.Task) {
				if _, err := s.askRooms(t, with, nil, sharingPatience); err == nil && answered != overtaken {
					overtaken.Stop() // It was asked earlier, so it has probably been lost.
				}
			})
		}
		t.Sleep(shareEvery / 10)
		t.Until(shareEvery*9/10, func() bool { return idle() && (!offered || s.core.Jams() != jams) })
	}
}

// share passes on the stuck tasks that another cell has just said it has room for.
func (s *Scheduler) share(t *actor.Task, with string, wants []engine.Want, rooms []engine.Room) {
	if t.Now()-s.started < engine.SilentAfter { // Till then, room here may only be unreported.
		return
	}
	roundTrip := s.shardRoutes.RoundTrip(with)
	canHost := hasRoom(rooms) && roundTrip <= hostPatience
	if canHost && s.offerOverdue(t, with) {
		return // There is less room now than the answer said.
	}
	s.board(t).Share(with, wants, rooms, s.shardRoutes)
	if canHost && roundTrip > quickAnswer { // The tasks that could not be passed on may have no time for another question.
		s.offerOverdue(t, with)
	}
}

// offerOverdue offers remote leases in a cell to the stuck tasks that are overdue, and reports whether it had room for any.
func (s *Scheduler) offerOverdue(t *actor.Task, host string) bool {
	reserved := s.askHost(t, host, s.board(t).Overdue())
	s.board(t).OfferRemote(host, reserved)
	return len(reserved) > 0
}

func (s *Scheduler) askRooms(t *actor.Task, cellName string, wants []engine.Want, timeout time.Duration) ([]engine.Room, error) {
	askedAt := t.Now()
	rooms, err := actor.Call[[]engine.Room](t, actor.CellLeader(cellName), methodRooms, wants, timeout)
	if s.shardRoutes.now = t.Now(); err == nil {
		s.shardRoutes.answered[cellName] = t.Now()
		s.shardRoutes.roundTrips[cellName] = t.Now() - askedAt
	}
	return rooms, err
}

func (s *Scheduler) rooms(t *actor.Task, wants []engine.Want) ([]engine.Room, error) {
	if len(wants) == 0 {
		return nil, nil
	}
	s.board(t).NoteClaims(wants)
	return s.core.Rooms(wants), nil
}

// poll returns the cells that have a node large enough for a job, those with the
// most room first. It fails if it is sure that there is none, or if all that it knows of
// refuse the job's submitter. Unless the job is to be spread over cells, it asks no further than it must.
//
// With mustFit, a node that has yet to report does not count. A new job can queue until then, but an update would stop a
// service's tasks for a version that may never start.
func (s *Scheduler) poll(t *actor.Task, spec job.Spec, mustFit bool) (cells []string, err error) {
	wants := []engine.Want{{Demand: engine.DemandOf(spec), Count: spec.Count}}
	if s.learnPolicy(t); !s.core.HasOpenPool(wants[0].Demand) {
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodePoolClosed, "no pool that %s may use is open to preemptible work", spec.Name).
			Advise("An admin can run `cellstone pool open %s`.", spec.Pool)
	}
	rooms := map[string]engine.Room{s.config.Name: s.board(t).Rooms(wants)[0]}
	names, spread := s.cellsIn(spec.Region), slices.Contains(spec.Spread, job.OverCells)
	if len(names) == 0 {
		return nil, adminapi.Errorf(adminapi.Invalid, "unknown_region", "no cell is in region %q", spec.Region).Advise("`cellstone status` shows the regions.")
	}
	fits := func(name string) bool { return rooms[name].Fits && !(mustFit && rooms[name].Assumed) }
	if fits(s.config.Name) && !spread {
		return nil, nil
	}
	actor.Each(t, names, func(t *actor.Task, name string) {
		if answer, err := s.askRooms(t, name, wants, patience); err == nil && len(answer) == 1 {
			rooms[name] = answer[0]
		}
	})
	cells = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !fits(name) })
	slices.SortStableFunc(cells, func(a, b string) int { return cmp.Compare(rooms[b].Count, rooms[a].Count) })
	unsure := slices.ContainsFunc(names, func(name string) bool { r, answered := rooms[name]; return !answered || r.Unreported })
	switch {
	case len(cells) > 0:
		return cells, nil
	case slices.ContainsFunc(names, func(name string) bool { return rooms[name].TrustedOnly }):
		return nil, onlyForAdmins(unsure)
	case unsure && mustFit:
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "no node is known to be able to run the new version of %s, and some have yet to report", spec.Name).
			Advise("Try again when they have. `cellstone status` shows the nodes and cells that are down.")
	case unsure:
		return nil, nil
	}
	for _, name := range names {
		if why := rooms[name].NoImages; why != "" {
			return nil, adminapi.Errorf(adminapi.Refused, "no_images", "no node that is large enough for the job can run images (%s)", why).
				Advise("A node needs root and crun for that.")
		}
	}
	return nil, neverFits(spec, rooms)
}

// cellsIn returns the cells of a region, or all of them.
func (s *Scheduler) cellsIn(region string) (names []string) {
	if s.shardRoutes.alone() && (region == "" || region == s.config.Region) {
		return []string{s.config.Name}
	}
	for _, c := range s.shardRoutes.fleet.Cells {
		if region == "" || c.Region == region {
			names = append(names, c.Name)
		}
	}
	return names
}

// onlyForAdmins refuses a job even if a silent node might take it. That node is probably set up like the rest, and an
// update would then stop a service's tasks for a version that can never start.
func onlyForAdmins(unsure bool) error {
	code, nodes := wire.RejectForbidden, "the nodes"
	if unsure {
		code, nodes = adminapi.CodeNotReady, "some nodes are silent, and the others"
	}
	return adminapi.Errorf(adminapi.Refused, code, "%s that could run the job cannot hide their keys from a task, so they run only the jobs of admins", nodes).
		Advise("Submit it with an admin's token, or run the nodes as root. `cellstone status` says what they expose, and their flag --trust-tasks accepts that.")
}

func neverFits(spec job.Spec, rooms map[string]engine.Room) error {
	needs := spec.Needs()
	if spec.Preemptible {
		return adminapi.Errorf(adminapi.Invalid, adminapi.CodeNeverFits, "no node that takes preemptible work could ever fit a task of %v CPU and %v", needs.CPU, needs.Memory).
			Advise("`cellstone pool list` shows which pools are open. A storage node takes it only if its cgroups can limit CPU, memory and I/O.")
	}
	var largest job.Resources
	for _, r := range rooms {
		largest = job.Resources{CPU: max(largest.CPU, r.Largest.CPU), Memory: max(largest.Memory, r.Largest.Memory)}
	}
	if largest == (job.Resources{}) {
		return adminapi.Errorf(adminapi.Invalid, adminapi.CodeNeverFits, "no node is in pool %s", spec.Pool).
			Advise("Start a node with --pool %s, or choose another pool.", spec.Pool)
	}
	return adminapi.Errorf(adminapi.Invalid, adminapi.CodeNeverFits, "no node for pool %s could ever fit a task of %v CPU and %v; the most that any has is %v CPU, or %v",
		spec.Pool, needs.CPU, needs.Memory, largest.CPU, largest.Memory)
}

// deliver takes a handoff from another shard.
func (s *Scheduler) deliver(t *actor.Task, handoff engine.Handoff) (none struct{}, err error) {
	f, err := s.fileOf(t, handoff.To)
	if err != nil {
		return none, err
	}
	s.learnRevocations(handoff)
	// The sender repeats a handoff until it is acknowledged, and each repeat waits for the seals of the first.
	key := fmt.Sprintf("handoff %x %d", handoff.Digest(), handoff.Last) // No job has such a name.
	if f.Reserve(handoff) && !s.await(t, f, f.sealFor(key+" reserved", methodDeliver, false, t.Now())) {
		return none, s.unavailable()
	}
	before := f.lastChange()
	f.Receive(handoff)
	if len(handoff.Items) == 0 { // See prepareReceiver.
		return none, nil
	}
	if !s.await(t, f, f.sealFor(key, methodDeliver, f.lastChange() != before, t.Now())) {
		return none, s.unavailable()
	}
	return none, nil
}

// release accepts only once every later owner of the shard is sure to wait too.
func (s *Scheduler) release(t *actor.Task, r engine.Release) (accepted bool, err error) {
	f, err := s.fileOf(t, r.Shard)
	if err != nil {
		return false, err
	}
	accepted = f.TakeOver(r)
	if !f.stored(t, actor.Timeout) || len(r.Stopping) > 0 && f.confirm(t) != nil {
		return false, s.unavailable()
	}
	return accepted, nil
}
