package celltest

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A Range is the truth about one range. Tests may set its size and load.
type Range struct {
	cell.Range
	Leader cell.NodeID
	Term   uint64

	Bytes uint64

	SizeMiddle keyspace.Position
	Load       int // Commands a second.

	Standby bool // Its load is a stream's writes.

	OneTag bool          // All the load is on one tag.
	Slow   []cell.NodeID // Followers that stay behind.

	commands uint64
	aim      cell.Order
	copying  map[cell.NodeID]time.Duration // The time that each learner still needs.
}

func (r *Range) lead(node cell.NodeID) {
	r.Leader, r.Term, r.aim, r.commands = node, r.Term+1, cell.Order{}, 0
}

// elect reports whether the range has a leader, after choosing one if it can.
func (c *Cell) elect(r *Range) bool {
	switch allUp := !slices.ContainsFunc(r.Replicas, func(replica cell.Replica) bool { return !c.up(replica.ID.Node()) }); {
	case !allUp && !r.HasQuorum(c.up):
		r.Leader = 0
	case r.Leader == 0 || !c.up(r.Leader):
		r.lead(c.firstUp(r.Voters()))
		c.Node(r.Leader).Counters.Elections++
	case c.Node(r.Leader).Stuck:
		fit := slices.DeleteFunc(r.Voters(), func(id cell.ReplicaID) bool { return !c.up(id.Node()) || c.Node(id.Node()).Stuck })
		if len(fit) > 0 {
			r.lead(fit[0].Node())
		}
	}
	return r.Leader != 0
}

func (c *Cell) firstUp(replicas []cell.ReplicaID) cell.NodeID {
	return replicas[slices.IndexFunc(replicas, func(id cell.ReplicaID) bool { return c.up(id.Node()) })].Node()
}

// fits reports whether a node would take a range's snapshot. A node whose FreeBytes is zero has room for anything.
func (c *Cell) fits(r *Range, node cell.NodeID) bool {
	free := c.Node(node).FreeBytes
	return free == 0 || r.Bytes < free
}

func (c *Cell) copy(r *Range, d time.Duration) {
	for _, id := range r.With(cell.Learner) {
		node := id.Node()
		if r.copying[node] <= 0 || !c.up(node) || !c.fits(r, node) {
			continue
		}
		if r.copying[node] -= d; r.copying[node] > 0 {
			continue
		}
		if counters := &c.Node(r.Leader).Counters; r.aim.Repair {
			counters.RepairBytes += r.Bytes
		} else {
			counters.BalanceBytes += r.Bytes
		}
	}
}

// move takes the next step toward the voters that were ordered.
func (c *Cell) move(r *Range) {
	wanted := func(replica cell.Replica) bool { return slices.Contains(r.aim.Voters, replica.ID.Node()) }
	stray := func(replica cell.Replica) bool { return replica.Role == cell.Learner && !wanted(replica) }
	ready := func(node cell.NodeID) bool {
		replica, _ := r.ReplicaOn(node)
		return replica.Role == cell.Voter || c.up(node) && r.copying[node] <= 0
	}
	missing := slices.DeleteFunc(slices.Clone(r.aim.Voters), func(node cell.NodeID) bool { _, ok := r.ReplicaOn(node); return ok })
	switch {
	case r.Joint():
		c.leaveJoint(r)
	case r.aim.Voters == nil:
	case slices.ContainsFunc(r.Replicas, stray):
		r.change(slices.DeleteFunc(slices.Clone(r.Replicas), stray))
	case len(missing) > 0:
		c.addLearner(r, missing[0])
	case r.Settled() && len(r.Replicas) == len(r.aim.Voters):
		r.aim = cell.Order{}
	case !slices.ContainsFunc(r.aim.Voters, func(node cell.NodeID) bool { return !ready(node) }):
		r.enterJoint(wanted)
	}
}

func (r *Range) change(replicas []cell.Replica) { r.Generation, r.Replicas = r.Generation+1, replicas }

func (c *Cell) addLearner(r *Range, node cell.NodeID) {
	r.change(append(slices.Clone(r.Replicas), cell.Replica{ID: cell.NewReplicaID(r.Generation+1, node), Role: cell.Learner}))
	if r.copying == nil {
		r.copying = map[cell.NodeID]time.Duration{}
	}
	r.copying[node] = max(c.CopyTime, 1)
	c.Copies++
}

func (r *Range) enterJoint(wanted func(cell.Replica) bool) {
	replicas := slices.Clone(r.Replicas)
	for i, replica := range replicas {
		if replica.Role == cell.Learner {
			replicas[i].Role = cell.Incoming
		} else if !wanted(replica) {
			replicas[i].Role = cell.Outgoing
		}
	}
	r.change(replicas)
}

func (c *Cell) leaveJoint(r *Range) {
	if own, _ := r.ReplicaOn(r.Leader); own.Role == cell.Outgoing {
		r.lead(c.firstUp(r.With(cell.Voter, cell.Incoming)))
		return
	}
	replicas := slices.Clone(r.Replicas)
	for i, replica := range replicas {
		if replicas[i].Role = cell.Voter; replica.Role == cell.Outgoing || replica.Role == cell.Learner {
			replicas[i].Role = cell.Learner
		}
	}
	r.change(replicas)
}
