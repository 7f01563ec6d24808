package dispatch

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/job"
)

// maxStarts bounds the templates in one answer.
const maxStarts = 16

// A Visit is a check-in that has been taken in, and not yet answered.
type Visit struct {
	node    *node
	boot    cell.Boot
	arrived time.Duration
	reports []job.Report
	listed  map[*lease]bool
	granted []*task
}

// CheckIn takes in a node's reports, renews its leases, and grants what it was offered.
func (b *Board) CheckIn(c job.CheckIn) *Visit {
	n := b.node(c.Node)
	v := &Visit{node: n, boot: c.Fitness.Boot, arrived: b.now, reports: c.Reports, listed: make(map[*lease]bool, len(c.Reports))}
	before := b.rejection(n, n.pool)
	b.stirred = b.stirred || n.fitness != c.Fitness
	n.heard, n.live, n.nudged, n.fitness, n.strangers = b.now, true, false, c.Fitness, 0
	for _, r := range c.Reports {
		if l := b.find(r.Task, r.Epoch).leaseAt(r.Epoch); l != nil && l.node == n {
			v.listed[l] = true
			b.hear(l, r)
		} else if r.State != job.Exited {
			n.strangers++
		}
	}
	rejected := b.rejection(n, n.pool)
	b.stirred = b.stirred || rejected != before
	for _, l := range slices.Clone(n.leases) {
		switch free := n.free(); {
		case v.forgotten(l):
			l.report = job.Report{State: job.Preparing, Reason: n.name + " has restarted without it, so its lease must run out"}
		case !l.offered:
			b.renew(l)
		case rejected != accepted || free.CPU < 0 || free.Memory < 0:
			l.task.reconcile()
		default:
			b.grant(l)
			v.granted = append(v.granted, l.task)
		}
	}
	return v
}

// forgotten reports whether a node has come back knowing nothing of a lease. With
// an empty disk, it could not know that the task still runs.
func (v *Visit) forgotten(l *lease) bool {
	return !l.offered && !v.listed[l] && l.task.Boot != v.boot
}

func (b *Board) hear(l *lease, r job.Report) {
	n := l.node
	if r.State == job.Exited && r.Outcome == job.Lost && !l.running() && n.fitness.Boot == l.task.Boot {
		n.shunned = b.now + shunFor
	} else if r.State != job.Preparing && !l.running() && l.notice == "" {
		n.lastStart = b.now
	}
	if r.Healthy && !l.report.Healthy {
		l.healthyAt = b.now
	}
	if l.report = r; r.State == job.Exited {
		l.task.finish(r)
	}
}

// renew extends a lease for as long as its node is getting somewhere with it.
func (b *Board) renew(l *lease) {
	t, from := l.task, b.now
	if !t.saved() {
		l.since = b.now // The node has yet to hear of it.
	}
	if !l.running() && len(t.part.versionFor(t.index).Files) == 0 {
		if from = max(l.since, l.node.lastStart); b.now-from >= startPatience && l.notice == "" {
			l.node.shunned = b.now + shunFor
			b.giveNotice(l, l.node.name+" took too long to start it", 0)
		}
	}
	if l.notice != "" {
		from = min(from, l.stopBy)
	}
	if !t.part.docket.left {
		l.renewed = max(l.renewed, from)
	}
}

// Stored reports whether the leases that a visit was granted are on record.
func (v *Visit) Stored() bool {
	return !slices.ContainsFunc(v.granted, func(t *task) bool { return !t.saved() })
}

// Orders answers a visit.
func (b *Board) Orders(v *Visit) (answer job.Orders) {
	for _, r := range v.reports {
		if t := b.find(r.Task, r.Epoch); t != nil && t.leaseAt(r.Epoch) == nil && t.saved() {
			answer.Orders = append(answer.Orders, job.Order{Task: r.Task, Epoch: r.Epoch, Forget: true})
		}
	}
	starts := 0
	for _, l := range v.node.leases {
		t := l.task
		left := min(l.renewed, v.arrived, t.horizon()) + job.LeaseTerm - v.arrived
		if l.offered || v.forgotten(l) || !t.saved() || left <= 0 {
			continue
		}
		order := job.Order{Task: t.id(), Epoch: t.Epoch, Left: left, Stop: l.notice != "", Grace: l.grace}
		if !order.Stop {
			order.Grace = time.Duration(t.part.Spec.Grace)
		}
		if !v.listed[l] {
			if starts++; starts > maxStarts {
				answer.More = true
				continue
			}
			order.Spec, order.Boot, order.Pool = t.part.versionFor(t.index).Template, t.Boot, l.pool
		}
		answer.Orders = append(answer.Orders, order)
	}
	return answer
}
