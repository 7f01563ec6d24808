package fleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// A Keeper is a log of a span's latest writes in a third cell, with no rows. A write that waits needs the standby or the
// keeper, whichever is first, and a failover reads both. A keeper has no say in leases or moves, so it is no Follower, and
// its log is none of the span's Copies. See journal/6310-keepers-in-the-directory.md.
type Keeper struct {
	// The Table names the log, as a follower's names its copy, and is never given out twice. No local table has that ID.
	// The halves of a split span share the log.
	Copy

	// Added is the revision that named it. A home whose role is older has never counted it.
	Added Revision `json:"added"`

	// A Candidate copies, but confirms nothing, so no failover needs it. It ceases to be one once its log is verified.
	Candidate bool `json:"candidate,omitempty"`
}

// IsLost reports whether an operator has forgotten the keeper's cell. It is then in no cell, and never answers.
func (k Keeper) IsLost() bool { return k.Cell == "" }

func (k *Keeper) isNamedLike(other Keeper) bool { return k.Table == other.Table }

// A RetiredLog is a keeper's log that no home has read, and that may have acknowledged writes which the span lacks. It is
// kept until an operator has salvaged it.
type RetiredLog struct {
	Keeper
	Epoch Epoch `json:"epoch"` // In which it was written.
}

// WantsKeeper reports whether the table's spans get keepers, where the fleet has cells for them.
func (t Table) WantsKeeper() bool {
	_, _, ofInventory := inventory.SplitTableName(t.Name)
	return !t.NoStandby && (t.WaitRemote || t.Keeper || ofInventory)
}

// Keepers returns the keepers of the present epoch, the older first. A cold home is compared with them all.
func (s Span) Keepers() (keepers []Keeper) {
	for _, k := range []*Keeper{s.OldKeeper, s.Keeper} {
		if k != nil {
			keepers = append(keepers, *k)
		}
	}
	return keepers
}

// WithoutCandidate returns the span with only those keepers that may have confirmed a write. A failover reads them all.
func (s Span) WithoutCandidate() Span {
	if s.Keeper != nil && s.Keeper.Candidate {
		s.Keeper = nil
	}
	return s
}

// Tails returns the logs that the new home of a failover has yet to show that it has applied.
func (s Span) Tails() (logs []Keeper) {
	for _, r := range s.RetiredCopies {
		logs = append(logs, r.Keepers...)
	}
	return logs
}

// Logs returns every log that must be kept.
func (s Span) Logs() []Keeper {
	logs := slices.Concat(s.EarlierKeepers, s.Keepers(), s.Tails())
	for _, r := range s.RetiredLogs {
		logs = append(logs, r.Keeper)
	}
	return slices.DeleteFunc(logs, Keeper.IsLost)
}

// WaitsForStandby reports whether the span refuses writes, because nothing could keep them within its table's lag limit.
func (s Span) WaitsForStandby() bool { return s.AwaitsStandby && s.Keeper == nil }

// HasLogIn reports whether a cell must keep any log of the span.
func (s Span) HasLogIn(cell string) bool {
	return slices.ContainsFunc(s.Logs(), func(k Keeper) bool { return k.Cell == cell })
}

// A failover is whole if it has kept every acknowledged write that waited. WholeFailovers says that all of a span's loss
// epochs after one, and up to another, began with such a failover.
type WholeFailovers struct {
	After   Epoch `json:"after"`
	Through Epoch `json:"through"`
}

// WholeSince reports whether the span provably has every write that waited and was acknowledged since it had some LossEpoch.
// It is false while the new home of a failover has yet to report; see AwaitsCut.
func (s Span) WholeSince(loss Epoch) bool {
	return s.LossEpoch <= loss || s.Whole.Through == s.LossEpoch && s.Whole.After <= loss
}

// AwaitsCut reports whether the new home of a failover has yet to say what it took over.
func (s Span) AwaitsCut() bool {
	return slices.ContainsFunc(s.RetiredCopies, func(r RetiredCopy) bool { return !r.CutKnown })
}

// NoteCut extends Whole, if the cut that a retired copy has just been given shows that its failover was whole.
func (s *Span) NoteCut(r RetiredCopy) {
	if r.Left() != LeftWhole {
		return
	}
	if s.Whole.Through != r.PriorLoss {
		s.Whole.After = r.PriorLoss
	}
	s.Whole.Through = r.Epoch + 1
}
