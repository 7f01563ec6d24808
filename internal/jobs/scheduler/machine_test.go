package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/jobs/nodeagent"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A machine is a job.Runner whose tasks outlive its node's process, as real ones do.
// Their commands are "work D", "fail", "break tN", which fails task N, "linger D", which needs that long to exit,
// "serve" and "ail", which is never healthy.
type machine struct {
	*site
	name      string
	id        cell.NodeID
	process   *process // Nil while it is dead.
	nodeAgent *nodeagent.Agent
	fitness   job.Fitness
	rate      float64
	hung      bool // It takes tasks, and starts none.
	running   []*run
	outlived  []int // How many revocations each token that it made was to outlive.
}

// A run is what became of one lease.
type run struct {
	job.Report
	machine *machine
	holder  fence.Holder
	pool    string // Empty if it is preemptible.
	until   time.Duration
	needs   time.Duration // To exit after notice.
	noticed bool
	listed  bool
	metered bool
}

func (s *site) addMachine(name, domain string) {
	m := &machine{site: s, name: name, id: cell.NodeID(len(s.machines) + 1), rate: 1, fitness: job.Fitness{Capacity: job.Resources{CPU: job.Core, Memory: 1 << 30}}}
	s.members.Nodes = append(s.members.Nodes, cell.Node{ID: m.id, Name: name, Addr: name + ":1", Domain: domain, Pool: cell.PoolBatch})
	s.machines = append(s.machines, m)
	m.boot()
}

func (w *world) machineNamed(name string) *machine {
	for _, s := range w.cells {
		if i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name }); i >= 0 {
			return s.machines[i]
		}
	}
	return nil
}

func (m *machine) boot() {
	m.kill()
	m.fitness.Boot++
	m.process, m.nodeAgent = m.spawn(m.site), nodeagent.New(nodeagent.Config{Cell: m.site.name, Node: m.name, NodeID: m.id, Runner: m, Token: m.issue})
	m.process.rate = m.rate
	m.process.tasks.Go(m.nodeAgent.Run)
}

func (m *machine) issue(claims fence.Claims, revocations int) string {
	m.outlived = append(m.outlived, revocations)
	return claims.Token("")
}

func (m *machine) kill() {
	if m.process != nil {
		m.process.kill()
		m.process = nil
	}
}

// wipe has the node forget its tasks, which go on until their leases end.
func (m *machine) wipe() {
	m.running = nil
	m.boot()
}

func (m *machine) hurry() {
	if m.process != nil {
		m.process.post(m.nodeAgent.Hurry)
	}
}

func (m *machine) Now() time.Duration   { return time.Duration(float64(m.now) * m.rate) }
func (m *machine) Fitness() job.Fitness { return m.fitness }
func (m *machine) OnNews(func())        {}

func (m *machine) Reports() (reports []job.Report) {
	for _, r := range m.running {
		if r.metered && r.Healthy {
			r.Load = m.shareOfLoad(r.Task.Job)
		}
		reports = append(reports, r.Report)
	}
	return reports
}

// shareOfLoad is for a task of half a core.
func (w *world) shareOfLoad(name string) job.CPU {
	serving := 0
	for id, runs := range w.runs {
		if id.Job == name && runs[len(runs)-1].Healthy {
			serving++
		}
	}
	return min(max(w.load/job.CPU(max(serving, 1)), 1), job.Core/2)
}

func (m *machine) Assign(leases []job.Lease) {
	for _, r := range m.running {
		r.listed = false
	}
	for _, l := range leases {
		r := m.runOf(l)
		r.metered = l.Meter
		if r.listed, r.until = true, max(r.until, l.Until); l.Stop && !r.noticed {
			r.noticed, r.Healthy = true, false
			m.after(min(l.Grace, cmp.Or(r.needs, 300*time.Millisecond)), r.stop)
		}
	}
	m.running = slices.DeleteFunc(m.running, func(r *run) bool {
		if !r.listed {
			r.end(job.Lost, -1, "it was not listed")
		}
		return !r.listed
	})
}

