package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// This file has the directory's rules for a stream one of whose ends has gone back to an older state. The receiver finds
// that out, and breaks the stream; see stream/history.go. The standbys are then backfilled again from their home, like
// those of any broken stream.

// followersVerified reports whether every follower of a frozen span has been checked since the freeze. The home's word
// that its followers have everything is not enough, because it only repeats what they once told it.
func (d *draft) followersVerified(s fleet.Span) bool {
	return !slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return !d.account(s, f.Cell).Enacted })
}

// awaitsComparison reports whether a span's standby must not be replaced yet, because its receiver has not said whether
// it has writes that the home has lost. An operator has given up a standby whose cell was failed over.
func (d *draft) awaitsComparison(s fleet.Span) bool {
	if s.Standby == nil || d.Notes[s.ID].Condemned && !reseeding(s) {
		return false
	}
	old := d.standing(s, *s.Standby)
	return old.stream.Comparing || reseeding(s) && !old.heard
}

// keepIfAhead is for a follower that is about to be dropped. If that may have the only copy of some acknowledged writes,
// it returns the span with the follower as a retired copy, which stays until an operator has salvaged it.
func (d *draft) keepIfAhead(s fleet.Span, f *fleet.Follower) fleet.Span {
	if f == nil {
		return s
	}
	ahead := d.cells[f.Cell].standing(s, *f).Ahead
	switch {
	case len(ahead) == 0:
	case s.System(): // A salvage lists no jobs, so there would be no way to read the copy.
		d.tell("its home has lost changes to jobs, which are given up", s)
	default:
		kept := fleet.Remnant{Copy: f.Copy, Epoch: s.Epoch, CutKnown: true, Straddles: ahead, Ahead: true}
		s.Remnants = append(slices.Clone(s.Remnants), kept)
		d.tell("its home has lost writes, which are kept in "+f.Cell, s)
	}
	return s
}

// aheadIn selects the spans of which a cell keeps writes that their home has lost.
func aheadIn(cellName string) func(fleet.Span) bool {
	return func(s fleet.Span) bool {
		return slices.ContainsFunc(s.Remnants, func(r fleet.Remnant) bool { return r.Ahead && r.Cell == cellName })
	}
}
