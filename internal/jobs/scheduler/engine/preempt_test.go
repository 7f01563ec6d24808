package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var bothPoolsOpen = job.Policy{Pools: map[string]bool{cell.PoolCheckout: true}}

// run submits a job of whole cores. Its traits are "preemptible", "checkout", "service" and "team-NAME".
func (r *rig) run(name string, count, cores, priority int, traits ...string) {
	req := specOf(name, cell.PoolBatch, count)
	spec := &req.Spec
	spec.CPU, spec.Priority, spec.Grace = job.CPU(cores)*job.Core, priority, job.Duration(time.Minute)
	if spec.Preemptible = slices.Contains(traits, "preemptible"); slices.Contains(traits, "checkout") {
		spec.Pool = cell.PoolCheckout
	}
	if slices.Contains(traits, "service") {
		spec.Kind = job.Service
	}
	if i := slices.IndexFunc(traits, func(trait string) bool { return strings.HasPrefix(trait, "team-") }); i >= 0 {
		spec.Team = traits[i]
	}
	if _, err := r.shard.Submit(req); err != nil {
		panic(err)
	}
}

func coresOf(n int) job.Resources { return job.Resources{CPU: job.CPU(n) * job.Core, Memory: 64 << 30} }

// makeStores makes storage nodes of the first few.
func (r *rig) makeStores(count int, confine bool) {
	members := new(cell.Map)
	for i, c := range r.calls {
		members.Nodes = append(members.Nodes, cell.Node{Name: c.Node, Domain: fmt.Sprint("rack-", i%40), Pool: job.Pools[oneIf(i < count)]})
		r.calls[i].Fitness.Confines = confine
	}
	r.SetNodes(members)
	r.visit(r.calls)
}

