package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// TestStories runs the scripts in testdata. Their commands are:
//
//	policy [ranges-per-node=N] [moves-per-cell=N] [copy-time=D]
//	join nodes=N domains=LETTERS [pool=P] [processes=N]
//	                                                nodes go round the domains, so many to a machine
//	kill|restart|cut|mend|hang|leave|fill|sicken TARGET...
//	                                                a node, a domain, or "controller"
//	pause TARGET... for=D [times=N every=D]         each time pauses the next target
//	run for=D [log] | settle [log] | status | ranges
//	set range=N [bytes=N] [load=N] [one-tag] [standby] [slow=NODE]
//	create-table NAME replicas=N | drain NODE [cancel] | remove NODE | maintain DOMAIN for=D
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{world: newWorld(t.Fatalf, placement.Policy{RangesPerNode: 2, SplitSize: 1 << 30})}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.t, s.d = t, d
			s.log.Reset()
			return s.do()
		})
	})
}

type script struct {
	*world
	t *testing.T
	d *datadriven.TestData
}

func arg[T any](s *script, name string, value T) T {
	s.d.MaybeScanArgs(s.t, name, &value)
	return value
}

func (s *script) do() string {
	switch s.d.Cmd {
	case "policy":
		s.policy.RangesPerNode = arg(s, "ranges-per-node", s.policy.RangesPerNode)
		s.policy.MovesPerCell = arg(s, "moves-per-cell", 0)
		s.model.CopyTime = arg(s, "copy-time", s.model.CopyTime)
	case "join":
		domains := arg(s, "domains", "")
		s.processes = arg(s, "processes", 1)
		for i := range arg(s, "nodes", 1) {
			s.must(s.join(string(domains[i%len(domains)]), arg(s, "pool", cell.PoolCheckout)))
		}
	case "run", "settle", "pause":
		return s.passTime()
	case "status":
		return s.describeStatus()
	case "ranges":
		return s.describeRanges()
	case "set":
		r := s.model.Range(cell.RangeID(arg(s, "range", 0)))
		r.Bytes, r.Load, r.OneTag, r.Slow = arg(s, "bytes", r.Bytes), arg(s, "load", r.Load), s.d.HasArg("one-tag"), nil
		r.Standby = s.d.HasArg("standby")
		for _, n := range s.resolve(arg(s, "slow", "")) {
			r.Slow = append(r.Slow, n.ID)
		}
	case "create-table", "drain", "remove", "maintain":
		if err := s.request(s.ask); err != nil {
			return "error: " + err.Error()
		}
	default:
		for _, target := range s.targets() {
			s.disturb(s.resolve(target))
		}
	}
	return ""
}

func (s *script) ask(c *controller.Core) (*cell.Delta, error) {
	switch name := s.d.CmdArgs[0].Key; s.d.Cmd {
	case "create-table":
		return c.CreateTable(s.now, adminapi.TableSpec{Name: name, Replicas: arg(s, "replicas", 3)})
	case "drain":
		return c.Drain(adminapi.DrainRequest{Node: name, Cancel: s.d.HasArg("cancel")})
	case "remove":
		return c.Remove(s.now, adminapi.RemoveRequest{Node: name})
	default:
		return c.Maintain(s.now, adminapi.MaintenanceRequest{Domain: name, For: arg(s, "for", time.Duration(0))})
	}
}

func (s *script) targets() (targets []string) {
	for _, a := range s.d.CmdArgs {
		if len(a.Vals) == 0 && a.Key != "log" {
			targets = append(targets, a.Key)
		}
	}
	return targets
}

func (s *script) resolve(target string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return n.Name != target && n.Domain != target && (target != "controller" || n.ID != s.cellController)
	})
}

func (s *script) disturb(nodes []*node) {
	for _, n := range nodes {
		switch s.d.Cmd {
		case "kill":
			s.model.Node(n.ID).Up = false
		case "restart":
			s.restart(n)
		case "cut":
			n.cut = true
		case "hang":
			s.model.Node(n.ID).Stuck = true
		case "leave":
			n.leaving = true
		case "sicken":
			s.model.Node(n.ID).Sick = cell.ShortOfCPU
		case "fill":
			s.model.Node(n.ID).DiskFull = true
		case "mend":
			n.cut, s.model.Node(n.ID).Stuck, s.model.Node(n.ID).DiskFull = false, false, false
			s.model.Node(n.ID).Sick = ""
		default:
			s.d.Fatalf(s.t, "unknown command")
		}
	}
}

func (s *script) passTime() string {
	began, copies, cellControllers, outcome := s.now, s.model.Copies, s.cellControllers, "ran"
	switch d := arg(s, "for", time.Duration(0)); s.d.Cmd {
	case "run":
		s.run(d)
	case "pause":
		for i := range arg(s, "times", 1) {
			s.pause(s.resolve(s.targets()[i%len(s.targets())]), d)
			s.run(arg(s, "every", d) - d)
		}
	case "settle":
		if outcome = "settled after"; !s.settle(10 * time.Minute) {
			outcome = "NOT settled after"
		}
	}
	summary := fmt.Sprintf("%s %v; replicas copied: %d", outcome, s.now.Sub(began), s.model.Copies-copies)
	if s.cellControllers > cellControllers {
		summary += fmt.Sprintf("; new controllers: %d", s.cellControllers-cellControllers)
	}
	if s.d.HasArg("log") {
		return strings.NewReplacer("at=", "", "msg=", "", `"`, "").Replace(s.log.String()) + summary
	}
	return summary
}

func (w *world) pause(nodes []*node, d time.Duration) {
	for _, up := range []bool{false, true} {
		for _, n := range nodes {
			w.model.Node(n.ID).Up = up
		}
		if !up {
			w.run(d)
		}
	}
}

// describeStatus shows each node as name/domain:replicas,leaders.
func (s *script) describeStatus() string {
	status := s.status()
	var nodes []string
	for _, n := range status.Nodes {
		text := fmt.Sprintf("%s/%s:%d,%d", n.Name, n.Domain, n.Replicas, n.Leaders)
		if n.State != adminapi.Live {
			text += "(" + string(n.State) + ")"
		}
		nodes = append(nodes, text)
	}
	lines := []string{status.Verdict}
	for row := range slices.Chunk(nodes, 10) {
		lines = append(lines, strings.Join(row, " "))
	}
	lines = append(lines, fmt.Sprintf("ranges=%d elections=%d repaired=%dMiB", status.Cells[0].Ranges, status.Elections, status.RepairBytes>>20))
	for _, p := range status.Problems {
		lines = append(lines, p.Code+": "+p.Message)
	}
	return strings.Join(lines, "\n")
}

func (s *script) describeRanges() string {
	var b strings.Builder
	for _, r := range s.core.Ranges(s.now) {
		fmt.Fprintf(&b, "%d %s %.4s leader=%s %v", r.ID, r.Table, r.First, r.Leader, r.Replicas)
		if len(r.Learners) > 0 {
			fmt.Fprintf(&b, " learners=%v", r.Learners)
		}
		b.WriteString("\n")
	}
	return b.String()
}
