package placement

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const (
	// rangesPerDisk bounds a range by its disks. A replica that has fallen behind needs room for a second copy.
	rangesPerDisk = 8

	// SmallRange is a size that is never split for want of room.
	SmallRange = 1 << 30
)

// sizeLimit returns the size above which a range is split.
func (r *round) sizeLimit(rng *Range) uint64 {
	limit := r.policy.SplitSize
	for _, replica := range rng.Replicas {
		if n := r.node(replica.ID.Node()); n.Room != 0 {
			limit = min(limit, max(SmallRange, (n.Room+r.bytes[n.ID])/rangesPerDisk))
		}
	}
	return limit
}

// middleOfBytes returns where to split a range for its size.
func (rng *Range) middleOfBytes() keyspace.Position {
	return cmp.Or(rng.SizeMiddle, rng.Bounds.Middle())
}

// isTooLarge reports whether a range has outgrown its limit.
func (r *round) isTooLarge(rng *Range) bool {
	return rng.Bytes > min(r.policy.SplitSize, SmallRange) && !rng.Lopsided && rng.Bytes > r.sizeLimit(rng)
}

// needsSplitToFit reports whether a range lacks a replica only because it is too large: a voter has no room for its
// snapshot, or no node has room to replace one, although a part of it would fit.
func (r *round) needsSplitToFit(rng *Range) bool {
	if rng.Bytes <= SmallRange || rng.Lopsided {
		return false
	}
	return slices.ContainsFunc(rng.Replicas, func(replica cell.Replica) bool {
		n := r.node(replica.ID.Node())
		if !n.mustBeReplaced() {
			return n.declined(rng) && SmallRange < n.Room && n.Room <= 2*rng.Bytes
		}
		staying := without(rng.voters(), n.ID)
		return !r.hasSpare(staying, len(rng.Replicas), rng) && r.hasSpare(staying, len(rng.Replicas), &Range{Bytes: SmallRange})
	})
}
