package engine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

const (
	// SilentAfter without a check-in, a node is offered nothing.
	SilentAfter = 2 * job.CheckInEvery

	// shunFor is how long a node is offered nothing after it failed to start a task.
	shunFor = 10 * time.Second
)

// A node is what this leader knows of one. A node that is not in the cell's map
// has no pool.
type node struct {
	id                 cell.NodeID
	name, domain, host string
	domainID           domainID
	ownPool, pool      string // As it was started, and with any loan.
	draining, paused   bool   // Paused is for maintenance.
	closed             bool   // Its present pool is, to preemptible work.

	heard     time.Duration // No lease of its runs from any later moment.
	visit     *Visit        // The last to arrive.
	live      bool
	nudged    bool
	fitness   job.Fitness
	strangers int           // Tasks that it runs and that the board does not know.
	lastStart time.Duration // When it was last seen to have started a task.
	shunned   time.Duration // Until then.

	leases  []*lease // And offers, oldest first.
	granted map[leaseID]*lease
	used    job.Resources
	foreign int // Leases for another pool than its present one.

	preemptible, services job.Resources // Parts of used.

	// These last for one decision. Its plans for the node are good while the edition is the same.
	kept     job.Resources
	heldOpen bool
	edition  int

	reservations []reservation // For other cells' tasks. They count as used.
	relayed      relayState

	// These are for a node of another cell: see remote.go.
	cell        string
	hostLoan    Loan
	hostLeaving int
	hostLacks   job.Resources
}

// node returns the node with a name, which it adds if need be.
func (b *Board) node(name string) *node {
	n := b.byName[name]
	if n == nil {
		n = &node{name: name, heard: b.started, shunned: never, granted: map[leaseID]*lease{}}
		i, _ := slices.BinarySearchFunc(b.nodes, name, func(n *node, name string) int { return strings.Compare(n.name, name) })
		b.byName[name], b.nodes = n, slices.Insert(b.nodes, i, n)
	}
	return n
}

// SetNodes gives the cell's members.
func (b *Board) SetNodes(m *cell.Map) {
	members := make(map[*node]cell.Node, len(m.Nodes))
	for _, member := range m.Nodes {
		if member.Machine == "" { // Only a machine's first node runs tasks.
			members[b.node(member.Name)] = member
		}
	}
	for _, n := range b.nodes {
		if n.remote() {
			continue
		}
		member := members[n]
		n.paused = m.Ledger.Maintenance.Covers(member, time.UnixMicro(int64(b.wall)))
		n.host = member.Addr[:max(strings.LastIndexByte(member.Addr, ':'), 0)]
		if n.id != member.ID || n.domain != member.Domain || n.ownPool != member.Pool || n.draining != member.Draining {
			n.id, n.domain, n.ownPool, n.draining = member.ID, member.Domain, member.Pool, member.Draining
			n.domainID = b.domainID(n.domain)
			b.reassign(n)
		}
	}
	b.stirred = true
}

func (b *Board) domainID(domain string) domainID {
	if !slices.Contains(b.domains, domain) {
		b.domains = append(b.domains, domain)
	}
	return domainID(slices.Index(b.domains, domain))
}

// A Loan has a node work for another pool. Once it is returned, it has no Pool.
type Loan struct {
	Name  string        `json:"name,omitempty"`
	Pool  string        `json:"pool,omitempty"`
	Grace time.Duration `json:"grace_ns"`       // For the tasks that must make way.
	Node  cell.NodeID   `json:"node,omitempty"` // Folder format 7 did not store it.
}

// For returns the loan, or none if it was made of an earlier node of the same name.
func (l Loan) For(id cell.NodeID) Loan {
	if l.Node != 0 && l.Node != id {
		return Loan{}
	}
	return l
}

func (b *Board) loanOf(n *node) Loan {
	if n.remote() {
		return n.hostLoan
	}
	return b.loans[n.name].For(n.id)
}

// SetLoans gives the loans, by node, once they are stored.
func (b *Board) SetLoans(loans map[string]Loan) {
	before := b.loans
	b.loans = map[string]Loan{}
	for name, loan := range loans {
		if n := b.byName[name]; n != nil && n.ownPool != "" {
			loan.Node = cmp.Or(loan.Node, n.id)
		} else if loan.Node == 0 {
			continue
		}
		b.loans[name] = loan
	}
	for _, n := range b.nodes {
		if before[n.name] != loans[n.name] {
			b.reassign(n)
		}
	}
}

