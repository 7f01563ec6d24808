package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// A range's followers all lose their leader at the same moment. In plain Raft they would grant each other's pre-votes,
// each vote for itself, and wait out a random backoff. Two rules in the pre-vote avoid that split vote:
//
//   - When two pre-votes cross, the replica that is outranked withdraws, and ignores the grants that it then receives.
//   - A replica that should win, because it has the longer log or is the successor that the leader named, answers a
//     pre-vote by campaigning at once. So the winner does not depend on which follower noticed the failure first.
//
// Both rules only drop messages or start a campaign, which Raft allows at any time, so neither affects safety. A
// preferred replica may be unable to win, so the second rule ends after preferredTries. See journal/630.

// preferredTries is how many campaigns a replica makes before it stops putting itself ahead of others. One is often
// ignored because it came too early, and one answers the other follower. That leaves two for lost messages.
const preferredTries = 4

var (
	// stagger parts the first tries of three or more contenders. The rules above settle a contest between two, but
	// with more, two of them can each collect a majority of pre-votes.
	stagger = liveness.Wait{InRoom: 10 * time.Millisecond, RoundTrips: 1}

	// A campaign is repeated after between one and two backoffs, and the
	// backoff doubles. A pre-vote is cheap to repeat. A vote waits for disks,
	// and repeating it too soon would cut it off.
	preVoteBackoff = liveness.Wait{InRoom: 15 * time.Millisecond, RoundTrips: 2}
	voteBackoff    = liveness.Wait{InRoom: 50 * time.Millisecond, RoundTrips: 2}

	// reluctance lets any fit replica campaign before an unfit one.
	reluctance = liveness.Wait{InRoom: 200 * time.Millisecond, RoundTrips: 3}
)

// maxBackoff is where the doubling stops.
const maxBackoff = 500 * time.Millisecond

const (
	// Every answer in an election waits for a sync that is under way, and then for its own. So where the disks are slow,
	// a campaign is repeated only after between one and two times this many syncs. See journal/bugs/1001.
	syncsPerAnswer = 2

	// slowSync is the least sync that counts as slow. The usual backoffs soon outgrow a shorter one.
	slowSync = 50 * time.Millisecond
)

// span returns how long a wait is at the distance of the replica's peers.
func (r *Replica) span(w liveness.Wait) time.Duration { return r.env.Peers.Distance().For(w) }

// election is the timing of a replica's campaigns.
type election struct {
	heardAt    time.Duration // The leader's last Raft message.
	vouched    bool          // The leader's heartbeats have claimed the range.
	scheduled  bool
	campaignAt time.Duration
	tries      int
	handedOver uint64 // The term that a leader asked this replica to take.
	answers    preVoteAnswers

	// While it waits for a campaign, its own or another's, these are when that wait began, and its length in syncs.
	// Otherwise syncs is zero.
	waitingSince time.Duration
	syncs        float64

	successor cell.NodeID // Named by the last leader, or zero.
	withdrawn bool        // The present pre-vote has been given up for a better candidate.
}

// observe follows a change of term or leader.
func (e *election) observe(now time.Duration, d liveness.Distance, newTerm, led bool, random uint64) {
	switch {
	case led:
		*e = election{heardAt: now, handedOver: e.handedOver}
	case newTerm:
		e.postpone(now, d.For(voteBackoff), random)
	}
}

// yield gives a candidate that could win the time to do so.
func (e *election) yield(now time.Duration, d liveness.Distance, random uint64) {
	if e.tries == 0 && e.campaignAt < now+d.For(stagger) {
		e.postpone(now, d.For(preVoteBackoff), random)
	}
}

func (e *election) postpone(now, backoff time.Duration, random uint64) {
	backoff = min(backoff<<min(e.tries, 8), max(backoff, maxBackoff))
	e.scheduled, e.campaignAt = true, now+backoff+time.Duration(random%uint64(backoff))
	e.waitingSince = now
	e.syncs = syncsPerAnswer * (1 + float64(random>>32)/(1<<32))
}

// campaignAfter schedules a campaign that waits for no other.
func (e *election) campaignAfter(now, delay time.Duration) {
	e.scheduled = true
	e.campaignAt = now + delay
	e.syncs = 0
}

// campaignDue returns when to campaign. It follows the disks as they are now, so one that has recovered delays nothing.
func (r *Replica) campaignDue() time.Duration {
	e := &r.election
	return max(e.campaignAt, e.waitingSince+time.Duration(e.syncs*float64(r.quorumSyncTime())))
}

// quorumSyncTime returns the sync time of the slowest disk that a majority needs, or zero if that is not slow.
func (r *Replica) quorumSyncTime() time.Duration {
	quorumWithin := func(limit time.Duration) bool {
		return r.state.Range.HasQuorum(func(node cell.NodeID) bool {
			return r.env.Peers.Up(node) && r.env.Host.SyncTime(node) <= limit
		})
	}
	if quorumWithin(slowSync) {
		return 0
	}
	var needed time.Duration
	for _, id := range r.state.Range.Voters() {
		if sync := r.env.Host.SyncTime(id.Node()); quorumWithin(sync) && (needed == 0 || sync < needed) {
			needed = sync
		}
	}
	return needed
}

// watchLeader is all that a follower does of its own accord.
func (r *Replica) watchLeader() {
	if r.lead != 0 {
		if !r.leaderGone() {
			return
		}
		r.logger.Debug("lost the leader", "leader", r.lead, "term", r.term)
		r.raft.ForgetLeader()
	}
	e, now := &r.election, r.now()
	if !r.mayCampaign() {
		e.scheduled, e.tries = false, 0
		if r.Yields() {
			r.wakeBy(r.learner.Until)
		}
		return // News of a peer will wake the replica.
	}
	if !e.scheduled {
		e.campaignAfter(now, r.firstCampaignDelay())
	}
	if now >= r.campaignDue() {
		e.answers = preVoteAnswers{}
		e.withdrawn = false
		r.raft.Campaign()
		e.postpone(now, r.span(preVoteBackoff), r.env.Host.Random())
		e.tries++
	}
	r.wakeBy(min(r.campaignDue(), max(e.campaignAt, now+maxBackoff)))
}

