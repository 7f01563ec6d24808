package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// jobPatience is how long healed cells may go without starting a task, while
// anything about jobs or loans is still owed. It is P13's.
const jobPatience = 30 * time.Second

// finish checks that healed cells do all that was asked of them, and then undo it.
func (o *owners) finish() {
	if o == nil {
		return
	}
	o.closeLoans()
	o.endSchedule()
	for _, j := range o.orders {
		if j != o.filler { // It has more tasks than can run.
			o.await("running "+j.Spec.Name, func() error { return o.unmet(j) })
		}
	}
	for _, j := range o.orders {
		if j.Spec.Kind == job.Service {
			j.Stopped = true
			o.await("stopping "+j.Spec.Name, func() error { return o.unstopped(j) })
		}
	}
	o.await("emptying the floor", func() error {
		if left := o.floor.Running(func(*jobcheck.Instance) bool { return true }); len(left) > 0 {
			return fmt.Errorf("%v still run", left)
		}
		return nil
	})
}

// closeLoans checks that every loan gets its nodes, and then returns all the loans.
func (o *owners) closeLoans() {
	o.awaitRequests()
	o.await("lending", o.loansShort)
	o.await("returning the loans", o.loansOpen)
	o.await("returning the nodes", o.nodesAbroad)
}

// awaitRequests waits for the requests that the owners sent during the faults. Such a request can reach its cell after
// the faults have ended. A loan that was granted after the last look at the list of loans would never be checked or
// returned, and the batch jobs would then wait for its nodes for good.
func (o *owners) awaitRequests() {
	o.await("answering the last requests", func() error {
		if o.unanswered > 0 {
			return fmt.Errorf("%d have no answer", o.unanswered)
		}
		return nil
	})
	if o.loanOutcomeUnknown {
		o.wait(loan.Patience) // The broker may still be working on a request whose caller has given up.
	}
}

// await allows for a long queue, but not for one that stands still or never ends.
func (o *owners) await(what string, trouble func() error) {
	began, moved, begun := o.now, o.now, o.floor.Begun()
	for err := trouble(); err != nil; err = trouble() {
		if begun != o.floor.Begun() {
			moved, begun = o.now, o.floor.Begun()
		}
		o.must(o.now-moved < jobPatience && o.now-began < 20*jobPatience, "%s has taken %v: %v", what, o.now-began, err)
		o.wait(500 * ms)
	}
}

// loansShort reports a loan that is forgotten, or lacks nodes that it could have.
func (o *owners) loansShort() error {
	loans, err := ask[[]adminapi.Loan](o.broker(), loan.MethodList, nil)
	for _, name := range o.loans {
		if err == nil && o.broker().restores == 0 && !slices.ContainsFunc(loans, func(l adminapi.Loan) bool { return l.Name == name }) {
			return fmt.Errorf("%s is not listed", name)
		}
	}
	spare := o.lendable()
	loans = slices.DeleteFunc(loans, func(l adminapi.Loan) bool { return l.State == adminapi.Returned })
	for _, l := range loans {
		spare -= l.Nodes
	}
	if spare >= 0 && slices.ContainsFunc(loans, func(l adminapi.Loan) bool { return l.State != adminapi.Active }) {
		return fmt.Errorf("there are nodes enough for %+v", loans)
	} else if spare >= 0 {
		o.tally[loanFinished] += len(loans)
	}
	return err
}

func (o *owners) lendable() (nodes int) {
	for _, s := range o.cells() {
		if s.globe != nil {
			if c, _ := s.globe.chronicle.Map.Cell(s.name); c.Duty != fleet.Active {
				continue
			}
		}
		nodes += s.settings.batch
	}
	return nodes
}

func (o *owners) loansOpen() error {
	loans, err := ask[[]adminapi.Loan](o.broker(), loan.MethodList, nil)
	for _, l := range loans {
		if l.State != adminapi.Returned {
			o.command(o.broker(), loan.MethodReturn, adminapi.LoanName{Name: l.Name})
			err = fmt.Errorf("%+v is open", l)
		}
	}
	return err
}

// nodesAbroad reports a node that is not back in its own pool, by its scheduler's
// word or by what it runs.
func (o *owners) nodesAbroad() error {
	for _, s := range o.cells() {
		if s.destroyed {
			continue
		}
		nodes, err := ask[[]engine.NodeStatus](s, scheduler.MethodNodes, nil)
		if err != nil || slices.ContainsFunc(nodes, func(n engine.NodeStatus) bool { return n.Pool != n.OwnPool || n.Loan != "" }) {
			return fmt.Errorf("%s has %+v: %v", s.name, nodes, err)
		}
		for _, m := range s.machines {
			guests := slices.DeleteFunc(m.tasks(), (*jobcheck.Instance).Preemptible)
			if m.pool == cell.PoolBatch && len(guests) > 0 && guests[0].Pool() != m.pool {
				return fmt.Errorf("%v still run", guests)
			}
		}
	}
	return nil
}

func (m *machine) tasks() []*jobcheck.Instance {
	return m.site.owners.floor.Running(func(in *jobcheck.Instance) bool { return in.Machine == m.runner })
}

func (o *owners) unmet(j *order) error {
	if !j.Accepted {
		return errors.New("it has not been accepted")
	}
	status, err := ask[adminapi.JobStatus](o.home(j.Spec.Name), scheduler.MethodStatus, adminapi.JobRequest{Name: j.Spec.Name})
	if j.Seen(status, err); err != nil {
		return err
	}
	if status.Phase == adminapi.Paused {
		o.command(o.home(j.Spec.Name), scheduler.MethodPromote, adminapi.JobRequest{Name: j.Spec.Name})
	}
	return j.Unmet(status)
}

func (o *owners) unstopped(j *order) error {
	if _, err := ask[struct{}](o.home(j.Spec.Name), scheduler.MethodStop, adminapi.JobRequest{Name: j.Spec.Name}); err != nil {
		return err
	}
	return o.unmet(j)
}
