package cell

import "slices"

// Two neighbors merge in two steps. The right one is sealed for one generation of the left one, and serves nothing from then
// on. The left one's log then decides: the entry that ends that generation either absorbs the right one, or lets it reopen.
// See journal/3352.

// Precedes reports whether right begins just after r ends.
func (r Range) Precedes(right Range) bool {
	return r.Bounds.Table == right.Bounds.Table && right.Bounds.First > 0 && r.Bounds.Last == right.Bounds.First-1
}

// CanAbsorb reports whether two ranges are neighbors, and are settled on the same nodes.
func (r Range) CanAbsorb(right Range) bool {
	isElsewhere := func(replica Replica) bool {
		_, shared := right.ReplicaOn(replica.ID.Node())
		return !shared
	}
	return r.Precedes(right) && r.SealedFor == 0 && r.TrustEpoch == 0 && right.TrustEpoch == 0 &&
		r.Settled() && right.Settled() && len(r.Replicas) == len(right.Replicas) && !slices.ContainsFunc(r.Replicas, isElsewhere)
}

// Absorb returns the range that a merge leaves, and the tombstone of its right side.
func (r Range) Absorb(right Range) (merged, tombstone Range) {
	r.Generation = max(r.Generation, right.Generation) + 1
	r.Bounds.Last, r.Merged, r.EndSince = right.Bounds.Last, r.Generation, right.EndSince
	return r, right.Tombstone(r.Generation)
}

// Tombstone returns what a node keeps of a range that had been absorbed by some generation. It has no replicas, so it
// shows that each of them has been dropped.
func (r Range) Tombstone(by Generation) Range {
	return Range{ID: r.ID, Bounds: r.Bounds, Generation: by}
}

// IsAbsorbed reports whether r is such a tombstone.
func (r Range) IsAbsorbed() bool { return r.Generation > 0 && len(r.Replicas) == 0 }

// ShowsAbsorbed reports whether r proves that another range has ended. A range keeps its first position for life, so it has
// if a later generation holds that position, or has made a boundary there anew.
func (r Range) ShowsAbsorbed(other Range) bool {
	if r.Merged <= other.Generation || r.ID == other.ID {
		return false
	}
	return r.Bounds.Contains(other.Bounds.Table, other.Bounds.First) || r.Precedes(other) && r.EndSince > other.Generation
}

// Releases reports whether r proves that a sealed range will never be absorbed: the generation that it was sealed for is
// over, and the boundary between the two has been there ever since.
func (r Range) Releases(sealed Range) bool {
	return r.Precedes(sealed) && r.Generation > sealed.SealedFor && r.EndSince <= sealed.SealedFor
}

// RangeBefore finds the last range of a table that begins before another.
func (m *Map) RangeBefore(r Range) (Range, bool) {
	i, _ := slices.BinarySearchFunc(m.Ranges, Placement{Range: r}, compareRanges)
	if i == 0 || m.Ranges[i-1].Bounds.Table != r.Bounds.Table {
		return Range{}, false
	}
	return m.Ranges[i-1].Range, true
}

// AbsorbedBy returns a generation by which the map shows a range to have been absorbed, or zero.
func (m *Map) AbsorbedBy(r Range) Generation {
	if before, _ := m.RangeBefore(r); before.ShowsAbsorbed(r) {
		return before.Generation
	}
	if successor, _ := m.RangeAt(r.Bounds); successor.ShowsAbsorbed(r) {
		return successor.Generation
	}
	return 0
}

// withoutAbsorbed returns sorted ranges without those that their neighbors show to have ended.
func withoutAbsorbed(ranges []Placement) []Placement {
	kept := make([]Placement, 0, len(ranges))
	for _, p := range ranges {
		switch last := len(kept) - 1; {
		case last >= 0 && kept[last].ShowsAbsorbed(p.Range):
		case last >= 0 && p.ShowsAbsorbed(kept[last].Range):
			kept[last] = p
		default:
			kept = append(kept, p)
		}
	}
	return kept
}

// MayAbsorb reports whether the delta may end ranges that it does not name.
func (d *Delta) MayAbsorb() bool {
	return slices.ContainsFunc(d.Rows.Ranges, func(p Placement) bool { return p.Merged != 0 })
}
