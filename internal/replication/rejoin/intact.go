package rejoin

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A disk is intact if it has every promise that its node has made to a range. That is all that Raft assumes, so a replica
// that knows it needs only a majority, and not the witnesses that an old disk would need.

// SetIntact says that the replica's disk is intact.
func (q *Inquiry) SetIntact() { q.intact = true }

// isIntactInMajority reports whether the disk is known to be intact, and a majority has answered that it holds the range.
func (q *Inquiry) isIntactInMajority(own Testimony) bool {
	hasAnswered := func(node cell.NodeID) bool {
		t := q.answers[node]
		return node == q.self.Node() || t.Range != nil && !t.Refilled
	}
	return q.intact && !own.Refilled && allHaveQuorum(q.generations(own), hasAnswered)
}

func allHaveQuorum(generations []cell.Range, counts func(cell.NodeID) bool) bool {
	return !slices.ContainsFunc(generations, func(r cell.Range) bool { return !r.HasQuorum(counts) })
}
