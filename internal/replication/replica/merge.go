package replica

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// This file has both sides of a merge; see cell.Range.Absorb. One goes ahead only while a single node leads both ranges, and
// every replica of the right one has synced its seal. In any other case it is called off, so no failure prolongs the seal.

// A merge is the body of an entryMerge.
type merge struct {
	right       cell.RangeID
	generation  cell.Generation  // In which that is sealed.
	seal        raftlog.Position // Of the entry that sealed it.
	retryWindow time.Duration
}

func (m merge) encode() []byte {
	b := codec.AppendUint(codec.AppendUint([]byte{entryMerge}, m.right), m.generation)
	return codec.AppendInt(codec.AppendUint(codec.AppendUint(b, m.seal.Term), m.seal.Index), m.retryWindow)
}

func readMerge(r *codec.Reader) merge {
	return merge{
		right: cell.RangeID(r.Uint()), generation: cell.Generation(r.Uint()),
		seal: raftlog.Position{Term: r.Uint(), Index: r.Uint()}, retryWindow: time.Duration(r.Int()),
	}
}

// A sealing is a seal that the present leader has proposed.
type sealing struct {
	index    uint64
	deadline time.Duration // For every replica to have it.
}

// Seal begins the range's merge into its left neighbor, if this node leads both and nothing is amiss with either.
func (r *Replica) Seal(left *Replica) {
	if !r.isReadyToMerge() || !left.isReadyToMerge() || !left.Range().CanAbsorb(r.Range()) || !left.leaderState.eval.CanAbsorb(r.state.Meta) {
		return
	}
	t := r.leaderState
	t.proposeSeal(left.Range().Generation)
	t.splitting = t.last
	t.sealing = sealing{index: t.last, deadline: r.now() + r.span(handOverLimit)}
}

// isReadyToMerge includes that the map has the range as it is. It can then never learn of the range after its end.
func (r *Replica) isReadyToMerge() bool {
	r.drain()
	t := r.leaderState
	if t == nil || !t.mayReshape() || t.merging != 0 || t.goal != nil || cell.TrustEpochOf(r.term) != 0 || !r.env.Host.Recorded(r.Range()) {
		return false
	}
	return !slices.ContainsFunc(r.Range().Members(), func(id cell.ReplicaID) bool { return !t.keepsUp(id.Node()) })
}

// proposeSeal proposes the next generation, which is sealed for one of the left neighbor's, or with zero, is not sealed.
func (t *leaderState) proposeSeal(sealedFor cell.Generation) {
	t.proposed(t.replica.raft.Propose(codec.AppendUint([]byte{entrySeal}, sealedFor)))
	t.reshaping = t.last
	t.stir()
}

func (r *Replica) applySeal(sealedFor cell.Generation, update *store.Update) {
	next := r.state.Range
	next.Generation++
	next.SealedFor, next.TrustEpoch = sealedFor, cell.TrustEpochOf(r.state.Term)
	r.reshape(next, update)
}

// Unseal has a leader serve again, if a generation of the left neighbor allows it. It reports whether it proposed that.
func (r *Replica) Unseal(left cell.Range) bool {
	r.drain()
	t := r.leaderState
	if t == nil || r.Range().SealedFor == 0 || !t.isBetweenChanges() || !left.Releases(r.Range()) {
		return false
	}
	t.proposeSeal(0)
	return true
}

// DecideMerge has a leader end the generation for which its right neighbor is sealed. It reports whether it proposed that.
func (r *Replica) DecideMerge(right *Replica) bool {
	r.drain()
	right.drain()
	t, other := r.leaderState, right.leaderState
	if t == nil || !t.mayReshape() || !r.Range().Precedes(right.Range()) || r.Range().Generation != right.Range().SealedFor {
		return false
	}
	if other == nil || r.now() >= other.sealing.deadline || !r.Range().CanAbsorb(right.Range()) || !t.eval.CanAbsorb(right.state.Meta) {
		r.logger.Info("calling off a merge", "right", right.Range().ID)
		t.proposeSeal(0)
		return true
	}
	lacksSeal := func(id cell.ReplicaID) bool { return other.progress(id).Match < other.sealing.index }
	if slices.ContainsFunc(right.Range().Members(), lacksSeal) {
		return false
	}
	m := merge{
		right: right.Range().ID, generation: right.Range().Generation,
		seal: raftlog.Position{Term: right.term, Index: other.sealing.index}, retryWindow: r.env.Limits.RetryWindow,
	}
	t.proposed(r.raft.Propose(m.encode()))
	t.reshaping, t.merging, t.goal = t.last, t.last, nil
	t.stir()
	return true
}

