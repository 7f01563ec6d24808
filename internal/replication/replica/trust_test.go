package replica_test

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// appendFrom has node 2 send empty entries of a term, which follow the entry at an index and a term.
func appendFrom(follower *replica.Replica, term, index, logTerm, entries, commit uint64) {
	leader, _ := follower.Range().ReplicaOn(2)
	m := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(leader.ID)), To: new(uint64(follower.ID())),
		Term: &term, Index: &index, LogTerm: &logTerm, Commit: &commit,
	}
	for i := range entries {
		m.Entries = append(m.Entries, &pb.Entry{Term: &term, Index: new(index + 1 + i)})
	}
	follower.Step(m)
}

// The replica has committed entries 2 to 6 in term 2. An operator gave those up while it was away.
func TestAReplicaThatALeaderContradictsIsRebuiltAndAcknowledgesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		term, index, logTerm, entries uint64
		rebuilt                       bool
	}{
		"an entry replaces a committed one":    {term: 9, index: 3, logTerm: 2, entries: 1, rebuilt: true},
		"entries follow one that it never had": {term: 9, index: 4, logTerm: 9, entries: 1, rebuilt: true},
		"entries follow its own":               {term: 9, index: 6, logTerm: 2, entries: 1},
		"its leader repeats some entries":      {term: 2, index: 3, logTerm: 2, entries: 2},
		"a deposed leader has other entries":   {term: 1, index: 1, logTerm: 1, entries: 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			follower := r.start(2, 1, 2, 3)
			appendFrom(follower, 2, 1, 1, 5, 6)
			r.settle()
			r.acknowledged = 0
			appendFrom(follower, c.term, c.index, c.logTerm, c.entries, 1)
			r.settle()
			if r.diverged != c.rebuilt || c.rebuilt && r.acknowledged != 0 {
				t.Errorf("rebuilt is %v, and it acknowledged entry %d", r.diverged, r.acknowledged)
			}
		})
	}
}

// Otherwise the node that was given up could return, win an election, and overwrite what was acknowledged since.
func TestATrustedReplicaSkipsTheTermsThatItMayHaveLost(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	restarted := replica.New(r.env, state, nil)
	r.replicas = append(r.replicas, restarted)
	restarted.Trust()
	r.settle()
	if _, term := restarted.Leader(); term < 1_000_000 {
		t.Errorf("the trusted replica is in term %d", term)
	}
}

// without returns a later generation of a range, which has lost node 1.
func without(r cell.Range) cell.Range {
	later := cell.NewRange(r.ID, r.Bounds, []cell.NodeID{2, 4, 5})
	later.Generation = r.Generation + 4
	return later
}

// A node that was given up returns. In its history, the range had moved off this node.
func TestAMoveThatWasGivenUpDropsNoReplica(t *testing.T) {
	for name, c := range map[string]struct {
		tell    func(*replica.Replica, cell.Range)
		dropped bool
	}{
		"a peer's notice": {tell: func(r *replica.Replica, later cell.Range) {
			r.Notice(2, &message.Notice{Dropped: &later})
		}},
		"a peer's answer": {tell: func(r *replica.Replica, later cell.Range) {
			r.Notice(2, &message.Notice{Testimony: &rejoin.Testimony{Range: &later}})
		}},
		"a map from before the trust": {tell: func(r *replica.Replica, later cell.Range) { r.Learn(later) }},
		"a map from after the trust": {dropped: true, tell: func(r *replica.Replica, later cell.Range) {
			later.TrustEpoch = 1
			r.Learn(later)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			follower := r.start(2, 1, 2, 3)
			appendFrom(follower, cell.TermsPerTrust+2, 1, 1, 2, 3)
			r.settle()
			c.tell(follower, without(follower.Range()))
			if r.dropped != c.dropped {
				t.Errorf("dropped is %v", r.dropped)
			}
		})
	}
}

