package controller_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A busyCell is a settled cell in which every range takes writes in every second.
type busyCell struct {
	m     *cell.Map
	nodes []*busyNode
	core  *controller.Core
	now   time.Time
}

type busyNode struct {
	controller.Report
	controller.Abridger
}

func newBusyCell(nodes, ranges int) *busyCell {
	m := cell.Founding("cell-id", "east-1", "east", cell.Node{})
	m.Nodes, m.Tables = nil, []cell.Table{{ID: 1, Name: cell.DefaultTable, Replicas: 3, Changed: 1}}
	m.Ledger.LastNode, m.Ledger.LastRange = cell.NodeID(nodes), cell.RangeID(ranges+1)
	c := &busyCell{m: m, now: epoch}
	for i := range nodes {
		n := cell.Node{
			ID: cell.NodeID(i + 1), Name: fmt.Sprint("east-1-n", i+1), Addr: fmt.Sprintf("node%04d.test:7400", i+1),
			Domain: fmt.Sprint("rack-", i%38), Pool: cell.PoolCheckout, Boot: 1, Changed: 1,
		}
		m.Nodes = append(m.Nodes, n)
		c.nodes = append(c.nodes, &busyNode{Report: controller.Report{Node: n.ID, Boot: 1, Addr: n.Addr, Version: m.Version}})
	}
	m.Ranges[0] = cell.Placement{Range: cell.NewRange(1, keyspace.Whole(0), []cell.NodeID{1, 2, 3, 4, 5}), Started: true, Leader: 1, Changed: 1}
	width := keyspace.Position(math.MaxUint64 / uint64(ranges))
	for i := range ranges {
		first := cell.NodeID(i%(nodes/3)*3 + 1)
		bounds := keyspace.Bounds{Table: 1, First: keyspace.Position(i) * width, Last: keyspace.Position(i+1)*width - 1}
		r := cell.NewRange(cell.RangeID(i+2), bounds, []cell.NodeID{first, first + 1, first + 2})
		r.Generation = 8
		m.Ranges = append(m.Ranges, cell.Placement{Range: r, Started: true, Leader: first + cell.NodeID(i/(nodes/3)%3), Changed: 1})
	}
	size := uint64(450e9 * nodes / 3 / ranges)
	for _, p := range m.Ranges {
		for _, member := range p.Replicas {
			own := &c.nodes[member.ID.Node()-1].StatusReport
			own.Replicas = append(own.Replicas, cell.ReplicaStatusReport{
				Range: p.Range, Leader: p.Leader, Term: 3, Applied: 1234567, Logged: 1234567, LoggedTerm: 3, Bytes: size, Clock: 18e14,
			})
		}
	}
	return c
}

// work returns the node's report after another second of writes.
func (n *busyNode) work() controller.Report {
	n.StatusReport.Use = cell.Use{Requests: map[keyspace.TableID]int{1: 4000}, BusyPercent: 20, AnsweredPerS: 4000}
	n.StatusReport.Use.Latency[3] = 8000
	n.StatusReport.Replicas = slices.Clone(n.StatusReport.Replicas)
	for i := range n.StatusReport.Replicas {
		s := &n.StatusReport.Replicas[i]
		s.Applied, s.Logged, s.Clock, s.Bytes = s.Applied+30, s.Logged+30, s.Clock+1e6, s.Bytes+9000
		if s.Leader == n.Node {
			s.Commands, s.LoadMiddle = s.Commands+60, s.LoadMiddle+1<<40
		}
	}
	return n.Abridge(n.Report)
}

// second has some nodes report, and returns the bytes that they sent.
func (c *busyCell) second(nodes []*busyNode) (bytes int) {
	if c.core == nil {
		c.core = controller.NewCore(c.now, c.m, placement.Policy{RangesPerNode: 2, SplitSize: 1 << 30}, slog.New(slog.DiscardHandler))
	}
	c.now = c.now.Add(time.Second)
	for _, n := range nodes {
		r, size := overTheWire(n.work())
		reply, _ := c.core.Report(c.now, r)
		n.Acknowledge(reply.Has)
		bytes += size
	}
	c.core.Step(c.now)
	return bytes
}

func TestReportsAndStatusesGrowWithChangesAndProblems(t *testing.T) {
	const nodes, ranges, replicas = 39, 39 * 141, 3 * 39 * 141
	c := newBusyCell(nodes, ranges)
	if bytes := c.second(c.nodes); bytes > 100*replicas {
		t.Errorf("a whole report takes %d bytes for each replica", bytes/replicas)
	}
	if bytes := c.second(c.nodes); bytes > 20*replicas {
		t.Errorf("a report takes %d bytes for each replica that has taken writes", bytes/replicas)
	}
	n := c.nodes[0]
	n.StatusReport.Replicas = slices.Clone(n.StatusReport.Replicas)
	n.StatusReport.Replicas[200].Applied++
	if _, bytes := overTheWire(n.Abridge(n.Report)); bytes > 500 {
		t.Errorf("a report of one change takes %d bytes", bytes)
	}
	if troubled := c.core.Troubled(c.now); troubled != 0 {
		t.Errorf("a status of a healthy cell examines %d ranges", troubled)
	}
	for range 3 {
		c.second(c.nodes[:nodes-1])
	}
	if troubled := c.core.Troubled(c.now); troubled != replicas/nodes {
		t.Errorf("with one node away, a status examines %d ranges, want %d", troubled, replicas/nodes)
	}
}

