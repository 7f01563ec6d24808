package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// TestStories runs the scripts in testdata. Each block is a list of steps, one a
// line, and its output is what the steps print and what the machines do.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := new(story)
		s.world = newWorld(1, t.Errorf, s.event)
		defer s.close()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			s.began, s.quiet = s.now, d.HasArg("quietly")
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				s.step(words[0], words[1:])
			}
			return cmp.Or(s.out.String(), "nothing happens")
		})
	})
}

type story struct {
	*world
	out   strings.Builder
	began time.Duration
	quiet bool
}

func (s *story) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *story) event(format string, args ...any) {
	if !s.quiet {
		s.printf("%4.1fs %s", (s.now - s.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// call makes an operator's call, and lets time pass until it is answered.
func call[Reply any](w *world, cellName, method string, body any) (reply Reply, err error) {
	w.operator.post(func() {})
	task := w.operator.tasks.Go(func(t *actor.Task) {
		reply, err = actor.Call[Reply](t, actor.CellLeader(cellName), method, body, 8*time.Second)
	})
	w.until(time.Minute, task.Ended)
	return reply, err
}

func (w *world) homeOf(name string) string {
	for _, s := range w.spans {
		if home, ok := Home(&fleet.Map{Spans: []fleet.Span{s.Span}}, name); ok {
			return home
		}
	}
	return w.cells[0].name
}

func (w *world) submit(text string, req adminapi.SubmitRequest) (a adminapi.Acceptance, err error) {
	if req.Spec, err = job.Parse([]byte(text)); err != nil {
		panic(err)
	}
	return call[adminapi.Acceptance](w, w.homeOf(req.Spec.Name), MethodSubmit, req)
}

func (w *world) status(name string) (adminapi.JobStatus, error) {
	return call[adminapi.JobStatus](w, w.homeOf(name), MethodStatus, adminapi.JobRequest{Name: name})
}

var machineFaults = map[string]func(*machine){
	"kill": (*machine).kill, "restart": (*machine).boot, "wipe": (*machine).wipe,
	"pause":     func(m *machine) { m.process.stopped = m.now + 4*time.Second },
	"fill":      func(m *machine) { m.fitness.Problem = "its disk is full" },
	"hang":      func(m *machine) { m.hung = true },
	"hang-disk": func(m *machine) { m.fitness.DiskHangs = true },
	"no-images": func(m *machine) { m.fitness.NoImages = "crun is not installed" },
	"drain": func(m *machine) {
		members := *m.members
		members.Nodes = slices.Clone(members.Nodes)
		members.Nodes[slices.Index(m.machines, m)].Draining, m.members = true, &members
	},
	"write": func(m *machine) {
		for _, r := range m.running {
			r.askPermit()
		}
	},
}

var cellFaults = map[string]func(*site){
	"kill-leader": func(s *site) {
		if s.leader != nil {
			s.leader.kill()
			s.leader = nil
			s.after(300*time.Millisecond, s.elect)
		}
	},
	"pause-leader": func(s *site) {
		if s.leader != nil {
			s.leader.stopped, s.leader = s.now+4*time.Second, nil
			s.after(300*time.Millisecond, s.elect)
		}
	},
	"reopen":   (*site).reopen,
	"cut":      func(s *site) { s.cut = true },
	"heal":     func(s *site) { s.cut = false; s.publish() },
	"freeze":   func(s *site) { s.spans[slices.Index(s.cells, s)].Phase = fleet.Frozen },
	"thaw":     func(s *site) { s.spans[slices.Index(s.cells, s)].Phase = fleet.Serving },
	"move":     func(s *site) { s.rehome(s, fleet.Frozen) },
	"failover": func(s *site) { s.rehome(s, fleet.Fenced) },
}

func (s *story) step(verb string, args []string) {
	switch {
	case machineFaults[verb] != nil:
		for _, name := range args {
			machineFaults[verb](s.machineNamed(name))
		}
	case cellFaults[verb] != nil:
		cellFaults[verb](s.siteNamed(args[0]))
	case verb == "found":
		s.found(args[1:], number(args[0]))
		s.pass(3 * time.Second)
	case verb == "pass":
		s.pass(duration(args[0]))
	case verb == "open", verb == "close":
		s.setPool(args[0], verb == "open")
	case verb == "load":
		s.load.Set(args[0])
	case verb == "turn-clocks":
		s.wall = s.wall.Add(duration(args[0]))
	default:
		if err := s.ask(verb, args); err != nil {
			s.printf("%s: %s: %v", verb, err.(*adminapi.Error).Kind, err)
		}
	}
}

func (s *story) ask(verb string, args []string) (err error) {
	switch verb {
	case "run", "rerun":
		var a adminapi.Acceptance
		if a, err = s.submit("{"+strings.Join(args, " ")+"}", adminapi.SubmitRequest{Again: verb == "rerun"}); err == nil {
			s.printf("%s: %s in %s", a.Name, a.Change, a.Home)
		}
	case "stop":
		_, err = call[struct{}](s.world, s.homeOf(args[0]), MethodStop, adminapi.JobRequest{Name: args[0]})
	case MethodPromote, MethodRollBack:
		_, err = call[struct{}](s.world, s.homeOf(args[0]), verb, adminapi.JobRequest{Name: args[0]})
	case "count":
		var status adminapi.JobStatus
		status, err = s.status(args[0])
		s.printf("%s: %d of %d healthy", status.Name, status.Counts.Healthy, status.Count)
	case "history":
		var status adminapi.JobStatus
		status, err = s.status(args[0])
		for _, v := range status.Versions {
			s.printf("%d %s %.4s", v.Number, v.Change, v.Version)
		}
		for _, r := range status.Runs {
			s.printf("%s %s", r.Scheduled.Format(time.TimeOnly), r.State)
		}
	case "scale":
		_, err = call[struct{}](s.world, s.homeOf(args[0]), MethodScale, adminapi.ScaleRequest{Name: args[0], Count: number(args[1])})
	case "lookup":
		var found []adminapi.Endpoint
		found, err = call[[]adminapi.Endpoint](s.world, args[0], MethodLookup, adminapi.LookupRequest{Name: args[1]})
		s.printf("%v", found)
	case "lend", "return":
		req := Lend{Loan: args[1], Nodes: args[2:], Pool: "checkout", Grace: time.Second, Return: verb == "return"}
		var nodes []engine.NodeStatus
		nodes, err = call[[]engine.NodeStatus](s.world, args[0], MethodLend, req)
		for _, n := range nodes {
			s.printf("%s: pool=%s loan=%s leaving=%d", n.Name, n.Pool, n.Loan, n.Leaving)
		}
	case "status":
		err = s.describe(args[0])
	default:
		panic("no step " + verb)
	}
	return err
}

func (s *story) describe(name string) error {
	status, err := s.status(name)
	if err != nil {
		return err
	}
	s.printf("%s", strings.TrimSpace(fmt.Sprintf("%s: %s  %s %s", name, status.State, status.Reason, strings.Join(status.Silent, " "))))
	if status.RolledBack != "" {
		s.printf("  %s", status.RolledBack)
	}
	for _, t := range status.Tasks[:min(len(status.Tasks), 6)] {
		s.printf("  %d %s on %s, runs=%d failures=%d", t.Index, t.State, cmp.Or(t.Node, "none"), t.Runs, t.Failures)
	}
	return nil
}

func number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		panic(err)
	}
	return n
}
