// Package placement decides where a cell's replicas and leaders belong, and
// which moves, splits and hand-overs to order next.
//
// No set of voters that it orders has a majority in one domain or two on one machine, and it adds
// replicas only to checkout nodes. It reads no clock, draws no random number
// and does no I/O: the same views in the same order give the same plans.
package placement

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A View is the cell as the controller sees it at one moment.
type View struct {
	Nodes  []Node // In order of ID.
	Tables []cell.Table
	Ranges []Range // In order of table and position.

	Directory bool // The cell is the directory's, whose metadata range has more voters.
}

// Health is the controller's judgment of a node.
type Health uint8

// Each is better than the one before. A node that the map lacks is Dead.
const (
	Dead       Health = iota // Its replicas are rebuilt.
	Suspect                  // It keeps what it has, and gets nothing.
	Recovering               // Live, but not for long: it gets only what cannot wait.
	Steady
)

// Live reports whether the node answers.
func (h Health) Live() bool { return h >= Recovering }

// A Node is a member and its condition.
type Node struct {
	cell.Node
	Health     Health
	Resting    bool // About to stop, unfit to lead, or under maintenance.
	Maintained bool // Resting only because it is under maintenance.
	DiskFull   bool

	// Refusing says that it has refused clients for load before each of its last two reports.
	Refusing bool

	Refused      int // Requests a second, lately.
	LoopCapacity int // See cell.Use.
	LoopPercent  int // Likewise.

	// HalfSteady says that it has been well for half of Policy.SteadyAfter, which is enough to relieve a busy leader.
	HalfSteady bool

	// Room is how many more bytes its disk can take before it is nearly full, or zero if that is not known.
	Room uint64

	// NoRoomFor lists the ranges whose snapshots it has lately declined for their size. Room cannot tell that about a move
	// that has begun, because the part of the snapshot that has arrived is already taken off it.
	NoRoomFor []cell.RangeID

	// WrongClock keeps the node from leading, and from nothing else: its replicas are as good as any.
	WrongClock bool

	// Sick keeps the node from leading too. It gets replicas for a repair, or for a table that cannot do without it.
	Sick bool

	// MayRelapse says that it has lately fallen sick or been cured.
	MayRelapse bool

	// Restarting says that the node's last few processes each ended soon after they began. It is given nothing.
	// Once that has gone on for DeadAfter it is Failing too, and its replicas are rebuilt elsewhere.
	Restarting, Failing bool
}

// Stores reports whether the node is meant to hold replicas.
func (n *Node) Stores() bool { return n.Pool == cell.PoolCheckout && !n.Draining }

// mustBeReplaced reports whether the node's replicas are to be rebuilt elsewhere.
func (n *Node) mustBeReplaced() bool { return n.Health == Dead || n.Failing || !n.Stores() }

// usable reports whether the node can hold a new replica, now or once it is back.
func (n *Node) usable() bool { return n.Stores() && !n.DiskFull }

// available reports whether the node can be given a replica.
func (n *Node) available() bool {
	return n.usable() && n.Health.Live() && !n.Resting && !n.Restarting
}

// fits reports whether the node's disk has room for so many copies of a range.
func (n *Node) fits(r *Range, copies int) bool {
	return !n.declined(r) && (n.Room == 0 || uint64(copies)*r.Bytes < n.Room)
}

// declined reports whether the node has lately had no room for a range's snapshot.
func (n *Node) declined(r *Range) bool { return slices.Contains(n.NoRoomFor, r.ID) }

// mayLead reports whether the node can be given a leadership.
func (n *Node) mayLead() bool { return n.available() && !n.WrongClock && !n.Sick }

// worthFilling reports whether a copy that the node has begun to receive should go on.
func (n *Node) worthFilling(r *Range) bool {
	return !n.mustBeReplaced() && !n.DiskFull && !n.declined(r)
}

// A Range is a range and its condition.
type Range struct {
	cell.Range
	Leader  cell.NodeID   // Zero if it has none.
	Lagging []cell.NodeID // Replicas that are behind, or were a moment ago.
	Cut     []Link        // The links from its voters to its learners that do not work.

	// Age is how long its leader has been measuring it within these bounds.
	Age        time.Duration
	Bytes      uint64
	Lopsided   bool
	SizeMiddle keyspace.Position
	Load       int // Commands a second, sustained. A stream's writes count too.
	LoadMiddle keyspace.Position
	TopTag     cell.TagShare

	// RecentLoad is like Load, but over the last few seconds. So it is known sooner after a split or a change of leader.
	RecentLoad    int
	HasRecentLoad bool

	Streamed bool // Most of its work has been for streams.

	estimatedAsMany bool // RecentLoad is an estimate, by which no one tag fills the range. It may have no LoadMiddle yet.
	refused         int  // Its estimated part of its leader's Node.Refused.

	LargeBacklog uint64 // See cell.ReplicaStatusReport.
}

// A Link joins a voter and a node that is to receive a copy of its range.
type Link struct{ Voter, Receiver cell.NodeID }

func (r *Range) table() keyspace.TableID { return groupOf(r.Bounds.Table) }

// groupOf returns the table with which another is evened out. All a fleet's
// copies count as one, since each alone has too few ranges to go round. Those of
// jobs count as another, of which only the leaders are evened out.
func groupOf(table keyspace.TableID) keyspace.TableID {
	if fleet.IsSystem(table) {
		return fleet.FirstSystemCopy
	}
	return min(table, fleet.FirstCopy)
}

// nodesWith returns the nodes whose replicas have any of the roles.
func (r *Range) nodesWith(roles ...cell.Role) []cell.NodeID {
	nodes := make([]cell.NodeID, 0, len(r.Replicas))
	for _, replica := range r.Replicas {
		if slices.Contains(roles, replica.Role) {
			nodes = append(nodes, replica.ID.Node())
		}
	}
	return nodes
}

// voters returns the voters, or those that a swap under way will leave.
func (r *Range) voters() []cell.NodeID { return r.nodesWith(cell.Voter, cell.Incoming) }

// without returns the nodes of a that are not among b.
func without(a []cell.NodeID, b ...cell.NodeID) []cell.NodeID {
	return slices.DeleteFunc(slices.Clone(a), func(id cell.NodeID) bool { return slices.Contains(b, id) })
}

func sameNodes(a, b []cell.NodeID) bool { return len(a) == len(b) && len(without(a, b...)) == 0 }

// domainLimit is the most of a range's voters that one domain may hold. That is
// always a minority. Of the directory's nine it is three and not four, so that a
// majority is left after the loss of a domain and of one more voter.
func domainLimit(voters int) int {
	largestMinority := max(1, (voters-1)/2)
	return min(largestMinority, fleet.DirectoryVotersPerRegion)
}

// Fits reports whether the nodes that pass a test can hold that many replicas
// of a range with no majority in one domain.
func (v View) Fits(replicas int, test func(*Node) bool) bool {
	return v.room(replicas, test) >= replicas
}

// room returns how many of the nodes that pass a test can be in one range of that many replicas.
func (v View) room(replicas int, test func(*Node) bool) int {
	room, used := 0, map[string][]*cell.Node{}
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if test(n) && len(used[n.Domain]) < domainLimit(replicas) && !slices.ContainsFunc(used[n.Domain], n.SharesMachineWith) {
			used[n.Domain] = append(used[n.Domain], &n.Node)
			room++
		}
	}
	return room
}
