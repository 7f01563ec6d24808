package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A span that has lost its standby may still keep that copy; see fleet.RetiredCopy.Fallback. If the home is lost before the
// span has another standby, a failover promotes the fallback. No stream measures such a copy, so the loss is unknown.
// See journal/bugs/5500-a-kept-standby-could-not-be-promoted.md.

// withFallback returns a span whose newest retired copy is its only fallback.
func withFallback(s fleet.Span) fleet.Span {
	s = withoutFallback(s)
	s.RetiredCopies[len(s.RetiredCopies)-1].Fallback = true
	return s
}

func withoutFallback(s fleet.Span) fleet.Span {
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	for i := range s.RetiredCopies {
		s.RetiredCopies[i].Fallback = false
	}
	return s
}

func besidesFallback(s fleet.Span) []fleet.RetiredCopy {
	return slices.DeleteFunc(slices.Clone(s.RetiredCopies), func(r fleet.RetiredCopy) bool { return r.Fallback })
}

// dismissedFrom reports whether a cell has nothing of a serving span but what dismissStandby has kept.
func dismissedFrom(cellName string, s fleet.Span) bool {
	dismissed := slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Fallback && r.Cell == cellName && s.Outgoing(r) })
	s.RetiredCopies = besidesFallback(s)
	return dismissed && s.Phase == fleet.Serving && !copyIn(cellName)(s)
}

// fallsBack reports whether a span's heir is a fallback.
func fallsBack(s fleet.Span) bool { return s.Standby == nil && s.NextHome() != fleet.Copy{} }

// fallbackObstacle returns the reason that a span's fallback cannot be promoted on some terms, or nil.
func (d *draft) fallbackObstacle(s fleet.Span, t terms, sightings map[string]sighting) *adminapi.Error {
	home, kept := s.Home.Cell, s.NextHome().Cell
	refuse := func(code, reason string) *adminapi.Error {
		return adminapi.Errorf(adminapi.Refused, code, "span %d of table %s has no standby, but only an older copy in %s, %s", s.ID, s.Table, kept, reason)
	}
	switch _, answers := sightings[kept]; {
	case !answers:
		return refuse("standby_unreachable", "which does not answer")
	case !d.stopsWithoutStandby(s, t):
		return refuse("no_standby", "which cannot fence the home").
			Advise("Wait for %s to return. Or make sure that it has stopped, and go on from that copy with --stopped and --accept-unknown-loss.", home)
	case !t.AcceptUnknown:
		return refuse(adminapi.CodeUnknownLoss, "and nobody can tell how much that lacks").
			Advise("Wait for %s to return, or go on from that copy with --accept-unknown-loss.", home)
	}
	return nil
}

// stopsWithoutStandby reports whether a home with no standby is sure to serve nothing once a failover has waited. It may
// need no lease at all, or get one from an incoming copy in a third cell, which need not have stored the fence.
func (d *draft) stopsWithoutStandby(s fleet.Span, t terms) bool {
	home, _ := d.Map.Cell(s.Home.Cell)
	stopped := (t.Stopped || home.Retired) && !d.live(home.Name)
	return stopped || s.NeedsDirectory() && len(d.Map.Members()) <= 2
}

// describeFallbacks returns a stream of unknown loss for each cell that has the fallback of any of some spans. Jobs have
// one of their own, with no spans.
func describeFallbacks(spans []fleet.Span) (streams []adminapi.StreamStatus) {
	for _, s := range spans {
		if !fallsBack(s) {
			continue
		}
		i := slices.IndexFunc(streams, func(st adminapi.StreamStatus) bool { return carries(st, s) })
		if i < 0 {
			i = len(streams)
			streams = append(streams, adminapi.StreamStatus{Home: s.Home.Cell, Standby: s.NextHome().Cell, State: adminapi.StreamBroken})
		}
		if !s.System() {
			streams[i].Spans++
		}
	}
	return streams
}
