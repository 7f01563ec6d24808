package engine

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// maxStarts bounds the templates in one answer.
const maxStarts = 16

// A Visit is a check-in that has been taken in, and not yet answered.
type Visit struct {
	node     *node
	arrived  time.Duration
	over     []job.Report // Of leases that have ended, or are unknown.
	granted  []*task
	answered bool
	boot     cell.Boot
	askedAt  time.Duration // On the node's clock.
}

// CheckIn takes in a node's reports, renews its leases, and grants what it was offered.
func (b *Board) CheckIn(c job.CheckIn) *Visit {
	n := b.node(c.Node)
	v := &Visit{node: n, arrived: b.now, boot: c.Fitness.Boot, askedAt: c.AskedAt}
	before, was := b.rejection(n, n.pool), n.fitness
	n.heard, n.live, n.nudged, n.fitness, n.visit = b.now, true, false, c.Fitness, v
	b.hearAll(v, c.Reports)
	n.relayed.noteReports(v)
	rejected := b.rejection(n, n.pool)
	b.stirred = b.stirred || rejected != before || n.fitness != was
	for _, l := range slices.Clone(n.leases) {
		switch {
		case l.forgotten():
			b.abandon(l)
			l.report = job.Report{State: job.Preparing, Reason: l.whyForgotten()}
		case !l.offered:
			b.renew(l)
		case rejected != accepted || n.overbooked():
			l.task.reconcile()
		case n.hasRoomFor(l): // Otherwise it waits for preemptible tasks to stop.
			b.grant(l)
			v.granted = append(v.granted, l.task)
		}
	}
	return v
}

func (b *Board) hearAll(v *Visit, reports []job.Report) {
	n := v.node
	for _, l := range n.leases {
		l.listed = false
	}
	n.strangers = 0
	for _, r := range reports {
		l := n.granted[leaseID{r.Task, r.Epoch}]
		if l != nil {
			l.listed = true
			b.hear(l, r)
		}
		if l == nil || r.State == job.Exited {
			v.over, n.strangers = append(v.over, r), n.strangers+oneIf(r.State != job.Exited && !n.reservedFor(r.Task))
		}
	}
}

func (b *Board) hear(l *lease, r job.Report) {
	n := l.node
	if r.State == job.Exited && r.Outcome == job.Lost && !l.running() && n.fitness.Boot == l.task.Boot {
		n.shunned = b.now + shunFor
	} else if r.State != job.Preparing && !l.running() && l.notice == "" {
		n.lastStart, l.task.passBy = b.now, 0
	}
	if r.Healthy && !l.report.Healthy {
		l.healthyAt = b.now
	}
	if r.Healthy && job.Duration(b.now-l.healthyAt) >= l.task.part.Spec.Update.Settle {
		l.hasSettled = true
	}
	if l.report = r; r.State == job.Exited {
		l.task.finish(r)
	}
}

// renew extends a lease for as long as its node is getting somewhere with it.
func (b *Board) renew(l *lease) {
	from := b.now
	if !l.stored() {
		l.since = b.now // The node has yet to hear of it.
	}
	// Files and images may take any time to fetch. But a relay can arrive, time after time, without its answer reaching the node.
	unheard := l.node.remote() && !l.listed
	if t := l.task; !l.running() && (unheard || !t.part.versionFor(t.index).fetches()) {
		if from = max(l.since, l.node.lastStart); b.now-from >= startPatience && l.notice == "" {
			l.node.shunned = b.now + shunFor
			b.giveNotice(l, l.node.name+" took too long to start it", 0)
		}
	}
	if l.notice != "" {
		from = min(from, l.stopBy)
	}
	if l.shard.left {
		from = min(from, l.shard.confirmed)
	}
	l.renewed = max(l.renewed, from)
}

// Stored reports whether the leases that a visit was granted are on record.
func (v *Visit) Stored() bool {
	return !slices.ContainsFunc(v.granted, func(t *task) bool { return !t.saved() })
}

// early reports whether a lease would start a task beside one of another pool. It may
// have been granted long ago, and lain in a shard that could not be read.
func (l *lease) early() bool { return !l.listed && l.notice == "" && l.node.leaving() > 0 }

// Orders answers a visit, unless another has come since. That one may have been
// sent long ago, even before a restart, so the node is asked to say it all again.
func (b *Board) Orders(v *Visit) job.Orders {
	if v != v.node.visit {
		return job.Orders{More: true}
	}
	v.answered = true
	answer, starts := job.Orders{Orders: make([]job.Order, 0, len(v.over)+len(v.node.leases))}, 0
	for _, r := range v.over {
		if t := b.find(r.Task, r.Epoch); t != nil && t.leaseAt(r.Epoch) == nil && t.saved() && !t.mayRunForLastHome() {
			answer.Orders = append(answer.Orders, job.Order{Task: r.Task, Epoch: r.Epoch, Forget: true})
		}
	}
	for _, l := range v.node.leases {
		left := min(l.renewed, v.arrived, l.shard.horizon()) + job.LeaseTerm - v.arrived
		if l.offered || l.forgotten() || l.early() || !l.stored() || left <= 0 {
			continue
		}
		if starts += oneIf(!l.listed); l.listed || starts <= maxStarts {
			answer.Orders = append(answer.Orders, l.order(left))
		}
	}
	answer.Orders = append(answer.Orders, v.remoteOrders()...)
	answer.More = starts > maxStarts
	return answer
}

func (l *lease) order(left time.Duration) job.Order {
	order := job.Order{Task: l.id.task, Epoch: l.id.epoch, Left: left, Stop: l.notice != "", Grace: l.grace, Meter: l.task.part.Spec.Scale != nil}
	if !order.Stop { // The node needs it if the task fails its health checks.
		order.Grace = time.Duration(l.task.part.Spec.Grace)
	}
	if t := l.task; !l.listed {
		order.Spec, order.Boot, order.Pool = t.part.templateFor(t.index), t.Boot, l.pool
		order.Granted, order.Class = t.Granted, l.class()
	}
	return order
}
