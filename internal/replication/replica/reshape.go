package replica

import (
	"encoding/json"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
)

// handOverLimit is how long a leader holds its requests for a successor.
var handOverLimit = liveness.Wait{InRoom: 150 * time.Millisecond, RoundTrips: 3}

// largeBacklog is the size beyond which a backlog is costly for a split to copy. The leader only reports that. It never
// puts a split off, because some backlogs cannot shrink until the range has split.
const largeBacklog = 32 << 20

// Order takes an order from the controller, if it is still current.
func (r *Replica) Order(order cell.Order) {
	r.drain()
	t, current := r.leaderState, r.state.Range
	if t == nil || order.Generation != current.Generation {
		return
	}
	t.stir()
	switch member, _ := current.ReplicaOn(order.Lead); {
	case len(order.Voters) > 0:
		t.goal = &order
	case !t.mayReshape():
	case order.Split != nil && order.Split.Right == 0 && !r.env.Host.HasCheckpoint(r):
		// The split discards keys, which restored disks may have served since the part's own copy split off.
	case order.Split != nil && current.Settled() && current.Bounds.CanSplitAt(order.Split.At):
		// Evaluation waits for the split, so no effect lands on the wrong side.
		t.proposed(r.raft.Propose(encodeSplit(*order.Split)))
		t.reshaping, t.splitting, t.goal = t.last, t.last, nil
	case member.ID != 0 && t.couldLead(member.ID):
		t.handOver(member.ID)
	}
}

// mayReshape allows one change at a time, and none until a tick after the last,
// by when the followers have applied it and can campaign.
func (t *leaderState) mayReshape() bool {
	return t.eval != nil && t.successor == 0 && !t.needsBarrier() && t.storeHasOpening() && t.reshaping <= min(t.committed, t.replica.stored)
}

// needsBarrier reports whether the leader has applied a joint configuration, and has proposed no barrier since.
func (t *leaderState) needsBarrier() bool {
	current := t.replica.state.Range
	return current.Joint() && t.barrierFor != current.Generation
}

// proposeBarrier proposes an empty entry once the leader has applied a joint configuration. The leader does not propose
// to leave that configuration until the entry is committed, which shows that a majority of the new voters had the range
// after they became voters. Their earlier acknowledgments do not show that, because a disk may have been emptied since.
//
// Without the barrier, the entry that leaves could be in the leader's log while most new voters are empty. Nobody could
// then tell whether they had committed writes by themselves, so refill could not help, and the range would never serve.
func (t *leaderState) proposeBarrier() {
	if !t.needsBarrier() || t.successor != 0 { // Raft drops proposals during a leadership transfer.
		return
	}
	t.proposed(t.replica.raft.Propose(nil))
	t.reshaping = t.last
	t.barrierFor = t.replica.state.Range.Generation
}

// move takes the next step toward the ordered voters. Any leader finishes a
// swap that it finds half done, with or without an order.
func (t *leaderState) move() {
	r, current := t.replica, t.replica.state.Range
	if !t.mayReshape() || t.goal == nil && !current.Joint() {
		return
	}
	if self, _ := current.ReplicaOn(r.env.Self); self.Role == cell.Outgoing && t.abdicate() {
		return
	}
	if current.Joint() && !r.env.Host.Recorded(current) {
		return // The old voters are let go only once the map names the new. Package rejoin relies on that.
	}
	if current.Joint() && t.awaitsRefill() {
		return
	}
	var goal []cell.NodeID
	if t.goal != nil {
		goal = t.goal.Voters
	}
	next, arrived := current.StepToward(goal, t.caughtUp)
	switch {
	case arrived:
		t.goal = nil
	case next.Generation > current.Generation && next.HasQuorum(r.env.Peers.Up) && (!next.Joint() || t.canCommitUnder(next)):
		t.proposed(r.raft.ProposeConfChange(confChange(current, next)))
		t.reshaping = t.last
	}
}

// canCommitUnder reports whether a generation's majorities are in step. A voter whose
// node is up may have lost its copy, and without a leader it would never get another.
func (t *leaderState) canCommitUnder(next cell.Range) bool {
	return next.HasQuorum(func(node cell.NodeID) bool {
		member, _ := next.ReplicaOn(node)
		return member.ID == t.replica.id || t.caughtUp(member.ID)
	})
}

