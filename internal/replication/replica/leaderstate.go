package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/snapshot"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// slowDisk is how long a majority may have had an entry on disk, while the
// leader has not, before the leader's disk is to blame. Measuring against peers
// keeps a disk that they all share from moving leaders in circles.
const slowDisk = 100 * time.Millisecond

// A leaderState is one term of leadership. It makes every proposal of that term.
type leaderState struct {
	replica *Replica
	opening uint64 // The index of the term's first entry.
	last    uint64 // And of its latest.

	// Serving; see serve.go.
	eval        *eval.Evaluator // Nil until the store has the opening entry.
	queue       *admission.Queue[*Request]
	timedWrites timedWrites
	readings    []reading
	readNumber  uint64
	sweep       bool
	fetching    bool        // The sweep waits for some rows.
	hasFetched  bool        // Its last page asked for some.
	thrift      eval.Thrift // As of the latest batch.
	rationSpent int
	load        load
	round       time.Duration // From a batch's arrival to its answer, at worst, lately.
	held        []*Request    // Committed; see answer.go.
	parked      int           // The bytes of its parked requests; see parked.go.
	unleased    time.Duration // Since when requests have found no lease, or zero.
	yielding    bool          // It has long been without a lease.

	awaited awaitedEntries

	reopening uint64 // The index of the entry that counts a reopening, while the range is still cold; see warmth.go.

	// The entry at wordIndex was proposed after the leader had learned of this standing word.
	word      *cell.StandingWord
	wordIndex uint64

	catchUpCredit uint64 // Bytes; see catchup.go.

	freezing freezing // See freeze.go.

	commits commitWatch // See space.go.

	// Changes of shape and of leader; see reshape.go.
	goal       *cell.Order
	reshaping  uint64 // The index of the latest split, change of members or barrier.
	splitting  uint64 // And of the latest split.
	successor  cell.ReplicaID
	handOverBy time.Duration

	preferredSuccessor cell.NodeID // See PreferSuccessor.

	emptySince map[cell.ReplicaID]time.Duration // See awaitsRefill.

	// barrierFor is the generation that was applied when the latest barrier was proposed; see proposeBarrier. The
	// term's opening entry is the first barrier.
	barrierFor cell.Generation

	asleep    bool
	stirred   bool // Something has happened since the last tick.
	polled    bool // That includes a request of a stream's. The next will come soon, and repair what heartbeats would.
	nextTick  time.Duration
	uncounted int              // Ticks since the last that Raft was given; see tickRaft.
	committed uint64           // At the last tick.
	probed    []cell.ReplicaID // Since then.
	overdue   struct {
		index uint64
		since time.Duration
	}
}

func (r *Replica) becomeLeader() {
	last := r.log.Last().Index
	r.leaderState = &leaderState{replica: r, opening: last, last: last, stirred: true, nextTick: r.now() + r.tickEvery()}
	r.leaderState.barrierFor = r.state.Range.Generation
	r.leaderState.queue = admission.NewQueue(r.env.Gate, refuse)
	r.leaderState.queue.TurnedAway = r.leaderState.load.demand.note
	r.env.Host.Changed()
	previous, _ := r.log.Term(last - 1)
	afterFailure := previous%cell.TermsPerTrust > initialTerm && r.election.handedOver != r.term
	if afterFailure {
		r.env.Host.Elected()
	}
	r.logger.Info("leading", "term", r.term, "elected", afterFailure)
}

// resign ends the leadership, if there is one. Nothing that is answered here has
// been proposed.
func (r *Replica) resign() {
	t := r.leaderState
	if t == nil {
		return
	}
	if r.leaderState = nil; t.eval != nil {
		t.eval.Release()
	}
	r.env.Host.Changed()
	t.queue.Drain(func(req *Request) { req.End(kv.Moved) })
	t.timedWrites.end(kv.Moved)
	batch(t.held).end(kv.Interrupted)
	for _, reading := range t.readings {
		reading.batch.end(kv.Moved)
	}
	if t.diskIsSlow() {
		r.proposals.abandon() // This disk will not show their fate soon.
	}
}

// tickEvery also sets how soon a leader that hears from no majority steps down.
func (r *Replica) tickEvery() time.Duration { return r.env.Peers.Interval() + r.env.Peers.Crowding()/2 }

