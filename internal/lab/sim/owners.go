package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/lab/sim/jobcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// jobTimeout is longer than a scheduler waits for its standby.
const jobTimeout = 8 * time.Second

// owners submit jobs and ask for loans. Like an operator, each stands beside the
// agent that it calls.
type owners struct {
	*world
	floor   *jobcheck.Floor
	orders  []*order // The latest of each name.
	loans   []string // Those that were granted.
	serial  int
	running bool

	// unanswered counts the requests that may change a job or a loan, and whose callers still wait. The final
	// checks begin only when it is zero: see awaitRequests.
	unanswered int
	// loanOutcomeUnknown is set once a caller has given up on a request for a loan that the broker may still grant.
	loanOutcomeUnknown bool

	keptLoans map[string]bool // Those for an hour that nobody has asked to return.

	elastic bool // See elastic.go.
	filler  *order
	nightly *order // It has a schedule, and is not among the orders.
	policy  job.Policy
}

type order struct {
	*jobcheck.Order
	requestID string
	sent      int
	replaced  bool
}

// cells returns all but the directory's.
func (o *owners) cells() []*site {
	if g := o.founded[0].globe; g != nil {
		return g.cells
	}
	return o.founded
}

// broker returns the directory's cell, or the only one.
func (o *owners) broker() *site { return o.founded[0] }

func (o *owners) home(name string) *site {
	g := o.founded[0].globe
	if g == nil {
		return o.founded[0]
	}
	home, _ := scheduler.Home(g.chronicle.Map, name)
	return g.site(home)
}

func (o *owners) name(kind string) string {
	o.serial++
	return fmt.Sprint(kind, o.serial)
}

// start keeps the services small enough for any one cell, so that all can be met.
func (o *owners) start() {
	if o.running = true; o.elastic {
		o.startSchedule()
	}
	services := []*order{o.place(o.service(cell.PoolCheckout, 2)), o.place(o.service(cell.PoolCheckout, 2)), o.place(o.service(cell.PoolBatch, 1))}
	o.often(pick(o.dice, 1500*ms, 4*time.Second), func() { o.place(o.batch(o.name("batch"))) })
	o.often(pick(o.dice, 3*time.Second, 5*time.Second, 9*time.Second), o.misfortune)
	o.often(6*time.Second, func() { o.edit(pick(o.dice, services[:2]...)) })
	o.often(time.Second, func() { o.meddle(pick(o.dice, o.orders...)) })
	o.often(8*time.Second, o.borrow)
	o.often(2*time.Second, o.checkLoans)
	if o.elastic {
		o.startFilling()
	}
}

func (o *owners) often(mean time.Duration, event func()) {
	o.every(mean, func() bool {
		if o.running {
			event()
		}
		return o.running
	})
}

func (o *owners) spec(name, pool string, count int) job.Spec {
	spec := job.Defaults()
	spec.Name, spec.Pool, spec.Count = name, pool, count
	spec.Grace = job.Duration(pick(o.dice, 0, time.Second, 5*time.Second))
	spec.Spread = pick(o.dice, nil, job.List[job.Spread]{job.OverDomains}, job.List[job.Spread]{job.OverCells})
	return spec
}

func (o *owners) service(pool string, count int) *jobcheck.Order {
	return o.floor.NewOrder(o.spec(o.name("service"), pool, count), jobcheck.Work{Writes: true})
}

func (o *owners) batch(name string) *jobcheck.Order {
	spec := o.spec(name, pick(o.dice, cell.PoolBatch, cell.PoolCheckout), pick(o.dice, 1, 1, 2, 7))
	spec.Priority, spec.Retries = pick(o.dice, 50, 50, 90), o.IntN(3)
	spec.Preemptible = o.elastic && o.chance(0.5)
	if o.elastic {
		spec.Team = pick(o.dice, "", "ads", "search")
		o.timeBatch(&spec)
	}
	return o.floor.NewOrder(spec, jobcheck.Work{Lasts: o.around(200*ms, 12*time.Second), Flaky: o.chance(0.2), Writes: o.chance(0.5)})
}

// place submits a new job until it is accepted.
func (o *owners) place(what *jobcheck.Order) *order {
	j := &order{Order: what, requestID: o.name("request")}
	o.orders = append(o.orders, j)
	o.submit(j)
	return j
}

