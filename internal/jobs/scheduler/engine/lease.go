package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
)

// startPatience is how long a node may start nothing, while it has a task to start
// that needs no files. That and a lost lease still fit in half a minute.
const startPatience = 8 * time.Second

// A lease is a node's hold on a task, or the offer of one.
type lease struct {
	task    *task
	shard   *Shard
	node    *node
	domain  domainID
	needs   job.Resources
	offered bool
	terms

	id      leaseID
	change  Change // That granted it.
	since   time.Duration
	renewed time.Duration // The node may hold it for job.LeaseTerm from here.

	report    job.Report // The latest, or none.
	listed    bool       // In the last check-in.
	inherited bool       // An earlier leader granted it.
	abandoned bool       // No leader renews it again: see forgotten.go.
	healthyAt time.Duration

	hasSettled bool // It has been healthy for its job's Settle.

	notice string // Why the task must stop, if it must.
	grace  time.Duration
	stopBy time.Duration // It is not renewed beyond this.
}

// The terms of a lease can change while it lasts.
type terms struct {
	pool, team           string
	priority             int
	preemptible, service bool
}

func (t *task) termsOn(n *node) terms {
	d := t.demand()
	return terms{pool: d.leasePool(n), team: d.Team, priority: d.Priority, preemptible: d.Preemptible, service: t.part.Spec.Kind == job.Service}
}

type leaseID struct {
	task  job.TaskID
	epoch job.LeaseEpoch
}

func (l *lease) stored() bool { return l.change <= l.shard.saved }

// running gives a lease that this leader has no report of the benefit of the doubt.
func (l *lease) running() bool {
	return l.report.State == job.Running || l.report.State == "" && l.inherited
}

func (l *lease) healthy() bool { return l.report.Healthy && l.notice == "" && l.node.live }

// hold sets room aside for a task.
func (b *Board) hold(t *task, n *node, needs job.Resources) *lease {
	t.lease = &lease{task: t, shard: t.part.shard, node: n, domain: n.domainID, terms: t.termsOn(n), needs: needs, since: b.now}
	n.leases = append(n.leases, t.lease)
	t.lease.count(+1)
	b.nudge(n)
	return t.lease
}

func (b *Board) release(l *lease) {
	l.node.leases = slices.DeleteFunc(l.node.leases, func(other *lease) bool { return other == l })
	delete(l.node.granted, l.id)
	l.count(-1)
	l.task.lease, b.stirred = nil, true
}

func (l *lease) count(by int) {
	n, p := l.node, l.task.part
	needs := times(l.needs, by)
	n.used, n.services = plus(n.used, needs), plus(n.services, times(needs, oneIf(l.service)))
	n.edition++
	team := l.shard.board.team(l.team)
	team.used, team.services = plus(team.used, needs), plus(team.services, times(needs, oneIf(l.service)))
	if team.limited() { // It has had the allowance, unless the lease is inherited.
		team.allowance = greater(team.allowance, team.used)
	}
	if counts := l.shard.board.preemptible; l.preemptible {
		n.preemptible = plus(n.preemptible, needs)
		team.preemptible.add(l.priority, needs)
		if counts[l.priority] += by; counts[l.priority] == 0 {
			delete(counts, l.priority)
		}
	}
	l.shard.leases += by
	n.foreign += by * oneIf(l.pool != n.pool)
	for len(p.inDomain) <= int(l.domain) {
		p.inDomain = append(p.inDomain, 0)
	}
	p.inDomain[l.domain] += by
	if p.onNode[n] += by; p.onNode[n] == 0 {
		delete(p.onNode, n)
	}
}

// grant turns an offer into a lease, which its node may hear of once it is stored.
func (b *Board) grant(l *lease) {
	t, n := l.task, l.node
	l.offered, l.since, l.renewed, t.adopted = false, b.now, b.now, false
	t.inherited, t.retryAt = false, 0
	if !n.remote() { // Otherwise the task stays overdue until it is seen to start.
		t.passBy = 0
	}
	next := t.Task
	next.State, next.Epoch, next.Runs = leased, t.part.shard.epochAfter(t.Epoch), t.Runs+1
	next.Granted, next.Yielding = b.grantTime(next.Epoch), false
	next.Cell, next.Node, next.Boot = cmp.Or(n.cell, b.cell), n.name, n.fitness.Boot
	next.Version, next.Needs = t.part.versionFor(t.index).digest, l.needs
	if next.Version != t.Version {
		next.Streak, next.FailedStarts = 0, 0
	}
	t.set(next)
	t.part.noteNode(n.ownName())
	l.enter()
}

// maxEpochLead is how far the date of an epoch may be ahead and still stand for the time of its grant.
const maxEpochLead = time.Minute

func (b *Board) grantTime(epoch job.LeaseEpoch) job.GrantTime {
	if epoch.Date().Sub(time.UnixMicro(int64(b.wall))) <= maxEpochLead {
		return 0
	}
	return job.GrantTime(b.wall)
}

