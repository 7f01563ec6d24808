package fleet

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A FinalFigure is what a home's ranges say of a standby that they have dropped. With nothing but Copy and
// SentToSuccessor set, it proves that the successor has all that standby's writes.
type FinalFigure struct {
	Copy keyspace.TableID `json:"copy"`

	// Unknown says that some range has no record of dropping the standby, so there will be no proof.
	Unknown bool `json:"unknown,omitempty"`

	// AwaitsSuccessor says that the successor has yet to acknowledge some entry that the standby was sent.
	AwaitsSuccessor bool         `json:"awaits_successor,omitempty"`
	SentToSuccessor kv.Timestamp `json:"sent_to_successor,omitempty"` // By every range.

	// History has the ranges that dropped the standby without a comparison. They may have gone back, so the standby's own
	// cell must check it. Versions up to Named are from leaders that the History names, and those beyond Clock are from
	// after the standby was dropped.
	History History      `json:"history,omitempty"`
	Named   kv.Timestamp `json:"named,omitempty"`
	Clock   kv.Timestamp `json:"clock,omitempty"`
}

// Join returns the figure of the ranges of f and other together.
func (f FinalFigure) Join(other FinalFigure) FinalFigure {
	f.Unknown = f.Unknown || other.Unknown
	f.AwaitsSuccessor = f.AwaitsSuccessor || other.AwaitsSuccessor
	f.SentToSuccessor = min(f.SentToSuccessor, other.SentToSuccessor)
	f.History = slices.Concat(f.History, other.History)
	f.Named = min(cmp.Or(f.Named, other.Named), cmp.Or(other.Named, f.Named))
	f.Clock = max(f.Clock, other.Clock)
	return f
}

// FailoverSince returns what a failover has left of the home that a replaced standby followed, if there has been one.
func (s Span) FailoverSince(standby RetiredCopy) (home RetiredCopy, found bool) {
	i := slices.IndexFunc(s.RetiredCopies, func(r RetiredCopy) bool { return r.Failover != 0 && r.Epoch >= standby.Epoch })
	if i < 0 {
		return RetiredCopy{}, false
	}
	return s.RetiredCopies[i], true
}

// FirstCutSince returns the cut of the first loss since an epoch began, if that was a failover to a standby with no gap, and
// its old home is still kept.
func (s Span) FirstCutSince(epoch Epoch) (_ Cut, known bool) {
	r, found := s.FailoverSince(RetiredCopy{Epoch: epoch})
	if !found || r.PriorLoss > epoch || !r.CutKnown || r.Left() == LeftGap {
		return Cut{}, false
	}
	return Cut{At: max(r.Cut, r.Inherited), BoundaryEntries: r.BoundaryEntries}, true
}

// maxFormer bounds a span's record. It is as many followers as a range remembers.
const maxFormer = 8

// NoteUncompared takes in a home's SpanReport.Uncompared, apart from the copies that the span still has.
func (s *Span) NoteUncompared(reported []keyspace.TableID) {
	for _, id := range reported {
		if !slices.Contains(s.Uncompared, id) && !slices.ContainsFunc(s.Copies(), func(c Copy) bool { return c.Table == id }) {
			s.Uncompared = appendFormer(s.Uncompared, id)
		}
	}
}

// GiveUpIncoming drops the incoming copy, if there is one.
func (s *Span) GiveUpIncoming() {
	if s.Incoming != nil {
		s.GivenUp, s.Incoming = appendFormer(s.GivenUp, s.Incoming.Table), nil
	}
}

func appendFormer(list []keyspace.TableID, id keyspace.TableID) []keyspace.TableID {
	return append(slices.Clone(list[max(0, len(list)+1-maxFormer):]), id)
}

// Predecessor returns the index among the retired copies of the copy whose failover promoted the present home, or -1 if that is
// no longer kept or its cut is not known yet.
func (s Span) Predecessor() int {
	for i, r := range slices.Backward(s.RetiredCopies) {
		if r.Failover != 0 && r.CutKnown && r.NewHome.Copy == s.Home {
			return i
		}
	}
	return -1
}

// KeptJobCopies returns the retired copies that may have accepted jobs which a restored home has lost, if it has no standby
// to ask. Those are the Fallback, and the Predecessor of a home that has gone back to before its promotion.
func (s Span) KeptJobCopies(lostPromotion bool) (copies []Copy) {
	if !s.System() || s.Standby != nil {
		return nil
	}
	for i, r := range slices.Backward(s.RetiredCopies) {
		if r.Fallback || lostPromotion && i == s.Predecessor() {
			copies = append(copies, r.Copy)
		}
	}
	return copies
}

// FormerHome returns the copy that a replaced standby followed, which alone knows how much it was sent, and the follower
// that has taken its place, or zero. If a failover has replaced that home and its copy has been forgotten, it returns the
// present home.
func (s Span) FormerHome(standby RetiredCopy) (home Copy, successor keyspace.TableID) {
	if r, found := s.FailoverSince(standby); found {
		return r.Copy, r.NewHome.Table
	}
	if s.Standby != nil {
		successor = s.Standby.Table
	}
	return s.Home, successor
}

// Outgoing reports whether a retired copy is a standby that the present home will release once the successor has caught up.
// Like a standby, it has nothing for a salvage unless that home goes back.
func (s Span) Outgoing(r RetiredCopy) bool { return r.Provisional && r.Epoch == s.Epoch }

// HasOutgoingIn reports whether a cell has an Outgoing copy of the span.
func (s Span) HasOutgoingIn(cell string) bool {
	return slices.ContainsFunc(s.RetiredCopies, func(r RetiredCopy) bool { return r.Cell == cell && s.Outgoing(r) })
}
