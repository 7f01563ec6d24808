package controller_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func settledWorld(tb testing.TB, nodes, domains int, policy placement.Policy) *world {
	w := newWorld(tb.Fatalf, policy)
	for i := range nodes {
		w.must(w.join(fmt.Sprint("rack", i%domains), cell.PoolCheckout))
	}
	w.mustSettle()
	w.run(15 * time.Second)
	return w
}

func TestDeposedControllerCannotWrite(t *testing.T) {
	w := settledWorld(t, 6, 3, placement.Policy{RangesPerNode: 2})
	old := w.core
	w.model.Range(cell.GroupRange).Term++ // Its node leads again, so only the condition stands in its way.
	w.must(w.join("rack0", cell.PoolCheckout))
	d, err := old.Admit(cell.Node{Name: "late", Addr: "late", Domain: "rack1", Pool: cell.PoolCheckout})
	w.must(err)
	if err := controller.Save(context.Background(), w.exec, old.Map(), d); !errors.Is(err, controller.ErrDeposed) {
		t.Fatalf("it gave out an ID a second time: %v", err)
	}
}

func TestPausedControllerWaitsAgain(t *testing.T) {
	w := settledWorld(t, 10, 5, placement.Policy{RangesPerNode: 2})
	w.now = w.now.Add(10 * time.Minute) // Nobody was heard, because nobody was listening.
	w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil })
	if slices.ContainsFunc(w.status().Nodes, func(n adminapi.NodeStatus) bool { return n.State != adminapi.Live }) {
		t.Fatalf("it blamed others for its own pause: %+v", w.status())
	}
}

func TestStatusNamesTheHottestRanges(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	w.model.Range(cell.GroupRange).Load, w.model.Range(2).Load, w.model.Range(3).Load = 900, 100, 400
	w.run(7 * time.Second)
	hot := w.status().Cells[0].Load.Hottest
	if len(hot) != 2 || hot[0].ID != 3 || hot[0].Table != cell.DefaultTable || hot[0].RequestsPerS < 300 || hot[0].Leader == "" {
		t.Fatalf("the hottest are %+v", hot)
	}
}

func TestStatusNamesWhomAReplicaWaitsFor(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	statusReport := w.model.StatusReport(2)
	statusReport.Replicas[1].WaitsFor = []cell.NodeID{3}
	w.core.Report(w.now, controller.Report{Node: 2, Boot: 1, StatusReport: statusReport})
	status := w.status()
	if len(status.Problems) != 1 || !slices.Equal(status.Problems[0].WaitsFor, []string{"n3"}) || status.Settled || status.Cells[0].CanLose != 0 {
		t.Fatalf("status is %+v", status)
	}
}

// The largest table must fit in one write, and a change must cost each node
// about as much as the change, not as the map.
func TestLargeCell(t *testing.T) {
	w := newWorld(t.Fatalf, placement.Policy{RangesPerNode: 2})
	for i := range 800 {
		w.must(w.join(fmt.Sprint("rack", i%20), cell.PoolCheckout))
	}
	for len(w.core.Map().Tables) == 0 {
		w.run(tick)
	}
	before := w.core.Map()
	w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Drain(adminapi.DrainRequest{Node: "n400"}) }))
	delta, _ := json.Marshal(w.core.Since(before.Version))
	if len(before.Ranges) != placement.MaxNewRanges+1 || len(delta) > 1000 {
		t.Fatalf("%d ranges, and a delta of %d bytes", len(before.Ranges), len(delta))
	}
}

// BenchmarkSecond measures one second of a controller's decisions: a report
// from every node, and a step. The last cell is uneven, so it plans moves too.
func BenchmarkSecond(b *testing.B) {
	for _, size := range []struct{ nodes, ranges int }{{38, 76}, {1500, 49_500}, {1500, 50_000}} {
		b.Run(fmt.Sprint(size.nodes, "x", size.ranges), func(b *testing.B) {
			m, reports := syntheticCell(size.nodes, size.ranges)
			now := epoch
			core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
			for b.Loop() {
				now = now.Add(time.Second)
				for _, r := range reports {
					core.Report(now, r)
				}
				core.Step(now)
			}
		})
	}
}

