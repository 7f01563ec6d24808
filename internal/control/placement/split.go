package placement

import (
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const (
	maxSplits = 16 // Under way at once.

	// Each range makes batches smaller, so load may split a table only up to
	// this many times the ranges that Policy.RangesPerNode gives it, or this many for each node.
	maxLoadFactor = 4
)

func (r *round) followSplit(rng *Range) {
	order, ok := r.splits[rng.ID]
	if ok && (order.Generation != rng.Generation || !r.canChange(rng)) {
		delete(r.splits, rng.ID) // Its ID is never offered again: the order may yet arrive.
	}
}

// split orders the splits that a table needs. It reports whether the table has
// too few ranges to go round and is getting more, so that balancing should wait.
func (r *round) split(table []Range, regrouping bool) (growing bool) {
	count, widest := len(table), keyspace.Position(0)
	for i := range table {
		_, splitting := r.splits[table[i].ID]
		count += oneIf(splitting)
		widest = max(widest, width(&table[i]))
	}
	enough := r.fewestRanges(table)
	share := fairShare(table, enough)
	for i := range table {
		rng := &table[i]
		if at, ok := r.seam(rng); ok {
			// A span waits for this, perhaps to be promoted, so a dead node must not stop it. Nor must a large backlog,
			// because the range takes no acknowledgment from its standby until it lies within one span.
			count += r.orderSplit(rng, at, r.canChange(rng) && rng.Settled() && r.canCopyBacklog(rng))
			continue
		}
		if rng.LargeBacklog > 0 {
			continue
		}
		mayEvenOut := !regrouping && rng.holdsUserData() && !r.isTooHotToMove(rng)
		wide := mayEvenOut && len(table) < enough && width(rng) > widest/4*3
		unfair := mayEvenOut && r.exceeds(rng.Bounds, share)
		growing = growing || (wide || unfair) && r.calm(rng)
		switch measured := rng.Age >= r.policy.SteadyAfter; {
		case measured && r.needsSplitToFit(rng):
			count += r.orderSplit(rng, rng.middleOfBytes(), r.canChange(rng) && rng.Settled())
		case unfair:
			count += r.startSplit(rng, rng.Bounds.First+keyspace.Position(share))
		case measured && r.isTooLarge(rng):
			count += r.startSplit(rng, rng.middleOfBytes())
		case wide && count < enough:
			count += r.startSplit(rng, rng.Bounds.Middle())
		case measured && rng.Load > r.policy.SplitLoad && !r.isLedByLoad(rng) && count < enough*maxLoadFactor:
			count += r.startSplit(rng, rng.LoadMiddle) // Zero, and so refused, if one tag has most of the load.
		}
	}
	return growing
}

// canCopyBacklog reports whether a range's live nodes have room for a second copy of its backlog, besides those of the
// splits under way, and notes those that do not. A node that runs out of space in a split applies nothing more, for any range.
func (r *round) canCopyBacklog(rng *Range) bool {
	if _, splitting := r.splits[rng.ID]; splitting || rng.LargeBacklog == 0 {
		return true
	}
	var cramped []cell.NodeID
	for _, id := range rng.Members() {
		if n := r.node(id.Node()); n.Health.Live() && (n.DiskFull || n.Room <= rng.LargeBacklog+r.backlogsBeingCopied(n.ID)) {
			cramped = append(cramped, n.ID)
		}
	}
	if len(cramped) > 0 {
		r.plan.CrampedSplits = append(r.plan.CrampedSplits, CrampedSplit{Range: rng.ID, Nodes: cramped, Bytes: rng.LargeBacklog})
	}
	return len(cramped) == 0
}

func (r *round) backlogsBeingCopied(node cell.NodeID) (size uint64) {
	for _, table := range r.tables {
		for i := range table {
			_, splitting := r.splits[table[i].ID]
			if _, holds := table[i].ReplicaOn(node); holds && splitting {
				size += table[i].LargeBacklog
			}
		}
	}
	return size
}

// fewestRanges returns how many ranges a table needs to go round the nodes.
func (r *round) fewestRanges(table []Range) int {
	if !r.policy.followsLoad() {
		return min(r.storageNodes()*r.policy.RangesPerNode, MaxNewRanges)
	}
	replicas := len(table[len(table)-1].voters())
	if _, ok := r.copysetCounts[replicas]; !ok {
		r.copysetCounts[replicas] = len(r.deal(replicas, 0))
	}
	return min(r.copysetCounts[replicas], MaxNewRanges)
}

// fairShare returns the width that each of so many equal ranges of a table would have.
func fairShare(table []Range, ranges int) (share float64) {
	for i := range table {
		if table[i].holdsUserData() {
			share += widthOf(table[i].Bounds)
		}
	}
	return share / float64(max(1, ranges))
}

// exceeds reports whether a range is so much wider than its fair share that no move could even its nodes out.
func (b *board) exceeds(bounds keyspace.Bounds, share float64) bool {
	return b.byWidth && widthOf(bounds) > 1.4*share
}

func (r *Range) holdsUserData() bool {
	return r.ID != cell.GroupRange && r.Bounds.Table != fleet.StreamTable && !r.holdsJobs()
}

// seam returns where a range of a copy reaches out of one of the copy's parts.
func (b *board) seam(r *Range) (keyspace.Position, bool) {
	table, _ := (&cell.Map{Tables: b.Tables}).TableByID(r.Bounds.Table)
	for _, part := range table.Parts {
		for _, at := range [...]keyspace.Position{part.First, part.Last + 1} {
			if r.Bounds.CanSplitAt(at) {
				return at, true
			}
		}
	}
	return 0, false
}

func width(r *Range) keyspace.Position { return r.Bounds.Last - r.Bounds.First }

func (b *board) storageNodes() (n int) {
	for _, nodes := range b.domains {
		n += len(nodes)
	}
	return n
}

// startSplit returns how many ranges the order will add: one or none.
func (r *round) startSplit(rng *Range, at keyspace.Position) int {
	return r.orderSplit(rng, at, r.calm(rng))
}

func (r *round) orderSplit(rng *Range, at keyspace.Position, well bool) int {
	if !rng.Bounds.CanSplitAt(at) || !well || r.busy(rng) || len(r.splits) >= maxSplits {
		return 0
	}
	if len(r.spareIDs) == 0 {
		r.plan.NeedsIDs = true
		return 0
	}
	split := &cell.Split{At: at, Right: r.spareIDs[0]}
	r.spareIDs = r.spareIDs[1:]
	r.splits[rng.ID] = cell.Order{Range: rng.ID, Generation: rng.Generation, Split: split}
	return 1
}