// reassign acts on a change in whom a node works for.
func (b *Board) reassign(n *node) {
	if n.pool = n.ownPool; n.ownPool != "" {
		n.pool = cmp.Or(b.loanOf(n).Pool, n.ownPool)
	}
	n.closed, n.foreign = !b.policy.IsOpen(n.pool), 0
	for _, l := range n.leases {
		n.foreign += oneIf(l.pool != n.pool)
	}
	for _, l := range slices.Clone(n.leases) {
		l.task.reconcile()
	}
	b.stirred = true
}

// leaving counts the tasks that must go before a node belongs to its pool alone.
func (n *node) leaving() int {
	if n.remote() {
		return n.hostLeaving
	}
	return n.strangers + n.foreign + n.reservedForOtherPools()
}

// free is negative while offers wait for preemptible tasks to stop.
func (n *node) free() job.Resources { return minus(n.fitness.Capacity, n.used) }

// watch ends what a node's silence, or its slowness, has cost it.
func (b *Board) watch(n *node) {
	if n.live && b.now-n.heard >= SilentAfter {
		n.live, b.stirred = false, true
	}
	if n.dropReservations(func(r reservation) bool { return b.now >= r.until }) {
		b.stirred = true
	}
	if n.shunned > b.ticked && n.shunned <= b.now {
		b.stirred = true
	}
	for i := len(n.leases) - 1; i >= 0; i = min(i, len(n.leases)) - 1 {
		switch l := n.leases[i]; {
		case l.offered && (!n.live || b.now-l.since >= offerPatience):
			l.task.reconcile()
		case !l.offered && b.now >= l.renewed+job.LeaseWait:
			l.task.finish(job.Report{Outcome: job.Lost, ExitCode: -1, Reason: "its lease on " + n.name + " ran out"})
		}
	}
}

// Silences returns for how long each silent node has been so, up to the time that
// ends any lease. A successor that is given them need not start its timers over, if
// a node is struck from the stored list before its next check-in is answered.
func (b *Board) Silences() map[string]time.Duration {
	silent := map[string]time.Duration{}
	for _, n := range b.nodes {
		if silence := b.now - n.heard; silence >= SilentAfter && (n.ownPool != "" || len(n.leases) > 0) {
			silent[n.name] = min(silence, job.LeaseWait)
		}
	}
	return silent
}

// NodeStatus says whom a node works for.
type NodeStatus struct {
	Name    string `json:"name"`
	Domain  string `json:"domain"`
	OwnPool string `json:"own_pool"`
	Pool    string `json:"pool"`
	Loan    string `json:"loan,omitempty"` // Until it is back, and that loan's tasks have gone.

	// The node starts nothing for Pool while other tasks are Leaving.
	Leaving int `json:"leaving,omitempty"`
	Tasks   int `json:"tasks,omitempty"` // Of Pool.
	Healthy int `json:"healthy,omitempty"`

	Used   job.Resources `json:"used"` // Set aside for its tasks.
	Offers job.Resources `json:"offers"`

	Live     bool   `json:"live"`
	Draining bool   `json:"draining,omitempty"`
	Problem  string `json:"problem,omitempty"`
	Exposure string `json:"exposure,omitempty"` // See job.Fitness.
	NoImages bool   `json:"no_images,omitempty"`
}

// Nodes describes the cell's members, in order of name.
func (b *Board) Nodes() (nodes []NodeStatus) {
	for _, n := range b.nodes {
		status := NodeStatus{
			Name: n.name, Domain: n.domain, OwnPool: n.ownPool, Pool: n.pool,
			Leaving: n.leaving(), Live: n.live, Draining: n.draining, Problem: n.fitness.Problem,
			Used: n.used, Offers: n.fitness.Capacity, Exposure: n.fitness.Exposure, NoImages: n.fitness.NoImages != "",
		}
		if loan := b.loanOf(n); loan.Pool != "" || status.Leaving > 0 {
			status.Loan = loan.Name
		}
		status.Tasks = len(n.reservations) - n.reservedForOtherPools()
		for _, l := range n.leases {
			if l.pool == n.pool && !l.offered {
				status.Tasks++
				status.Healthy += oneIf(l.healthy())
			}
		}
		if n.ownPool != "" {
			nodes = append(nodes, status)
		}
	}
	return nodes
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
