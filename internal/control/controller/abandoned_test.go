package controller_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A span leaves the cell while one of its ranges is being moved. The move must be forgotten with the range.
func TestAnEmptyNodeCanBeRemovedAfterAMovingRangeIsGivenUp(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "replication-10", Symptom: `n4 holds 1 replica`}) {
		return
	}
	whole := keyspace.Whole(fleet.FirstCopy)
	m := &cell.Map{CellID: "cell-id", Name: "east-1", Version: 2, Ledger: cell.Ledger{LastNode: 5, LastRange: 2, Holdings: 1}}
	for id := cell.NodeID(1); id <= 5; id++ {
		m.Nodes = append(m.Nodes, cell.Node{ID: id, Name: fmt.Sprint("n", id), Domain: fmt.Sprint("rack", min(id, 3)), Pool: cell.PoolCheckout})
	}
	m.Nodes[4].Draining = true
	m.Tables = []cell.Table{{ID: whole.Table, Name: "orders", Replicas: 3, Copy: true, Parts: []keyspace.Bounds{whole}}}
	m.Ranges = []cell.Placement{
		{Range: cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), []cell.NodeID{1, 2, 3}), Started: true, Leader: 1},
		{Range: cell.NewRange(2, whole, []cell.NodeID{1, 2, 5}), Started: true, Leader: 1},
	}

	now := epoch
	core := controller.NewCore(now, m, placement.Policy{InFleet: true}, slog.New(slog.DiscardHandler))
	run := func(d time.Duration) (orders []cell.Order) {
		for end := now.Add(d); now.Before(end); now = now.Add(time.Second) {
			for _, n := range core.Map().Nodes {
				report := controller.Report{Node: n.ID, Version: core.Map().Version}
				report.Survey.DiskFull = n.ID == 3 // So the range must go to n4.
				for _, p := range core.Map().Ranges {
					if _, holds := p.ReplicaOn(n.ID); holds {
						report.Survey.Replicas = append(report.Survey.Replicas, cell.ReplicaSurvey{Range: p.Range, Leader: 1, Term: 2})
					}
				}
				if reply, _ := core.Report(now, report); n.ID == 1 {
					orders = reply.Orders
				}
			}
			if d := core.Step(now); d != nil {
				core.Commit(now, d)
			}
		}
		return orders
	}
	if orders := run(3 * time.Second); len(orders) != 1 || fmt.Sprint(orders[0].Voters) != "[1 2 4]" {
		t.Fatalf("the scene is not set: the orders are %+v", orders)
	}

	d, err := core.Hold(now, 2, nil)
	if err != nil {
		t.Fatal(err)
	}
	core.Commit(now, d)
	run(10 * time.Minute)
	if _, err := core.Remove(adminapi.RemoveRequest{Node: "n4"}); err != nil {
		t.Errorf("the map has only the metadata range, on %v, but: %v", core.Map().Group().Replicas, err)
	}
}
