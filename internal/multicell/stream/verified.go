package stream

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A head and its copies can go back together, and then agree with each other. They may lack accepted jobs, and writes that
// waited for them, and only the home can tell. Old disks always come with a cold start, so a copy counts as verified only
// until the head's range next reopens. Either of two things verifies it again:
//
//   - None of its own ranges has been cold in its epoch.
//   - Every range of its home is open, has found no loss, and has sent it nothing that it lacks.
//
// A verified standby that learns of a failover is sealed: it goes on copying, but confirms nothing more. Any disks with the
// seal then have all that it has confirmed, so it can be promoted even after a cold start.
//
// Nodes that restart in turn leave every range warm. See journal/6030-a-standby-that-may-have-gone-back.md.

// A run is the time between two cold starts of the range that holds a head. Runs are numbered from 1.
type run uint64

// awaitWarmth returns the present run. The record is lost when that ends, so a receiver knows only one.
func awaitWarmth[Head any](t *actor.Task, record *actor.Record[Head]) (run, error) {
	for {
		if cold, reopenings := record.Warmth(); !cold {
			record.RequireWarmth()
			return run(reopenings) + 1, nil
		}
		t.Sleep(retryAfter / 10) // The range has only to commit one entry.
		if err := record.Confirm(t); err != nil {
			return 0, err
		}
	}
}

// A claim is the first word that one receiver has had from an open range of the home, and that showed no loss.
type claim struct {
	made bool

	// sent is no earlier than any entry that the copy can have confirmed. The copy must have come that far too, because a
	// range does not store how far a follower has come before it acknowledges the writes that waited for that.
	sent kv.Timestamp
}

func (c *claim) note(answer *eval.Pulled) {
	if !c.made && !answer.Doubtful {
		*c = claim{made: true, sent: min(answer.Sent, answer.Last)}
	}
}

// mayVerify reports whether a member has new evidence for the next head. A watch sets aside only feeds whose claims are met,
// and only a verified member is divided among workers.
func (r *receiver) mayVerify(m *member) bool {
	unmet := func(f *feed) bool { return !f.claim.made || f.claim.sent > m.applied.Through }
	return m.VerifiedIn != r.run && (m.stayedWarm || m.ranges() > 0 && !slices.ContainsFunc(m.feeds, unmet))
}

func (r *receiver) verifyMembers() {
	for _, m := range r.members {
		if r.mayVerify(m) {
			m.VerifiedIn = r.run
		}
	}
}

// verified reports whether a copy is known to have all that it has ever confirmed to its home.
func (r *receiver) verified(p progress) bool {
	return p.VerifiedIn == r.run && !slices.ContainsFunc(r.losses, func(l loss) bool { return l.affects(p) && l.Kind != homeWentBack })
}

func (r *receiver) verification(p progress) fleet.Verification {
	return fleet.Verification{Verified: r.verified(p), SealedIn: p.SealedIn}
}

// sealFor returns a member's SealedIn under the revision that fences its span, which is zero if there is none.
func (r *receiver) sealFor(p progress, fence fleet.Revision) fleet.Revision {
	if p.SealedIn == fence || r.verified(p) {
		return fence
	}
	return 0
}

// isSealing reports whether a member has yet to store its seal for a fence. It does not call itself audited until then, or it
// could be promoted without one, and a plain power cut would leave the new home closed.
func (r *receiver) isSealing(stored progress, fence fleet.Revision) bool {
	return stored.SealedIn != fence && r.verified(stored) && r.applied.Serial < r.receiverSet.serial
}

// confirmable returns how far a copy may tell its home that it has come. Zero tells it nothing new.
func (p progress) confirmable() kv.Timestamp {
	if p.SealedIn != 0 {
		return 0
	}
	return p.Through
}
