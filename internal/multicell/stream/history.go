package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A stream carries only changes, so it is right only while each end still has all that it once had. A range can go back
// to an older state: its cell is restored from old disks, or an operator trusts a replica that was behind. Unnoticed, that
// would leave a gap in a standby that reports no lag, and the next drain would make that copy the home.
// See journal/bugs/760-copies-that-went-back.md.
//
// Three kinds of range hold a stream's state: the home's, the copy's, and the one with the receiver's head. Any of them
// can go back alone, so each is checked against a mark that another keeps.
//
//   - A home's range stores how far it has answered each follower (eval.Follower.Sent). Only pulls raise that mark, so
//     new writes cannot hide a loss. A follower that has more shows that the home has gone back. If a restore is
//     undone, the follower may have less and still differ, which its eval.Landmarks show.
//   - A home's range also stores how far the follower has said that it has come. A head with less has gone back.
//   - The head stores a receipt for each range of the copy, with the number of its last shipment. A range with a lower
//     number has gone back. A range with a number that the head has not given out shows that the head has.
//
// Every pull compares the first two marks, and every delivery the third. A range with no deliveries is audited: when a
// receiver starts, at intervals, before it is read, and before a move or a promotion. Across a move, eval.Assign.Handover takes over.
//
// Any loss breaks the stream, and the directory has the standbys backfilled again. A copy with a gap serves no reads and
// has no cut-off meanwhile. A home that has lost writes stays closed, until an operator fails it over or adopts its copy.

// AuditEvery is how long a range that nobody reads, writes or moves may have a gap unnoticed. It is twice the interval
// of a stream at rest, to add little to the work of an idle cell.
const AuditEvery = 2 * restInterval

// A loss is a part of a copy at which one end of the stream has been found to have gone back.
type loss struct {
	Bounds keyspace.Bounds `json:"bounds"` // In the copy.
	Epoch  fleet.Epoch     `json:"epoch"`
	Kind   lossKind        `json:"kind"`
	Kept   kv.Timestamp    `json:"kept,omitempty"` // For homeWentBack: the home still has every write up to this.

	// Resumed is the home's clock after it went back, so a later version there is a new write. It is zero if the copy
	// may be incomplete. See eval.ListKeys.
	Resumed kv.Timestamp `json:"resumed,omitempty"`

	// No version from Unseen on is known to have been copied. It may be zero. See fleet.BoundaryEntry.Unseen.
	Unseen kv.Version `json:"unseen,omitempty"`
}

