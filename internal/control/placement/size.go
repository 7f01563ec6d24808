package placement

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	// rangesPerDisk bounds a range by its disks. A replica that has fallen behind needs room for a second copy.
	rangesPerDisk = 8

	// smallRange is a size that is never split for want of room.
	smallRange = 1 << 30
)

// sizeLimit returns the size above which a range is split.
func (r *round) sizeLimit(rng *Range) uint64 {
	limit := r.policy.SplitSize
	for _, replica := range rng.Replicas {
		if n := r.node(replica.ID.Node()); n.Room != 0 {
			limit = min(limit, max(smallRange, (n.Room+r.bytes[n.ID])/rangesPerDisk))
		}
	}
	return limit
}

// isTooLarge reports whether a range has outgrown its limit.
func (r *round) isTooLarge(rng *Range) bool {
	return rng.Bytes > min(r.policy.SplitSize, smallRange) && !rng.Lopsided && rng.Bytes > r.sizeLimit(rng)
}

// needsSplitToFit reports whether a range lacks a replica only because it is too large: a voter has no room for its
// snapshot, or no node has room to replace one, although a part of it would fit.
func (r *round) needsSplitToFit(rng *Range) bool {
	if rng.Bytes <= smallRange || rng.Lopsided {
		return false
	}
	return slices.ContainsFunc(rng.Replicas, func(replica cell.Replica) bool {
		n := r.node(replica.ID.Node())
		if !n.mustBeReplaced() {
			return n.declined(rng) && smallRange < n.Room && n.Room <= 2*rng.Bytes
		}
		staying := without(rng.voters(), n.ID)
		return !r.hasSpare(staying, len(rng.Replicas), rng) && r.hasSpare(staying, len(rng.Replicas), &Range{Bytes: smallRange})
	})
}