// stir keeps the leader awake for another tick.
func (t *leaderState) stir() {
	if t.asleep {
		t.nextTick = t.replica.now() + t.replica.tickEvery()
	}
	t.asleep, t.stirred = false, true
}

func (t *leaderState) work() {
	r := t.replica
	t.confirm(nil)
	t.steer()
	if r.leaderState != t {
		return
	}
	t.proposeBarrier()
	if !t.asleep && r.now() >= t.nextTick {
		if t.tick(); r.leaderState != t {
			return
		}
	}
	t.advanceTimedWrites()
	t.load.demand.advance(r.now(), r.state.Range.Bounds)
	t.queue.Bounds = r.state.Range.Bounds
	t.queue.Full = t.queue.Len() > 0 && t.full()
	t.queue.Shed()
	t.serve()
	t.planSweep()
	if !t.asleep {
		r.wakeBy(t.nextTick)
	}
}

// tick sends heartbeats, which repair whatever was lost, and does the chores.
func (t *leaderState) tick() {
	r := t.replica
	if t.asleep = !t.stirred && t.settled(); t.asleep {
		t.eval.Rest()
		return
	}
	t.stirred, t.nextTick = false, r.now()+r.tickEvery()
	t.probed = t.probed[:0]
	if !t.polled || !t.settled() {
		t.tickRaft()
	}
	t.polled = false
	if r.drain(); r.leaderState != t {
		return
	}
	t.releaseHeld()
	t.watchDisk()
	t.watchCommits()
	t.sweep = t.eval != nil && t.sweepDue() && t.maySweep()
	t.move()
	t.committed = r.raft.BasicStatus().GetCommit()
}

// loadedTicks is how many ticks count as one while the links to a majority are loaded. It gives an answer at least 8 s.
const loadedTicks = 16

// tickRaft sends heartbeats, and has the leader step down if no majority has answered for ten ticks. Heartbeats can
// wait behind a large entry for longer than that, so fewer ticks count while those followers' nodes are known to be up.
func (t *leaderState) tickRaft() {
	r := t.replica
	peers := r.env.Peers
	prompt := func(node cell.NodeID) bool { return peers.Up(node) && !peers.Loaded(node) }
	t.uncounted++
	if t.uncounted < loadedTicks && !r.state.Range.HasQuorum(prompt) && r.state.Range.HasQuorum(peers.Up) {
		r.raft.Step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
		return
	}
	t.uncounted = 0
	r.raft.Tick()
}

// settled reports whether only a new event could give the leader work.
func (t *leaderState) settled() bool {
	r := t.replica
	settled := t.eval != nil && !t.eval.SweepDue() && t.queue.Len()+len(t.readings)+len(t.held) == 0 && r.state.Index == t.last &&
		t.goal == nil && t.successor == 0 && !r.state.Range.Joint() && r.state.Range.HasQuorum(r.env.Peers.Up)
	settled = settled && len(t.timedWrites.waiting) == 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if r.env.Peers.Up(cell.ReplicaID(id).Node()) && (p.Match < t.last || p.State != tracker.StateReplicate) {
			settled = false
		}
	})
	return settled
}

// Chores gives a leader, asleep or not, the chance to sweep and to check. The
// host calls it every few seconds.
func (r *Replica) Chores() {
	t := r.leaderState
	if t == nil || t.eval == nil {
		return
	}
	t.eval.Begin(r.env.Host.Time())
	t.eval.ReleaseBuffers()
	t.eval.SetBacklogShare(t.backlogShare())
	t.reviewWarmth()
	if t.sweepDue() {
		t.stir()
	}
	if r.drain(); r.leaderState == t && t.successor == 0 && !t.livesOnReserve() {
		if mark := r.dueCheck(); mark != nil {
			r.checked = r.now()
			t.proposed(r.raft.Propose(mark))
			t.stir()
		}
	}
}

func (t *leaderState) progress(id cell.ReplicaID) (progress tracker.Progress) {
	t.replica.raft.WithProgress(func(other uint64, _ raft.ProgressType, p tracker.Progress) {
		if other == uint64(id) {
			progress = p
		}
	})
	return progress
}

