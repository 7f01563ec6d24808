package placement

import "github.com/cellstone/cellstone/internal/model/cell"

// maxMerges keeps the map's next change within one command.
const maxMerges = 8

// merge orders neighbors that have one leader to merge, if the result would be far from every reason to split. Merges are
// ordered afresh in each plan, since they take no time and no budget.
func (r *round) merge(table []Range) {
	if !r.policy.Merges || !r.policy.followsLoad() {
		return
	}
	enough := r.fewestRanges(table)
	share, count := fairShare(table, enough), len(table)
	for i := 1; i < len(table) && count > enough && len(r.merges) < maxMerges; i++ {
		left, right := &table[i-1], &table[i]
		if left.Leader != right.Leader || !left.CanAbsorb(right.Range) || !r.mayMerge(left) || !r.mayMerge(right) {
			continue
		}
		merged, _ := left.Absorb(right.Range)
		isSmall := left.Bytes+right.Bytes <= r.sizeLimit(left)/4*3
		if isSmall && left.peakLoad()+right.peakLoad() <= r.policy.quietLoad() && !r.exceeds(merged.Bounds, share) {
			r.merges[right.ID] = left.Generation
			count--
			i++
		}
	}
}

// mayMerge leaves out a fleet's copies, because their ranges cannot combine their roles yet.
func (r *round) mayMerge(rng *Range) bool {
	table, ok := (&cell.Map{Tables: r.Tables}).TableByID(rng.Bounds.Table)
	return ok && !table.Copy && rng.SealedFor == 0 && rng.Age >= r.policy.SteadyAfter && r.calm(rng) && !r.busy(rng)
}