func syntheticCell(nodes, ranges int) (*cell.Map, []controller.Report) {
	m := cell.Founding("cell-id", "east-1", "east", cell.Node{})
	m.Nodes, m.Tables = nil, []cell.Table{{ID: 1, Name: cell.DefaultTable, Replicas: 3}}
	reports := make([]controller.Report, nodes)
	for i := range reports {
		reports[i] = controller.Report{Node: cell.NodeID(i + 1), Version: m.Version}
		m.Nodes = append(m.Nodes, cell.Node{ID: reports[i].Node, Domain: fmt.Sprint(i % 37), Pool: cell.PoolCheckout})
	}
	for i := range ranges {
		on := []cell.NodeID{cell.NodeID(i%nodes + 1), cell.NodeID((i+1)%nodes + 1), cell.NodeID((i+2)%nodes + 1)}
		r := cell.NewRange(cell.RangeID(i+2), keyspace.Bounds{Table: 1, First: keyspace.Position(i), Last: keyspace.Position(i)}, on)
		m.Ranges = append(m.Ranges, cell.Placement{Range: r, Started: true, Leader: on[0]})
		for _, id := range on {
			statusReport := &reports[id-1].StatusReport
			statusReport.Replicas = append(statusReport.Replicas, cell.ReplicaStatusReport{Range: r, Leader: on[0], Term: 1})
		}
	}
	return m, reports
}

func TestStatusNamesAWrongClockWithItsOffset(t *testing.T) {
	m, reports := syntheticCell(3, 3)
	m.Nodes[0].Name, m.Nodes[1].Name, m.Nodes[2].Name = "right", "slow", "fast"
	now := time.Unix(1e9, 0)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	for i, offset := range []time.Duration{0, -24 * time.Hour, 300 * time.Millisecond} {
		reports[i].StatusReport.ClockOffset = offset
		core.Report(now, reports[i])
	}
	var got []string
	for _, p := range core.Status(now, true).Problems {
		if p.Code == "clock_offset" {
			got = append(got, p.Message)
		}
	}
	want := []string{
		"the wall clock of fast is 300ms ahead of the cell's time; fix its time service",
		"the wall clock of slow is 24h0m0s behind the cell's time, " +
			"so it leads only where no other node can; fix its time service",
	}
	if !slices.Equal(got, want) {
		t.Errorf("status says %q, want %q", got, want)
	}
}

