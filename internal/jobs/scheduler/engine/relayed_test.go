package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A hostRig is a host with one node, on which the cell "east" has reserved room. The host's clock stands still, as if
// its machine were frozen between any two check-ins.
type hostRig struct {
	*Board
	fitness job.Fitness
}

var (
	guestTask  = job.TaskID{Job: "web"}
	guestStart = job.Order{Task: guestTask, Epoch: 7, Left: job.LeaseTerm, Spec: new(job.Template), Boot: 1, Pool: cell.PoolBatch}
	guestRenew = job.Order{Task: guestTask, Epoch: 7, Left: job.LeaseTerm}
	guestRuns  = job.Report{Task: guestTask, Epoch: 7, State: job.Running}
)

func newHostRig() *hostRig {
	needs := job.Resources{CPU: job.Core, Memory: 1 << 30}
	r := &hostRig{Board: New("north", "north", nil, 0), fitness: job.Fitness{Boot: 1, Capacity: needs}}
	r.SetNodes(&cell.Map{Nodes: []cell.Node{{Name: "n1", Domain: "a", Pool: cell.PoolBatch}}})
	r.Reserve("east", []Reservation{{Task: guestTask, Demand: Demand{Pool: cell.PoolBatch, Needs: needs}, Node: "n1"}}, nil, 0)
	return r
}

func (r *hostRig) checkInAt(askedAt time.Duration, reports ...job.Report) *Visit {
	return r.CheckIn(job.CheckIn{Node: "n1", Fitness: r.fitness, Reports: reports, AskedAt: askedAt})
}

func TestALateAnswerEndsALeaseWhenAPromptOneWould(t *testing.T) {
	for name, c := range map[string]struct {
		order   job.Order
		reports []job.Report
	}{
		"a start":   {guestStart, nil},
		"a renewal": {guestRenew, []job.Report{guestRuns}},
	} {
		r := newHostRig()
		r.AddRemote(r.checkInAt(time.Second, c.reports...), "east", []job.Order{c.order})
		orders := r.Orders(r.checkInAt(4*time.Second, c.reports...)).Orders
		if len(orders) != 1 || orders[0].Left != job.LeaseTerm-3*time.Second {
			t.Errorf("%s that is 3 s late became %+v", name, orders)
		}
	}
}

func TestALateAnswerIsDroppedOnceItCouldMislead(t *testing.T) {
	for name, meanwhile := range map[string]func(*hostRig) *Visit{
		"the node has had the run, and has forgotten it": func(r *hostRig) *Visit {
			r.checkInAt(2*time.Second, guestRuns)
			return r.checkInAt(3 * time.Second)
		},
		"the node has restarted": func(r *hostRig) *Visit {
			r.fitness.Boot++
			return r.checkInAt(2 * time.Second)
		},
		"the lease has run out": func(r *hostRig) *Visit { return r.checkInAt(time.Second + job.LeaseTerm) },
		"the check-in is older": func(r *hostRig) *Visit { return r.checkInAt(time.Second / 2) },
	} {
		r := newHostRig()
		relayed := r.checkInAt(time.Second)
		last := meanwhile(r)
		r.AddRemote(relayed, "east", []job.Order{guestStart})
		if orders := r.Orders(last).Orders; len(orders) > 0 {
			t.Errorf("%s, and it is given %+v", name, orders)
		}
	}
}