// confChange puts one step of a move in the library's terms. The next
// generation rides along whole.
func confChange(current, next cell.Range) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	change.Context, _ = json.Marshal(next) // It is plain data.
	if current.Joint() {
		return change // An empty change leaves the joint state.
	}
	add := func(kind pb.ConfChangeType, ids []cell.ReplicaID) {
		for _, id := range ids {
			change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(id))})
		}
	}
	if next.Joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		add(pb.ConfChangeAddNode, next.With(cell.Incoming))
		add(pb.ConfChangeAddLearnerNode, next.With(cell.Outgoing))
	}
	add(pb.ConfChangeAddLearnerNode, without(next.Members(), current.Members()))
	add(pb.ConfChangeRemoveNode, without(current.Members(), next.Members()))
	return change
}

func without(ids, others []cell.ReplicaID) []cell.ReplicaID {
	return slices.DeleteFunc(ids, func(id cell.ReplicaID) bool { return slices.Contains(others, id) })
}

// steer hands over when this node is unfit, and calls off a hand-over that hangs. It may end the leadership.
func (t *leaderState) steer() {
	r := t.replica
	hangs := t.successor != 0 && (r.now() >= t.handOverBy || !r.env.Peers.Up(t.successor.Node()))
	switch {
	case hangs && r.env.Host.HasSlowNetwork():
		// A transfer needs a round trip within handOverLimit, so the next try would probably hang too. The followers
		// can elect a leader without using this node's links. See journal/621.
		r.logger.Info("stepping down, because the network is too slow to hand over")
		r.raiseTerm(r.term + 1)
		r.wakeBy(r.now())
		r.drain()
	case hangs:
		r.raft.TransferLeader(uint64(r.id)) // Naming itself calls it off.
		t.successor, t.handOverBy = 0, r.now()+r.span(handOverLimit)
	case t.successor != 0:
		r.wakeBy(t.handOverBy)
	case (t.yielding || r.env.Peers.Peer(r.env.Self).Unfit) && r.now() >= t.handOverBy:
		if t.yielding || !t.isAsGoodAsAnySuccessor() {
			t.abdicate()
		}
		t.yielding = false
	}
}

// isAsGoodAsAnySuccessor reports whether some replicas look fit to lead, but all of them have disks as slow as this one's.
func (t *leaderState) isAsGoodAsAnySuccessor() bool {
	r := t.replica
	fit := slices.DeleteFunc(r.state.Range.Members(), func(id cell.ReplicaID) bool { return !t.couldLead(id) })
	return len(fit) > 0 && !slices.ContainsFunc(fit, func(id cell.ReplicaID) bool { return !r.env.Host.IsNoWorseThan(id.Node()) })
}

// PreferSuccessor tells a leader which node should lead next, if it has to give up its leadership. Only the host sees
// all the ranges that its node leads, and can divide them evenly among the other nodes.
func (r *Replica) PreferSuccessor(node cell.NodeID) { r.leaderState.preferredSuccessor = node }

// abdicate hands over to a replica that could lead, and reports whether there was one. If the preferred successor
// could not, the choice varies by range.
func (t *leaderState) abdicate() bool {
	current := t.replica.state.Range
	candidates := slices.DeleteFunc(current.Members(), func(id cell.ReplicaID) bool { return !t.couldLead(id) })
	if len(candidates) == 0 { // An unfit leader is better than one that can commit nothing.
		candidates = slices.DeleteFunc(current.Members(), func(id cell.ReplicaID) bool {
			return !t.couldWin(id) || !t.replica.env.Host.HangsBeside(id.Node())
		})
	}
	if len(candidates) == 0 {
		return false
	}
	choice := slices.IndexFunc(candidates, func(id cell.ReplicaID) bool { return id.Node() == t.preferredSuccessor })
	if choice < 0 {
		choice = int(current.ID) % len(candidates)
	}
	t.handOver(candidates[choice])
	return true
}

func (t *leaderState) couldLead(id cell.ReplicaID) bool {
	return t.couldWin(id) && !t.replica.env.Peers.Peer(id.Node()).Unfit
}

// couldWin reports whether a transfer of leadership to a replica would succeed, whether or not that is fit to lead.
func (t *leaderState) couldWin(id cell.ReplicaID) bool {
	r := t.replica
	staying := slices.Contains(r.state.Range.With(cell.Voter, cell.Incoming), id)
	return id != r.id && staying && t.caughtUp(id)
}

func (t *leaderState) handOver(to cell.ReplicaID) {
	r := t.replica
	r.logger.Info("handing over", "to", to)
	r.raft.TransferLeader(uint64(to))
	t.successor, t.handOverBy = to, r.now()+r.span(handOverLimit)
	t.stir()
	r.wakeBy(t.handOverBy)
}
