package controller_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// The range is too large and too wide, so a split for either reason would stand in the way of the one for its span.
func TestARangeWithALargeBacklogSplitsOnlyWhereItsSpanHas(t *testing.T) {
	whole := keyspace.Whole(fleet.FirstCopy)
	m := &cell.Map{CellID: "cell-id", Name: "east-1", Version: 2, Ledger: cell.Ledger{LastNode: 3, LastRange: 2, Holdings: 1}}
	nodes := []cell.NodeID{1, 2, 3}
	for _, id := range nodes {
		m.Nodes = append(m.Nodes, cell.Node{ID: id, Name: fmt.Sprint("n", id), Domain: fmt.Sprint("rack", id), Pool: cell.PoolCheckout})
	}
	m.Tables = []cell.Table{{ID: whole.Table, Name: "orders", Replicas: 3, Copy: true, Parts: []keyspace.Bounds{whole}}}
	for _, r := range []cell.Range{cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), nodes), cell.NewRange(2, whole, nodes)} {
		m.Ranges = append(m.Ranges, cell.Placement{Range: r, Started: true, Leader: 1})
	}
	now := epoch
	core := controller.NewCore(now, m, placement.Policy{InFleet: true}, slog.New(slog.DiscardHandler))
	free := map[cell.NodeID]uint64{1: 1 << 30, 2: 1 << 30, 3: 1 << 30}
	splitsInAMinute := func() (at []keyspace.Position) {
		for end := now.Add(time.Minute); now.Before(end); now = now.Add(time.Second) {
			for _, id := range nodes {
				report := controller.Report{Node: id, Version: core.Map().Version}
				report.StatusReport.Replicas = []cell.ReplicaStatusReport{
					{Range: m.Ranges[0].Range, Leader: 1, Term: 2},
					{Range: m.Ranges[1].Range, Leader: 1, Term: 2, Bytes: 1 << 40, LargeBacklog: 160 << 20},
				}
				report.StatusReport.Use.FreeBytes = free[id]
				reply, _ := core.Report(now, report)
				for _, order := range reply.Orders {
					if order.Split != nil {
						at = append(at, order.Split.At)
					}
				}
			}
			if d := core.Step(now); d != nil {
				core.Commit(now, d)
			}
		}
		return slices.Compact(at)
	}
	if at := splitsInAMinute(); len(at) > 0 {
		t.Fatalf("the range is split at %v, though no span waits for that", at)
	}

	left, right := whole.SplitAt(1000)
	d, err := core.Hold(now, 2, []fleet.Holding{{Bounds: left, Name: "orders", Replicas: 3}, {Bounds: right, Name: "orders", Replicas: 3}})
	if err != nil {
		t.Fatal(err)
	}
	core.Commit(now, d)
	free[3] = 40 << 20
	if at := splitsInAMinute(); len(at) > 0 {
		t.Fatal("the range is split, though a node has no room for a copy of its backlog")
	}
	if problems := fmt.Sprint(core.Status(now, true).Problems); !strings.Contains(problems, "160 MiB more than --min-free-space on n3;") {
		t.Errorf("status does not say what the split waits for: %s", problems)
	}
	free[3] = 1 << 30
	if at := splitsInAMinute(); !slices.Equal(at, []keyspace.Position{right.First}) {
		t.Errorf("the span has split at %v, and the range is split at %v", right.First, at)
	}
}
