package replica

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file decides when a range uses a follower whose disk is exhausted.
//
// Such a follower drops entries, because storing them would use up its reserve. But an entry that cannot be committed
// holds up every read and every refusal behind it. So the leader marks the entries that it cannot commit without the
// follower, and refuses clients' writes meanwhile, which keeps those entries few.
//
// Only the leader can decide this. The follower may hear a peer that has space, although that peer is cut off from the
// leader or its disk hangs. See journal/bugs/1100.

const (
	// A voter is overdue if it lacks an entry that has been uncommitted for overdueAfter. That is longer than a slow
	// disk takes to sync, and shorter than the two seconds for which a request waits.
	overdueAfter = time.Second

	// stalledAfter is how long an entry may be uncommitted before the leader reports that the range has stopped. It
	// leaves an exhausted follower the time to catch up from the log.
	stalledAfter = 3 * overdueAfter
)

// A follower is far behind if it will still lack more than farBehind bytes of committed entries once it has stored a message.
// That is several rations, so followers that fall behind while all disks are depleted can still catch up.
const farBehind = 1 << 20

// Needed reports whether the leader that sent some entries needs them stored even on an exhausted disk.
func Needed(m *pb.Message) bool { return markNeeded.isOn(m) }

// FarBehind reports whether needed entries leave their follower far behind. A depleted follower drops those. If it used up
// its reserve on them, it could neither vote nor answer a restarted peer, which may be all that the range lacks. See journal/bugs/2741.
func FarBehind(m *pb.Message) bool { return markFarBehind.isOn(m) }

// A commitWatch times the commits of a range.
type commitWatch struct {
	awaited uint64        // The first entry that was uncommitted at the last tick, or zero.
	since   time.Duration // When a tick first found it so.

	// overdue is the last entry that was awaited for overdueAfter. It is zero unless some voter's disk is nearly full,
	// so that disks which are merely slow are never taken for full ones.
	overdue uint64
}

// watchCommits runs at each tick.
func (t *leaderState) watchCommits() {
	r, w := t.replica, &t.commits
	isFull := func(id cell.ReplicaID) bool { return r.env.Peers.Peer(id.Node()).Full }
	next := r.raft.BasicStatus().GetCommit() + 1
	switch {
	case next > t.last:
		w.awaited = 0
	case next != w.awaited:
		w.awaited = next
		w.since = r.now()
	case r.now()-w.since >= overdueAfter:
		w.overdue = next
	}
	if w.overdue != 0 && !slices.ContainsFunc(r.state.Range.Voters(), isFull) {
		w.overdue = 0
	}
}

// stalled reports whether the range cannot commit.
func (t *leaderState) stalled() bool {
	return t.commits.awaited != 0 && t.replica.now()-t.commits.since >= stalledAfter
}

// responsive reports whether a voter's node is up, and is not overdue.
func (t *leaderState) responsive(node cell.NodeID) bool {
	r := t.replica
	if !r.env.Peers.Up(node) {
		return false
	}
	if t.commits.overdue == 0 {
		return true
	}
	member, _ := r.state.Range.ReplicaOn(node)
	return t.progress(member.ID).Match >= t.commits.overdue
}

// needsExhaustedFollower reports whether the range has no majority without a follower whose disk is exhausted.
func (t *leaderState) needsExhaustedFollower() bool {
	r := t.replica
	stores := func(node cell.NodeID) bool {
		return t.responsive(node) && (node == r.env.Self || !r.env.Peers.Peer(node).Exhausted)
	}
	return !r.state.Range.HasQuorum(stores)
}