// caughtUp reports whether a replica has what was committed a tick ago.
func (t *leaderState) caughtUp(id cell.ReplicaID) bool {
	p := t.progress(id)
	return t.replica.env.Peers.Up(id.Node()) && p.State == tracker.StateReplicate && p.Match >= max(t.committed, t.opening)
}

// mayProbe lets through one answer to a heartbeat in each tick from a follower
// that is out of step. The library meets each with a full message of entries,
// and a follower that comes back answers hundreds of old heartbeats at once.
func (t *leaderState) mayProbe(id cell.ReplicaID) bool {
	if t.progress(id).State != tracker.StateProbe {
		return true
	}
	if slices.Contains(t.probed, id) {
		return false
	}
	t.probed = append(t.probed, id)
	return true
}

func (t *leaderState) watchDisk() {
	r := t.replica
	synced, committed := t.progress(r.id).Match, r.raft.BasicStatus().GetCommit()
	if synced >= t.overdue.index {
		t.overdue.index = 0
	}
	switch {
	case t.overdue.index == 0 && committed > synced:
		t.overdue.index, t.overdue.since = committed, r.now()
	case t.diskIsSlow():
		r.env.Host.SlowDisk(r.now() - t.overdue.since)
	}
}

func (t *leaderState) diskIsSlow() bool {
	r := t.replica
	return t.overdue.index != 0 && r.now()-t.overdue.since >= slowDisk+r.env.Peers.Leeway()
}

// checkAmnesia looks for a rejection that contradicts an acknowledgment. The
// library never takes one back within a term, so it needs a new term before it
// will send that replica what it has lost.
func (t *leaderState) checkAmnesia(rejection *pb.Message) {
	r, from := t.replica, cell.ReplicaID(rejection.GetFrom())
	match := t.progress(from).Match
	term, _ := r.log.Term(match)
	if match > 0 && (rejection.GetRejectHint() < match || rejection.GetLogTerm() < term) {
		r.logger.Warn("a replica has lost entries that it acknowledged", "replica", from, "acknowledged", match)
		r.raiseTerm(r.term + 1)
	}
}

// sendSnapshot is a leader's job. But a range that most of its nodes lack can
// elect none until they have it, so without a leader it is anyone's.
func (r *Replica) sendSnapshot(to cell.ReplicaID) {
	if t := r.leaderState; (t != nil || r.lead == 0) && slices.Contains(r.state.Range.Members(), to) {
		repair := slices.Contains(r.state.Range.Voters(), to) || t != nil && t.goal != nil && t.goal.Repair
		req := snapshot.Request{Range: r.state.Range.ID, To: to, Repair: repair, Needed: r.needs(to)}
		if t != nil {
			t.allowFrozen(&req)
		}
		r.env.Host.SendSnapshot(req)
	}
}

// SnapshotSent says that a transfer to a replica has ended, well or not.
func (r *Replica) SnapshotSent(to cell.ReplicaID, unwanted bool) {
	if r.leaderState == nil {
		return
	}
	if unwanted {
		r.leaderState.stopAwaitingRefill(to)
	}
	// Told of a failure, Raft would offer again without asking, for ever if the
	// replica declined because it has all that the snapshot holds.
	r.raft.ReportSnapshot(uint64(to), raft.SnapshotFinish)
	r.raft.ReportUnreachable(uint64(to)) // Makes Raft probe for where its log now ends.
	r.leaderState.stir()
}

func (t *leaderState) statusReport(s *cell.ReplicaStatusReport) {
	s.Commands, s.Streamed = t.load.commands, t.load.streamed()
	var top cell.TagShare
	if s.LoadMiddle, top = t.load.demand.shape(t.replica.state.Range.Bounds); release.IsActive(release.Protocol15) {
		s.TopTag = top
	}
	s.Stalled = t.stalled()
	s.RefusesWrites = t.full()
	if size := t.replica.state.Meta.Span.Backlog.Size(); size > largeBacklog {
		s.LargeBacklog = size
	}
	for _, id := range t.replica.state.Range.Members() {
		if id != t.replica.id && !t.caughtUp(id) {
			s.Behind = append(s.Behind, id.Node())
		}
	}
}
