package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A rig is a board with one shard, whose nodes start whatever they are told to.
type rig struct {
	*Board
	shard *Shard
	calls []job.CheckIn
	jobs  int

	teamCount int
	yielding  bool // The jobs of submit are preemptible.
}

func newRig(nodes int, capacity job.Resources) *rig {
	r, members := &rig{Board: New("east-1", "east", nil, 0)}, new(cell.Map)
	for i := range nodes {
		name := fmt.Sprint("n", i)
		members.Nodes = append(members.Nodes, cell.Node{Name: name, Domain: fmt.Sprint("rack-", i%40), Pool: cell.PoolBatch})
		r.calls = append(r.calls, job.CheckIn{Node: name, Fitness: job.Fitness{Boot: 1, Capacity: capacity}})
	}
	r.SetNodes(members)
	r.shard, _ = r.Open(1, 0, 0, nil)
	for i := range r.calls {
		r.CheckIn(r.calls[i])
	}
	return r
}

// submit queues jobs of 32 sizes and 4 priorities, which the rig's teams take in turn. Every other one is spread over domains.
func (r *rig) submit(tasks, perJob int) {
	for ; tasks > 0; tasks -= perJob {
		spec, n := job.Defaults(), r.jobs
		spec.Name, spec.Count, spec.Command, spec.Priority = fmt.Sprint("job-", n), perJob, job.Command{"true"}, n/32%4
		if spec.CPU, spec.Memory = job.CPU(1+n%8)*job.Core/4, job.Bytes(1+n/8%4)<<30; n%2 == 0 {
			spec.Spread = job.List[job.Spread]{job.OverDomains}
		}
		if spec.Preemptible = r.yielding; r.teamCount > 0 {
			spec.Team = fmt.Sprint("team-", n%r.teamCount)
		}
		r.shard.Submit(adminapi.SubmitRequest{Spec: spec})
		r.jobs++
	}
}

// visit has some nodes check in, and does all that a scheduler would but for I/O.
// It returns the number of tasks that they were told to start.
func (r *rig) visit(calls []job.CheckIn) (started int) {
	var visits []*Visit
	for _, c := range calls {
		visits = append(visits, r.CheckIn(c))
	}
	r.store()
	for i, v := range visits {
		calls[i].Reports = calls[i].Reports[:0]
		for _, order := range r.Orders(v).Orders {
			if started += oneIf(order.Spec != nil); !order.Forget {
				calls[i].Reports = append(calls[i].Reports, job.Report{Task: order.Task, Epoch: order.Epoch, State: job.Running})
			}
		}
	}
	return started
}

func (r *rig) store() {
	_, through := r.shard.Changes()
	r.shard.Saved(through)
	r.shard.Confirm(r.now)
	r.Confirm(r.now)
}

func (r *rig) placeAll(calls []job.CheckIn) (started int) {
	for r.Stirred() {
		if r.Place(); r.CanBid() { // No other cell has any of the quota.
			r.Bid()
			r.Settle(nil, true)
			r.Place()
			r.EndBid(true)
		}
	}
	for more := 1; more > 0; started += more {
		more = r.visit(calls)
	}
	return started
}

var largeNode = job.Resources{CPU: 32 * job.Core, Memory: 128 << 30}

// BenchmarkPlace counts tasks that are placed, granted, encoded and ordered to start,
// on 1,500 nodes with 100,000 tasks of up to 100 teams queued. "fill" starts from an empty cell. "churn" is
// a full one, in which a task ends on each of 50 nodes between two passes.
func BenchmarkPlace(b *testing.B) {
	for _, perJob := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprintf("fill/jobs-of-%d", perJob), func(b *testing.B) {
			started := 0
			for b.Loop() {
				b.StopTimer()
				r := newRig(1500, largeNode)
				r.teamCount = 100
				r.submit(100_000, perJob)
				r.store()
				b.StartTimer()
				started += r.placeAll(r.calls)
			}
			b.ReportMetric(float64(started)/b.Elapsed().Seconds(), "placements/s")
		})
		b.Run(fmt.Sprintf("churn/jobs-of-%d", perJob), func(b *testing.B) { benchmarkChurn(b, perJob) })
	}
}

func benchmarkChurn(b *testing.B, perJob int) {
	r := newRig(1500, largeNode)
	r.teamCount = 100
	r.submit(100_000, perJob)
	started, owed := 0, r.placeAll(r.calls)
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		r.submit(owed/perJob*perJob, perJob)
		owed %= perJob
		r.store()
		b.StartTimer()
		calls := r.calls[round%30*50:][:50]
		for _, c := range calls {
			c.Reports[0].State, c.Reports[0].Outcome = job.Exited, job.Succeeded
		}
		r.visit(calls)
		n := r.placeAll(calls)
		started, owed = started+n, owed+n
	}
	b.ReportMetric(float64(started)/b.Elapsed().Seconds(), "placements/s")
}

// BenchmarkPlaceWithinQuotas is "fill" for 100 teams that each reach a quota.
func BenchmarkPlaceWithinQuotas(b *testing.B) {
	policy, started := job.Policy{Quotas: map[string]job.Quota{}}, 0
	for i := range 100 {
		policy.Quotas[fmt.Sprint("team-", i)] = job.Quota{CPU: new(400 * job.Core)}
	}
	for b.Loop() {
		b.StopTimer()
		r := newRig(1500, largeNode)
		r.teamCount = 100
		r.SetPolicy(policy)
		r.submit(100_000, 100)
		r.store()
		b.StartTimer()
		started += r.placeAll(r.calls)
	}
	b.ReportMetric(float64(started)/b.Elapsed().Seconds(), "placements/s")
}

// BenchmarkIdleSecond is a second of a full cell of 1,500 nodes in which nothing happens.
func BenchmarkIdleSecond(b *testing.B) {
	r := newRig(1500, largeNode)
	r.submit(100_000, 100)
	r.placeAll(r.calls)
	for b.Loop() {
		for i := range 10 {
			r.At(r.now+time.Second/10, r.wall).Tick()
			r.placeAll(r.calls[i*150:][:150])
		}
	}
}

// BenchmarkPreempt is the decision to give checkout all the cores of 340 nodes, in a cell of 1,500 that is full of
// preemptible tasks and has 100,000 more queued. It ends when every notice has been given.
func BenchmarkPreempt(b *testing.B) {
	for _, cores := range []int{1, 4, 32} {
		b.Run(fmt.Sprintf("tasks-of-%d-cores", cores), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				r := newRig(1500, largeNode)
				r.makeStores(1500, true)
				r.SetPolicy(bothPoolsOpen)
				r.yielding, r.teamCount = true, 100
				r.submit(145_000, 100)
				r.pass(SilentAfter)
				r.run("shop", 340*32/cores, cores, 50, "checkout", "service")
				b.StartTimer()
				for r.Stirred() {
					r.Place()
				}
				if waiting := slices.IndexFunc(r.shard.parts["shop"].tasks, (*task).ready); waiting >= 0 {
					b.Fatalf("task %d has no node", waiting)
				}
			}
		})
	}
}
