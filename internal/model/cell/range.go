package cell

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A RangeID names a range for life. IDs are never reused.
type RangeID uint64

// The metadata range is an ordinary range, which holds all of a table of its own.
const (
	GroupRange RangeID          = 1
	GroupTable keyspace.TableID = 0
)

// A Generation counts the changes to a range's bounds and replicas. Both sides
// of a split go on from their parent's, so of two ranges that overlap, the one
// with the higher generation is the newer.
type Generation uint32

// A ReplicaID is a replica's identity in Raft: the generation that added it,
// and its node. A node that leaves a range and returns has a higher ID.
type ReplicaID uint64

// NewReplicaID returns the ID of the replica that a generation adds on a node.
func NewReplicaID(added Generation, node NodeID) ReplicaID {
	return ReplicaID(added)<<32 | ReplicaID(node)
}

// Node returns the node that holds the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id) }

// Added returns the generation that added the replica.
func (id ReplicaID) Added() Generation { return Generation(id >> 32) }

func (id ReplicaID) String() string { return fmt.Sprintf("n%d.%d", id.Node(), id.Added()) }

// A Role is a replica's part in its range's majorities.
type Role string

// While any replica is Incoming or Outgoing, a write needs a majority of the
// voters with the outgoing, and another of the voters with the incoming.
const (
	Voter    Role = "voter"
	Learner  Role = "learner"
	Incoming Role = "incoming"
	Outgoing Role = "outgoing"
)

// A Replica is one member of a range.
type Replica struct {
	ID   ReplicaID `json:"id"`
	Role Role      `json:"role"`
}

// A Range describes one Raft group. The group's own log decides it; the cell's
// map holds the newest copy that a leader has reported. Treat it as immutable.
type Range struct {
	ID         RangeID         `json:"id"`
	Bounds     keyspace.Bounds `json:"bounds"`
	Generation Generation      `json:"generation"`
	Replicas   []Replica       `json:"replicas"` // The first voter of a new range leads it first.

	// TrustEpoch is that of the entry that made this generation. In the map, it is that of a later entry if a replica
	// has applied one in this generation.
	TrustEpoch TrustEpoch `json:"trust_epoch,omitempty"`
}

// NewRange returns the first generation of a range with voters on nodes.
func NewRange(id RangeID, bounds keyspace.Bounds, nodes []NodeID) Range {
	r := Range{ID: id, Bounds: bounds, Generation: 1}
	for _, node := range nodes {
		r.Replicas = append(r.Replicas, Replica{ID: NewReplicaID(1, node), Role: Voter})
	}
	return r
}

// ReplicaOn returns the replica that a node holds.
func (r Range) ReplicaOn(node NodeID) (Replica, bool) {
	for _, replica := range r.Replicas {
		if replica.ID.Node() == node {
			return replica, true
		}
	}
	return Replica{}, false
}

// With returns the replicas that have any of the roles, in order.
func (r Range) With(roles ...Role) (ids []ReplicaID) {
	for _, replica := range r.Replicas {
		if slices.Contains(roles, replica.Role) {
			ids = append(ids, replica.ID)
		}
	}
	return ids
}

// Voters returns every replica that counts toward some majority.
func (r Range) Voters() []ReplicaID { return r.With(Voter, Incoming, Outgoing) }

// Joint reports whether the range is between two sets of voters.
func (r Range) Joint() bool { return len(r.With(Incoming, Outgoing)) > 0 }

// Settled reports whether no move is under way.
func (r Range) Settled() bool { return len(r.With(Voter)) == len(r.Replicas) }

// Electorates returns each set of which a write needs a majority.
func (r Range) Electorates() [][]ReplicaID {
	if r.Joint() {
		return [][]ReplicaID{r.With(Voter, Incoming), r.With(Voter, Outgoing)}
	}
	return [][]ReplicaID{r.With(Voter)}
}

// HasQuorum reports whether the nodes that are up make every majority needed.
func (r Range) HasQuorum(up func(NodeID) bool) bool {
	for _, voters := range r.Electorates() {
		count := 0
		for _, id := range voters {
			if up(id.Node()) {
				count++
			}
		}
		if count <= len(voters)/2 {
			return false
		}
	}
	return true
}

// Dropped reports whether r shows that a replica has left the range for good.
func (r Range) Dropped(id ReplicaID) bool {
	current, ok := r.ReplicaOn(id.Node())
	return r.Generation > id.Added() && (!ok || current.ID != id)
}
