package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// A learner may have the only copy of a range, or one with writes that the voters have lost. No rule can tell which copy
// is the better, so only an operator chooses the learner's, with `node trust --adopt`. See journal/3020.
//
// The learner then keeps announcing its candidacy. A voter that hears of it yields, whatever its own log holds: it ignores
// Raft until it has saved a checkpoint and replaced its replica by the learner's snapshot.
//
// The learner stands for election by counting itself as one more voter, in its own Raft node only. Every majority of those
// voters meets every majority of the real ones, as in a change of one member, so it cannot fork the range. As a leader it
// only passes on its log, and then hands over. It takes no request, because a voter that rejoins asks only other voters
// what it may have acknowledged.

var (
	// announceEvery is the time between a standing learner's announcements.
	announceEvery = liveness.Wait{InRoom: 100 * time.Millisecond, RoundTrips: 1}

	// yieldFor is how long an announcement counts. It allows for several that are lost.
	yieldFor = liveness.Wait{InRoom: time.Second, RoundTrips: 10}
)

// adoptionLasts is how long a learner stands while no voter is taking its snapshot. An adoption that could not be carried
// out must not take a range back long afterwards, when a link is mended. A restart ends it too.
const adoptionLasts = time.Minute

// An adoption is the state of a learner that stands for election. Raft takes that learner for a voter meanwhile.
type adoption struct {
	candidacy        message.Candidacy
	until            time.Duration
	nextAnnouncement time.Duration
	graceUntil       time.Duration // Until then it announces even if it hears no majority, as one that has just started does not.
}

// Stands reports whether the replica is a learner that stands for election.
func (r *Replica) Stands() bool { return r.adoption != nil }

// IsLearner reports whether the replica is a learner in the generation that it has applied.
func (r *Replica) IsLearner() bool {
	member, _ := r.state.Range.ReplicaOn(r.env.Self)
	return member.ID == r.id && member.Role == cell.Learner
}

// Adopt makes a learner with no leader stand for election, on an operator's word. It does nothing to any other replica.
func (r *Replica) Adopt() {
	if r.drain(); r.stopped || !r.IsLearner() || r.lead != 0 || r.state.Range.Joint() {
		return
	}
	r.logger.Warn("this learner offers its copy in place of the voters', on an operator's word")
	r.inquiry = new(rejoin.Inquiry)
	if mapped, _ := r.env.Host.Mapped(r.state.Range); mapped != nil {
		r.raiseTerm(uint64(mapped.TrustEpoch) * cell.TermsPerTrust) // The clocks may have gone back since an earlier trust.
		r.drain()
	}
	r.SkipLostTerms()
	r.drain()

	// Its snapshot then has the writes that were only in its log, so the voters keep them even if this node stops.
	last := r.lastLoggedWrite()
	r.commitTo(last.Index)
	if r.drain(); r.stopped || !r.IsLearner() {
		return
	}
	if !r.Stands() {
		r.setOwnRole(pb.ConfChangeAddNode)
	}
	r.env.Host.Changed()
	r.adoption = &adoption{
		candidacy:  message.Candidacy{Range: r.state.Range, Epoch: cell.TrustEpochOf(r.term), Applied: last, Last: r.log.Last()},
		until:      r.now() + adoptionLasts,
		graceUntil: r.now() + r.span(yieldFor),
	}
}

// lastLoggedWrite returns the last entry with effects before any split or move in the log, or else the applied entry.
func (r *Replica) lastLoggedWrite() raftlog.Position {
	last := raftlog.Position{Term: r.state.Term, Index: r.state.Index}
	for _, entry := range r.unapplied() {
		if isSplit(entry) || entry.GetType() != pb.EntryNormal {
			break
		}
		if hasEffects(entry) {
			last = raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	return last
}

// ProlongAdoption says that a voter is taking the replica's snapshot.
func (r *Replica) ProlongAdoption() {
	if r.Stands() {
		r.adoption.until = r.now() + adoptionLasts
	}
}

// standDown makes Raft's members those of the applied generation again. A leader steps down.
func (r *Replica) standDown() {
	if !r.Stands() {
		return
	}
	r.adoption = nil
	r.setOwnRole(pb.ConfChangeAddLearnerNode)
	if role := r.raft.BasicStatus().RaftState; role == raft.StatePreCandidate || role == raft.StateCandidate {
		r.raiseTerm(r.raft.BasicStatus().GetTerm() + 1) // Votes that are on their way must not elect it.
	}
}

func (r *Replica) setOwnRole(kind pb.ConfChangeType) {
	r.raft.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: kind.Enum(), NodeId: new(uint64(r.id))}}})
	r.env.Host.Changed()
}

// pursueCandidacy is a standing learner's part of a turn.
func (r *Replica) pursueCandidacy() {
	a := r.adoption
	if r.now() >= a.until || r.lead != 0 && !r.Leads() {
		r.standDown()
		r.drain()
		return
	}
	if t := r.tenure; t != nil {
		// A voter that missed the snapshot may have other entries with the same terms and indexes, which Raft would keep.
		lacksCopy := func(id cell.ReplicaID) bool { return r.env.Peers.Up(id.Node()) && !t.caughtUp(id) }
		t.yielding = !slices.ContainsFunc(r.state.Range.Voters(), lacksCopy)
	}
	if r.now() >= a.nextAnnouncement {
		a.nextAnnouncement = r.now() + r.span(announceEvery)
		r.announceCandidacy()
	}
	r.wakeBy(a.nextAnnouncement)
}