func (m *machine) runOf(l job.Lease) *run {
	same := func(r *run) bool { return r.Task == l.Task && r.Epoch == l.Epoch }
	if i := slices.IndexFunc(m.running, same); i >= 0 {
		return m.running[i]
	}
	var holder fence.Claims
	if l.Token != nil { // No order to start has come for a lease from before a restart.
		holder, _ = fence.Verify(l.Token(), "")
	}
	r := &run{Report: job.Report{Task: l.Task, Epoch: l.Epoch, State: job.Preparing}, machine: m, holder: holder.Holder, until: l.Until, pool: cell.PoolCheckout}
	if m.running = append(m.running, r); l.Class != "" {
		r.pool = ""
	} else if holder.Batch {
		r.pool = cell.PoolBatch
	}
	switch {
	case l.Boot != m.fitness.Boot || l.Until <= m.Now():
		r.end(job.Lost, -1, "the node has restarted")
	case !m.hung && !l.Stop:
		r.start(l.Spec.Command)
	}
	r.watch()
	return r
}

// watch ends a run with its lease, as a supervisor does: a second late, at worst.
func (r *run) watch() {
	if m := r.machine; m.Now() >= r.until {
		m.after(900*time.Millisecond, func() { r.end(job.Lost, -1, "its lease ran out") })
	} else if r.State != job.Exited {
		m.after(time.Duration(float64(r.until-m.Now())/m.rate), r.watch)
	}
}

func (r *run) start(command job.Command) {
	m := r.machine
	r.checkAlone()
	m.runs[r.Task] = append(m.runs[r.Task], r)
	m.tell("%v starts on %s", r.Task, m.name)
	r.State, r.Healthy, r.Ports = job.Running, command[0] != "ail", map[string]int{"http": 8000 + r.Task.Index}
	switch m.hurry(); {
	case command[0] == "work":
		m.after(duration(command[1]), func() { r.end(job.Succeeded, 0, "") })
	case command[0] == "warm":
		r.Healthy = false
		m.after(3*time.Second, func() { r.Healthy = r.State == job.Running && !r.noticed; m.hurry() })
	case command[0] == "linger":
		r.needs = duration(command[1])
	case command[0] == "fail", command[0] == "break" && command[1] == fmt.Sprint("t", r.Task.Index):
		m.after(step, func() { r.end(job.Failed, 1, "it exited with 1") })
	}
}

// checkAlone is the promise.
func (r *run) checkAlone() {
	m := r.machine
	for _, earlier := range m.runs[r.Task] {
		if earlier.State != job.Exited || earlier.Epoch >= r.Epoch {
			m.failf("%v starts on %s with epoch %d, beside or after %+v on %s", r.Task, m.name, r.Epoch, earlier.Report, earlier.machine.name)
		}
	}
	if m.now < m.fenced[r.Task] {
		m.failf("%v starts while its last lease may write for %v", r.Task, m.fenced[r.Task]-m.now)
	}
	for _, other := range m.running {
		if other.State == job.Running && other.pool != r.pool && other.pool != "" && r.pool != "" {
			m.failf("%s runs %v and %v, of two pools", m.name, r.Task, other.Task)
		}
	}
}

// stop gives a run that never started no exit code, as the real runner does.
func (r *run) stop() {
	if r.State == job.Preparing {
		r.end(job.Stopped, -1, "")
	} else {
		r.end(job.Stopped, 0, "")
	}
}

func (r *run) end(outcome job.Outcome, code int, reason string) {
	if r.State == job.Exited {
		return
	}
	if r.noticed && outcome == job.Succeeded {
		outcome = job.Stopped
	}
	if r.State == job.Running {
		r.machine.tell("%v ends on %s: %s", r.Task, r.machine.name, cmp.Or(reason, string(outcome)))
	}
	r.State, r.Healthy, r.Outcome, r.ExitCode, r.Reason = job.Exited, false, outcome, code, reason
	r.machine.hurry()
}

// askPermit asks as a node does that has seen a run write, and notes what it is promised.
func (r *run) askPermit() {
	m := r.machine
	m.operator.post(func() {
		m.operator.tasks.Go(func(t *actor.Task) {
			askedAt, holders := t.Now(), []fence.Holder{r.holder}
			answers, err := actor.Call[[]fence.Answer](t, actor.CellLeader(r.holder.Cell), fence.Method, holders, time.Second)
			later := func(other *run) bool { return other != r && other.Epoch >= r.Epoch }
			if err == nil && answers[0].Left > 0 {
				if m.fenced[r.Task] = max(m.fenced[r.Task], askedAt+answers[0].Left); slices.ContainsFunc(m.runs[r.Task], later) {
					m.failf("%v has a permit for epoch %d, though a later one has started", r.Task, r.Epoch)
				}
			}
		})
	})
}

func duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(err)
	}
	return d
}