func TestANewControllersStatusExaminesOnlyTheRangesThatItDescribes(t *testing.T) {
	const described = 16
	for _, every := range []cell.NodeID{1000, 7, 2} {
		c := newBusyCell(39, 39*20)
		c.second(slices.DeleteFunc(slices.Clone(c.nodes), func(n *busyNode) bool { return n.Node%every != 0 }))
		if troubled := c.core.Troubled(c.now); troubled > described {
			t.Errorf("with one node in %d heard, a status examines %d ranges", every, troubled)
		}
		if got, want := c.core.Status(c.now, true), c.core.StatusOfEveryRange(c.now); !reflect.DeepEqual(got, want) {
			t.Errorf("with one node in %d heard, the status is\n%+v\nwant\n%+v", every, got, want)
		}
	}
}

const fullCellNodes = 1500

// fullCellRanges are the ranges of a full cell whose ranges have about 25 GB each, and of one whose ranges have 1 GiB.
var fullCellRanges = []int{9000, 210_000}

// BenchmarkFullCellStatus measures one status of a cell that is healthy, that has lost a rack, and whose controller is new.
func BenchmarkFullCellStatus(b *testing.B) {
	for _, ranges := range fullCellRanges {
		c := newBusyCell(fullCellNodes, ranges)
		measure := func(name string, reporting []*busyNode, seconds int) {
			for range seconds {
				c.second(reporting)
			}
			b.Run(fmt.Sprint(ranges, "/", name), func(b *testing.B) {
				for b.Loop() {
					c.core.Status(c.now, true)
				}
			})
		}
		measure("new", nil, 1)
		measure("healthy", c.nodes, 3)
		measure("rack", slices.DeleteFunc(slices.Clone(c.nodes), func(n *busyNode) bool { return n.Node%38 == 10 }), 4)
	}
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkFullCellController runs a real Runner for 90 s of real time, with no network and no disk. A console asks for a
// status every 1.5 s. One node dies after 15 s, and should be found dead 60 s later. The cores are the whole process's
// from the death on, and so include JSON, garbage collection and the plans for the repair.
func BenchmarkFullCellController(b *testing.B) {
	for _, ranges := range fullCellRanges {
		b.Run(fmt.Sprint(ranges), func(b *testing.B) {
			for b.Loop() {
				runFullCell(b, newBusyCell(fullCellNodes, ranges))
			}
		})
	}
}

func runFullCell(b *testing.B, c *busyCell) {
	runner, log := openRunner(b, c.m)
	ctx, stop := context.WithTimeout(b.Context(), 90*time.Second)
	defer stop()
	began := time.Now()
	died := began.Add(15 * time.Second)
	var all sync.WaitGroup
	all.Go(func() { runner.Run(ctx) })
	bytes := make([]int, len(c.nodes))
	for i, n := range c.nodes {
		all.Go(func() { bytes[i] = n.keepReporting(ctx, runner, died) })
	}
	time.Sleep(time.Until(died))
	cpuBefore := cpuTime()
	var statuses []time.Duration
	for ; ctx.Err() == nil; time.Sleep(1500 * time.Millisecond) {
		asked := time.Now()
		status, _ := runner.Status(ctx)
		json.Marshal(status)
		statuses = append(statuses, time.Since(asked))
	}
	b.ReportMetric(float64(cpuTime()-cpuBefore)/float64(time.Since(died)), "cores")
	all.Wait()
	if log.deadAt.Load() == nil {
		b.Fatal("the node was not found dead")
	}
	slices.Sort(statuses)
	total := 0
	for _, n := range bytes {
		total += n
	}
	b.ReportMetric(log.deadAt.Load().Sub(died).Seconds(), "s-until-dead")
	b.ReportMetric(float64(log.suspects.Load()), "suspects")
	b.ReportMetric(float64(total)/1e6/time.Since(began).Seconds(), "report-MB/s")
	b.ReportMetric(float64(statuses[len(statuses)/2].Milliseconds()), "median-status-ms")
	b.ReportMetric(float64(statuses[len(statuses)-1].Milliseconds()), "worst-status-ms")
}

// keepReporting returns the bytes that the node has sent. A second of writes always makes the same edits, so it sends those
// again under new serials. Otherwise the nodes' own work would be counted as the controller's.
func (n *busyNode) keepReporting(ctx context.Context, runner *controller.Runner, died time.Time) (bytes int) {
	const victim = 700
	var serial, version uint64 = 0, n.Version
	send := func(r controller.Report) {
		n.Acknowledge(r.Serial)
		r.Base, r.Serial, r.Version = serial, serial+1, version
		received, size := overTheWire(r)
		reply := runner.Report(received)
		json.Marshal(reply)
		if reply.Has != r.Serial {
			panic("a report was refused")
		}
		serial, version, bytes = r.Serial, max(version, reply.Stamp.Version), bytes+size
		time.Sleep(reply.Next)
	}
	time.Sleep(time.Duration(n.Node) * time.Second / fullCellNodes)
	send(n.work())
	steady := n.work()
	for time.Now().Before(died) {
		send(steady)
	}
	if (n.Node-1)/3 == (victim-1)/3 && n.Node != victim {
		n.StatusReport.Replicas = slices.Clone(n.StatusReport.Replicas)
		noteDeath(&n.StatusReport, victim)
		send(n.work())
		steady = n.work()
	}
	for n.Node != victim && ctx.Err() == nil {
		send(steady)
	}
	return bytes
}
