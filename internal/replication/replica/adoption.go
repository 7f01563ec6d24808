package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A learner may have the only copy of a range, or one with writes that the voters have lost. No rule can tell which copy
// is the better, so only an operator chooses the learner's, with `node trust --adopt`. See journal/3020.
//
// The adopted copy is what the learner has applied, and then one empty entry that begins a new trust epoch. No leader has
// that entry's term. So the copy outranks every earlier log, and Raft can match none of them against it, even if restored
// disks have used the learner's terms and indexes again.
//
// The learner keeps announcing the copy. A voter that hears of it yields, whatever its own log holds: it ignores Raft until
// it has saved a checkpoint and installed the learner's snapshot. The voters that have done so elect one of themselves.
// The learner's own log gets the entry only from that leader, so an adoption that reaches no voter changes no copy.

var (
	// announceEvery is the time between a standing learner's announcements.
	announceEvery = liveness.Wait{InRoom: 100 * time.Millisecond, RoundTrips: 1}

	// yieldFor is how long an announcement counts. It allows for several that are lost.
	yieldFor = liveness.Wait{InRoom: time.Second, RoundTrips: 10}
)

// adoptionLasts is how long a learner stands while no voter is taking its snapshot. An adoption that could not be carried
// out must not take a range back long afterwards, when a link is mended. A restart ends it too.
const adoptionLasts = time.Minute

// An adoption is the state of a learner whose copy an operator has chosen. The learner stands while it offers that copy.
type adoption struct {
	offer            message.Candidacy
	applied          raftlog.Position // The entry before offer.Last.
	stands           bool
	until            time.Duration
	nextAnnouncement time.Duration
	graceUntil       time.Duration // Until then it announces even if it hears no majority, as one that has just started does not.
}

// Stands reports whether the replica is a learner that offers its copy to the voters.
func (r *Replica) Stands() bool { return r.adoption.stands }

// IsLearner reports whether the replica is a learner in the generation that it has applied.
func (r *Replica) IsLearner() bool {
	member, _ := r.state.Range.ReplicaOn(r.env.Self)
	return member.ID == r.id && member.Role == cell.Learner
}

// Adopt makes a learner with no leader offer its copy, on an operator's word. It does nothing to any other replica.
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

	// Its snapshot then has the writes that were only in its log.
	applied := r.lastLoggedWrite()
	r.commitTo(applied.Index)
	last := raftlog.Position{Term: uint64(cell.TrustEpochOf(r.term)) * cell.TermsPerTrust, Index: applied.Index + 1}
	r.adoption = adoption{
		offer: message.Candidacy{Range: r.state.Range, Last: last}, applied: applied, stands: true,
		until: r.now() + adoptionLasts, graceUntil: r.now() + r.span(yieldFor),
	}
	r.env.Host.Changed()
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

// AsOffered returns the state with which a snapshot of the replica is offered. That of an adopted copy has one more entry.
func (r *Replica) AsOffered(exported store.State) store.State {
	if a := &r.adoption; a.stands && exported.Index == a.applied.Index {
		exported.Term, exported.Index = a.offer.Last.Term, a.offer.Last.Index
	}
	return exported
}

// completeAdoptedCopy adds that entry to a message from a leader whose log leads on from it. The learner would otherwise
// need a checkpoint and a snapshot, to get the rows that it has.
func (r *Replica) completeAdoptedCopy(m *pb.Message) {
	a := &r.adoption
	if m.GetType() != pb.MsgApp || a.offer.Last.Index == 0 || a.offer.Last != (raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		return
	}
	m.Entries = slices.Concat([]*pb.Entry{{Term: m.LogTerm, Index: m.Index}}, m.Entries)
	m.LogTerm, m.Index = new(a.applied.Term), new(a.applied.Index)
}

// ProlongAdoption says that a voter is taking the replica's snapshot.
func (r *Replica) ProlongAdoption() { r.adoption.until = r.now() + adoptionLasts }

func (r *Replica) standDown() {
	r.adoption.stands = false
	r.env.Host.Changed()
}

// pursueCandidacy is a standing learner's part of a turn.
func (r *Replica) pursueCandidacy() {
	a := &r.adoption
	if r.now() >= a.until || r.lead != 0 {
		r.standDown()
		return
	}
	if r.now() >= a.nextAnnouncement {
		a.nextAnnouncement = r.now() + r.span(announceEvery)
		r.announceCandidacy()
	}
	r.wakeBy(a.nextAnnouncement)
}

func (r *Replica) announceCandidacy() {
	if r.now() >= r.adoption.graceUntil && !r.state.Range.HasQuorum(r.env.Peers.Up) {
		return // No leader could be elected for now, so it must not hold up the voters that it reaches.
	}
	for _, id := range r.state.Range.Voters() {
		r.notify(id.Node(), message.Notice{Candidacy: new(r.adoption.offer)})
	}
}

// noteLaterTrust ends a candidacy once a voter shows that the range has gone on since the adoption, or has taken a later one.
func (r *Replica) noteLaterTrust(t *rejoin.Testimony) {
	if r.Stands() && t.Last.Compare(r.adoption.offer.Last) > 0 {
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
// in the same second need any order on which the voters agree, and go by the longer log.
func (l StandingLearner) Supersedes(other StandingLearner) bool {
	return cmp.Or(l.Last.Compare(other.Last), cmp.Compare(l.Node, other.Node)) > 0
}

// YieldTo takes a standing learner's announcement.
func (r *Replica) YieldTo(learner StandingLearner) {
	r.learner = learner
	switch {
	case r.log.Last().Compare(learner.Last) > 0:
		r.testify(learner.Node, rejoin.Question{})
	case r.Yields() && r.lead != 0:
		r.raiseTerm(r.term + 1)
	}
}

// ignoresForAdoption reports whether an adoption is the reason to ignore a Raft message. A standing learner's answer would
// have its term, in which voters that have yet to hear of the adoption could elect a leader that outranks the copy.
func (r *Replica) ignoresForAdoption(m *pb.Message) bool {
	return r.Yields() || r.Stands() && m.GetTerm() < r.adoption.offer.Last.Term
}

// Yields reports whether a learner is standing whose copy is to replace this voter's. A voter that has split since that
// copy cannot take it, because the part that split off is in the way.
func (r *Replica) Yields() bool {
	l := &r.learner
	return r.now() < l.Until && slices.Contains(l.Range.Voters(), r.id) && r.log.Last().Compare(l.Last) < 0 &&
		l.Range.Bounds.Last <= r.state.Range.Bounds.Last
}

// lacksMappedGeneration reports whether the map has a move or a split that the replica lacks. Such a leader does not
// sweep, because status would then show its copy with a later write than it has.
func (r *Replica) lacksMappedGeneration() bool {
	own := r.state.Range
	mapped, _ := r.env.Host.Mapped(own)
	return mapped != nil && own.Generation < mapped.Generation && own.ID != cell.GroupRange
}