// The trusted range has since made more changes than those that were given up.
func TestAMoveThatWasGivenUpDropsNoReplicaThatHasPassedItsGeneration(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	givenUp := without(state.Range)
	state.Term = cell.TermsPerTrust + 2
	state.Range.Generation, state.Range.TrustEpoch = givenUp.Generation+1, 1
	trusted := replica.New(r.env, state, nil)
	r.replicas = append(r.replicas, trusted)
	if trusted.Notice(2, &message.Notice{Dropped: &givenUp}); r.dropped {
		t.Error("the trusted replica is dropped")
	}
}

func TestARestartedReplicaDoesNotWaitForVotersThatWereGivenUp(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	state.Term = cell.TermsPerTrust + 2
	restarted := replica.New(r.env, state, nil)
	r.replicas = append(r.replicas, restarted)
	r.settle()
	later := state.Range
	later.Generation += 4
	later.Replicas = slices.Concat(later.Replicas[:1], without(later).Replicas[1:])
	restarted.Notice(2, &message.Notice{Testimony: &rejoin.Testimony{Nonce: r.nonce, Range: &later, Mapped: &later}})
	if waitsFor := restarted.StatusReport().WaitsFor; !slices.Equal(waitsFor, []cell.NodeID{2, 3}) {
		t.Errorf("it waits for the nodes %v", waitsFor)
	}
}

// The controller must see its bounds, or it would take the part that split off for a new range.
func TestAReplicaThatSplitInWritesThatWereGivenUpIsKept(t *testing.T) {
	r := newRig(t)
	whole := cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3})
	left, _ := whole.SplitBy(cell.Split{At: 1000, Right: 3})
	r.mapped = &whole
	follower := replica.New(r.env, replica.Initial(left, eval.Meta{}), new(rejoin.Inquiry))
	r.replicas = append(r.replicas, follower)
	appendFrom(follower, 2, 1, 1, 5, 6)
	r.settle()
	r.acknowledged = 0
	appendFrom(follower, cell.TermsPerTrust+2, 3, 2, 1, 1)
	r.settle()
	if r.diverged || r.acknowledged != 0 {
		t.Errorf("rebuilt is %v, and it acknowledged entry %d", r.diverged, r.acknowledged)
	}
}

// A peer's question can raise the term of a replica that is still mute.
func TestARefilledReplicaKeepsItsMarkThroughANewTerm(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3, 4, 5}), eval.Meta{})
	refilled := replica.New(r.env, state, nil)
	refilled.MarkRefilled()
	refilled.Notice(2, &message.Notice{Question: &rejoin.Question{Fence: 7}})
	if restarted := replica.New(r.env, state, nil); !restarted.Refilled() {
		t.Error("the mark is gone from the log")
	}
}

// A split in writes that were given up may have made a range with the same ID, which the new one must outrank.
func TestARangeThatSplitsOffInheritsTheTrustEpoch(t *testing.T) {
	r := newRig(t)
	parent := r.start(2, 1, 2, 3)
	const entrySplit = 2
	split := codec.AppendUint(codec.AppendWord([]byte{entrySplit}, keyspace.Position(1000)), cell.RangeID(3))
	leader, _ := parent.Range().ReplicaOn(2)
	term, first, second := new(uint64(cell.TermsPerTrust+2)), new(uint64(1)), new(uint64(2))
	parent.Step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(leader.ID)), To: new(uint64(parent.ID())),
		Term: term, Index: first, LogTerm: first, Commit: second,
		Entries: []*pb.Entry{{Term: term, Index: second, Data: split}},
	})
	r.settle()
	if r.splitOff == nil {
		t.Fatal("the range has not split")
	}
	if left, right := parent.Range().TrustEpoch, r.splitOff.Range.TrustEpoch; left != 1 || right != 1 {
		t.Errorf("the halves have the counts %d and %d", left, right)
	}
	child := replica.New(r.env, *r.splitOff, new(rejoin.Inquiry))
	if child.Learn(without(child.Range())); r.dropped {
		t.Error("a move of a range that was given up has dropped the new range's replica")
	}
}