func TestACellWithAnExpiredCertificateIsNotCalledHealthy(t *testing.T) {
	m, reports := syntheticCell(3, 3)
	core := controller.NewCore(epoch, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	m.Nodes[1].Name = "n2"
	reports[1].StatusReport.CertificateExpired = true
	for _, r := range reports {
		core.Report(epoch, r)
	}
	status := core.Status(epoch, true)
	namesIt := func(p adminapi.Problem) bool { return p.Code == "certificate_expired" && p.WaitsFor[0] == "n2" }
	if status.Settled || !slices.ContainsFunc(status.Problems, namesIt) {
		t.Errorf("status is %+v", status)
	}
}

func TestStatusNamesACertificateThatNoSignerRenews(t *testing.T) {
	m, reports := syntheticCell(3, 3)
	core := controller.NewCore(epoch, m, placement.Policy{}, slog.New(slog.DiscardHandler))
	m.Nodes[1].Name = "n2"
	reports[1].StatusReport.RenewalOverdue = true
	for _, r := range reports {
		core.Report(epoch, r)
	}
	namesIt := func(p adminapi.Problem) bool { return p.Code == "renewal_overdue" && p.WaitsFor[0] == "n2" }
	if status := core.Status(epoch, true); !slices.ContainsFunc(status.Problems, namesIt) {
		t.Errorf("status is %+v", status)
	}
}

func TestMaintenanceIsDatedByTheCellTime(t *testing.T) {
	m, _ := syntheticCell(3, 3)
	cellTime := time.Unix(1e9, 0)
	now := cellTime.AddDate(1, 0, 0)
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	core.SetCellTime(now, cellTime)
	delta, err := core.Maintain(now, adminapi.MaintenanceRequest{Domain: m.Nodes[0].Domain, For: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	if until := delta.Rows.Ledger.Maintenance.Until; !until.Equal(cellTime.Add(time.Hour)) {
		t.Errorf("an hour of maintenance from %v lasts until %v", cellTime, until)
	}
}

// The third node is heard by the leader of another range, so it runs. But the
// range that it shares with a dead node and with the controller has no leader.
func TestARangeThatACutDividesHasLostItsMajority(t *testing.T) {
	m, reports := syntheticCell(5, 4)
	const dead, cutOff, divided = 2, 3, 2
	reports[0].StatusReport.Silent = []cell.NodeID{dead, cutOff}
	reports[0].StatusReport.Replicas[0].Leader = 0
	reports[3].StatusReport.Silent = []cell.NodeID{dead}
	reports[3].StatusReport.Replicas[0].Leader = 4
	reports[3].StatusReport.Replicas[0].Term = 2
	now := epoch
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	for range 10 {
		now = now.Add(time.Second)
		for _, r := range reports {
			if r.Node != dead && r.Node != cutOff {
				core.Report(now, r)
			}
		}
	}
	status := core.Status(now, true)
	var stopped []uint64
	for _, p := range status.Problems {
		if p.Code == adminapi.CodeNoQuorum {
			stopped = append(stopped, p.Range)
		}
	}
	if !slices.Equal(stopped, []uint64{divided}) || status.Cells[0].CanLose >= 0 {
		t.Errorf("ranges %v have no majority, want only range %d; status is %+v", stopped, divided, status)
	}
}

// The controller's own node is cut off from both of its peers in a range, so no report shows whether those two have
// elected a leader. Other nodes hear them.
func TestStatusAdmitsThatARangeItCannotSeeMayBeServing(t *testing.T) {
	m, reports := syntheticCell(5, 3)
	reports[0].StatusReport.Silent = []cell.NodeID{2, 3}
	reports[0].StatusReport.Replicas[0].Leader = 0
	now := epoch
	core := controller.NewCore(now, m, placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	for range 10 {
		now = now.Add(time.Second)
		core.Report(now, reports[0])
		core.Report(now, reports[3])
		core.Report(now, reports[4])
	}
	problems := core.Status(now, true).Problems
	admits := func(p adminapi.Problem) bool { return strings.HasPrefix(p.Message, "range 2 may be serving") }
	if !slices.ContainsFunc(problems, admits) {
		t.Errorf("the problems are %+v", problems)
	}
	if got := core.Status(now, true).Cells[0]; got.UnseenRanges != 1 {
		t.Errorf("status has %+v", got)
	}
}

// A new controller learns who leads each range from the nodes' reports. Until those arrive, it cannot say that a range
// has stopped. Once they have, it must say so of a range that really has no leader.
func TestANewControllerDoesNotCallRangesStoppedBeforeItsNodesReport(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	core := controller.NewCore(w.now, w.core.Map(), placement.Policy{RangesPerNode: 2}, slog.New(slog.DiscardHandler))
	claimsNoLeader := func(p adminapi.Problem) bool { return strings.HasSuffix(p.Message, "has no leader") }

	status := core.Status(w.now, true)
	if !strings.Contains(status.Verdict, "new controller") || slices.ContainsFunc(status.Problems, claimsNoLeader) {
		t.Errorf("before any report: %s %+v", status.Verdict, status.Problems)
	}
	if status.Settled {
		t.Error("the cell was called settled before any report")
	}

	for _, node := range core.Map().Nodes {
		statusReport := w.model.StatusReport(node.ID)
		for i := range statusReport.Replicas {
			statusReport.Replicas[i].Leader = 0
		}
		core.Report(w.now, controller.Report{Node: node.ID, Boot: 1, StatusReport: statusReport})
	}
	status = core.Status(w.now, true)
	if !strings.Contains(status.Verdict, "is not serving") || !slices.ContainsFunc(status.Problems, claimsNoLeader) {
		t.Errorf("after reports of no leaders: %s %+v", status.Verdict, status.Problems)
	}
}

func TestAStatusTakesNoMemoryForTheNodeIDsThatWereSkipped(t *testing.T) {
	m, _ := syntheticCell(3, 3)
	m.Nodes = append(m.Nodes, cell.Node{ID: 1 << 28, Name: "late", Pool: cell.PoolBatch})
	core := controller.NewCore(epoch, m, placement.Policy{}, slog.New(slog.DiscardHandler))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	core.Status(epoch, true)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<27 {
		t.Errorf("a status of four nodes allocated %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
