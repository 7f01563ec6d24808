package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A board indexes a view, and counts what each node will hold once the work
// that has been ordered is done. Counting ahead keeps one plan, and the next,
// from sending everything to the same empty node.
type board struct {
	View
	byWidth bool // See weight.
	byID    map[cell.NodeID]*Node
	domains [][]*Node // The nodes that can receive a replica.
	absent  [][]*Node // Those that are used if these are too few. See newLayoutBoard.
	tables  [][]Range // Each table's ranges, without the metadata range.

	extents  map[keyspace.TableID]*extent
	replicas map[holding]int // By weight.
	leaders  map[holding]int
	total    map[cell.NodeID]int    // Replicas of all tables.
	bytes    map[cell.NodeID]uint64 // What it holds now.
	copying  map[cell.NodeID]int    // Moves that the node sends or receives.
	peers    map[pair]bool
}

// Tables are evened out one by one, since any one may carry all the load.
type holding struct {
	node  cell.NodeID
	table keyspace.TableID
}

func newBoard(v View, p Policy) *board {
	b := &board{
		View:     v,
		byWidth:  p.followsLoad(),
		byID:     make(map[cell.NodeID]*Node, len(v.Nodes)),
		replicas: map[holding]int{},
		leaders:  map[holding]int{},
		total:    map[cell.NodeID]int{},
		bytes:    map[cell.NodeID]uint64{},
		copying:  map[cell.NodeID]int{},
	}
	b.indexNodes()
	b.indexRanges()
	return b
}

func (b *board) indexNodes() {
	for i := range b.Nodes {
		b.byID[b.Nodes[i].ID] = &b.Nodes[i]
	}
	b.domains = b.byDomain((*Node).available)
}

// byDomain groups the nodes that pass a test.
func (b *board) byDomain(test func(*Node) bool) (groups [][]*Node) {
	index := map[string]int{}
	for i := range b.Nodes {
		n := &b.Nodes[i]
		if !test(n) {
			continue
		}
		if _, ok := index[n.Domain]; !ok {
			index[n.Domain] = len(groups)
			groups = append(groups, nil)
		}
		groups[index[n.Domain]] = append(groups[index[n.Domain]], n)
	}
	return groups
}

func (b *board) indexRanges() {
	if b.byWidth {
		b.sumExtents()
	}
	start := 0
	for i := range b.Ranges {
		r := &b.Ranges[i]
		b.count(r.table(), r.voters(), b.weight(r.Bounds))
		b.leaders[holding{r.Leader, r.table()}]++
		for _, replica := range r.Replicas {
			b.bytes[replica.ID.Node()] += r.Bytes
		}
		if i+1 < len(b.Ranges) && b.Ranges[i+1].table() == r.table() {
			continue
		}
		if r.table() != cell.GroupTable {
			b.tables = append(b.tables, b.Ranges[start:i+1])
		}
		start = i + 1
	}
}

// meanWeight is the weight of a range that is as wide as the others of its table are on average.
const meanWeight = 1 << 16

// An extent sums up the ranges of one table, in all the copies of it that the cell has.
type extent struct {
	ranges  int
	width   float64
	sharded bool
}

// sumExtents gives the copies of a table one extent. Otherwise the splits of a surge would add weight to their own copy
// alone, and replicas would be moved at the peak.
func (b *board) sumExtents() {
	b.extents = map[keyspace.TableID]*extent{}
	byName, tables := map[string]*extent{}, cell.Map{Tables: b.Tables}
	for i := range b.Ranges {
		bounds := b.Ranges[i].Bounds
		sum := b.extents[bounds.Table]
		if sum == nil {
			table, _ := tables.TableByID(bounds.Table)
			if sum = (&extent{sharded: isSharded(table.Name)}); table.Copy {
				sum = cmp.Or(byName[table.Name], sum)
				byName[table.Name] = sum
			}
			b.extents[bounds.Table] = sum
		}
		sum.ranges++
		sum.width += widthOf(bounds)
	}
}

// isSharded reports whether each range of a table has one tag, so that its width says nothing of its load.
func isSharded(name string) bool {
	_, kind, _ := inventory.SplitTableName(name)
	return kind == inventory.Carts
}

// weight returns how much a replica counts when nodes are evened out. Ranges that follow the load differ in width, and count
// by it. A fleet's copies are evened out together, and a table with more bytes or load counts for more, as it has more ranges.
func (b *board) weight(bounds keyspace.Bounds) int {
	if !b.byWidth {
		return 1
	}
	all, ok := b.extents[bounds.Table]
	if !ok || all.sharded { // A table that is being laid out has no extent.
		return meanWeight
	}
	return max(1, int(math.Round(meanWeight*float64(all.ranges)*widthOf(bounds)/all.width)))
}

func widthOf(bounds keyspace.Bounds) float64 { return float64(bounds.Last-bounds.First) + 1 }

// evensOut reports whether nodes would be clearly more even if a replica of a range went from one to another.
func (b *board) evensOut(r *Range, from, to cell.NodeID) bool {
	return 2*b.gap(r.table(), from, to) >= 3*b.weight(r.Bounds)
}

// gap returns how much more of a table one node holds than another.
func (b *board) gap(table keyspace.TableID, fuller, emptier cell.NodeID) int {
	return b.replicas[holding{fuller, table}] - b.replicas[holding{emptier, table}]
}