// A change of members from before a trust was committed after it. The replica had both in its log, and restarted before it
// applied the change. Its peers' generation is then later than its own and has a lower count, yet their logs are its own.
func TestARestartedReplicaBelievesPeersThatAppliedAChangeFromBeforeTheTrust(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	follower := r.start(2, 1, 2, 3)
	appendFrom(follower, 2, 1, 1, 1, 1)
	appendFrom(follower, cell.TermsPerTrust+2, 2, 2, 1, 1)
	r.settle()
	restarted := replica.New(r.env, state, nil)
	r.replicas = []*replica.Replica{restarted}
	r.settle()

	later := state.Range
	later.Generation++
	answer := rejoin.Testimony{Nonce: r.nonce, Range: &later, Term: cell.TermsPerTrust + 2, Sound: true}
	answer.Last.Term, answer.Last.Index = answer.Term, 9
	restarted.Notice(2, &message.Notice{Testimony: &answer})
	restarted.Notice(3, &message.Notice{Testimony: &answer})
	r.settle()
	if statusReport := restarted.StatusReport(); len(statusReport.WaitsFor) > 0 || restarted.Sound() {
		t.Errorf("it waits for the nodes %v, and sound is %v although it lacks their entries", statusReport.WaitsFor, restarted.Sound())
	}
}

// An operator trusted node 2, and the range then moved off this node. Later the operator gave node 2 up as well, and trusted
// a copy of this node's disk from before the first trust. Both histories have been through one trust.
func TestAMoveThatASecondTrustGaveUpDropsNoReplica(t *testing.T) {
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	trust := func(at time.Time) (*rig, *replica.Replica, uint64) {
		r := newRig(t)
		r.wall = kv.TimestampOf(at)
		restored := replica.New(r.env, state, nil)
		r.replicas = append(r.replicas, restored)
		restored.Trust()
		r.settle()
		_, term := restored.Leader()
		return r, restored, term
	}
	first := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	_, _, firstTerm := trust(first)
	r, restored, term := trust(first.Add(2 * time.Second))
	appendFrom(restored, term+1, 1, 1, 2, 3)
	r.settle()

	givenUp := without(state.Range)
	givenUp.TrustEpoch = cell.TrustEpochOf(firstTerm)
	if restored.Notice(2, &message.Notice{Dropped: &givenUp}); r.dropped {
		t.Error("the replica with the later writes is dropped")
	}
}

// trustedBeforeARestart returns a replica that an operator trusted, and whose process ended before the range had a leader.
func trustedBeforeARestart(r *rig) *replica.Replica {
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	r.replicas = []*replica.Replica{replica.New(r.env, state, nil)}
	r.replicas[0].Trust()
	r.settle()
	r.replicas = []*replica.Replica{replica.New(r.env, state, nil)}
	r.settle()
	return r.replicas[0]
}

// The node's other ranges may have taken writes since the trust. The nodes that return are then stopped for those ranges,
// and have the only copies of this one.
func TestAMoveThatWasGivenUpDropsNoReplicaThatHasYetToElectALeader(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	restored := replica.New(r.env, state, nil)
	r.replicas = append(r.replicas, restored)
	restored.Trust()
	r.settle()
	if restored.Learn(without(state.Range)); r.dropped {
		t.Error("the trusted replica is dropped")
	}
}

// Node 2 was given up, and node 3 was trusted too.
func TestATrustThatARestartCutShortGoesOnWhenANodeThatWasGivenUpAnswers(t *testing.T) {
	r := newRig(t)
	restarted := trustedBeforeARestart(r)
	own, later := restarted.Range(), without(restarted.Range())
	givenUp := rejoin.Testimony{Range: &later, Mapped: &later, Term: 5, Sound: true}
	givenUp.Last.Term, givenUp.Last.Index = 5, 90
	trusted := rejoin.Testimony{Range: &own, Term: cell.TermsPerTrust + 1}
	trusted.Last.Term, trusted.Last.Index = 1, 1
	for range 3 { // Each witness that is not sound starts a new round.
		givenUp.Nonce, trusted.Nonce = r.nonce, r.nonce
		restarted.Notice(2, &message.Notice{Testimony: &givenUp})
		restarted.Notice(3, &message.Notice{Testimony: &trusted})
		r.settle()
	}
	if r.dropped || !restarted.Sound() {
		t.Errorf("dropped is %v, and it waits for the nodes %v", r.dropped, restarted.StatusReport().WaitsFor)
	}
}

