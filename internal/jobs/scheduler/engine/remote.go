package engine

import (
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A task can be passed to another cell only once its shard's standby knows of that. A lost task cannot wait so long, so
// it may get a remote lease instead: it stays in its shard, and runs on a node of another cell, the host. The host sets
// room aside, and relays the node's check-ins (see host.go). The lease is granted, renewed and waited out like any
// other, so a failover needs to know nothing of it. See journal/bugs/1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md.

const (
	// passPatience is how long a lost task may take to be passed on, once another cell has room for it. A remote lease
	// comes second because it depends on both cells, and on the link between them.
	passPatience = 7 * time.Second

	// ShortPassPatience is for a lost task that has little of its 30 s left. It is enough for a standby that keeps up.
	ShortPassPatience = 1500 * time.Millisecond

	// maxRemoteLeases keeps a cell's reservations within one request.
	maxRemoteLeases = 2000
)

// remoteNode returns a node of another cell. Its name, here and in a task's record, is "NODE in CELL".
func (b *Board) remoteNode(cellName, name string) *node {
	n := b.node(RemoteName(cellName, name))
	if n.cell == "" {
		n.cell, n.domain = cellName, RemoteName(cellName, "")
		n.domainID = b.domainID(n.domain)
	}
	return n
}

// RemoteName returns the name that a Board has for a node of another cell.
func RemoteName(cellName, node string) string { return node + " in " + cellName }

func (n *node) remote() bool { return n.cell != "" }

// ownName returns the name that a node has in its own cell.
func (n *node) ownName() string {
	if n.remote() {
		return strings.TrimSuffix(n.name, RemoteName(n.cell, ""))
	}
	return n.name
}

// lastNode returns the node of a task's last lease by its name in its own cell, and whether that lease was remote.
func (t Task) lastNode() (name string, remote bool) {
	return strings.CutSuffix(t.Node, RemoteName(t.Cell, ""))
}

// noteRoomElsewhere starts a task's passPatience, unless that has begun. It takes about three more round trips to the
// cell with room to start a remote lease there, so the patience is shorter by as much.
func (t *task) noteRoomElsewhere(roundTrip time.Duration) {
	if t.passBy != 0 {
		return
	}
	patience := passPatience
	if t.inherited || t.mustPreempt { // It may have waited that long already, or must leave the time for a grace.
		patience = ShortPassPatience
	}
	t.passBy = t.board().now + max(0, patience-3*roundTrip)
}

// lost reports whether a task is queued because its node, or its cell, lost it. Nothing is promised of when a
// preemptible task runs again, so it never counts.
func (t *task) lost() bool {
	return t.State == queued && t.Runs > 0 && (t.Lost || t.ExitCode == nil) && t.wanted() && !t.part.Spec.Preemptible
}

func (t *task) overdue() bool { return t.lost() && t.passBy != 0 && t.board().now >= t.passBy }

// HasLostTasks reports whether a handoff has a lost task that Recall would take back.
func (d *Shard) HasLostTasks(handoff Handoff) bool {
	for t := range d.passed(handoff) {
		if t.recallable() && t.lost() {
			return true
		}
	}
	return false
}

// MustPreempt reports whether a handoff has a lost task for which the other cell has no free room.
func (d *Shard) MustPreempt(handoff Handoff) bool {
	for t := range d.passed(handoff) {
		if t.recallable() && t.lost() && t.mustPreempt {
			return true
		}
	}
	return false
}

// NextOverdue returns the first moment after another at which a task of a handoff becomes overdue, if there is one.
func (d *Shard) NextOverdue(handoff Handoff, after time.Duration) (at time.Duration, found bool) {
	for t := range d.passed(handoff) {
		if t.recallable() && t.lost() && t.passBy > after && (!found || t.passBy < at) {
			at, found = t.passBy, true
		}
	}
	return at, found
}

// WaitForPermits returns how long it is until every overdue task of a handoff may have another lease.
func (d *Shard) WaitForPermits(handoff Handoff) (wait time.Duration) {
	for t := range d.passed(handoff) {
		if t.recallable() && t.overdue() {
			wait = max(wait, min(t.mustWait(), fence.Wait))
		}
	}
	return wait
}

// Overdue returns requests for the stuck tasks that should have a remote lease.
func (b *Board) Overdue() []Reservation {
	var tasks []*task
	for _, l := range b.queue.inOrder() {
		if l.stuck && l.tasks[0].Runs > 0 { // Tasks that have run come first.
			tasks = append(tasks, l.tasks...)
		}
	}
	return b.requestsFor(tasks)
}

// OverdueIn is Overdue for the tasks that Recall would take back from a handoff.
func (d *Shard) OverdueIn(handoff Handoff) []Reservation {
	return d.board.requestsFor(slices.DeleteFunc(slices.Collect(d.passed(handoff)), func(t *task) bool { return !t.recallable() }))
}

func (b *Board) requestsFor(tasks []*task) (requests []Reservation) {
	limit := maxRemoteLeases
	for _, n := range b.nodes {
		limit -= oneIf(n.remote()) * len(n.leases)
	}
	asked := map[string]job.Resources{} // By team.
	for _, t := range tasks {
		if !t.overdue() || len(requests) >= limit {
			continue
		}
		d := t.demand()
		if sum := plus(asked[d.Team], d.Needs); b.team(d.Team).allows(sum) {
			asked[d.Team], requests = sum, append(requests, Reservation{Task: t.id(), Demand: d})
		}
	}
	return requests
}

// OfferRemote offers tasks to the nodes on which a host has reserved room for them, if they are still in line and within their quota.
func (b *Board) OfferRemote(host string, reserved []Reservation) {
	for _, r := range reserved {
		for _, p := range b.parts[r.Task.Job] {
			if r.Task.Index < 0 || r.Task.Index >= len(p.tasks) {
				continue
			}
			if t := p.tasks[r.Task.Index]; t.ready() && t.line.Demand == r.Demand && t.line.team.allows(r.Needs) {
				n := b.remoteNode(host, r.Node)
				n.heard, n.live = b.now, true // The host has just heard from it.
				b.offer(t, n)
				b.stirred = b.stirred || b.team(r.Team).limited() // Its quota is no longer kept, but used.
			}
		}
	}
}

// RemoteLeases returns the reservations that a host must keep for this cell's leases and offers.
func (b *Board) RemoteLeases(host string) (held []Reservation) {
	for _, n := range b.nodes {
		if n.cell != host {
			continue
		}
		for _, l := range n.leases {
			held = append(held, Reservation{Task: l.task.id(), Demand: Demand{Pool: l.pool, Needs: l.needs}, Node: n.ownName()})
		}
	}
	return held
}

// Shunned returns the nodes of a host that have just failed to start this cell's tasks. The host does not know of that.
func (b *Board) Shunned(host string) (names []string) {
	for _, n := range b.nodes {
		if n.cell == host && b.now < n.shunned {
			names = append(names, n.ownName())
		}
	}
	return names
}

// CheckInRemote is CheckIn for a node of another cell.
func (b *Board) CheckInRemote(r Relay) *Visit {
	n := b.remoteNode(r.Cell, r.CheckIn.Node)
	n.host, n.paused, n.hostLeaving, n.hostLacks = r.Host, r.Paused, r.Leaving, r.Lacks
	if n.pool != r.Pool || n.draining != r.Draining || n.hostLoan != r.Loan {
		n.pool, n.draining, n.hostLoan = r.Pool, r.Draining, r.Loan
		for _, l := range slices.Clone(n.leases) {
			if !l.offered || l.pool != n.pool {
				l.task.reconcile()
			}
		}
	}
	r.CheckIn.Node = n.name
	return b.CheckIn(r.CheckIn)
}

// mayRunForLastHome reports whether a task's last home may still hold it on a remote lease. Only that cell may tell the node
// to forget the run. Otherwise it would miss the run in the next check-in, and order it to start again under the same epoch.
func (t *task) mayRunForLastHome() bool {
	_, remote := t.lastNode()
	return remote && (t.part.shard.header.Adopting > 0 || t.Stopping)
}
