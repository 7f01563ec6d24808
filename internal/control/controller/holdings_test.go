package controller_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// threeNodesInAFleet returns a controller that is ready to place copies, and its time.
func threeNodesInAFleet() (*controller.Core, time.Time) { return nodesInAFleet(3) }

// nodesInAFleet deals its nodes into three domains.
func nodesInAFleet(nodes cell.NodeID) (*controller.Core, time.Time) {
	m := cell.Founding("id", "east-1", "east", cell.Node{})
	m.Nodes = nil
	m.Version = 2
	m.Ledger.LastNode = nodes
	for id := cell.NodeID(1); id <= nodes; id++ {
		name := fmt.Sprint("n", id)
		m.Nodes = append(m.Nodes, cell.Node{ID: id, Name: name, Domain: fmt.Sprint("n", (id-1)%3+1), Pool: cell.PoolCheckout, Changed: 1})
	}
	m.Ranges[0].Range = cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), []cell.NodeID{1, 2, 3})
	now := time.Unix(1_800_000_000, 0)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2, InFleet: true}, slog.New(slog.DiscardHandler))
	for range 3 {
		now = now.Add(time.Second)
		for _, n := range m.Nodes {
			core.Report(now, controller.Report{Node: n.ID, Version: m.Version, StatusReport: groupStatusReport(m, n.ID)})
		}
	}
	return core, now
}

func TestACopyWithOneTagGetsOneRange(t *testing.T) {
	for _, oneRange := range []bool{false, true} {
		core, now := threeNodesInAFleet()
		d, err := core.Hold(now, 1, []fleet.Holding{{Bounds: keyspace.Whole(fleet.FirstCopy), Name: "carts", Replicas: 3, OneRange: oneRange}})
		if d == nil {
			t.Fatalf("no copy was placed: %v", err)
		}
		if ranges := len(d.Rows.Ranges); (ranges == 1) != oneRange {
			t.Errorf("with OneRange %v, the copy has %d ranges", oneRange, ranges)
		}
	}
}

func TestACopyThatCannotBePlacedHoldsUpNoOther(t *testing.T) {
	core, now := threeNodesInAFleet()
	holdings := []fleet.Holding{
		{Bounds: keyspace.Whole(fleet.FirstCopy), Name: "large", Replicas: 5},
		{Bounds: keyspace.Whole(fleet.FirstCopy + 1), Name: "orders", Replicas: 3},
	}
	d, err := core.Hold(now, 1, holdings)
	if d == nil {
		t.Fatalf("no copy was placed: %v", err)
	}
	core.Commit(now, d)
	if _, placed := core.Map().TableByID(fleet.FirstCopy + 1); !placed {
		t.Error("the second copy was not placed")
	}
	if _, err := core.Hold(now, 1, holdings); err == nil {
		t.Error("five replicas were placed on three nodes")
	}
}

// withADeadDomain is nodesInAFleet after node 3, which is a whole domain, has not reported for a minute.
func withADeadDomain(nodes cell.NodeID) (*controller.Core, time.Time) {
	core, now := nodesInAFleet(nodes)
	for range 60 {
		now = now.Add(time.Second)
		for _, id := range []cell.NodeID{1, 2, 4, 5}[:nodes-1] {
			core.Report(now, controller.Report{Node: id, Version: core.Map().Version, StatusReport: groupStatusReport(core.Map(), id)})
		}
	}
	return core, now
}

func TestACellWithOneOfThreeDomainsDeadPlacesACopyWithAllItsVoters(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		core, now := withADeadDomain(cell.NodeID(replicas))
		d, err := core.Hold(now, 1, []fleet.Holding{{Bounds: keyspace.Whole(fleet.FirstCopy), Name: "orders", Replicas: replicas}})
		if d == nil {
			t.Fatalf("no copy with %d replicas was placed: %v", replicas, err)
		}
		for _, r := range d.Rows.Ranges {
			if len(r.Voters()) != replicas {
				t.Errorf("a range of %d replicas has the voters %v", replicas, r.Voters())
			}
		}
	}
}

func TestAPartThatWasFreedIsNeverHeldAgain(t *testing.T) {
	whole := keyspace.Whole(fleet.FirstCopy)
	kept, freed := whole.SplitAt(whole.Middle())
	m := cell.Founding("id", "east-1", "east", cell.Node{})
	m.Tables = append(m.Tables, cell.Table{ID: whole.Table, Name: "orders", Replicas: 3, Copy: true, Parts: []keyspace.Bounds{kept}})
	now := time.Unix(1_800_000_000, 0)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2, InFleet: true}, slog.New(slog.DiscardHandler))
	for _, wanted := range [][]fleet.Holding{{{Bounds: whole}}, {{Bounds: kept}, {Bounds: freed}}} {
		if d, err := core.Hold(now, 1, wanted); d != nil || err != nil {
			t.Errorf("asked to hold %v, the controller gave %+v, %v", wanted, d, err)
		}
	}
}

// groupStatusReport is from a node that holds nothing, unless it is node 1, which leads the metadata range.
func groupStatusReport(m *cell.Map, node cell.NodeID) (statusReport cell.StatusReport) {
	if node == 1 {
		statusReport.Replicas = []cell.ReplicaStatusReport{{Range: m.Group().Range, Leader: 1, Term: 1}}
	}
	return statusReport
}

func TestATableKeepsTheTrustsOfItsFreedRanges(t *testing.T) {
	core, now := threeNodesInAFleet()
	d, err := core.Hold(now, 1, []fleet.Holding{{Bounds: keyspace.Whole(fleet.FirstCopy), Name: "orders", Replicas: 3}})
	if d == nil {
		t.Fatalf("no copy was placed: %v", err)
	}
	ranges := d.Rows.Ranges
	ranges[0].TrustEpoch, ranges[1].TrustEpoch, ranges[3].TrustEpoch = 5, 5, 5
	core.Commit(now, d)
	d, _ = core.Hold(now, 2, nil)
	core.Commit(now, d)

	table, _ := core.Map().TableByID(fleet.FirstCopy)
	for _, r := range ranges {
		if epoch := table.FreedEpoch(r.Bounds); epoch != r.TrustEpoch {
			t.Errorf("range %d was freed in epoch %d, and its table has %d", r.ID, r.TrustEpoch, epoch)
		}
	}
	if latest := core.Map().LatestTrustEpoch(); len(table.FreedTrusts) != 2 || latest != 5 {
		t.Errorf("the table keeps %+v, and the cell's latest epoch is %d", table.FreedTrusts, latest)
	}
}
