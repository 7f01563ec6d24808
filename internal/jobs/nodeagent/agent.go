// Package nodeagent is a node's side of its task leases. It checks in with the cell's
// scheduler, and tells the node's runner what to run, and until when.
//
// A lease counts from before the node asked, on the runner's own clock, so no delay
// on the way can stretch it. When no scheduler answers the node agent does nothing,
// and the runner lets the leases run out.
package nodeagent

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// callTimeout leaves the scheduler a second to store what it grants.
	callTimeout = 2500 * time.Millisecond
	retryAfter  = 100 * time.Millisecond
	leastPause  = 10 * time.Millisecond // Between check-ins, however much news there is.

	// An exit is given up after so many answers that did not mention it. Its job has
	// then left the cell, or been deleted.
	maxIgnored = 300
)

// Config is what an Agent is made from.
type Config struct {
	Cell, Node string
	NodeID     cell.NodeID
	Token      fence.Issuer
	Runner     job.Runner
}

// An Agent is for the tasks of one actor.Scheduler.
type Agent struct {
	config  Config
	leases  map[key]*lease
	hurried bool
}

type key struct {
	task  job.TaskID
	epoch job.LeaseEpoch
}

type lease struct {
	job.Lease
	ignored int
}

// New returns an Agent that knows of no lease.
func New(config Config) *Agent { return &Agent{config: config, leases: map[key]*lease{}} }

// Hurry has the node agent check in soon, because the runner or the scheduler has news.
func (tn *Agent) Hurry() { tn.hurried = true }

// Run never returns.
func (tn *Agent) Run(t *actor.Task) {
	for {
		began := t.Now()
		tn.hurried = false
		if err := tn.checkIn(t); err != nil {
			t.Sleep(retryAfter)
			continue
		}
		t.Sleep(leastPause)
		t.Until(began+job.CheckInEvery-t.Now(), func() bool { return tn.hurried })
	}
}

func (tn *Agent) checkIn(t *actor.Task) error {
	runner := tn.config.Runner
	askedAt := runner.Now()
	c := job.CheckIn{Node: tn.config.Node, NodeID: tn.config.NodeID, Fitness: runner.Fitness(), Reports: runner.Reports(), AskedAt: askedAt}
	if c.Fitness.DiskHangs {
		return errors.New("the node's disk hangs")
	}
	answer, err := actor.Call[job.Orders](t, actor.CellLeader(tn.config.Cell), job.MethodCheckIn, c, callTimeout)
	if err != nil {
		return err
	}
	for _, r := range c.Reports {
		tn.keep(r)
	}
	for _, order := range answer.Orders {
		tn.obey(order, askedAt)
	}
	runner.Assign(tn.assignments())
	tn.hurried = tn.hurried || answer.More
	return nil
}

// keep goes on listing a task that the scheduler may not know of yet, such as one
// from before a restart. It keeps the deadline that it has.
func (tn *Agent) keep(r job.Report) {
	k := key{r.Task, r.Epoch}
	l := tn.leaseOf(k)
	if r.State == job.Exited {
		l.ignored++
	}
	if l.ignored > maxIgnored {
		delete(tn.leases, k)
	}
}

func (tn *Agent) leaseOf(k key) *lease {
	if tn.leases[k] == nil {
		tn.leases[k] = &lease{Lease: job.Lease{Assignment: job.Assignment{Task: k.task, Epoch: k.epoch}}}
	}
	return tn.leases[k]
}

func (tn *Agent) obey(order job.Order, askedAt time.Duration) {
	k := key{order.Task, order.Epoch}
	if order.Forget {
		delete(tn.leases, k)
		return
	}
	l := tn.leaseOf(k)
	if l.Until = max(l.Until, askedAt+order.Left); order.Stop || !l.Stop {
		l.Stop, l.Grace = order.Stop, order.Grace
	}
	if l.Meter = order.Meter; order.Spec != nil {
		holder := fence.Holder{Cell: cmp.Or(order.Cell, tn.config.Cell), Task: k.task, Epoch: k.epoch, Batch: order.Pool == cell.PoolBatch}
		holder.Granted, holder.Batch = order.Granted, holder.Batch || order.Class != ""
		claims := fence.Claims{Holder: holder, Delegation: order.Spec.Delegation}
		l.Spec, l.Class = *order.Spec, order.Class
		l.Boot = order.Boot
		l.Token = func() string { return tn.config.Token(claims, order.Revocations) }
	}
}

func (tn *Agent) assignments() (leases []job.Lease) {
	order := func(a, b key) int { return cmp.Or(a.task.Compare(b.task), cmp.Compare(a.epoch, b.epoch)) }
	for _, k := range slices.SortedFunc(maps.Keys(tn.leases), order) {
		leases = append(leases, tn.leases[k].Lease)
	}
	return leases
}
