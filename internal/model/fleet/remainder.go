package fleet

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
)

// A Remainder says how much of its old home's history a failover left a span with. The better ones come later.
type Remainder int

const (
	LeftGap    Remainder = iota // It may lack writes of any age.
	LeftPrefix                  // It has every write up to the Cut, but may lack later ones that had waited.
	LeftWhole                   // It is a prefix with every acknowledged write that had waited.
)

// Left returns what the failover that retired a copy has left. Nothing else may work that out from the record. Until the Cut is
// known, it is what the new home will be held to, so the answer can fall and never rises.
//
// The Fence says that the directory took neither the standby nor a keeper to have gone back. The new home checks that again,
// and that each log joins on, or else its cut is Uncertain.
func (r RetiredCopy) Left() Remainder {
	fellBack := r.NewHome.Stream == 0
	lostBackfill := r.NewHome.Backfill && r.CutKnown && r.Cut == 0
	switch {
	case fellBack || lostBackfill || r.Uncertain || r.Whole:
		return LeftGap
	case r.Fence == 0 || r.Stray:
		return LeftPrefix
	}
	return LeftWhole
}

// FindsLossAfter reports whether a record is the first to show that the span may have lost some write that had waited.
func (s Span) FindsLossAfter(previous Span) bool {
	return s.WentBackIn > previous.WentBackIn || s.Emptied > previous.Emptied || slices.ContainsFunc(s.RetiredCopies, func(r RetiredCopy) bool {
		if r.Failover == 0 {
			return s.refutesAdoption(r, previous)
		}
		if known, found := find(previous.RetiredCopies, func(known RetiredCopy) bool { return known.Failover == r.Failover }); found {
			return r.Left() == LeftGap && known.Left() != LeftGap
		}
		return r.Left() != LeftWhole
	})
}

// refutesAdoption reports whether a standby that an adoption went without has only now been found to have more than its home.
func (s Span) refutesAdoption(r RetiredCopy, previous Span) bool {
	_, failedOver := s.FailoverSince(r)
	wasUnchecked := func(known RetiredCopy) bool { return known.Copy == r.Copy && known.Unchecked != 0 }
	return r.Ahead && r.Unchecked == 0 && r.Epoch < s.LossEpoch && !failedOver && slices.ContainsFunc(previous.RetiredCopies, wasUnchecked)
}

// CountsUnits reports whether shards rely on a span's writes to know which units are free. See Span.Uncounted.
func (s Span) CountsUnits() bool {
	_, part, _ := inventory.SplitTableName(s.Table)
	return part == inventory.Items || part == inventory.Archive
}
