package placement

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// The sizes of a metadata range, once it has outgrown its founder. The directory's is larger.
const (
	fewestMetadataVoters = 3
	mostMetadataVoters   = 5
)

// groupSize returns how many voters the metadata range should have next. It grows
// onto live nodes, two voters at a time. It shrinks when its lost voters cannot be
// replaced: three of three can lose one more, and three of five cannot.
func (b *board) groupSize(present int) int {
	most := mostMetadataVoters
	if b.Directory {
		most = fleet.DirectoryVoters
	}
	if present < most && b.Fits(present+2, (*Node).available) {
		return present + 2
	}
	usable := func(n *Node) bool { return n.Stores() && n.Health != Dead }
	if present <= fewestMetadataVoters || b.Fits(present, usable) {
		return present
	}
	smaller := present - 2
	for smaller > fewestMetadataVoters && !b.Fits(smaller, usable) {
		smaller -= 2
	}
	return smaller
}

// sizedLikeMetadata reports whether a range has as many voters as groupSize gives. Tasks are killed while their range
// of the table of jobs has no majority, so those ranges should survive whatever the metadata range does.
func (r *Range) sizedLikeMetadata() bool {
	return r.ID == cell.GroupRange || r.holdsJobs()
}

// resizeGroups takes such ranges to their size. No budget applies to the metadata range, which holds little data.
func (r *round) resizeGroups() {
	for i := range r.Ranges {
		rng := &r.Ranges[i]
		if rng.ID == cell.GroupRange || rng.sizedLikeMetadata() && r.running < r.budget && !r.busy(rng) {
			r.resize(rng)
		}
	}
}

func (r *round) resize(group *Range) {
	voters := group.voters()
	size := r.groupSize(len(voters))
	if _, moving := r.moves[group.ID]; moving || size == len(voters) || !r.canChange(group) {
		return
	}
	if to := r.resizedLikeMetadata(group, size); to != nil {
		voters = to
	} else if size < len(voters) {
		voters = r.votersToKeep(voters, size)
	}
	if r.plan.Brake.Level == Stopped && len(voters) < size {
		return // It would take a new replica, and the brake allows none.
	}
	reachable := func(n *Node) bool { return r.reaches(group, n) }
	if to := r.complete(group.table(), voters, size, reachable); to != nil {
		r.startMove(group, to)
		r.plan.Waits = slices.DeleteFunc(r.plan.Waits, func(w Wait) bool { return w.Range == group.ID })
	}
}

// votersToKeep chooses the voters of a metadata range that shrinks to size. It takes
// available voters from each domain in turn, and so may return fewer than size.
func (b *board) votersToKeep(voters []cell.NodeID, size int) (kept []cell.NodeID) {
	for perDomain := 1; perDomain <= domainLimit(size); perDomain++ {
		for _, id := range without(voters, kept...) {
			n := b.node(id)
			if n.available() && b.inDomain(kept, n.Domain) < perDomain && len(kept) < size {
				kept = append(kept, id)
			}
		}
	}
	return kept
}
