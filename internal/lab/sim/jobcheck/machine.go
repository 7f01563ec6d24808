package jobcheck

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// Slots is how many of an Order's tasks fit on a Machine.
const Slots = 2

// wakeMoment is how long tasks may run on a machine that wakes past their leases.
const wakeMoment = 200 * time.Millisecond

// A Machine is a job.Runner. Its tasks outlast the node's process.
type Machine struct {
	floor *Floor
	name  string
	rate  float64 // Of its clock.

	boot    cell.Boot
	problem string
	news    func()
	runs    []*run // Those that are listed, or have not exited.
	orphans []*run // Those that the node cannot find.
	latest  map[job.TaskID]job.LeaseEpoch

	frozen     *freeze
	missed     time.Duration // By its clock, while that was frozen.
	dazedUntil time.Duration
	lastPool   string
}

type freeze struct {
	at        time.Duration
	withClock bool
	due       []func()
}

var _ job.Runner = (*Machine)(nil)

// NewMachine adds one whose clock runs fast by a share.
func (f *Floor) NewMachine(name string, drift float64) *Machine {
	return &Machine{floor: f, name: name, rate: 1 + drift, news: func() {}}
}

// Boot is the start of the node's process, which adopts what the last has left.
func (m *Machine) Boot() {
	m.boot++
	m.latest = map[job.TaskID]job.LeaseEpoch{}
	for _, r := range m.runs {
		if r.listed, m.latest[r.Task] = true, max(m.latest[r.Task], r.Epoch); r.State == job.Running {
			m.floor.world.Note(adopted)
		}
	}
}

// Abandon is the end of the node's process, and of what it was preparing.
func (m *Machine) Abandon() {
	m.news = func() {}
	m.forget(func(r *run) bool { return r.State == job.Preparing })
}

// CutPower ends every task. No record of one was synced, so any may be gone.
func (m *Machine) CutPower() {
	m.Abandon()
	for _, r := range slices.Concat(m.runs, m.orphans) {
		r.end(job.Lost, "its machine lost power")
	}
	m.forget(func(*run) bool { return m.floor.rand.IntN(2) == 0 })
	m.frozen, m.dazedUntil = nil, 0
}

// LoseRecords hides every task from the node's next process. They run on.
func (m *Machine) LoseRecords() { m.runs, m.orphans = nil, append(m.orphans, m.runs...) }

func (m *Machine) forget(test func(*run) bool) {
	m.runs = slices.DeleteFunc(m.runs, func(r *run) bool {
		gone := test(r)
		if gone {
			r.end(job.Lost, "it was forgotten")
		}
		return gone
	})
}

// SetFull says whether the disk is too full for another task.
func (m *Machine) SetFull(full bool) {
	if m.problem = ""; full {
		m.problem = "its disk is full"
	}
}

// Freeze stops every process, supervisors too, and perhaps the clock.
func (m *Machine) Freeze(withClock bool) {
	if m.frozen == nil {
		m.frozen = &freeze{at: m.floor.world.Now(), withClock: withClock}
	}
}

// Thaw lets all that has fallen due happen, in no order.
func (m *Machine) Thaw() {
	if m.frozen == nil {
		return
	}
	was, world, doubt := m.frozen, m.floor.world, wakeMoment+killTime
	if m.frozen = nil; was.withClock {
		m.missed, doubt = m.missed+world.Now()-was.at, doubt+job.LeaseTerm
	}
	m.dazedUntil = max(m.dazedUntil, world.Now()+doubt)
	for _, event := range was.due {
		m.after(m.floor.between(0, wakeMoment), event)
	}
}

// dazed reports whether the machine may run a task past its lease, by no fault of
// the system's: it is frozen, or has not had the time to find out that it was.
func (m *Machine) dazed() bool { return m.frozen != nil || m.floor.world.Now() <= m.dazedUntil }

// after waits for a time by the machine's own clock, and then for any thaw.
func (m *Machine) after(d time.Duration, event func()) {
	m.floor.world.After(time.Duration(float64(d)/m.rate)+1, func() {
		if m.frozen != nil {
			m.frozen.due = append(m.frozen.due, event)
		} else {
			event()
		}
	})
}

func (m *Machine) Now() time.Duration {
	return time.Duration(float64(m.floor.world.Now()-m.missed) * m.rate)
}

func (m *Machine) OnNews(f func()) { m.news = f }

func (m *Machine) Fitness() job.Fitness {
	return job.Fitness{Boot: m.boot, Capacity: job.Resources{CPU: Slots * job.Core, Memory: 1 << 30}, Problem: m.problem, Confines: true}
}

func (m *Machine) Reports() (reports []job.Report) {
	m.forget(func(r *run) bool { return !r.listed && r.State == job.Exited })
	for _, r := range m.runs {
		reports = append(reports, r.Report)
	}
	slices.SortFunc(reports, func(a, b job.Report) int { return cmp.Or(a.Task.Compare(b.Task), cmp.Compare(a.Epoch, b.Epoch)) })
	return reports
}

func (m *Machine) Assign(leases []job.Lease) {
	for _, r := range m.runs {
		r.listed = false
	}
	for _, l := range leases {
		if i := slices.IndexFunc(m.runs, func(r *run) bool { return r.Task == l.Task && r.Epoch == l.Epoch }); i >= 0 {
			m.runs[i].renew(l)
		} else {
			m.admit(l)
		}
	}
	for _, r := range m.runs {
		if !r.listed {
			r.kill("it was not listed")
		}
	}
}

func (m *Machine) admit(l job.Lease) {
	r := &run{Report: job.Report{Task: l.Task, Epoch: l.Epoch, State: job.Preparing}, machine: m, until: l.Until}
	switch r.renew(l); {
	case l.Epoch <= m.latest[l.Task]:
		r.end(job.Lost, "its node has already had this lease, or a later one")
	case l.Boot != m.boot:
		r.end(job.Lost, "its node restarted, and does not have it")
	case m.problem != "":
		r.end(job.Lost, m.problem)
	default:
		r.supervise()
		m.after(m.floor.upTo(prepareTime), func() { r.start(l.Assignment) })
	}
	m.runs, m.latest[l.Task] = append(m.runs, r), max(m.latest[l.Task], l.Epoch)
}
