package fleet

import (
	"fmt"
	"slices"
)

// A State says what a span is in the middle of. It follows from the record, and is never stored.
type State string

// Only a span that is Steady may begin anything new.
const (
	Steady      State = "steady"
	FailingOver State = "failing over" // It is Fenced.
	Promoted    State = "promoted"     // The new home of a failover has yet to report its cut.
	Adopting    State = "adopting"     // See AwaitsWitness.

	// These are Frozen.
	Moving      State = "moving"
	Rescuing    State = "rescuing"    // See HomeBehind.
	Reinstating State = "reinstating" // Its home has freed its copy, and a later home is about to take it back.
)

// State returns the span's.
func (s Span) State() State {
	switch {
	case s.Phase == Fenced:
		return FailingOver
	case s.AwaitsWitness():
		return Adopting
	case s.HomeBehind:
		return Rescuing
	case s.Phase == Frozen && len(s.Followers()) == 0:
		return Reinstating
	case s.Phase == Frozen:
		return Moving
	case s.AwaitsCut():
		return Promoted
	}
	return Steady
}

// CheckFollows returns an error unless the directory may give a span this record after an earlier one.
func (s Span) CheckFollows(old Span) error {
	newEpoch := s.Epoch > old.Epoch
	handedOver := old.Phase == Frozen && s.Handover == old.Revision && s.LossEpoch == old.LossEpoch
	for _, rule := range []struct {
		broken bool
		by     string
	}{
		{s.Epoch < old.Epoch, "an earlier epoch"},
		{!newEpoch && s.Home != old.Home, "another home in the same epoch"},
		{!newEpoch && (s.LossEpoch != old.LossEpoch || s.Handover != old.Handover), "another beginning of the same epoch"},
		{newEpoch && (s.Phase != Serving || s.Incoming != nil), "an epoch that begins in the middle of something"},
		{newEpoch && !handedOver && (s.LossEpoch != s.Epoch || s.Handover != 0), "an epoch that is neither handed over nor a loss"},
		{s.HomeBehind && s.Phase != Frozen, "a rescue that is not frozen"},
		{s.Standby != nil && s.Unshared != 0, "a standby of an unshared adoption"},
		{s.Standby != nil && slices.ContainsFunc(s.RetiredCopies, func(r RetiredCopy) bool { return r.Fallback }), "a fallback beside a standby"},
		{slices.ContainsFunc(s.Followers(), func(f Follower) bool { return f.Cell == s.Home.Cell }), "a follower in its home's cell"},
		{slices.ContainsFunc(s.Keepers(), func(k Keeper) bool { return k.Cell == s.Home.Cell || s.System() }), "a keeper in its home's cell, or for jobs"},
		{!newEpoch && old.WithoutCandidate().Keeper != nil && !slices.ContainsFunc(s.Keepers(), old.Keeper.isNamedLike), "dropped a keeper that may still count"},
		{len(s.EarlierKeepers) > 0 && s.OldKeeper == nil, "earlier keepers and no old one"},
		{newEpoch && (s.OldKeeper != nil || s.Keeper != nil && slices.ContainsFunc(old.Keepers(), s.Keeper.isNamedLike)), "a log of two epochs"},
	} {
		if rule.broken {
			return fmt.Errorf("span %d of table %s, which was %s, would have %s", s.ID, s.Table, old.State(), rule.by)
		}
	}
	return nil
}
