package placement_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/datadriven"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// The controller's tests tell the stories of moves, splits and hand-overs.

func viewOf(domains []int) (v placement.View) {
	for i, domain := range domains {
		n := cell.Node{ID: cell.NodeID(i + 1), Domain: fmt.Sprint(domain), Pool: cell.PoolCheckout}
		v.Nodes = append(v.Nodes, placement.Node{Node: n, Health: placement.Steady})
	}
	return v
}

func TestLayoutIsSoundAndFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		domains := rapid.SliceOfN(rapid.IntRange(0, 6), 1, 60).Draw(t, "domains")
		table := cell.Table{ID: 1, Replicas: rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas")}
		policy := placement.Policy{RangesPerNode: rapid.IntRange(1, 3).Draw(t, "ranges per node")}
		v := viewOf(domains)
		ranges, err := placement.Layout(v, policy, table, 2)
		if errors.Is(err, placement.ErrTooFewDomains) == v.Fits(table.Replicas, (*placement.Node).Stores) {
			t.Fatalf("the error is %v", err)
		} else if err != nil {
			return
		}
		if again, _ := placement.Layout(v, policy, table, 2); !reflect.DeepEqual(again, ranges) {
			t.Fatal("the same view gave another layout")
		}
		next := keyspace.Position(0)
		for _, r := range ranges {
			checkSpread(t, r, table.Replicas, domains)
			if r.Bounds.First != next {
				t.Fatalf("%v does not start at %x", r.Bounds, next)
			}
			next = r.Bounds.Last + 1
			v.Ranges = append(v.Ranges, placement.Range{Range: r, Leader: r.Replicas[0].ID.Node()})
		}
		if next != 0 || !placement.Even(v, policy, placement.Experience{}) {
			t.Fatalf("the layout stops short at %x, or would be moved: %v", next, ranges)
		}
	})
}

func checkSpread(t *rapid.T, r cell.Range, replicas int, domains []int) {
	nodes, inDomain := map[cell.NodeID]bool{}, map[int]int{}
	for _, id := range r.Voters() {
		domain := domains[id.Node()-1]
		nodes[id.Node()] = true
		if inDomain[domain]++; inDomain[domain]*2 > replicas {
			t.Fatalf("domain %d has a majority of %v", domain, r)
		}
	}
	if len(nodes) != replicas {
		t.Fatalf("%v is not on %d nodes", r, replicas)
	}
}

// TestLayoutShapes shows how few copysets and peers a new table makes.
func TestLayoutShapes(t *testing.T) {
	datadriven.RunTest(t, "testdata/layout", func(t *testing.T, d *datadriven.TestData) string {
		var nodes, domains, replicas int
		d.ScanArgs(t, "nodes", &nodes)
		d.ScanArgs(t, "domains", &domains)
		d.ScanArgs(t, "replicas", &replicas)
		var racks []int
		for i := range nodes {
			racks = append(racks, i%domains)
		}
		ranges, err := placement.Layout(viewOf(racks), placement.Policy{RangesPerNode: 2}, cell.Table{ID: 1, Replicas: replicas}, 2)
		if err != nil {
			return "error: " + err.Error()
		}
		return shape(nodes, ranges)
	})
}

func shape(nodes int, ranges []cell.Range) string {
	copysets, pairs := map[string]bool{}, map[[2]cell.NodeID]bool{}
	held, led, peers := make([]int, nodes), make([]int, nodes), make([]int, nodes)
	for _, r := range ranges {
		led[r.Replicas[0].ID.Node()-1]++
		copysets[fmt.Sprint(slices.Sorted(slices.Values(r.Voters())))] = true
		for _, id := range r.Voters() {
			held[id.Node()-1]++
			for _, other := range r.Voters() {
				if pair := [2]cell.NodeID{id.Node(), other.Node()}; id != other && !pairs[pair] {
					pairs[pair] = true
					peers[id.Node()-1]++
				}
			}
		}
	}
	span := func(counts []int) string { return fmt.Sprint(slices.Min(counts), "-", slices.Max(counts)) }
	return fmt.Sprintf("ranges=%d copysets=%d; each node: replicas=%s leaders=%s peers=%s (mean %.1f)",
		len(ranges), len(copysets), span(held), span(led), span(peers), float64(len(pairs))/float64(nodes))
}