// stopping describes the tasks that have notice, as "JOB/GRACE", in order.
func (r *rig) stopping() string {
	var all []string
	for _, n := range r.nodes {
		for _, l := range n.leases {
			if l.notice != "" {
				all = append(all, fmt.Sprint(l.task.part.name(), "/", l.grace))
			}
		}
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

// end has the nodes report the exit of the tasks that pass a test.
func (r *rig) end(outcome job.Outcome, test func(*lease) bool) {
	for _, c := range r.calls {
		for i, report := range c.Reports {
			if l := r.byName[c.Node].granted[leaseID{report.Task, report.Epoch}]; l != nil && test(l) {
				c.Reports[i].State, c.Reports[i].Outcome = job.Exited, outcome
			}
		}
	}
	r.visit(r.calls)
}

func (r *rig) obeyNotices() { r.end(job.Stopped, func(l *lease) bool { return l.notice != "" }) }

func (r *rig) statusOf(name string) adminapi.JobStatus {
	status, _ := r.shard.Status(adminapi.JobRequest{Name: name}, nil, Reach{})
	return status
}

func (r *rig) expectRunning(t *testing.T, name string, want int) {
	t.Helper()
	if s := r.statusOf(name); s.Counts.Running != want {
		t.Fatalf("%s has %+v, and should have %d running: %s", name, s.Counts, want, s.Reason)
	}
}

func TestAsFewTasksAsPossibleGiveWayAndTheLeastImportant(t *testing.T) {
	type present struct {
		name                   string
		count, cores, priority int
	}
	for name, c := range map[string]struct {
		present []present // On one node of 8 cores. All are preemptible, but for "firm".
		cores   int
		want    string
	}{
		"the lowest priority":           {[]present{{"low", 4, 1, 10}, {"mid", 4, 1, 20}}, 2, "low/1m0s low/1m0s"},
		"one large, and not many small": {[]present{{"small", 4, 1, 10}, {"large", 1, 4, 10}}, 4, "large/1m0s"},
		"one small, and not one large":  {[]present{{"small", 4, 1, 10}, {"large", 1, 4, 10}}, 1, "small/1m0s"},
		"none that can be spared":       {[]present{{"low", 1, 1, 10}, {"mid", 1, 7, 20}}, 2, "mid/1m0s"},
		"free room counts":              {[]present{{"low", 7, 1, 10}}, 2, "low/1m0s"},
		"none of the same priority":     {[]present{{"equal", 8, 1, 50}}, 1, ""},
		"none if it would not fit":      {[]present{{"low", 4, 1, 10}, {"firm", 4, 1, 0}}, 5, ""},
	} {
		r := newRig(1, coresOf(8))
		for _, p := range c.present {
			r.run(p.name, p.count, p.cores, p.priority, map[bool]string{true: "preemptible"}[p.name != "firm"])
		}
		r.pass(3 * time.Second)
		r.run("urgent", 1, c.cores, 50)
		if r.pass(40 * time.Second); r.stopping() != c.want {
			t.Errorf("%s: %q have notice, and not %q", name, r.stopping(), c.want)
		}
	}
}

func TestRoomThatIsFreedGoesOnlyToTheTaskThatItIsFreedFor(t *testing.T) {
	r := newRig(1, coresOf(4))
	r.run("filler", 100, 1, 10, "preemptible")
	r.pass(3 * time.Second)
	r.run("large", 1, 4, 50)
	r.pass(2 * time.Second)
	for index := range 4 {
		if s := r.statusOf("large"); !strings.Contains(s.Reason, "waits for preemptible tasks to leave n0") {
			t.Fatalf("it is %s: %s", s.State, s.Reason)
		}
		r.end(job.Stopped, func(l *lease) bool { return l.task.index == index && l.preemptible })
		r.pass(5 * time.Second) // In all, that is longer than offerPatience.
	}
	r.expectRunning(t, "large", 1)
	s := r.statusOf("filler")
	if first := s.Tasks[0]; s.Counts.Preemptions != 4 || s.Counts.Queued != 100 || first.Failures != 0 || !strings.Contains(first.Reason, "gave way to job large") {
		t.Errorf("the filler has %+v, and its first task is %+v", s.Counts, first)
	}
}

func TestPreemptibleWorkUsesOnlyOpenPoolsAndNodesThatLimitIt(t *testing.T) {
	r := newRig(2, coresOf(1))
	r.makeStores(1, false)
	r.run("filler", 3, 1, 100, "preemptible")
	r.pass(time.Second)
	r.expectRunning(t, "filler", 1)
	r.SetPolicy(bothPoolsOpen)
	if r.pass(time.Second); !strings.Contains(r.statusOf("filler").Reason, "1 storage nodes that cannot limit") {
		t.Errorf("it waits because %s", r.statusOf("filler").Reason)
	}
	r.makeStores(1, true)
	r.pass(time.Second)
	r.expectRunning(t, "filler", 2)

	r.run("shop", 1, 1, 0, "checkout")
	if r.pass(TickEvery); r.stopping() != "filler/10s" {
		t.Errorf("%q have notice", r.stopping())
	}
	r.obeyNotices()
	r.pass(time.Second)
	r.expectRunning(t, "shop", 1)

	r.SetPolicy(job.Policy{Pools: map[string]bool{cell.PoolBatch: false}})
	if r.stopping() != "filler/1m0s" {
		t.Errorf("once both pools are closed, %q have notice", r.stopping())
	}
}

func TestALoanStopsPreemptibleWorkOnlyIfCheckoutIsClosedToIt(t *testing.T) {
	for want, policy := range map[string]job.Policy{"": bothPoolsOpen, "filler/10s": {}} {
		r := newRig(1, coresOf(1))
		r.SetPolicy(policy)
		r.run("filler", 1, 1, 0, "preemptible")
		r.pass(time.Second)
		r.SetLoans(map[string]Loan{"n0": {Name: "sale", Pool: cell.PoolCheckout, Grace: time.Hour}})
		if leaving := r.Nodes()[0].Leaving; r.stopping() != want || leaving != oneIf(want != "") {
			t.Errorf("with %v, %q have notice, and %d are leaving", policy, r.stopping(), leaving)
		}
	}
}

func TestCheckoutShortensTheGraceOfTasksThatItWaitsFor(t *testing.T) {
	r := newRig(1, coresOf(1))
	r.makeStores(1, true)
	r.SetPolicy(bothPoolsOpen)
	r.run("filler", 1, 1, 0, "preemptible")
	r.pass(3 * time.Second)
	r.shard.Stop("filler")
	r.run("shop", 1, 1, 0, "checkout")
	if r.pass(TickEvery); r.stopping() != "filler/10s" {
		t.Errorf("%q have notice", r.stopping())
	}
}

func TestTheNextLeaderStopsNoOtherTaskForTheSameRoom(t *testing.T) {
	r := newRig(2, coresOf(1))
	r.run("low", 1, 1, 10, "preemptible", "service")
	r.run("mid", 1, 1, 20, "preemptible", "service")
	r.pass(3 * time.Second)
	r.run("urgent", 1, 1, 50)
	r.pass(2 * time.Second)
	low := r.shard.parts["low"].Spec
	low.Priority = 30 // Were it chosen anew, the other would go.
	r.shard.Submit(adminapi.SubmitRequest{Spec: low})

	next := newRig(2, coresOf(1))
	next.shard.Close()
	next.shard, _ = next.Open(1, 0, 0, allRows(r.shard))
	next.calls = r.calls
	if next.pass(20 * time.Second); next.stopping() != "low/1m0s" {
		t.Fatalf("%q have notice", next.stopping())
	}
	next.obeyNotices()
	next.pass(time.Second)
	next.expectRunning(t, "urgent", 1)
}

func TestAStreamOfSmallTasksKeepsNoLargeOneOut(t *testing.T) {
	r := newRig(3, coresOf(4))
	r.run("first", 12, 1, 50)
	r.pass(time.Second)
	r.run("large", 1, 4, 50)
	r.pass(time.Second)
	r.run("stream", 1000, 1, 50)
	for round := 0; r.statusOf("large").Counts.Running == 0; round++ {
		if round > 60 {
			t.Fatalf("it still waits: %s", r.statusOf("large").Reason)
		}
		oldest := r.nodes[round%3].leases[0]
		r.end(job.Succeeded, func(l *lease) bool { return l == oldest })
		r.pass(time.Second)
	}
	r.expectRunning(t, "stream", 8)
}

func TestAnotherCellCountsTheRoomOfPreemptibleTasksOnlyIfAsked(t *testing.T) {
	r := newRig(1, coresOf(4))
	r.run("filler", 3, 1, 10, "preemptible")
	r.pass(time.Second)
	want := Want{Demand: Demand{Pool: cell.PoolBatch, Needs: job.Resources{CPU: job.Core, Memory: 1 << 20}, Priority: 50}, Count: 3}
	preempting := want
	preempting.Preempts = true
	rooms := r.Rooms([]Want{want, preempting, preempting})
	if rooms[0].Count != 1 || rooms[1].Count != 3 || rooms[2].Count != 0 || r.stopping() != "" {
		t.Errorf("the rooms are %+v, and %q have notice", rooms, r.stopping())
	}
}

func TestPreemptionInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := coresOf(4)
		r := newRig(3, capacity)
		r.makeStores(1, true)
		r.SetPolicy(bothPoolsOpen)
		for i := range rapid.IntRange(1, 25).Draw(t, "steps") {
			switch rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				r.obeyNotices()
			case 1:
				index := rapid.IntRange(0, 2).Draw(t, "index")
				r.end(job.Succeeded, func(l *lease) bool { return l.task.index == index && l.notice == "" })
			default:
				r.run(fmt.Sprint("job-", i), rapid.IntRange(1, 4).Draw(t, "count"), rapid.IntRange(1, 4).Draw(t, "cores"), rapid.IntRange(0, 3).Draw(t, "priority"),
					rapid.SampledFrom([]string{"preemptible", "preemptible", "checkout", ""}).Draw(t, "trait"))
			}
			r.pass(rapid.SampledFrom([]time.Duration{TickEvery, 2 * time.Second}).Draw(t, "time"))
			for _, c := range r.calls {
				free := capacity
				for _, report := range c.Reports {
					spec, _ := r.shard.Spec(report.Task.Job)
					free = minus(free, spec.Needs())
				}
				if free.CPU < 0 {
					t.Fatalf("%s runs %+v", c.Node, c.Reports)
				}
			}
			for _, n := range r.nodes {
				if n.overbooked() || slices.ContainsFunc(n.leases, func(l *lease) bool { return l.notice != "" && !l.preemptible }) {
					t.Fatalf("%s has %+v free, and %q have notice", n.name, n.free(), r.stopping())
				}
			}
		}
		for r.pass(3 * time.Second); r.stopping() != ""; r.pass(3 * time.Second) {
			r.obeyNotices()
		}
		for _, l := range r.queue.lines {
			for _, n := range r.nodes {
				if r.takes(n, l.Demand) && covers(n.freeBelow(l.urgency()), l.Needs) && len(r.holds) == 0 {
					t.Fatalf("%+v waits, although it could have %s", l.Demand, n.name)
				}
			}
		}
	})
}
