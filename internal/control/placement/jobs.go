package placement

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A task's lease is renewed only while both the metadata range and its job's range have a majority. If the two were
// placed independently, three failures could stop tasks and yet leave the metadata range whole. So the ranges of the
// table of jobs are kept on the metadata range's voters: they are laid out there, they are left out of balancing, and
// they follow whenever that range moves. A cell has about one such range for each span of jobs, and their total size is
// bounded. See journal/bugs/1780.

// holdsJobs reports whether a range belongs to a copy of the table of jobs.
func (r *Range) holdsJobs() bool { return fleet.IsSystem(r.Bounds.Table) }

// metadataVoters returns the voters of the metadata range.
func (v View) metadataVoters() []cell.NodeID {
	for i := range v.Ranges {
		if v.Ranges[i].ID == cell.GroupRange {
			return v.Ranges[i].voters()
		}
	}
	return nil
}

// plannedMetadataVoters returns the voters that the metadata range will have once its move, if any, is done. The ranges
// of jobs aim at these, so that they move at the same time as the metadata range and not after it.
func (r *round) plannedMetadataVoters() []cell.NodeID {
	if m, moving := r.moves[cell.GroupRange]; moving {
		return m.to
	}
	return r.metadataVoters()
}

// seedForJobs returns the first voters of a new range of jobs, which is to have size voters. They are the metadata
// range's voters that are live, and those that may lead come first. A node whose disk is low is included, because a new
// range needs no snapshot, and the ranges of jobs take writes on low disks.
func (b *board) seedForJobs(size int) (seed []cell.NodeID) {
	voters := b.metadataVoters()
	slices.SortStableFunc(voters, func(x, y cell.NodeID) int {
		return cmp.Compare(oneIf(!b.node(x).mayLead()), oneIf(!b.node(y).mayLead()))
	})
	for _, id := range voters {
		n := b.node(id)
		if n.Stores() && n.Health.Live() && len(seed) < size && b.inDomain(seed, n.Domain) < domainLimit(size) {
			seed = append(seed, id)
		}
	}
	return seed
}

// colocateJobs moves the ranges of jobs toward the metadata range's voters.
func (r *round) colocateJobs() {
	for i := range r.Ranges {
		rng := &r.Ranges[i]
		if !rng.holdsJobs() || r.busy(rng) {
			continue
		}
		if _, mustSplit := r.seam(rng); !mustSplit && !r.colocate(rng) { // A promotion may be waiting for that split.
			r.fetchMetadata(rng)
		}
	}
}

// fetchMetadata moves the metadata range to a voter of a range of jobs, from a node that has long had no space for that range.
func (r *round) fetchMetadata(rng *Range) {
	i := slices.IndexFunc(r.Ranges, func(other Range) bool { return other.ID == cell.GroupRange })
	if i < 0 || !rng.Settled() || r.plan.Brake.Level == Stopped {
		return
	}
	group := &r.Ranges[i]
	for _, id := range without(group.voters(), rng.voters()...) {
		leaving := r.node(id)
		cramped := leaving.DiskFull || leaving.declined(rng)
		if !cramped || r.now.Sub(r.shortSince[id]) < r.policy.DeadAfter || !r.canRelieve(group, leaving) {
			continue
		}
		for _, other := range without(rng.voters(), group.voters()...) {
			n, to := r.node(other), append(without(group.voters(), id), other)
			if n.available() && r.receivesUnhurried(n) && r.reaches(group, n) && r.spread(to) {
				r.startMove(group, to)
				return
			}
		}
	}
}

// colocate replaces one voter of a range of jobs by a voter of the metadata range, and reports whether it did. No budget
// applies, or the two ranges could stay apart for as long as a repair of large ranges takes.
func (r *round) colocate(rng *Range) bool {
	voters, wanted := rng.voters(), r.plannedMetadataVoters()
	if !rng.Settled() || !r.canChange(rng) || len(voters) < fewestMetadataVoters { // With so few, it must grow first.
		return false
	}
	var choice best[[]cell.NodeID]
	for _, id := range without(wanted, voters...) {
		if n := r.node(id); !n.availableForJobs() || !n.fits(rng, 1) || !r.reaches(rng, n) {
			continue
		}
		for _, other := range without(voters, wanted...) {
			leaving := r.node(other)
			held := r.plan.Brake.Level == Stopped && leaving.Stores()
			if to := append(without(voters, other), id); r.spread(to) && !held {
				choice.offer(to, cost{int(leaving.Health), oneIf(leaving.Stores()), oneIf(other == rng.Leader)})
			}
		}
	}
	if choice.found {
		r.startMove(rng, choice.value)
	}
	return choice.found
}

// availableForJobs is available, but for maintenance. That is no reason to keep the jobs off a node that has the metadata range.
func (n *Node) availableForJobs() bool {
	awake := *n
	awake.Resting = n.Resting && !n.Maintained
	return awake.available()
}

// awaitsMetadata reports whether a range of jobs should stay on a node that is being drained, because the metadata range
// has not yet chosen where to go from there. A replica on a node that does not answer never waits for that.
func (r *round) awaitsMetadata(rng *Range, leaving *Node) bool {
	return rng.holdsJobs() && leaving.Health.Live() && slices.Contains(r.plannedMetadataVoters(), leaving.ID)
}

// resizedLikeMetadata returns size voters for a range of jobs that are all the metadata range's, or nil if it cannot
// have those yet.
func (r *round) resizedLikeMetadata(rng *Range, size int) []cell.NodeID {
	voters, wanted := rng.voters(), r.plannedMetadataVoters()
	if !rng.holdsJobs() || len(wanted) != size {
		return nil
	}
	arriving, leaving := without(wanted, voters...), without(voters, wanted...)
	if len(arriving) > 0 && (len(leaving) > 0 || r.plan.Brake.Level == Stopped) {
		return nil
	}
	for _, id := range wanted {
		n := r.node(id)
		if !n.available() || slices.Contains(arriving, id) && !r.reaches(rng, n) {
			return nil
		}
	}
	return slices.Clone(wanted)
}