func TestANodeWithASlowDiskGetsANewTableOnlyIfItIsNeeded(t *testing.T) {
	table := cell.Table{ID: 1, Replicas: 3, Parts: []keyspace.Bounds{keyspace.Whole(1)}}
	layouts := map[string]func(placement.View) ([]cell.Range, error){
		"table": func(v placement.View) ([]cell.Range, error) {
			return placement.Layout(v, placement.Policy{RangesPerNode: 2}, table, 2)
		},
		"copy": func(v placement.View) ([]cell.Range, error) {
			return placement.LayoutCopy(v, placement.Policy{RangesPerNode: 2}, table, 1, 0, 2)
		},
	}
	firstNodeUnwell := func(sick bool, domains ...int) placement.View {
		v := viewOf(domains)
		v.Nodes[0].Resting = !sick
		v.Nodes[0].Sick = sick
		return v
	}
	usesFirstNode := func(r cell.Range) bool {
		_, holds := r.ReplicaOn(1)
		return holds
	}
	for name, layOut := range layouts {
		if ranges, err := layOut(firstNodeUnwell(true, 0, 1, 2)); err != nil || !usesFirstNode(ranges[0]) {
			t.Errorf("%s on three nodes, one of them slow: %v, %v", name, ranges, err)
		}
		if ranges, err := layOut(firstNodeUnwell(true, 0, 0, 1, 2)); err != nil || slices.ContainsFunc(ranges, usesFirstNode) {
			t.Errorf("%s on four nodes, one of them slow: %v, %v", name, ranges, err)
		}
		if ranges, err := layOut(firstNodeUnwell(false, 0, 0, 1, 2)); err != nil || slices.ContainsFunc(ranges, usesFirstNode) {
			t.Errorf("%s on four nodes, one of them stopping: %v, %v", name, ranges, err)
		}
	}
}

func TestANewRangeHasAMinorityOnAbsentNodesOnlyIfItMust(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		domains := rapid.SliceOfN(rapid.IntRange(0, 3), 3, 12).Draw(t, "domains")
		v, dark := viewOf(domains), rapid.IntRange(0, 3).Draw(t, "dark domain")
		onlyOneDomain := rapid.Bool().Draw(t, "only that domain is away")
		for i := range v.Nodes {
			if domains[i] == dark {
				v.Nodes[i].Health = placement.Dead
			}
			v.Nodes[i].Resting = !onlyOneDomain && rapid.Bool().Draw(t, "resting")
		}
		isHere := func(n *placement.Node) bool { return n.Health.Live() && !n.Resting }
		isAway := func(id cell.ReplicaID) bool { return !isHere(&v.Nodes[id.Node()-1]) }
		id := rapid.SampledFrom([]keyspace.TableID{fleet.FirstCopy, fleet.FirstSystemCopy}).Draw(t, "table")
		table := cell.Table{ID: id, Replicas: rapid.SampledFrom([]int{3, 5}).Draw(t, "replicas"), Parts: []keyspace.Bounds{keyspace.Whole(id)}}

		whole, wholeErr := placement.Layout(v, placement.Policy{}, table, 2)
		copied, err := placement.LayoutCopy(v, placement.Policy{}, table, 1, 0, 2)
		if err != wholeErr || err != nil && onlyOneDomain && v.Fits(table.Replicas, (*placement.Node).Stores) {
			t.Fatalf("a table gets %v, and a copy %v", wholeErr, err)
		}
		for _, r := range slices.Concat(whole, copied) {
			checkSpread(t, r, max(table.Replicas, len(r.Replicas)), domains)
			canStart := r.HasQuorum(func(id cell.NodeID) bool { return isHere(&v.Nodes[id-1]) }) && !isAway(r.Voters()[0])
			if !canStart || v.Fits(table.Replicas, isHere) && slices.ContainsFunc(r.Voters(), isAway) {
				t.Fatalf("range %d is on %v", r.ID, r.Voters())
			}
		}
	})
}

func TestTheReplicaLimitGoesByDomainsAndDrains(t *testing.T) {
	for _, c := range []struct {
		domains             string // A letter for each node.
		drained, held, want int
	}{
		{domains: "abc"},
		{domains: "aabbc"},
		{domains: "aaabc", held: 3, want: 4},
		{domains: "aabb", want: 2},
		{domains: "aabbc", drained: 1, held: 3, want: 4},
		{domains: "aabbc", drained: 1, held: 5},
	} {
		m := &cell.Map{}
		m.Tables = []cell.Table{{Replicas: c.held}}
		for i, domain := range c.domains {
			m.Nodes = append(m.Nodes, cell.Node{Domain: string(domain), Pool: cell.PoolCheckout, Draining: i < c.drained})
		}
		if got := placement.ReplicaLimit(m); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