// earlier is min for versions, where zero means none.
func earlier(a, b kv.Version) kv.Version {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

type lossKind string

const (
	homeWentBack lossKind = "home"
	copyWentBack lossKind = "copy" // As a whole, with its head. It is still a prefix of the home's log.
	copyHasGap   lossKind = "gap"  // Its ranges and its head disagree.
)

// maxLosses bounds the losses of one kind in one copy, since the head and the fleet's map hold them. More are merged.
const maxLosses = 16

func (l loss) affects(p progress) bool { return l.Epoch == p.Epoch && l.Bounds.Overlaps(p.Bounds) }

// isLike reports whether two losses are of one kind, in one copy.
func (l loss) isLike(other loss) bool {
	return l.Kind == other.Kind && l.Epoch == other.Epoch && l.Bounds.Table == other.Bounds.Table
}

// noteLoss records a loss, and stops the members that it affects.
func (r *receiver) noteLoss(found loss) {
	merged, count := found, 0
	for _, l := range r.losses {
		if !found.isLike(l) {
			continue
		}
		if l.Bounds.First <= found.Bounds.First && found.Bounds.Last <= l.Bounds.Last && l.Kept <= found.Kept {
			r.stopLosers()
			return
		}
		count++
		merged.Bounds.First = min(merged.Bounds.First, l.Bounds.First)
		merged.Bounds.Last = max(merged.Bounds.Last, l.Bounds.Last)
		merged.Kept = min(merged.Kept, l.Kept)
		if merged.Resumed != l.Resumed { // A version between the two may be a new write.
			merged.Unseen = earlier(merged.Unseen, min(merged.Resumed, l.Resumed)+1)
		}
		merged.Resumed = max(merged.Resumed, l.Resumed)
		merged.Unseen = earlier(merged.Unseen, l.Unseen)
	}
	if count < maxLosses {
		r.losses = append(slices.Clip(r.losses), found)
	} else {
		r.losses = append(slices.DeleteFunc(slices.Clone(r.losses), found.isLike), merged)
	}
	r.stopLosers()
}

// LostData is logged when a receiver has stored a loss.
const LostData = "one end of the stream has lost data that it once had"

// logLosses logs the first loss of each kind in each copy, once a head with it has been stored. Until then the receiver
// may have been replaced, and have taken its successor's work for a loss.
func (r *receiver) logLosses(stored head) {
	for i, l := range stored.Losses {
		if !slices.ContainsFunc(r.applied.Losses, l.isLike) && !slices.ContainsFunc(stored.Losses[:i], l.isLike) {
			r.log.Error(LostData, "what", l.Kind, "bounds", l.Bounds)
		}
	}
}

// stopLosers stops every member that a loss affects.
func (r *receiver) stopLosers() {
	for _, m := range r.members {
		if slices.ContainsFunc(r.losses, func(l loss) bool { return l.affects(m.progress) }) {
			r.stop(m)
		}
	}
}

func (r *receiver) hasUnsavedLosses() bool { return !slices.Equal(r.losses, r.applied.Losses) }

// forgetFormerMembers drops the receipts, landmarks and losses of copies that have left the stream. It keeps the
// first two of a standby that has yet to be checked. Followed is the serial of the map that the members follow.
func (r *receiver) forgetFormerMembers(followed uint64) {
	if followed == r.forgotAt && r.receiverSet.serial == followed {
		return
	}
	if r.receiverSet.serial == followed {
		r.forgotAt = followed
	}
	current := func(epoch fleet.Epoch, bounds keyspace.Bounds) bool {
		return slices.ContainsFunc(r.members, func(m *member) bool { return m.Epoch == epoch && m.Bounds.Overlaps(bounds) })
	}
	former := func(rc receipt) bool {
		return !current(rc.epoch, rc.bounds) && !r.awaitsCheck(rc.epoch, rc.bounds, followed)
	}
	r.receipts.forget(former)
	r.landmarks.byRange.forget(former)
	r.losses = slices.DeleteFunc(slices.Clone(r.losses), func(l loss) bool { return !current(l.Epoch, l.Bounds) })
}

// damaged reports whether a copy has a gap. A copy of jobs is also damaged if it has gone back as a whole, because a
// failover states no cut-off for jobs, and counts on the standby to have every one that was accepted.
func (r *receiver) damaged(p progress) bool {
	return slices.ContainsFunc(r.losses, func(l loss) bool {
		return l.affects(p) && (l.Kind == copyHasGap || l.Kind == copyWentBack && fleet.IsSystem(p.Bounds.Table))
	})
}

// ahead returns where a copy may have writes that its home has lost. A home that has lost only entries without writes
// has none.
func (r *receiver) ahead(p progress) (parts []fleet.BoundaryEntry) {
	for _, l := range r.losses {
		if l.Kind != homeWentBack || !l.affects(p) {
			continue
		}
		l.Bounds.First = max(l.Bounds.First, p.Bounds.First)
		l.Bounds.Last = min(l.Bounds.Last, p.Bounds.Last)
		lostEarlierEpoch := l.Kept == 0 && l.Epoch > 1 // The receipts say nothing of what the copy had then.
		if lostEarlierEpoch || r.receipts.highest(l.Epoch, l.Bounds).newest > l.Kept {
			part := fleet.BoundaryEntry{First: l.Bounds.First, Last: l.Bounds.Last, From: l.Kept + 1, At: l.Resumed, Unseen: l.Unseen}
			parts = append(parts, part)
		}
	}
	return parts
}

func (r *receiver) memberAt(epoch fleet.Epoch, table keyspace.TableID, p keyspace.Position) *member {
	for _, m := range r.members {
		if m.Epoch == epoch && m.Bounds.Contains(table, p) {
			return m
		}
	}
	return nil
}

// compare checks a home's answer for a loss at either end. It reports whether the answer may be used.
func (r *receiver) compare(t *actor.Task, m *member, f *feed, p *eval.Pull, answer *eval.Pulled, askedAt time.Duration) bool {
	if answer.Leadership != f.leadership && p.After < f.closed {
		return false // This leader has not checked the landmarks of what has come since the pull was sent.
	}
	newLeadership := f.leadershipSince.known && answer.Leadership != f.leadership
	if newLeadership && askedAt < f.leadershipSince.at {
		return false // It may be a late answer from an earlier leader, whose marks say nothing of the present one's.
	}
	r.divide(m, f, answer.Bounds)
	if newLeadership || !f.leadershipSince.known {
		f.leadership = answer.Leadership
		f.leadershipSince = moment{at: t.Now(), known: true}
	}
	f.compared = moment{at: max(f.compared.at, askedAt), known: true}
	f.ahead = answer.Ahead
	if answer.Frozen > f.frozenIn {
		f.frozenIn = answer.Frozen
		f.frozenLast = answer.Last
	}

	found := loss{Bounds: f.bounds, Epoch: m.Epoch}
	found.Bounds.Table = m.Bounds.Table
	switch {
	case newLeadership && f.closed > answer.Inherited:
		// The range cannot always see this itself. A pull that was long on its way asks for less than has come since.
		found.Kind, found.Kept = homeWentBack, min(answer.Inherited, answer.Sent)
	case answer.Ahead:
		found.Kind, found.Kept = homeWentBack, answer.Sent
	case answer.Copied > m.Through:
		found.Kind = copyWentBack
	default:
		if !r.broken { // A broken stream copies nothing more.
			r.firstWrites.note(m.Epoch, found.Bounds, answer)
		}
		f.claim.note(answer)
		return true
	}
	if found.Kind == homeWentBack && !m.Standby {
		// An incoming copy is given up at once, before the other ranges of its home have been compared.
		found.Bounds, found.Kept = m.Bounds, 0
	} else if found.Kind == homeWentBack {
		found.Resumed = answer.InheritedClock
		found.Unseen = r.firstWrites.firstUnseen(answer.FirstWrites)
		for _, tail := range answer.History.Tails() {
			// The answers beyond Copied may never have arrived, while the copy got others from other disks of the home's.
			found.Kept = min(found.Kept, tail.Copied)
			found.Unseen = earlier(found.Unseen, r.firstSkipped(m.Epoch, found.Bounds, &tail.Tail))
		}
	}
	r.noteDifference(found)
	return false
}

// noteDifference is noteLoss for a loss that a comparison may have found, whether the receiver made it or a worker did.
func (r *receiver) noteDifference(found loss) {
	r.noteLoss(found)
	if found.Kind == homeWentBack && r.broken {
		r.doubtIncomingCopies()
	}
}

// doubtIncomingCopies counts every incoming copy as ahead of a home that has gone back anywhere. The stream is broken, so they
// are all given up before they can be compared. See journal/bugs/5745-an-incoming-copy-was-dropped-before-its-comparison.md.
func (r *receiver) doubtIncomingCopies() {
	for _, m := range slices.Clone(r.members) {
		if !m.Standby && m.joined() {
			r.noteLoss(loss{Bounds: m.Bounds, Epoch: m.Epoch, Kind: homeWentBack})
		}
	}
}

// comparedSince reports whether every range of the member's home has been compared since a moment.
func (m *member) comparedSince(since time.Duration) bool {
	stale := func(f *feed) bool { return !f.compared.known || f.compared.at < since }
	return len(m.feeds) > 0 && len(m.watches) == 0 && !slices.ContainsFunc(m.feeds, stale)
}

// hasAllOf reports whether the member has applied all that its home wrote before it was frozen in a revision.
func (m *member) hasAllOf(frozen fleet.Revision) bool {
	lacking := func(f *feed) bool { return f.frozenIn != frozen || f.frozenLast > m.applied.Through }
	return len(m.feeds) > 0 && len(m.watches) == 0 && !slices.ContainsFunc(m.feeds, lacking)
}

func (r *receiver) keepAuditing(t *actor.Task, m *member) {
	for {
		t.Sleep(untilMultipleOf(t, AuditEvery))
		if m.applied.joined() {
			r.audit(t, m.applied)
		}
	}
}

// auditFenced audits the copies that a failover or a rescue is about to promote. It waits only briefly for ranges that do not answer.
func (r *receiver) auditFenced(t *actor.Task) {
	const patience = 250 * time.Millisecond
	var audits []*actor.Task
	for _, m := range r.members {
		s, _ := r.receiverSet.fleet.Span(m.Span)
		if s.Phase != fleet.Fenced && !s.HomeBehind || !m.Standby || m.audited == s.Revision || m.auditing != nil && !m.auditing.Ended() {
			continue
		}
		m.auditing = m.task.Go(func(t *actor.Task) {
			if done, _ := r.audit(t, m.applied); done {
				m.audited = s.Revision
			}
		})
		audits = append(audits, m.auditing)
	}
	t.Until(patience, func() bool { return !slices.ContainsFunc(audits, func(a *actor.Task) bool { return !a.Ended() }) })
}

// audit checks every range of a copy against its receipt. It reports whether they all answered, and if the copy has yet
// to join, whether they have their roles in this stream. It also reports whether any has eval.Applied.Reopened.
func (r *receiver) audit(t *actor.Task, p progress) (done, reopened bool) {
	done = true
	actor.Each(t, t.Pieces(r.receiverSet.config.Cell, p.Bounds), func(t *actor.Task, piece keyspace.Bounds) {
		answer, ok := r.auditPiece(t, p, piece)
		done, reopened = done && ok, reopened || answer.Reopened
	})
	return done, reopened
}

// auditPiece is audit for a part of a copy. It also returns the answer of the last range in it, which is Reopened if any was.
func (r *receiver) auditPiece(t *actor.Task, p progress, piece keyspace.Bounds) (eval.Applied, bool) {
	expected := r.receipts.within(p.Epoch, piece) // A receipt that comes later may be newer than the answer.
	probe := eval.Control{Apply: &eval.Apply{Bounds: keyspace.Whole(piece.Table), Epoch: p.Epoch, Stream: r.id, Join: !p.joined()}}
	for reopened := false; ; {
		var answer eval.Applied
		_, err := eval.ParseAnswer(t.Exec(r.receiverSet.config.Cell, probe.Command(piece, nil), actor.Timeout), &answer)
		follows := answer.Role.Follows(p.Epoch, r.id)
		if err != nil || !follows && !p.joined() {
			return answer, false
		}
		lacks := r.lacks(answer, p.Epoch, max(expected.highest(p.Epoch, answer.Bounds).number, eval.Joined))
		beyondHead := follows && answer.Number > max(r.record.Value.Number, eval.Joined)
		if lacks || beyondHead {
			r.noteLoss(loss{Bounds: answer.Bounds, Epoch: p.Epoch, Kind: copyHasGap})
		}
		reopened = reopened || answer.Reopened
		if answer.Bounds.Last >= piece.Last {
			answer.Reopened = reopened
			return answer, true
		}
		piece.First = answer.Bounds.Last + 1
	}
}

// lacks reports whether a range that has joined the stream in an epoch, and has applied a shipment, no longer has it.
func (r *receiver) lacks(answer eval.Applied, epoch fleet.Epoch, number uint64) bool {
	if answer.Role.Follows(epoch, r.id) {
		return answer.Incomplete || answer.Number < number
	}
	return answer.Role.Epoch < epoch
}
