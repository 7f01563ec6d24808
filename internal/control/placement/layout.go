package placement

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// MaxNewRanges bounds a new table, which the metadata range records in one write.
const MaxNewRanges = 1536

// ErrTooFewDomains reports that any placement would put a majority in one domain, or on nodes that are not available.
var ErrTooFewDomains = errors.New("too few domains")

// Layout returns the ranges of a new table, with IDs from first upward.
//
// The nodes are dealt into disjoint copysets, which get equal numbers of
// ranges. The result is even enough that no plan moves it.
func Layout(v View, p Policy, table cell.Table, first cell.RangeID) ([]cell.Range, error) {
	if !v.canStart(table.Replicas) {
		return nil, ErrTooFewDomains
	}
	b := newLayoutBoard(v, p, table.Replicas)
	seeds := b.deal(table.Replicas, p.RangesPerNode)
	seeds = seeds[:min(len(seeds), MaxNewRanges)]
	weight := b.weight(slice(table.ID, 0, len(seeds)))
	for _, seed := range seeds {
		b.count(table.ID, seed, weight)
	}
	ranges := make([]Range, len(seeds))
	for i, seed := range seeds {
		voters := b.complete(table.ID, seed, table.Replicas, anyNode)
		b.count(table.ID, voters[len(seed):], weight)
		b.introduce(voters)
		ranges[i] = Range{Range: cell.NewRange(first+cell.RangeID(i), slice(table.ID, i, len(seeds)), voters), Leader: voters[0]}
	}
	b.evenReplicasNow(ranges)
	b.evenLeadersNow(ranges)
	return leaderFirst(ranges), nil
}

// busyStreamRanges is about how many receivers and workers a busy cell has.
const busyStreamRanges = 32

// LayoutCopy is Layout for a copy, which gets a share of the ranges that a whole
// table would, and no fewer than least unless that is over two for each node. Copies take the nodes in turn, and are evened out together.
func LayoutCopy(v View, p Policy, table cell.Table, share float64, least int, first cell.RangeID) (ranges []cell.Range, err error) {
	if fleet.IsSystem(table.ID) {
		return layOutJobs(v, p, table, first)
	}
	if !v.canStart(table.Replicas) {
		return nil, ErrTooFewDomains
	}
	b := newLayoutBoard(v, p, table.Replicas)
	seeds := b.deal(table.Replicas, p.RangesPerNode)
	wanted := int(math.Round(share * float64(len(seeds))))
	if p.followsLoad() {
		// Half of what a cell holds is standbys. Its homes alone must go round the copysets, because only they run commands.
		if table.ID != fleet.StreamTable {
			wanted = int(math.Round(min(2*share, 1) * float64(len(seeds))))
		} else { // Every byte that a stream brings is stored there first.
			wanted = max(wanted, min(len(seeds), busyStreamRanges))
		}
		wanted = max(wanted, min(least, 2*b.storageNodes()))
	}
	return b.layOutParts(table, seeds, wanted, first), nil
}

// layOutParts divides a copy into about as many ranges as are wanted, which take the seeds in turn.
func (b *board) layOutParts(table cell.Table, seeds [][]cell.NodeID, wanted int, first cell.RangeID) (ranges []cell.Range) {
	group, turn := groupOf(table.ID), 0
	for i := range b.Ranges {
		turn += oneIf(b.Ranges[i].table() == group)
	}
	for _, part := range table.Parts {
		n := min(max(1, wanted/len(table.Parts)), MaxNewRanges/len(table.Parts))
		for i := range n {
			voters := b.complete(group, seeds[(turn+len(ranges))%len(seeds)], table.Replicas, anyNode)
			b.count(group, voters, b.weight(part.Slice(i, n)))
			b.introduce(voters)
			ranges = append(ranges, cell.NewRange(first+cell.RangeID(len(ranges)), part.Slice(i, n), voters))
		}
	}
	return ranges
}

// layOutJobs gives a copy of the table of jobs one range for each part, on the metadata range's voters. See jobs.go.
func layOutJobs(v View, p Policy, table cell.Table, first cell.RangeID) (ranges []cell.Range, err error) {
	if !v.canStart(table.Replicas) {
		return nil, ErrTooFewDomains
	}
	b := newLayoutBoard(v, p, mostMetadataVoters)
	if v.Fits(table.Replicas, (*Node).available) {
		b.absent = nil // The plan adds the other voters once it can.
	}
	group := groupOf(table.ID)
	voters := b.complete(group, b.seedForJobs(mostMetadataVoters), mostMetadataVoters, anyNode)
	if voters == nil || b.absent != nil && !v.canStart(mostMetadataVoters) {
		voters = b.complete(group, b.seedForJobs(table.Replicas), table.Replicas, anyNode)
	}
	if voters == nil {
		return nil, ErrTooFewDomains
	}
	for i, part := range table.Parts {
		leader := b.successor(&Range{Range: cell.NewRange(0, part, voters)}, anyNode)
		leader = cmp.Or(leader, voters[0])
		b.leaders[holding{leader, group}]++
		leaderFirst := append([]cell.NodeID{leader}, without(voters, leader)...)
		ranges = append(ranges, cell.NewRange(first+cell.RangeID(i), part, leaderFirst))
	}
	return ranges, nil
}

// canStart reports whether a new range can have so many replicas, with a majority of them on available nodes.
func (v View) canStart(replicas int) bool {
	return v.Fits(replicas, (*Node).usable) && v.room(replicas, (*Node).available) > replicas/2
}