// resumeAfterMerge gives the leader an evaluator for both sides, once the store has them as one.
func (t *leaderState) resumeAfterMerge() {
	if r := t.replica; t.merging != 0 && r.stored >= t.merging {
		t.merging, t.eval = 0, eval.New(r.env.Reader, r.state.Range.Bounds, r.state.Meta, r.env.Limits, r.env.Host.Time())
	}
}

// canApply reports whether the node has all that an entry needs. For a merge that is the sealed neighbor, which only a
// disk that has lost synced data lacks.
func (r *Replica) canApply(entry *pb.Entry) bool {
	if entry.GetType() != pb.EntryNormal || len(entry.Data) == 0 || entry.Data[0] != entryMerge {
		return true
	}
	m := readMerge(codec.NewReader(entry.Data[1:]))
	right := r.env.Host.Neighbor(m.right)
	return right != nil && right.applyUpToSeal(m)
}

// applyUpToSeal does not wait for Raft, because a committed merge shows that the seal is committed, and the range may
// never have a leader again. It reports whether the replica is now as it was sealed.
func (r *Replica) applyUpToSeal(m merge) bool {
	if r.state.Index < m.seal.Index && r.log.Contains(m.seal) {
		r.apply(r.unapplied()[:m.seal.Index-r.state.Index])
	}
	r.NoteAbsorbed()
	return !r.stopped && r.state.Range.Generation == m.generation
}

func (r *Replica) applyMerge(m merge, update *store.Update) {
	own, right := r.state.Range, r.env.Host.Neighbor(m.right)
	if !own.Precedes(right.Range()) || right.Range().SealedFor != own.Generation {
		panic(fmt.Sprintf("replica: %+v absorbs %+v, which is not sealed for it", own, right.Range()))
	}
	merged, tombstone := own.Absorb(right.Range())
	r.logger.Info("merged", "right", m.right)
	r.state.Meta, update.Absorbed = r.state.Meta.Absorb(right.state.Meta, m.retryWindow), &tombstone
	r.env.Host.Absorbed(right, tombstone)
	r.reshape(merged, update)
}

// NoteAbsorbed says that the range has ended. The replica takes no more part in it, and only keeps its data, for its left
// neighbor to take over.
func (r *Replica) NoteAbsorbed() {
	if !r.absorbed {
		r.resign()
		r.proposals.abandon(Never)
		r.absorbed, r.lead = true, 0
		r.env.Host.Changed()
	}
}

// IsSealed reports whether the range waits for its left neighbor to decide on a merge, as far as the replica knows.
func (r *Replica) IsSealed() bool { return r.state.Range.SealedFor != 0 && !r.absorbed }

// StuckAtMerge is the message that a replica logs when it becomes stuck. The simulation counts it.
const StuckAtMerge = "this disk lacks the range that was merged into this one, so the replica waits for a snapshot"

// isStuck reports whether the replica has come to a merge that it cannot apply. It still votes and stores entries, but
// cannot lead, and needs a snapshot from after the merge.
func (r *Replica) isStuck() bool { return r.stuckAt.Index != 0 }

// askForMergedCopy asks every voter, because the others may be unable to elect a leader while this log is the longest.
// They may not know that the merge is committed.
func (r *Replica) askForMergedCopy() {
	if r.Leads() {
		r.raiseTerm(r.term + 1)
		r.drain()
	}
	if r.now() >= r.nextCopyRequest {
		r.nextCopyRequest = r.now() + r.span(askAgain)
		for _, id := range without(append(r.Range().Voters(), r.lead), []cell.ReplicaID{r.id, 0}) {
			r.notify(id.Node(), message.Notice{Applied: new(r.stuckAt)})
			r.notify(id.Node(), message.Notice{Missing: r.id})
		}
	}
	r.wakeBy(r.nextCopyRequest)
}
