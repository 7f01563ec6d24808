package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// In folder format 6, a range of a standby could go back to being a home with no follower, and acknowledge writes that
// no other copy has. The span manager then stored a record of that home in LoneHomes. Nothing adds to those now, since
// a range that has gone back answers no client, but a copy that they name must be kept for a salvage when it is replaced.

// reviewLoneHomes divides those records into the ones whose copy a new map still has as the standby, and the others.
// The others become strays if the map strands them. A copy that has been promoted keeps its writes, and is not stranded.
func (e *Manager) reviewLoneHomes(m *fleet.Map) (standbys, others []fleet.Span) {
	for _, old := range e.record.Value.LoneHomes {
		isStandby := func(s fleet.Span) bool { return s.Standby != nil && s.Standby.Copy == old.Home }
		replaced := slices.ContainsFunc(m.Spans, func(s fleet.Span) bool { return s.Strands(old) && !isStandby(s) })
		if !replaced && slices.ContainsFunc(m.Spans, isStandby) {
			standbys = append(standbys, old)
		} else {
			others = append(others, old)
		}
	}
	return standbys, others
}