// enter notes the lease that its task's record now has.
func (l *lease) enter() {
	l.id, l.change = leaseID{l.task.id(), l.task.Epoch}, l.task.changed
	l.node.granted[l.id] = l
}

// resume takes over a lease that is on record.
func (t *task) resume() {
	switch b := t.board(); {
	case t.Stopping:
		t.stoppedAt = b.now + job.LeaseWait
	case t.State != leased:
	case t.part.shard.header.Adopting > 0:
		next := t.Task
		next.State, next.Reason, next.ExitCode = queued, "its job has left "+t.Cell, nil
		t.set(next)
	default:
		if name, remote := t.lastNode(); remote && t.Cell != b.cell {
			b.remoteNode(t.Cell, name)
		}
		l := b.hold(t, b.node(t.Node), t.Needs)
		l.inherited, l.renewed = true, l.node.heard
		l.enter()
		if renewed, ok := b.abandoned[l.id.String()]; ok {
			l.abandoned = true
			l.renewed = renewed
		}
		if t.Yielding { // Its node keeps any shorter grace that it has heard of.
			b.giveNotice(l, "it gave way to more urgent work", time.Duration(t.part.Spec.Grace))
		}
	}
}

const scaledDown = "its service was scaled down"

// review gives notice to a task that should no longer run where it does. It decides the grace of every planned stop but a preemption.
func (b *Board) review(l *lease) {
	t, n, spec := l.task, l.node, &l.task.part.Spec
	if now := t.termsOn(n); now != l.terms && t.State == leased { // Otherwise it is of an earlier job of the same name.
		l.count(-1)
		l.terms = now
		l.count(+1)
		b.stirred = true
	}
	grace := time.Duration(spec.Grace)
	loan := b.loanOf(n)
	otherPool := l.pool != n.pool && (!n.remote() || n.pool != "") // A host names the pool in its first relay.
	switch {
	case otherPool && l.preemptible:
		b.evict(l)
	case otherPool && loan != Loan{}:
		b.giveNotice(l, n.name+" now works for pool "+n.pool, loan.Grace)
	case otherPool:
		b.giveNotice(l, n.name+" has left pool "+l.pool, grace)
	case t.part.shard.left:
		b.giveNotice(l, "its job has left "+b.cell, grace)
	case !t.wanted():
		b.giveNotice(l, cmp.Or(t.part.Reason, scaledDown), grace)
	case t.Version != t.part.versionFor(t.index).digest:
		b.giveNotice(l, "its service is being updated", grace)
	case n.draining && spec.Kind == job.Service:
		b.giveNotice(l, n.name+" is draining", grace)
	case t.misplaced():
		b.giveNotice(l, "its service is being spread to "+t.part.Move.Cell, grace)
	}
}

func (b *Board) giveNotice(l *lease, why string, grace time.Duration) {
	if l.notice == "" || b.now+grace < l.stopBy {
		l.notice, l.grace, l.stopBy = why, grace, b.now+grace
		b.nudge(l.node)
	}
}

// find returns the task that has had a lease last, or has had a later one.
func (b *Board) find(id job.TaskID, epoch job.LeaseEpoch) (found *task) {
	for _, p := range b.parts[id.Job] {
		if id.Index < 0 || id.Index >= len(p.tasks) {
			continue
		}
		switch t := p.tasks[id.Index]; {
		case t.Epoch == epoch && t.State == leased:
			return t
		case t.Epoch >= epoch || p.Serial > epoch:
			found = t
		}
	}
	return found
}

// leaseAt returns a task's lease, if it has that epoch.
func (t *task) leaseAt(epoch job.LeaseEpoch) *lease {
	if t == nil || t.State != leased || t.Epoch != epoch {
		return nil
	}
	return t.lease
}

// horizon is the last moment from which a shard's leases and permits may run.
func (d *Shard) horizon() time.Duration { return min(d.board.confirmed, d.confirmed) }

// Permit says for how long a task will not be granted again.
func (b *Board) Permit(h fence.Holder) fence.Answer {
	t := b.find(h.Task, h.Epoch)
	if l := t.leaseAt(h.Epoch); l != nil {
		if h.Granted != t.Granted {
			// An expired certificate could otherwise sign for a later lease, by stating an earlier time.
			return fence.Answer{Superseded: true}
		}
		if l.predatesReopening() && !l.listed && (l.shard.Waiting() || l.abandoned) {
			return fence.Answer{} // The shard may have forgotten a later lease.
		}
		if h.TokenDigest != "" && h.TokenDigest != l.report.TokenDigest {
			// The token was signed by an expired certificate. Until the task's node has reported, it may be the true one.
			return fence.Answer{Superseded: l.report.TokenDigest != ""}
		}
		return b.permits.Give(h.Task, min(l.shard.horizon()+fence.Term, l.renewed+job.LeaseTerm)-b.now, b.now)
	}
	return fence.Answer{Superseded: t != nil && t.saved()}
}