func (b *board) count(table keyspace.TableID, nodes []cell.NodeID, n int) {
	for _, id := range nodes {
		b.replicas[holding{id, table}] += n
		b.total[id] += n
	}
}

// countMove counts a range as if it were on other voters.
func (b *board) countMove(r *Range, to []cell.NodeID) {
	b.count(r.table(), r.voters(), -b.weight(r.Bounds))
	b.count(r.table(), to, b.weight(r.Bounds))
}

// countHandover counts a range as if it had another leader.
func (b *board) countHandover(r *Range, to cell.NodeID) {
	b.leaders[holding{r.Leader, r.table()}]--
	b.leaders[holding{to, r.table()}]++
}

func (b *board) node(id cell.NodeID) *Node {
	if n, ok := b.byID[id]; ok {
		return n
	}
	return &Node{Node: cell.Node{ID: id}, Health: Dead}
}

// hasRoom reports whether a node's disk can take a range. Each copy that the node has under way is assumed to be as large.
func (b *board) hasRoom(n *Node, r *Range) bool { return n.fits(r, b.copying[n.ID]+1) }

func (b *board) live(id cell.NodeID) bool { return b.node(id).Health.Live() }

// canChange reports whether a range could carry out an order.
func (b *board) canChange(r *Range) bool { return b.live(r.Leader) && r.HasQuorum(b.live) }

// calm reports whether a range is well enough for work that can wait.
func (b *board) calm(r *Range) bool {
	for _, replica := range r.Replicas {
		if n := b.node(replica.ID.Node()); n.Health != Steady || !n.available() {
			return false
		}
	}
	return r.Leader != 0 && r.Settled() && len(r.Lagging) == 0
}

func (b *board) inDomain(nodes []cell.NodeID, domain string) (n int) {
	for _, id := range nodes {
		if b.node(id).Domain == domain {
			n++
		}
	}
	return n
}

// onMachineOf reports whether any of some nodes is n, or runs beside it.
func (b *board) onMachineOf(nodes []cell.NodeID, n *Node) bool {
	return slices.ContainsFunc(nodes, func(id cell.NodeID) bool { return id == n.ID || b.node(id).SharesMachineWith(&n.Node) })
}

// spread reports whether no domain holds a majority of voters, and no machine two.
func (b *board) spread(voters []cell.NodeID) bool {
	return !slices.ContainsFunc(voters, func(id cell.NodeID) bool {
		return b.inDomain(voters, b.node(id).Domain) > domainLimit(len(voters)) || b.onMachineOf(without(voters, id), b.node(id))
	})
}

// strangers counts the nodes with which id shares no range yet. Keeping it low
// keeps the copysets few: fewer sets of nodes whose loss would lose data, and
// fewer peers to send larger batches to.
func (b *board) strangers(id cell.NodeID, nodes []cell.NodeID) (n int) {
	if b.peers == nil {
		b.peers = map[pair]bool{}
		for i := range b.Ranges {
			b.introduce(b.Ranges[i].voters())
		}
	}
	for _, other := range nodes {
		if !b.peers[pairOf(id, other)] {
			n++
		}
	}
	return n
}

func (b *board) introduce(nodes []cell.NodeID) {
	if b.peers == nil {
		return // They are not needed yet, and strangers will find them.
	}
	for i, id := range nodes {
		for _, other := range nodes[:i] {
			b.peers[pairOf(id, other)] = true
		}
	}
}

// complete adds the best nodes to voters until there are size of them. It
// returns nil if the nodes that pass the test do not allow that.
func (b *board) complete(table keyspace.TableID, voters []cell.NodeID, size int, test func(*Node) bool) []cell.NodeID {
	for voters = slices.Clone(voters); len(voters) < size; {
		choice := b.nextVoter(b.domains, table, voters, size, test)
		if !choice.found {
			choice = b.nextVoter(b.absent, table, voters, size, test)
		}
		if !choice.found {
			return nil
		}
		voters = append(voters, choice.value.ID)
	}
	return voters
}

// nextVoter chooses one node for complete.
func (b *board) nextVoter(domains [][]*Node, table keyspace.TableID, voters []cell.NodeID, size int, test func(*Node) bool) (choice best[*Node]) {
	for _, nodes := range domains {
		crowd := b.inDomain(voters, nodes[0].Domain)
		if crowd >= domainLimit(size) {
			continue
		}
		for _, n := range nodes {
			if test(n) && !b.onMachineOf(voters, n) {
				choice.offer(n, cost{-int(n.Health), b.replicas[holding{n.ID, table}], crowd, b.strangers(n.ID, voters), b.total[n.ID]})
			}
		}
	}
	return choice
}

func anyNode(*Node) bool { return true }

// A cost lists what counts against a choice, the weightiest first.
type cost [5]int

func (c cost) isLess(other cost) bool { return slices.Compare(c[:], other[:]) < 0 }

// best remembers the first of the cheapest choices offered.
type best[T any] struct {
	value T
	cost  cost
	found bool
}

func (b *best[T]) offer(value T, c cost) {
	if !b.found || c.isLess(b.cost) {
		*b = best[T]{value, c, true}
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
