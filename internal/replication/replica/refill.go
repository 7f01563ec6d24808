package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// refilledVote stands in the log for the vote of a replica that is marked as refilled, so that the mark outlasts a
// restart. Such a replica has never voted, and Raft is not shown it.
const refilledVote = math.MaxUint64

// MarkRefilled says that the replica is a snapshot on a new disk. That holds until it stops being mute.
// See rejoin.Testimony.
func (r *Replica) MarkRefilled() {
	r.refilled = true
	r.replaceVote(raft.None, refilledVote)
}

// Refilled reports whether the replica has that mark, or would have it after a crash.
func (r *Replica) Refilled() bool { return r.refilled || r.unmarking }

// unmark removes the mark. Until the log is synced, a crash would make the replica a blank again, so until then it
// ignores Raft and reports that it is recovering. An operator might otherwise replace the next disk. See journal/bugs/2360.
func (r *Replica) unmark() {
	r.refilled = false
	r.unmarking = true
	r.replaceVote(refilledVote, raft.None)
	r.env.Host.AfterSync(r, func() { r.unmarking = false })
}

// save writes what Raft asks for. Raft has not been shown the mark, so a new term would otherwise overwrite it.
func (r *Replica) save(m *pb.Message) {
	r.log.Save(m)
	if r.refilled {
		r.replaceVote(raft.None, refilledVote)
	}
}

func (r *Replica) replaceVote(old, vote uint64) {
	if state := r.log.HardState(); state.GetVote() == old {
		r.log.Save(&pb.Message{Term: state.Term, Vote: &vote, Commit: state.Commit})
	}
}

// preVoteAnswers is what a replica has been told since it last began a campaign.
type preVoteAnswers struct {
	granted []cell.NodeID    // These nodes have granted the pre-vote.
	lost    []cell.ReplicaID // The nodes of these replicas do not have them, and refill has not sent them a snapshot.
	asking  []cell.NodeID    // These nodes have no replica, and have asked for a snapshot.
}

// LacksPeers reports whether a candidate has no majority without nodes that are asking for its snapshot.
func (r *Replica) LacksPeers() bool {
	hasReplica := func(node cell.NodeID) bool { return !slices.Contains(r.election.answers.asking, node) }
	return r.raft.BasicStatus().RaftState == raft.StatePreCandidate && !r.state.Range.HasQuorum(hasReplica)
}

// notePreVote records an answer to this replica's pre-vote.
func (r *Replica) notePreVote(m *pb.Message) {
	if m.GetReject() || m.GetTerm() != r.term+1 {
		return
	}
	answers := &r.election.answers
	node := cell.ReplicaID(m.GetFrom()).Node()
	if !slices.Contains(answers.granted, node) {
		answers.granted = append(answers.granted, node)
	}
	r.refill()
}

// noteLostReplica records that a node was asked for a pre-vote, and does not have its replica.
func (r *Replica) noteLostReplica(id cell.ReplicaID) {
	answers := &r.election.answers
	if !slices.Contains(answers.lost, id) {
		answers.lost = append(answers.lost, id)
	}
	r.refill()
}

// noteMissingReplica handles a node's request for a snapshot. A node asks a candidate for one only if it believes that
// it has never held the range. That cannot be true of an incoming voter, which had caught up as a learner. Its disk is
// new, and took its list of replicas from a map that was older than the move. So the replica counts as lost.
func (r *Replica) noteMissingReplica(id cell.ReplicaID) {
	if r.leaderState == nil && slices.Contains(r.state.Range.With(cell.Incoming), id) {
		r.noteLostReplica(id)
		return
	}
	if r.leaderState != nil {
		r.leaderState.noteEmpty(id)
	}
	if answers := &r.election.answers; !slices.Contains(answers.asking, id.Node()) {
		answers.asking = append(answers.asking, id.Node())
	}
	r.sendSnapshot(id)
}

// noteEmpty records that a replica is missing from its node. That holds until it acknowledges an entry.
func (t *leaderState) noteEmpty(id cell.ReplicaID) {
	if t.emptySince == nil {
		t.emptySince = map[cell.ReplicaID]time.Duration{}
	}
	if _, known := t.emptySince[id]; !known {
		t.emptySince[id] = t.replica.now()
	}
}

// refillPatience limits awaitsRefill, because only a settled range can move off a node that never takes its snapshot.
const refillPatience = 5 * time.Minute

// stopAwaitingRefill is for a node that does not want its snapshot. It may go on saying so until this very move has ended.
func (t *leaderState) stopAwaitingRefill(id cell.ReplicaID) {
	if _, empty := t.emptySince[id]; empty {
		t.emptySince[id] = t.replica.now() - refillPatience
	}
}

// awaitsRefill reports whether a voter that is to stay is empty, and can be sent a snapshot. If the outgoing voter left
// meanwhile, one more lost disk would stop the range, where refill could have saved it. See journal/bugs/5364.
func (t *leaderState) awaitsRefill() bool {
	r := t.replica
	return slices.ContainsFunc(r.state.Range.With(cell.Voter, cell.Incoming), func(id cell.ReplicaID) bool {
		since, empty := t.emptySince[id]
		return empty && r.env.Peers.HasSpace(id.Node()) && r.now()-since < refillPatience
	})
}

// refill lets a candidate in a joint configuration send snapshots to voters that have lost their replicas.
//
// Suppose that a range moves from {A, B, C} to {A, B, D}, and that B and the learner D lose their disks just before
// A and C commit the joint configuration. Only one voter has lost data, and no write is lost. But an election now needs
// the vote of B or D, which have nothing to vote with until a leader sends them a snapshot.
//
// A candidate must not normally stand in for the leader in this, because the empty disks may have been a majority that
// held writes which the candidate lacks. Here it can rule that out. Until the entry that leaves the joint configuration
// is committed, every commit needs a majority of the old voters, and so does that entry itself. A candidate that has
// pre-votes from a majority of the old voters therefore has all of those commits in its log. If its log has no entry
// that leaves the joint configuration, then the new voters have never committed anything by themselves.
//
// The new replica is trusted no more than any old disk: it stays mute until package rejoin has heard from its peers.
// See journal/bugs/582, and proposeBarrier for the other half of the argument.
func (r *Replica) refill() {
	answers := &r.election.answers
	if len(answers.lost) == 0 || !r.state.Range.Joint() {
		return
	}
	if r.raft.BasicStatus().RaftState != raft.StatePreCandidate || !r.oldVotersGrantedPreVote() {
		return
	}
	if len(r.testimony().Proposed) > 0 {
		return // The only change that can follow a joint configuration is the one that leaves it.
	}
	for _, id := range answers.lost {
		r.sendSnapshot(id)
	}
	answers.lost = nil
}

// oldVotersGrantedPreVote reports whether a majority of the voters from before the joint configuration would elect
// this replica.
func (r *Replica) oldVotersGrantedPreVote() bool {
	oldVoters := r.state.Range.With(cell.Voter, cell.Outgoing)
	granted := 0
	for _, id := range oldVoters {
		if id == r.id || slices.Contains(r.election.answers.granted, id.Node()) {
			granted++
		}
	}
	return granted > len(oldVoters)/2
}
