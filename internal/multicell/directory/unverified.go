package directory

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A standby that may have gone back has an unknown loss, until it has been compared with its home. Its receiver decides that;
// see stream/verified.go. A failover asks before its fence and again after its wait, and the new home asks a last time as
// it takes over. See journal/6030-a-standby-that-may-have-gone-back.md.

// mayHaveGoneBack is fleet.Verification.MayHaveGoneBack for a span's standby. It is true of one that has no report.
func (seen sighting) mayHaveGoneBack(s fleet.Span) bool {
	members := seen.members(s, *s.Standby)
	return len(members) == 0 || slices.ContainsFunc(members, func(m fleet.MemberReport) bool { return m.MayHaveGoneBack(s.Revision) })
}

// members returns what a receiver reports of a span's follower. One that has yet to hear of a split reports the span's parent.
func (seen sighting) members(s fleet.Span, f fleet.Follower) []fleet.MemberReport {
	follower := seen.standing(s, f)
	return slices.DeleteFunc(slices.Clone(follower.stream.Members), func(m fleet.MemberReport) bool {
		return m.Copy != f.Table || m.Epoch != s.Epoch || m.Span != s.ID && follower.Span == s.ID
	})
}

// markUnverified takes from a stream's status what its standby of a span cannot vouch for. One that is ready is still a prefix
// of the home's log, up to its cut-off. Any other has that only from the last epoch, whose end it may have lost.
func markUnverified(st *adminapi.StreamStatus, seen sighting, s fleet.Span) {
	st.Unverified, st.Loss = true, nil
	if !seen.standing(s, *s.Standby).Ready {
		st.CutOff = time.Time{}
	}
}

// noteUnverified makes the possible loss unknown for each promoted standby that may have gone back. It reports whether there
// are any. A standby with no sighting is left as it is.
func (a *assessment) noteUnverified(sightingOf func(fleet.Span) (sighting, bool)) (found bool) {
	unverified := func(s fleet.Span) bool {
		seen, ok := sightingOf(s)
		return ok && seen.mayHaveGoneBack(s)
	}
	return a.reviseStreams(unverified, func(st *adminapi.StreamStatus, s fleet.Span) {
		seen, _ := sightingOf(s)
		if markUnverified(st, seen, s); st.CutOff.IsZero() {
			st.Lag = nil
		}
	})
}

// statusOfStreams is describeStreams for a status.
func (d *draft) statusOfStreams(sightings map[string]sighting) []adminapi.StreamStatus {
	streams := d.describeStreams(d.Map.Spans, sightings)
	for _, s := range d.Map.Spans {
		if s.Standby == nil {
			continue
		}
		if seen := sightings[s.Standby.Cell]; seen.standing(s, *s.Standby).heard && seen.mayHaveGoneBack(s) {
			for i, st := range streams {
				if st.Home == s.Home.Cell && carries(st, s) {
					markUnverified(&streams[i], seen, s)
				}
			}
		}
	}
	return streams
}