// An operator also trusts replicas that have been moved away, without knowing it. The nodes that say so then keep running.
func TestATrustedReplicaWithNoLeaderIsDroppedOnlyIfItsPeersKeepSayingSo(t *testing.T) {
	for name, c := range map[string]struct {
		every   time.Duration
		dropped bool
	}{
		"a node that keeps running":        {every: time.Second, dropped: true},
		"a node that is stopped each time": {every: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			restarted := trustedBeforeARestart(r)
			for ; r.now < 5*time.Minute && !r.dropped; r.now += c.every {
				restarted.Notice(2, &message.Notice{Dropped: new(without(restarted.Range()))})
			}
			if r.dropped != c.dropped || r.now < 30*time.Second {
				t.Errorf("after %v, dropped is %v", r.now, r.dropped)
			}
		})
	}
}

// A range that missed a split answers no pull until it has repeated that, so its backlog cannot shrink first.
func TestALargeBacklogHoldsUpNoSplitThatIsOrdered(t *testing.T) {
	for name, split := range map[string]cell.Split{"new": {At: 1000, Right: 3}, "repeated": {At: 1000, Right: 3, Generation: 5}} {
		r := newRig(t)
		var meta eval.Meta
		meta.Span.Backlog.Written = 1 << 30
		state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1}), meta)
		leader := replica.New(r.env, state, new(rejoin.Inquiry))
		r.replicas = append(r.replicas, leader)
		if r.settle(); leader.StatusReport().LargeBacklog != 1<<30 {
			t.Error("the controller is not told of the backlog")
		}
		leader.Order(cell.Order{Range: 2, Generation: leader.Range().Generation, Split: &split})
		if r.settle(); r.splitOff == nil {
			t.Errorf("a %s split is put off", name)
		}
	}
}

func TestAReplicaThatHasGoneOnAfterATrustTakesNoSnapshotFromBeforeIt(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	moved := state
	moved.Index += 100
	moved.Range.Generation += 8
	split := moved
	split.Range.Bounds, _ = split.Range.Bounds.SplitAt(1000)

	waiting := replica.New(r.env, state, new(rejoin.Inquiry))
	if waiting.WouldLose(&split) {
		t.Error("with no trust, it refuses a split")
	}
	if waiting.SkipLostTerms(); waiting.WouldLose(&moved) {
		t.Error("it refuses the moves that it missed")
	}
	r.replicas = append(r.replicas, waiting)
	if r.settle(); waiting.WouldLose(&split) {
		t.Error("it refuses a split, although only its host can tell whether the other part is safe")
	}
	r = newRig(t)
	state.Term += cell.TermsPerTrust
	if !replica.New(r.env, state, new(rejoin.Inquiry)).WouldLose(&moved) {
		t.Error("it would erase the writes since the trust")
	}
}

// A learner offers its snapshot before the election, and it arrives after the range has taken writes. The generations
// show nothing if the writes that were given up moved no replica, or no more than the range has moved since.
func TestALateSnapshotFromBeforeATrustErasesNoWritesWhateverItsGeneration(t *testing.T) {
	before := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	late := before
	late.Index += 100
	for _, movesSince := range []int{0, 8} {
		own := before
		own.Term += cell.TermsPerTrust
		own.Index += 10
		for range movesSince {
			own.Range.Generation++
		}
		follower := replica.New(newRig(t).env, own, new(rejoin.Inquiry))
		if !follower.WouldLose(&late) {
			t.Errorf("%d generations after the trust, it would erase the writes since then", movesSince)
		}
		own.Index += 200
		if follower.WouldLose(&own) {
			t.Error("it refuses a snapshot from after the trust")
		}
	}
}
