package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A move takes a range from one set of voters to another. If the two are the
// same, it calls off whatever the range was doing.
type move struct {
	from, to []cell.NodeID
	repair   bool
	cutSince time.Time // Since when an arriving node has been cut off from the range, or zero.
}

// startMove orders a move, in place of any lesser work on the range.
func (r *round) startMove(rng *Range, to []cell.NodeID) {
	m := move{from: rng.voters(), to: to}
	m.repair = slices.ContainsFunc(without(m.from, to...), func(id cell.NodeID) bool { return r.node(id).Health == Dead })
	delete(r.splits, rng.ID)
	r.keepMove(rng, m)
}

func (r *round) keepMove(rng *Range, m move) {
	r.moves[rng.ID] = m
	r.countMove(rng, m.to)
	if !m.repair {
		r.movedAt[rng.ID] = r.now
	}
	arriving := without(m.to, rng.voters()...)
	if len(arriving) == 0 || !r.canChange(rng) {
		return // It copies nothing, so it must not hold up those that can.
	}
	r.running++
	for _, id := range append(arriving, rng.Leader) {
		r.copying[id]++
	}
}

// cutLinkMemory is for how many times DeadAfter no move uses a link after one had to be called off there.
const cutLinkMemory = 5

// cutOff reports whether cut links keep a node from joining a range. It needs the leader for its copy, and then a
// majority of the voters to rejoin. So during a repair of three replicas it needs both that are left.
func (r *round) cutOff(rng *Range, receiver cell.NodeID, isCut func(Link) bool) bool {
	cutFrom := func(voter cell.NodeID) bool { return isCut(Link{voter, receiver}) }
	reached := func(voter cell.NodeID) bool { return r.live(voter) && !cutFrom(voter) }
	return cutFrom(rng.Leader) || rng.HasQuorum(r.live) && !rng.HasQuorum(reached)
}

// reaches reports whether a node could join a range, as far as the moves that were lately called off show.
func (r *round) reaches(rng *Range, n *Node) bool {
	return len(r.cutLinks) == 0 || !r.cutOff(rng, n.ID, func(l Link) bool { return !r.cutLinks[l].IsZero() })
}

// hasNoCutLink reports whether no move to a node has lately been called off because of its links.
func (r *round) hasNoCutLink(n *Node) bool {
	for l := range r.cutLinks {
		if l.Receiver == n.ID {
			return false
		}
	}
	return true
}

// free reports whether a node may send or receive one more replica.
func (r *round) free(n *Node) bool { return r.copying[n.ID] < r.policy.MovesPerNode }

// followMove keeps, ends or calls off a range's move, whoever ordered it.
func (r *round) followMove(rng *Range) {
	m, ours := r.moves[rng.ID]
	delete(r.moves, rng.ID)
	voters := rng.voters()
	blocked := len(rng.Cut) > 0 && slices.ContainsFunc(without(m.to, voters...), func(id cell.NodeID) bool {
		return r.cutOff(rng, id, func(l Link) bool { return slices.Contains(rng.Cut, l) })
	})
	if !blocked {
		m.cutSince = time.Time{}
	} else if m.cutSince.IsZero() {
		m.cutSince = r.now
	}
	switch {
	case blocked && r.now.Sub(m.cutSince) >= r.policy.DeadAfter:
		// The node still reports, so it will never be found dead, but it cannot join the range.
		for _, l := range rng.Cut {
			r.cutLinks[l] = r.now
		}
		r.startMove(rng, voters)
	case ours && sameNodes(voters, m.from) && r.worthwhile(rng, m):
		r.keepMove(rng, m)
	case rng.Settled():
	case ours && sameNodes(voters, m.to):
		r.keepMove(rng, m) // Only the old replica's removal is left.
	case ours || rng.Joint():
		r.startMove(rng, voters)
	default:
		r.startMove(rng, r.resume(rng))
	}
}

// worthwhile reports whether to go on with a move whose swap is yet to come.
// Once copying has begun, a short silence is no reason to throw it away.
func (r *round) worthwhile(rng *Range, m move) bool {
	arriving, begun := without(m.to, m.from...), !rng.Settled()
	if sameNodes(m.from, m.to) {
		return false
	}
	for _, id := range arriving {
		if n := r.node(id); !n.worthFilling(rng) || !begun && !n.available() {
			return false
		}
	}
	lost := func(id cell.NodeID) bool { return r.node(id).Health == Dead }
	if m.repair {
		return begun || slices.ContainsFunc(m.from, lost)
	}
	return begun || r.canChange(rng)
}

// resume guesses the aim of a move that an earlier controller left half done, so
// that what has been copied is not wasted. If there is no good guess it returns
// the present voters, which calls the move off.
func (r *round) resume(rng *Range) []cell.NodeID {
	voters, learners := rng.voters(), rng.nodesWith(cell.Learner)
	if slices.ContainsFunc(learners, func(id cell.NodeID) bool { return !r.node(id).worthFilling(rng) }) {
		return voters
	}
	if all := slices.Concat(voters, learners); rng.sizedLikeMetadata() && len(all) > len(voters)+1 {
		if len(all)%2 == 1 && len(all) <= r.groupSize(len(voters)) && r.spread(all) {
			return all
		}
	}
	if len(learners) != 1 {
		return voters
	}
	choice := best[[]cell.NodeID]{value: voters}
	for _, id := range voters {
		to := append(without(voters, id), learners[0])
		gain, improves := r.gap(rng.table(), id, learners[0]), r.evensOut(rng, id, learners[0])
		if rng.holdsJobs() {
			wanted := r.plannedMetadataVoters()
			improves = slices.Contains(wanted, learners[0]) && !slices.Contains(wanted, id)
		}
		if n := r.node(id); r.spread(to) && (!n.Health.Live() || !n.Stores() || n.Failing || n.DiskFull || improves) {
			choice.offer(to, cost{oneIf(n.Health != Dead), oneIf(n.Stores() && !n.Failing), int(n.Health), -gain})
		}
	}
	return choice.value
}
