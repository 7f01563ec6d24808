package engine

import (
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A preemptible task has no pool of its own. Its lease counts as one of its node's present pool for as long as that pool is
// open to it. So a loan stops it only if the borrower's pool is not.

// noPool is that of a preemptible lease on a node that it must leave.
const noPool = "none"

// SetPolicy gives what admins have decided.
func (b *Board) SetPolicy(policy job.Policy) {
	before := b.policy
	b.policy = policy
	b.learnQuotas()
	if maps.Equal(before.Pools, policy.Pools) {
		return
	}
	for _, n := range b.nodes {
		if !n.remote() {
			b.reassign(n)
		}
	}
}

// HasOpenPool reports whether any pool that a demand may use is open to it.
func (b *Board) HasOpenPool(d Demand) bool {
	return !d.Preemptible || slices.ContainsFunc(d.pools(), b.policy.IsOpen)
}

var batchFirst, checkoutFirst = []string{cell.PoolBatch, cell.PoolCheckout}, []string{cell.PoolCheckout, cell.PoolBatch}

// pools returns those that a demand may use if they are open, its own first.
func (d Demand) pools() []string {
	pools := batchFirst
	if d.Pool == cell.PoolCheckout {
		pools = checkoutFirst
	}
	return pools[:1+oneIf(d.AnyPool)]
}

// in returns the demand as one of a pool.
func (d Demand) in(pool string) Demand {
	d.Pool = pool
	return d
}

// poolOn returns the pool in which a demand would use a node.
func (d Demand) poolOn(n *node) string {
	if d.AnyPool {
		return n.pool
	}
	return d.Pool
}

// leasePool returns the pool that a task's lease on a node counts for.
func (d Demand) leasePool(n *node) string {
	if d.Preemptible && (n.closed || d.poolOn(n) != n.pool) {
		return noPool
	}
	return d.poolOn(n)
}

// holdsReplicas is false of a node that has only been lent to checkout.
func (n *node) holdsReplicas() bool { return n.ownPool == cell.PoolCheckout }

// class says how a lease's node must hold its task in.
func (l *lease) class() job.Class {
	switch {
	case !l.preemptible:
		return ""
	case l.node.holdsReplicas():
		return job.BesideStore
	}
	return job.Preemptible
}

// evict gives notice to a preemptible task whose node is no longer open to it.
func (b *Board) evict(l *lease) {
	n := l.node
	grace := l.task.part.graceTo(n.pool == cell.PoolCheckout)
	if loan := b.loanOf(n); loan != (Loan{}) {
		grace = min(grace, loan.Grace)
	}
	b.preempt(l, n.name+" is no longer in a pool that is open to it", grace)
}