// markIfNeeded marks entries for a follower whose disk is exhausted, if the range cannot go on without it.
func (t *leaderState) markIfNeeded(m *pb.Message) {
	r, to := t.replica, cell.ReplicaID(m.GetTo())
	if len(m.Entries) == 0 || !r.env.Peers.Peer(to.Node()).Exhausted || !t.needsExhaustedFollower() {
		return
	}
	// Entries that are already committed are on a majority without this follower. That majority can go on alone,
	// unless one of its nodes has failed.
	last := m.Entries[len(m.Entries)-1].GetIndex()
	committed := last <= m.GetCommit()
	hasFailed := func(id cell.ReplicaID) bool { return id != to && !t.responsive(id.Node()) }
	if committed && !slices.ContainsFunc(r.state.Range.Voters(), hasFailed) {
		return
	}
	markNeeded.putOn(m)
	if r.log.Weight(last) > r.log.Weight(m.GetCommit())+farBehind {
		markFarBehind.putOn(m)
	}
}

// waitsForFullDisk reports whether the range has an exhausted disk, and its other voters are too few to commit.
func (t *leaderState) waitsForFullDisk() bool {
	return t.commits.overdue != 0 && t.hasExhaustedVoter() && t.needsExhaustedFollower()
}

func (t *leaderState) hasExhaustedVoter() bool {
	r := t.replica
	isExhausted := func(id cell.ReplicaID) bool { return r.env.Peers.Peer(id.Node()).Exhausted }
	return slices.ContainsFunc(r.state.Range.Voters(), isExhausted)
}

// livesOnReserve reports whether the range's entries use up the reserve of an exhausted disk.
func (t *leaderState) livesOnReserve() bool { return t.hasExhaustedVoter() && t.usesReserve() }

// A node that has used up its reserve stops all its ranges, and their reads. So once the reserve is nearly gone, a leader
// has a ration of entries, which is enough to start a new scheduler. After that it refuses whatever could make entries
// without end, unless a drain or a failover needs it. See journal/bugs/1311.
const (
	ration = 128 << 10

	// entryWeight is what an entry takes of the log beyond its bytes.
	entryWeight = 256
)

// reviewThrift runs before each batch, and before each look at what the sweep has to do.
func (t *leaderState) reviewThrift() {
	r := t.replica
	isDepleted := func(id cell.ReplicaID) bool { return r.env.Peers.Up(id.Node()) && r.env.Peers.Peer(id.Node()).Depleted }
	switch {
	case !t.livesOnReserve():
		t.thrift, t.rationSpent = eval.Free, 0
	case slices.ContainsFunc(r.state.Range.Voters(), isDepleted):
		if t.thrift = eval.Stalled; t.rationSpent >= ration {
			t.thrift = eval.Refusing
		}
	case !r.env.Host.HasRoomToCompact(), t.mayAwaitSalvage(): // The sweep could empty the delete log.
		t.thrift, t.rationSpent = eval.Stalled, 0
	default:
		t.thrift, t.rationSpent = eval.Sparing, 0
	}
	t.eval.SetThrift(t.thrift)
}

// spendRation charges for an entry of some size. The next batch undoes that, unless a reserve is nearly gone.
func (t *leaderState) spendRation(size int) { t.rationSpent += size + entryWeight }

// needs reports whether the range has no majority without a replica, which may then take a snapshot on a nearly full disk.
func (r *Replica) needs(id cell.ReplicaID) bool {
	answers := r.env.Peers.Up
	if r.leaderState != nil {
		answers = r.leaderState.responsive
	}
	others := func(node cell.NodeID) bool { return node != id.Node() && answers(node) }
	return slices.Contains(r.state.Range.Voters(), id) && !r.state.Range.HasQuorum(others)
}

// onlyStoresStreamHead reports whether a command is a stream's, and stores none of its entries. Such a command is taken
// even on a full disk, because a standby is promoted only once its head says where the stream was cut.
func onlyStoresStreamHead(cmd *kv.Command) bool {
	storesEntries := func(op kv.Op) bool {
		return op.Kind == kv.Put && !bytes.HasSuffix(op.Key, []byte(fleet.StreamHeadSuffix))
	}
	return cmd.Table == fleet.StreamTable && !slices.ContainsFunc(cmd.Ops, storesEntries)
}
