package replica

import (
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

// A learner may have the only copy of a range, or the latest, if the voters have lost their disks. So an operator's trust
// lets a learner that has no leader stand for election. See journal/1961.
//
// It does that by counting itself as one more voter, in its own Raft node only. Every majority of those voters meets
// every majority of the real ones, as in a change of one member. So the election is an ordinary one: the learner loses
// to a longer log, and cannot fork a range that still has a majority. No generation changes, and no controller is needed.
//
// As a leader it only passes on its snapshot and its log, and then hands over. It takes no request, because a voter that
// rejoins asks only other voters what it may have acknowledged. It stops standing once it follows a leader.
//
// The voters may not know of the learner, and could elect one of themselves with an earlier copy. So the learner keeps
// announcing its candidacy, and a voter that lacks some of its entries holds back meanwhile.

var (
	// announceEvery is the time between a standing learner's announcements.
	announceEvery = liveness.Wait{InRoom: 100 * time.Millisecond, RoundTrips: 1}

	// holdBackFor is how long an announcement counts. It allows for several that are lost.
	holdBackFor = liveness.Wait{InRoom: time.Second, RoundTrips: 10}
)

// Stands reports whether the replica is a learner that stands for election.
func (r *Replica) Stands() bool { return r.stands }

func (r *Replica) isLearner() bool {
	member, _ := r.state.Range.ReplicaOn(r.env.Self)
	return member.ID == r.id && member.Role == cell.Learner
}

// stand does nothing unless the replica is a learner with no leader. It reports whether the replica has begun to stand.
func (r *Replica) stand() bool {
	if r.stands || !r.isLearner() || r.lead != 0 || r.state.Range.Joint() {
		return false
	}
	r.logger.Warn("this learner stands for election, on an operator's word")
	r.stands = true
	r.rejoinBy = r.now() + r.span(holdBackFor)
	r.setOwnRole(pb.ConfChangeAddNode)
	return true
}

// standAgain is for a learner that has restarted between a trust and the first entry after it. The voters may have its
// snapshot by now, and would otherwise go on without the end of its log. It must rejoin like any other replica.
func (r *Replica) standAgain() {
	if cell.TrustEpochOf(r.term) > cell.TrustEpochOf(r.log.Last().Term) {
		r.stand()
	}
}

// standDown makes Raft's members those of the applied generation again. A leader steps down.
func (r *Replica) standDown() {
	if !r.stands {
		return
	}
	r.stands = false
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
	switch {
	case r.tenure != nil:
		r.tenure.yielding = true
	case r.lead != 0:
		r.standDown()
	case r.now() >= r.nextAnnouncement:
		r.nextAnnouncement = r.now() + r.span(announceEvery)
		r.announceCandidacy()
		r.wakeBy(r.nextAnnouncement)
	default:
		r.wakeBy(r.nextAnnouncement)
	}
}

func (r *Replica) announceCandidacy() {
	if r.now() >= r.rejoinBy && !r.mayCampaign() {
		return // It cannot win for now, and must not hold up the voters that it reaches.
	}
	applied := raftlog.Position{Term: r.state.Term, Index: r.state.Index}
	candidacy := &message.Candidacy{Range: r.state.Range, Applied: applied, Last: r.log.Last(), Clock: int64(r.state.Meta.Clock)}
	candidacy.Writers = r.state.Writers
	candidacy.DiskHung = r.env.Host.DiskHangs()
	voters := r.state.Range.Voters()
	if mapped, _ := r.env.Host.Mapped(r.state.Range); mapped != nil {
		voters = append(voters, mapped.Voters()...) // They may show that the learner is not needed.
	}
	told := []cell.NodeID{r.env.Self}
	for _, id := range voters {
		if !slices.Contains(told, id.Node()) {
			told = append(told, id.Node())
			r.notify(id.Node(), message.Notice{Candidacy: candidacy})
		}
	}
}

// AnswerCandidacy has a voter show its copy to a standing learner that the range has left, if that copy is as late.
func (r *Replica) AnswerCandidacy(from cell.NodeID, candidacy message.Candidacy) {
	learner, _ := candidacy.Range.ReplicaOn(from)
	own := r.state.Range
	if slices.Contains(own.Voters(), r.id) && own.Dropped(learner.ID) && r.log.Last().Compare(candidacy.Last) >= 0 {
		r.testify(from, rejoin.Question{})
	}
}

// leaveIfNotNeeded ends a candidacy on such an answer. A mere claim that the range has left a trusted replica is believed
// only after a minute, but this one comes with a copy that has all the learner's writes, or has given them up.
func (r *Replica) leaveIfNotNeeded(t *rejoin.Testimony) {
	if r.stands && t.Last.Compare(r.log.Last()) >= 0 {
		r.leaveIfDropped(*t.Range)
	}
}

// mayOutlastLeader reports whether a learner keeps its copy, although the leader of a term lacks entries that it committed.
//
// A leader from old disks may still take a leaving learner for a voter. Such a leader serves nothing until there has been
// a trust, and the operator may choose the learner's copy instead. The metadata range does not wait in that way.
func (r *Replica) mayOutlastLeader(term uint64) bool {
	own := r.state.Range
	leaderMayLackMove := own.Generation > r.id.Added() && own.ID != cell.GroupRange
	return r.isLearner() && leaderMayLackMove && cell.TrustEpochOf(term) <= cell.TrustEpochOf(r.log.Last().Term)
}

// A StandingLearner is the last announcement of such a learner, as a voter's node has received it.
type StandingLearner struct {
	message.Candidacy
	Node  cell.NodeID
	Until time.Duration
}

// NewStandingLearner returns the record of an announcement that has just arrived.
func NewStandingLearner(env *Env, from cell.NodeID, candidacy message.Candidacy) StandingLearner {
	return StandingLearner{Candidacy: candidacy, Node: from, Until: env.Host.Time().Mono + env.Peers.Distance().For(holdBackFor)}
}

// DeferTo has a voter hold back for a standing learner, for as long as that has entries which the voter lacks.
func (r *Replica) DeferTo(learner StandingLearner) {
	r.learner = learner
	// The map may have missed the same moves, and records them only once the trusted voters have them. See journal/1411.
	missedMoves := r.state.Range.Generation < learner.Range.Generation && r.log.Last().Compare(learner.Applied) < 0
	switch {
	case !r.lacksLearnersEntries():
	case r.Leads():
		r.raiseTerm(r.term + 1)
	case r.lead == 0 && (missedMoves || r.needsLearnersSnapshot()):
		r.notify(learner.Node, message.Notice{Missing: r.id})
	}
}

// holdsBack reports whether a standing learner is the reason not to campaign.
func (r *Replica) holdsBack() bool {
	return r.waitsForLearner() && (r.needsLearnersSnapshot() || !r.passesOverLearnerFor(r.log.Last()))
}

// waitsForLearner reports whether the replica must help to elect no log that is behind a standing learner's.
// The one exception is passesOverLearnerFor.
//
// A voter that has run ever since it followed the learner's last leader has lost nothing. A majority of such voters has
// every committed entry, and must not wait for a learner that may be unable to win. See journal/2401.
func (r *Replica) waitsForLearner() bool {
	return r.lacksLearnersEntries() && (r.followedTerm < r.learner.Last.Term || r.needsLearnersSnapshot())
}

// passesOverLearnerFor reports whether a voter that waits for a learner may help to elect a shorter log after all.
//
// A voter that missed the learner's last leader has lost nothing either, if it is intact. That is weaker evidence, since
// old disks may have elected the leader that it followed. So it counts only while the learner's disk hangs, and only for
// a log with all that the learner has applied. Every majority has such a log unless it has lost data. See journal/2541.
//
// The learner must have applied an entry of its last term. Otherwise a leader from old disks could have a term between the
// two, and its log would seem to have all that the learner has applied. See journal/2840.
func (r *Replica) passesOverLearnerFor(last raftlog.Position) bool {
	applied := r.learner.Applied
	return r.learner.DiskHung && r.inquiry.Intact() && applied.Term == r.learner.Last.Term && last.Compare(applied) >= 0
}

// noteFollowedTerm maintains followedTerm, and tells the inquiry of a leader that need not wait for a trust.
func (r *Replica) noteFollowedTerm() {
	if r.followedTerm < r.term && r.lead != 0 && r.inquiry.Sound() && slices.Contains(r.state.Range.Voters(), r.lead) {
		r.followedTerm = r.term
	}
	if !r.inquiry.Intact() && r.lead != 0 && r.followedTerm == r.term {
		_, unconfirmed := r.env.Host.Mapped(r.state.Range)
		if !unconfirmed && !r.lacksMappedGeneration() {
			r.inquiry.NoteLeader()
		}
	}
}

// lacksLearnersEntries reports whether a learner is standing with a copy that this voter should take.
func (r *Replica) lacksLearnersEntries() bool {
	if r.now() >= r.learner.Until || !slices.Contains(r.learner.Range.Voters(), r.id) || r.hasServedSinceLearner() {
		return false
	}
	return r.log.Last().Compare(r.learner.Last) < 0 || r.needsLearnersSnapshot()
}

// hasServedSinceLearner reports whether the range went back to before the learner's copy, and has taken writes since.
// That needs no trust if the map went back too. The learner's copy would erase those writes, whichever log is the later.
//
// The range's clock rises with every write. So a copy that is merely earlier than the learner's has no later clock. See journal/2400.
// If the clocks went back too, the voter's clock may not be the later, but its last writer is not among the learner's.
// See journal/2540.
func (r *Replica) hasServedSinceLearner() bool {
	applied := r.learner.Applied
	ownEpoch := cell.TrustEpochOf(r.state.Term)
	if int64(r.state.Meta.Clock) <= r.learner.Clock {
		return ownEpoch == cell.TrustEpochOf(applied.Term) && r.learner.Writers.Excludes(r.state.Writers)
	}
	if ownEpoch < cell.TrustEpochOf(applied.Term) {
		return false
	}
	isShorter := r.state.Range.Generation < r.learner.Range.Generation || r.state.Index <= applied.Index
	return isShorter || r.committedAnother(applied.Index, applied.Term)
}

// lacksMappedGeneration reports whether the map has a move or a split that the replica lacks. Such a leader does not
// sweep, because that would advance the range's clock as if it had served.
func (r *Replica) lacksMappedGeneration() bool {
	own := r.state.Range
	mapped, _ := r.env.Host.Mapped(own)
	return mapped != nil && own.Generation < mapped.Generation && own.ID != cell.GroupRange
}

// needsLearnersSnapshot reports whether the replica lacks a move that both the standing learner and the map have.
//
// Old disks may have elected a leader since, whose term makes their logs look the later. Such a leader serves nothing
// while the map has a later generation and no trust has been recorded. If it served before, see hasServedSinceLearner.
func (r *Replica) needsLearnersSnapshot() bool {
	own, theirs := r.state.Range, r.learner.Range
	mapped, unconfirmed := r.env.Host.Mapped(own)
	if mapped == nil || unconfirmed || own.ID == cell.GroupRange || own.Bounds != theirs.Bounds {
		return false
	}
	applied := r.learner.Applied
	isSameEpoch := max(mapped.TrustEpoch, cell.TrustEpochOf(r.log.Last().Term)) <= cell.TrustEpochOf(applied.Term)
	lacksMove := own.Generation < theirs.Generation && theirs.Generation <= mapped.Generation
	return isSameEpoch && lacksMove && applied.Index > r.log.Committed() && !r.log.Contains(applied)
}

// holdsBackFrom reports whether a standing learner is the reason to ignore a candidate. The learner itself gets no vote
// until its snapshot has come, because the logs may have other entries at the same indexes.
func (r *Replica) holdsBackFrom(candidate cell.ReplicaID, last raftlog.Position) bool {
	isLearner := r.now() < r.learner.Until && candidate.Node() == r.learner.Node
	if isLearner && r.hasServedSinceLearner() {
		return true
	}
	if !r.waitsForLearner() {
		return false
	}
	isTooShort := last.Compare(r.learner.Last) < 0 && !r.passesOverLearnerFor(last)
	return isTooShort || isLearner && r.needsLearnersSnapshot()
}
