package placement

import "github.com/cellstone/cellstone/internal/model/cell"

// resizeTables gives the ranges of an altered table their new number of voters, within the budget for moves that can wait.
func (r *round) resizeTables() {
	for t := range r.Tables {
		table := &r.Tables[t]
		for i := 0; table.Resized && i < len(r.Ranges) && r.running < r.budget; i++ {
			if rng := &r.Ranges[i]; rng.Bounds.Table == table.ID && len(rng.voters()) != table.Replicas && r.movable(rng) {
				r.resizeTo(rng, table.Replicas)
			}
		}
	}
}

func (r *round) resizeTo(rng *Range, size int) {
	voters := rng.voters()
	if size < len(voters) {
		voters = r.votersToKeep(append([]cell.NodeID{rng.Leader}, without(voters, rng.Leader)...), size)
	} else if r.plan.Brake.Level == Stopped {
		return
	}
	if to := r.complete(rng.table(), voters, size, func(n *Node) bool { return r.receivesUnhurried(n) && n.worthFilling(rng) }); to != nil {
		r.startMove(rng, to)
	}
}
