package placement

import (
	"slices"

	"github.com/cellstone/cellstone/internal/cell"
)

// groupSize returns how many voters the cell group should have next. It grows
// onto live nodes, and shrinks when its lost voters cannot be replaced: three
// of three can lose one more, and three of five cannot.
func (b *board) groupSize(present int) int {
	switch {
	case present < 5 && b.Fits(present+2, (*Node).available):
		return present + 2
	case present == 5 && !b.Fits(5, func(n *Node) bool { return n.Stores() && n.Health != Dead }):
		return 3
	}
	return present
}

// resizeGroup grows the cell group from its founder to three voters and then
// five, or takes it back to three. The group is small, so no budget applies.
func (r *round) resizeGroup() {
	if len(r.Ranges) == 0 || r.Ranges[0].ID != cell.GroupRange {
		return
	}
	group := &r.Ranges[0]
	voters := group.voters()
	size := r.groupSize(len(voters))
	if _, moving := r.moves[group.ID]; moving || size == len(voters) || !r.canChange(group) {
		return
	}
	if size < len(voters) {
		voters = r.oneFromEachDomain(voters, size)
	}
	if r.plan.Brake.Level == Stopped && len(voters) < size {
		return // It would take a new replica, and the brake allows none.
	}
	if to := r.complete(cell.GroupTable, voters, size, anyNode); to != nil {
		r.startMove(group, to)
		r.plan.Waits = slices.DeleteFunc(r.plan.Waits, func(w Wait) bool { return w.Range == group.ID })
	}
}

func (b *board) oneFromEachDomain(voters []cell.NodeID, most int) (kept []cell.NodeID) {
	for _, id := range voters {
		if n := b.node(id); n.available() && b.inDomain(kept, n.Domain) == 0 && len(kept) < most {
			kept = append(kept, id)
		}
	}
	return kept
}
