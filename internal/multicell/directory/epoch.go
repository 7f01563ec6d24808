package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A cause is why a span begins an epoch.
type cause int

const (
	// The old home is frozen, and the new one has every write on which anybody relies.
	byMove cause = iota
	byRescue

	// The new home may lack acknowledged writes.
	byFailover
	byAdoption
	byReinstatement
	byRestart
)

func (c cause) handsOver() bool { return c == byMove || c == byRescue }

// beginEpoch returns a span in its next epoch, with a home and no follower or keeper, and forgets what was noted of the last. The caller
// has retired whichever copies must be kept, and stores the record. Any log that it has left may have writes that the new
// home lacks, unless that is handed everything.
func (d *draft) beginEpoch(s fleet.Span, why cause, home fleet.Copy) fleet.Span {
	d.Notes[s.ID] = note{Origin: d.originAfter(s, home.Cell), Began: d.reading()}
	if !why.handsOver() {
		s = withRetiredLogs(s, slices.Concat(s.EarlierKeepers, s.Keepers()), s.Epoch)
	}
	s.Epoch, s.Began, s.Home = s.Epoch+1, d.wall, home
	s.Phase, s.HomeBehind, s.Inherited = fleet.Serving, false, 0
	s.Standby, s.Incoming, s.Keeper, s.OldKeeper, s.EarlierKeepers, s.GivenUp = nil, nil, nil, nil, nil, nil
	if why.handsOver() {
		s.Handover = s.Revision
	} else {
		s.Handover, s.LossEpoch = 0, s.Epoch
	}
	switch why {
	case byAdoption:
		s.Unshared = s.Epoch
	case byRestart:
		s.Emptied = s.Epoch
	}
	return s
}

// withStandby returns a span with a new standby, which ends whatever stood in for one.
func withStandby(s fleet.Span, standby *fleet.Follower) fleet.Span {
	s.Standby, s.Unshared = standby, 0
	return withoutFallback(s)
}