// ReplicaLimit returns the most replicas of a range that a cell can place, if it has enough checkout nodes for a table with
// more, but they share domains or are drained. Otherwise it returns zero. A cell is never too small for a table that it
// holds already, so a drain that cannot finish drives no span away.
func ReplicaLimit(m *cell.Map) int {
	var v View
	for _, n := range m.Nodes {
		if n.Pool == cell.PoolCheckout {
			v.Nodes = append(v.Nodes, Node{Node: n})
		}
	}
	for _, replicas := range []int{3, 5} {
		held := slices.ContainsFunc(m.Tables, func(t cell.Table) bool { return t.Replicas >= replicas })
		if !held && len(v.Nodes) >= replicas && !v.Fits(replicas, (*Node).Stores) {
			return replicas - 1
		}
	}
	return 0
}

// newLayoutBoard returns a board on which a range that the available nodes cannot hold gets absent ones too. It is then
// like any range that has lost a minority, and those replicas are filled when their nodes return. See journal/bugs/5360.
func newLayoutBoard(v View, p Policy, replicas int) *board {
	b := newBoard(v.withoutSickNodesIfPossible(replicas), p)
	b.absent = b.byDomain(func(n *Node) bool { return n.usable() && !n.available() })
	return b
}

// withoutSickNodesIfPossible returns a view in which sick nodes are not available, if the other nodes can hold a table
// with so many replicas. A range commits without its slowest replica, so a replica on a sick node does far less harm
// than a table that cannot be created, or a span that is left without a standby. See journal/505.
func (v View) withoutSickNodesIfPossible(replicas int) View {
	if !v.Fits(replicas, func(n *Node) bool { return n.available() && !n.Sick }) {
		return v
	}
	v.Nodes = slices.Clone(v.Nodes)
	for i := range v.Nodes {
		if v.Nodes[i].Sick {
			v.Nodes[i].Resting = true
		}
	}
	return v
}

// deal returns, for each range of a new table, its leader and then the rest of
// the leader's copyset. The last sets are short if the nodes do not go round.
func (b *board) deal(replicas, perNode int) (seeds [][]cell.NodeID) {
	var sets [][]cell.NodeID
	for piles := slices.Clone(b.domains); len(piles) > 0; {
		sets = append(sets, b.draw(piles, replicas))
		piles = slices.DeleteFunc(piles, func(pile []*Node) bool { return len(pile) == 0 })
	}
	if perNode == 0 {
		for i, set := range sets { // The leaders take the domains in turn, so that the loss of one stalls only its share.
			at := (i + 1) % len(set) // The first node of all leads the metadata range.
			seeds = append(seeds, slices.Concat(set[at:], set[:at]))
		}
	}
	for range perNode {
		for _, set := range sets {
			for i := range set {
				seeds = append(seeds, slices.Concat(set[i:], set[:i]))
			}
		}
	}
	return seeds
}

// draw takes one copyset off the domains' piles, from the tallest, so that the
// nodes left for last are not all in one domain.
func (b *board) draw(piles [][]*Node, replicas int) (set []cell.NodeID) {
	for range domainLimit(replicas) {
		slices.SortStableFunc(piles, func(x, y []*Node) int { return cmp.Compare(len(y), len(x)) })
		for i, pile := range piles {
			at := slices.IndexFunc(pile, func(n *Node) bool { return !b.onMachineOf(set, n) })
			if at >= 0 && len(set) < replicas {
				set, piles[i] = append(set, pile[at].ID), slices.Concat(pile[:at], pile[at+1:])
			}
		}
	}
	return set
}

// evenReplicasNow makes the moves that a planner would, while they are free.
func (b *board) evenReplicasNow(ranges []Range) {
	anyRange := func(*Range) bool { return true }
	for r, to := b.evenReplicas(ranges, anyRange, anyNode); r != nil; r, to = b.evenReplicas(ranges, anyRange, anyNode) {
		b.countMove(r, to)
		b.introduce(to)
		r.Range, r.Leader = cell.NewRange(r.ID, r.Bounds, to), to[0]
	}
}

func (b *board) evenLeadersNow(ranges []Range) {
	for _, r := range ranges {
		b.leaders[holding{r.Leader, r.table()}]++
	}
	for again := true; again; {
		again = false
		for i := range ranges {
			r := &ranges[i]
			if to := b.evenLeader(r, anyNode); to != 0 {
				b.countHandover(r, to)
				r.Leader, again = to, true
			}
		}
		for _, h := range b.chain(ranges) {
			b.countHandover(h.rng, h.to)
			h.rng.Leader, again = h.to, true
		}
	}
}

// leaderFirst returns each range with its leader as its first voter.
func leaderFirst(ranges []Range) (result []cell.Range) {
	for _, r := range ranges {
		result = append(result, cell.NewRange(r.ID, r.Bounds, append([]cell.NodeID{r.Leader}, without(r.voters(), r.Leader)...)))
	}
	return result
}

// slice returns the i-th of n equal parts of a table.
func slice(table keyspace.TableID, i, n int) keyspace.Bounds {
	start := func(i int) keyspace.Position {
		p, _ := bits.Div64(uint64(i%n), 0, uint64(n))
		return keyspace.Position(p)
	}
	return keyspace.Bounds{Table: table, First: start(i), Last: start(i+1) - 1} // The last one wraps round to the end.
}
