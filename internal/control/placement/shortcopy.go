package placement

import "github.com/cellstone/cellstone/internal/model/cell"

// LayoutShortCopy is LayoutCopy for three replicas, in a cell that cannot place them only because a domain is down.
//
// A new range starts only once all its nodes are up, so it cannot be given one of those. It gets two voters, and the plan adds
// the third when it can. Every write is then on both, just as in a range of three that has lost one. See journal/4451.
func LayoutShortCopy(v View, p Policy, table cell.Table, least int, first cell.RangeID) (ranges []cell.Range, err error) {
	const voters = 2
	availableOrDown := func(n *Node) bool { return n.available() || n.Stores() && !n.Health.Live() }
	if table.Replicas != voters+1 || !v.Fits(voters, (*Node).available) || !v.Fits(table.Replicas, availableOrDown) {
		return nil, ErrTooFewDomains
	}
	b := newBoard(v, p)
	table.Replicas = voters
	return b.layOutParts(table, [][]cell.NodeID{nil}, min(least, 2*b.storageNodes()), first), nil
}
