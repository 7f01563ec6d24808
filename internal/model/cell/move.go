package cell

import "slices"

// Members returns every replica of the range, in order.
func (r Range) Members() []ReplicaID { return r.With(Voter, Learner, Incoming, Outgoing) }

// SplitBy returns the two ranges that a split leaves.
func (r Range) SplitBy(split Split) (left, right Range) {
	r.Generation = max(r.Generation+1, split.Generation)
	left, right = r, r
	right.ID = split.Right
	left.Bounds, right.Bounds = r.Bounds.SplitAt(split.At)
	return left, right
}

// StepToward returns the next generation on the way to having its voters on
// goal. It returns r itself if it has arrived, or must wait for a learner.
//
// Voters are swapped in one joint step, so the range never has an extra voter
// in some domain. Those that leave become learners first: a peer that has not
// yet heard of the swap may still need their votes.
func (r Range) StepToward(goal []NodeID, caughtUp func(ReplicaID) bool) (next Range, arrived bool) {
	next = r
	next.Generation, next.Replicas = r.Generation+1, slices.Clone(r.Replicas)
	if r.Joint() {
		next.recast(func(replica Replica) Role {
			return map[Role]Role{Voter: Voter, Incoming: Voter, Outgoing: Learner, Learner: Learner}[replica.Role]
		})
		return next, false
	}
	wanted := func(replica Replica) bool { return slices.Contains(goal, replica.ID.Node()) }
	if i := slices.IndexFunc(r.Replicas, func(replica Replica) bool { return replica.Role == Learner && !wanted(replica) }); i >= 0 {
		next.Replicas = slices.Delete(next.Replicas, i, i+1)
		return next, false
	}
	for _, node := range goal {
		if _, ok := r.ReplicaOn(node); !ok {
			next.Replicas = append(next.Replicas, Replica{ID: NewReplicaID(next.Generation, node), Role: Learner})
			return next, false
		}
	}
	if slices.ContainsFunc(r.With(Learner), func(id ReplicaID) bool { return !caughtUp(id) }) {
		return r, false
	}
	next.recast(func(replica Replica) Role {
		switch {
		case replica.Role == Learner:
			return Incoming
		case !wanted(replica):
			return Outgoing
		}
		return Voter
	})
	if !next.Joint() {
		return r, true
	}
	return next, false
}

func (r Range) recast(role func(Replica) Role) {
	for i, replica := range r.Replicas {
		r.Replicas[i].Role = role(replica)
	}
}