func (o *owners) submit(j *order) {
	j.sent++
	home := o.home(j.Spec.Name)
	req := adminapi.SubmitRequest{Spec: j.Spec, RequestID: j.requestID}
	o.unanswered++
	call(home, scheduler.MethodSubmit, req, jobTimeout, func(a adminapi.Acceptance, err error) {
		o.unanswered--
		answer, _ := json.Marshal(a) // It holds a pointer, whose address would differ from run to run.
		o.tracef(nil, "%s was submitted to %s: %s %v", j.Spec.Name, home.name, answer, err)
		switch {
		case j.Accepted:
		case err == nil && (a.Standby != "" || home.globe == nil || !o.running):
			o.note(jobAccepted, nil)
			j.Accepted = true
		default:
			o.after(o.around(100*ms, 3*time.Second), func() { o.submit(j) })
		}
	})
}

// meddle looks at a job, and may repeat it, stop it, or use its name again.
func (o *owners) meddle(j *order) {
	if !j.Accepted {
		return
	}
	home, name := o.home(j.Spec.Name), adminapi.JobRequest{Name: j.Spec.Name}
	call(home, scheduler.MethodStatus, name, jobTimeout, func(status adminapi.JobStatus, err error) {
		o.checkJobDates(status)
		if !j.replaced {
			j.Seen(status, err)
		}
	})
	switch roll := o.IntN(10); {
	case j.Ended() && j.sent == 1 && !j.Stopped && roll < 6: // No request for it can be on its way.
		o.note(nameReused, nil)
		j.replaced, o.orders = true, slices.DeleteFunc(o.orders, func(other *order) bool { return other == j })
		o.place(o.batch(name.Name))
	case roll < 3:
		o.note(jobRepeated, nil)
		o.submit(j)
	case roll == 9 && j.Spec.Kind == job.Batch:
		o.note(jobStopped, nil)
		j.Stopped = true
		o.command(home, scheduler.MethodStop, name)
	}
}

func (o *owners) edit(j *order) {
	if !j.Accepted {
		return
	}
	if o.note(serviceEdited, nil); o.chance(0.5) {
		o.command(o.home(j.Spec.Name), scheduler.MethodScale, adminapi.ScaleRequest{Name: j.Spec.Name, Count: o.IntN(3)})
		return
	}
	if o.elastic {
		o.steer(j)
	}
	j.requestID = o.name("request")
	j.Change(jobcheck.Work{Writes: true, Version: o.serial})
	o.submit(j)
}

func (o *owners) borrow() {
	name := o.name("loan")
	req := adminapi.LoanRequest{
		Name: name, ID: name, From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: 1 + o.IntN(len(o.cells())+1),
		For: adminapi.MillisOf(pick(o.dice, 8*time.Second, time.Hour)), Grace: adminapi.MillisOf(pick(o.dice, 0, 2*time.Second, 10*time.Second)),
	}
	if o.elastic && o.chance(0.5) {
		req.CPU, req.Nodes = job.CPU(req.Nodes*jobcheck.Slots)*job.Core, 0
	}
	o.keptLoans[name] = req.For.Duration() == time.Hour
	o.requestLoan(req)
	o.after(o.around(500*ms, 40*time.Second), func() {
		if o.running {
			delete(o.keptLoans, name)
			o.command(o.broker(), loan.MethodReturn, adminapi.LoanName{Name: name})
		}
	})
}

// requestLoan sends one request for a loan. It does not wait for the answer, and does not try again.
func (o *owners) requestLoan(req adminapi.LoanRequest) {
	o.unanswered++
	call(o.broker(), loan.MethodCreate, req, loan.Patience, func(_ adminapi.Loan, err error) {
		o.unanswered--
		o.tracef(nil, "the loan %+v: %v", req, err)
		if err == nil {
			o.note(loanMade, nil)
			o.loans = append(o.loans, req.Name)
			return
		}
		failure, ok := errors.AsType[*adminapi.Error](err)
		if !ok || failure.Kind == adminapi.Unknown {
			o.loanOutcomeUnknown = true
		}
	})
}

// command does not wait, and does not try again.
func (o *owners) command(s *site, method string, body any) {
	o.unanswered++
	call(s, method, body, jobTimeout, func(_ json.RawMessage, err error) {
		o.unanswered--
		o.tracef(nil, "%s %+v in %s: %v", method, body, s.name, err)
	})
}