// leaderGone reports whether the leader's node is down, or no longer says that
// it leads. While its heartbeats claim the range, the follower needs no timer.
func (r *Replica) leaderGone() bool {
	e, node := &r.election, r.lead.Node()
	claim := r.env.Peers.Claim(node, r.state.Range.ID)
	if claim.Term == r.term && r.env.Peers.Up(node) {
		e.vouched = true
		e.successor = claim.Successor
		return false
	}
	// A new leader's first message comes before its first heartbeat.
	if deadline := e.heardAt + r.env.Peers.Silence(); !e.vouched && r.now() < deadline && r.env.Peers.Up(node) {
		r.wakeBy(deadline)
		return false
	}
	return true
}

// Doubt says that somebody is looking for the range's leader, so it matters
// now whether that is there.
func (r *Replica) Doubt() {
	if r.lead != 0 && r.lead != r.id {
		r.env.Peers.Reach(r.lead.Node())
	}
}

// second joins a candidate in giving the leader up, sooner than this node would alone.
func (r *Replica) second() {
	if r.lead == 0 || r.lead == r.id {
		return
	}
	if r.env.Peers.Second(r.lead.Node()); !r.env.Peers.Up(r.lead.Node()) {
		r.raft.ForgetLeader()
	}
}

// mayCampaign reports whether the replica is a voter that could win an election.
func (r *Replica) mayCampaign() bool {
	isVoter := slices.Contains(r.state.Range.Voters(), r.id)
	isReady := r.inquiry.Sound() && !r.unmarking && !r.Yields()
	return isVoter && isReady && r.state.Range.HasQuorum(r.env.Peers.Up)
}

func (r *Replica) isFit(id cell.ReplicaID) bool { return !r.env.Peers.Peer(id.Node()).Unfit }

// succession returns the voters in the order in which they should lead: the named successor, and then the others.
func (r *Replica) succession() []cell.ReplicaID {
	voters := r.state.Range.Voters()
	i := slices.IndexFunc(voters, func(id cell.ReplicaID) bool { return id.Node() == r.election.successor })
	if i < 0 {
		return voters
	}
	return slices.Concat(voters[i:], voters[:i])
}

// firstCampaignDelay returns how long the replica leaves to others once it has no leader.
func (r *Replica) firstCampaignDelay() time.Duration {
	contenders := slices.DeleteFunc(r.succession(), func(id cell.ReplicaID) bool {
		return id != r.id && !(r.env.Peers.Up(id.Node()) && r.isFit(id))
	})
	var delay time.Duration
	if len(contenders) > 2 {
		delay = time.Duration(max(0, slices.Index(contenders, r.id))) * r.span(stagger)
	}
	if !r.isFit(r.id) {
		delay += r.span(reluctance)
	}
	return delay
}

// contest applies the two rules at the top of this file to a pre-vote that reached a replica with no leader. It reports
// whether the pre-vote should still be answered.
func (r *Replica) contest(m *pb.Message) (answer bool) {
	e := &r.election
	candidate := cell.ReplicaID(m.GetFrom())
	theirLog := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(r.log.Last())
	sameTerm := m.GetTerm() == r.term+1
	if sameTerm && r.shouldPreempt(theirLog) {
		e.campaignAfter(r.now(), 0)
		return theirLog < 0 // Raft rejects a shorter log, and would grant an equal one.
	}
	if theirLog < 0 {
		return true
	}
	if sameTerm && (theirLog > 0 || r.outrankedBy(candidate)) {
		e.withdrawn = true
	}
	e.yield(r.now(), r.env.Peers.Distance(), r.env.Host.Random())
	return true
}

// shouldPreempt reports whether the replica should campaign in place of a candidate whose log is shorter than its own
// (theirLog < 0), equal to it, or longer.
func (r *Replica) shouldPreempt(theirLog int) bool {
	if theirLog > 0 || r.election.tries >= preferredTries || !r.mayCampaign() {
		return false
	}
	if theirLog == 0 {
		return r.isFit(r.id) && r.election.successor == r.env.Self
	}
	// An unfit replica steps forward only if no majority can be formed without it. It hands over once it has won.
	others := func(node cell.NodeID) bool { return node != r.env.Self && r.env.Peers.Up(node) }
	return r.isFit(r.id) || !r.state.Range.HasQuorum(others)
}

// outrankedBy breaks the tie with a candidate whose log is the same. Both replicas must reach the same verdict.
func (r *Replica) outrankedBy(candidate cell.ReplicaID) bool {
	if r.isFit(candidate) != r.isFit(r.id) {
		return r.isFit(candidate)
	}
	order := r.succession()
	theirs := slices.Index(order, candidate)
	return theirs >= 0 && theirs < slices.Index(order, r.id)
}

// Succeed times the first campaign of a range that has just split off. The
// replica that led the parent goes first.
func (r *Replica) Succeed(leads bool) {
	r.election.campaignAfter(r.now(), 0)
	if !leads {
		r.election.postpone(r.now(), r.span(voteBackoff), r.env.Host.Random())
	}
}

// IsFirstPreVote reports whether a message, which may be nil, is from a candidate whose range has no entries yet.
func IsFirstPreVote(m *pb.Message) bool { return m.GetType() == pb.MsgPreVote && m.GetIndex() == 1 }
