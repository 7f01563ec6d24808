package fleet

import "slices"

// A span that is frozen for a move would stay closed for as long as the directory is down. Its home cannot resume by
// itself, because the directory may have stored the move. But a move takes effect only when its target stores it. So a
// target that has not done so may call it off, by storing a record that voids that move in every merge.
// See journal/1024-the-directory-dies-in-mid-move.md.

// MayRevoke reports whether a cell may call off the move for which a span is frozen.
//
// Other cells may yet act on the move, until they hear that it is void. That is harmless only if the move makes none of
// them delete a copy, and leaves no other copy than the old home's to be promoted. So the target must be the only
// follower, and the home must be going to stay as its standby.
func (m *Map) MayRevoke(s Span, cell string) bool {
	table, _ := m.Table(s.Table)
	followers := s.Followers()
	return s.Phase == Frozen && !s.HomeBehind && !table.NoStandby && len(followers) == 1 && followers[0].Cell == cell
}

// Revoke returns the record with which a target calls a move off. Apart from Revoked, it is the one with which the
// directory would.
func (s Span) Revoke() Span {
	s.Revoked = s.Revision
	s.Revision++
	s.Phase = Serving
	return s
}

// JustRevoked reports whether the record was made by Revoke, and not by the directory.
func (s Span) JustRevoked() bool { return s.Revoked != 0 && s.Revision == s.Revoked+1 }

// withoutRevoked deletes the records whose epochs began with a move that another record has revoked.
func withoutRevoked(spans []Span) []Span {
	var revoking []Span
	for _, s := range spans {
		if s.Revoked != 0 {
			revoking = append(revoking, s)
		}
	}
	return slices.DeleteFunc(spans, func(s Span) bool {
		return slices.ContainsFunc(revoking, func(r Span) bool { return r.Revoked == s.Handover && r.overlaps(s) })
	})
}
