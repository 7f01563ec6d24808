package directory

import "github.com/cellstone/cellstone/internal/model/fleet"

// A home that is restored to when it had a standby would ask that standby what it lacks. If the span has since dropped it, and
// the directory's marks are out of reach, only the map can show the restore; see fleet.Span.HomeHad. That rests on the home's own
// reports, so no power cut trips it. See journal/bugs/6204-a-home-restored-to-before-it-lost-its-standby.md.

// homeHad returns the HomeHad of a span's next record. A closed home's word does not count, as its newer disks may be put back.
func (d *draft) homeHad(s, old fleet.Span) fleet.Revision {
	alone := s.Standby == nil && s.Epoch == old.Epoch
	d.amend(s, func(n *note) { n.LostStandby = alone && (n.LostStandby || old.Standby != nil) })
	switch {
	case len(s.EarlierKeepers) > len(old.EarlierKeepers): // No range counts the last of those any more.
		return old.Revision
	case !alone && len(s.EarlierKeepers) == 0:
		return 0
	case d.Notes[s.ID].LostStandby && d.reportsOpen(old):
		d.amend(s, func(n *note) { n.LostStandby = old.Standby != nil })
		return old.Revision
	}
	return old.HomeHad
}

// noteHomeAlone revises a span once its home has dropped the standby, so that its HomeHad covers every write that waited for that.
func (d *draft) noteHomeAlone(s fleet.Span) {
	if d.Notes[s.ID].LostStandby && s.State() == fleet.Steady && d.reportsOpen(s) {
		d.put(s, "noted that its home has no standby")
	}
}