func (r *Replica) announceCandidacy() {
	if r.now() >= r.adoption.graceUntil && !r.state.Range.HasQuorum(r.env.Peers.Up) {
		return // It cannot win for now, and must not hold up the voters that it reaches.
	}
	for _, id := range r.state.Range.Voters() {
		r.notify(id.Node(), message.Notice{Candidacy: new(r.adoption.candidacy)})
	}
}

// noteLaterTrust ends a candidacy once a voter shows that the range has had a leader since the adoption.
func (r *Replica) noteLaterTrust(t *rejoin.Testimony) {
	if r.Stands() && !r.Leads() && cell.TrustEpochOf(t.Last.Term) >= r.adoption.candidacy.Epoch {
		r.standDown()
	}
}

// mayOutlastLeader reports whether a learner keeps its copy, although the leader of a term lacks entries that it committed.
//
// A leader from old disks may still take a leaving learner for a voter. Such a leader serves nothing until there has been
// a trust, and the operator may choose the learner's copy instead. The metadata range does not wait in that way.
func (r *Replica) mayOutlastLeader(term uint64) bool {
	own := r.state.Range
	leaderMayLackMove := own.Generation > r.id.Added() && own.ID != cell.GroupRange
	return r.IsLearner() && leaderMayLackMove && cell.TrustEpochOf(term) <= cell.TrustEpochOf(r.log.Last().Term)
}

// A StandingLearner is the last announcement of an adopted learner, as a voter's node has received it.
type StandingLearner struct {
	message.Candidacy
	Node  cell.NodeID
	Until time.Duration
}

// NewStandingLearner returns the record of an announcement that has just arrived.
func NewStandingLearner(env *Env, from cell.NodeID, candidacy message.Candidacy) StandingLearner {
	return StandingLearner{Candidacy: candidacy, Node: from, Until: env.Host.Time().Mono + env.Peers.Distance().For(yieldFor)}
}

// Supersedes reports whether voters yield to this learner and not to another. The operator's last word counts. Adoptions
// in the same second need any order on which the voters agree, and take that of a Raft election.
func (l StandingLearner) Supersedes(other StandingLearner) bool {
	return cmp.Or(cmp.Compare(l.Epoch, other.Epoch), l.Last.Compare(other.Last), cmp.Compare(l.Node, other.Node)) > 0
}

// An adoptedCopy names the snapshot that a voter has taken from a standing learner.
type adoptedCopy struct {
	from    cell.NodeID
	applied raftlog.Position
}

// YieldTo takes a standing learner's announcement.
func (r *Replica) YieldTo(learner StandingLearner) {
	r.learner = learner
	switch {
	case r.hasGoneOnSince(learner):
		r.testify(learner.Node, rejoin.Question{})
	case r.AwaitsAdoptedCopy() && r.lead != 0 && r.lead.Node() != learner.Node:
		r.raiseTerm(r.term + 1)
	}
}

func (r *Replica) hasGoneOnSince(learner StandingLearner) bool {
	return cell.TrustEpochOf(r.log.Last().Term) >= learner.Epoch
}

// yields reports whether a learner is standing whose copy is to replace this voter's, or has just done so. A voter that
// has split since that copy cannot take it, because the part that split off is in the way.
func (r *Replica) yields() bool {
	l := &r.learner
	return r.now() < l.Until && slices.Contains(l.Range.Voters(), r.id) && !r.hasGoneOnSince(*l) &&
		l.Range.Bounds.Last <= r.state.Range.Bounds.Last
}

// AwaitsAdoptedCopy reports whether the replica yields to a standing learner, and has yet to take its snapshot.
func (r *Replica) AwaitsAdoptedCopy() bool {
	return r.yields() && r.adopted != adoptedCopy{r.learner.Node, r.learner.Applied}
}

// ignoresForLearner reports whether a standing learner is the reason to ignore a Raft message.
func (r *Replica) ignoresForLearner(from cell.ReplicaID) bool {
	return r.yields() && (from.Node() != r.learner.Node || r.AwaitsAdoptedCopy())
}

// ClearLog empties the log of a stopped replica that an adopted copy is about to replace. The store must have all that
// the replica has applied. The log would otherwise outlast the snapshot, if it had an entry with that term and index.
func (r *Replica) ClearLog() {
	r.log.Reset(raftlog.Position{Term: r.state.Term, Index: r.state.Index})
}

// NoteAdoptedCopy says that the replica has just been made from a standing learner's snapshot.
func (r *Replica) NoteAdoptedCopy(learner StandingLearner) {
	r.adopted = adoptedCopy{learner.Node, learner.Applied}
	r.SkipLostTerms()
}

// lacksMappedGeneration reports whether the map has a move or a split that the replica lacks. Such a leader does not
// sweep, because status would then show its copy with a later write than it has.
func (r *Replica) lacksMappedGeneration() bool {
	own := r.state.Range
	mapped, _ := r.env.Host.Mapped(own)
	return mapped != nil && own.Generation < mapped.Generation && own.ID != cell.GroupRange
}
