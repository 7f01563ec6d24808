package engine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A node that comes back with an empty disk checks in, but its leases must run out all the same. Once a later run of a
// node has left a lease out, no leader renews that lease again. So, as with Silences, its age can be stored, and a
// successor need not start the wait over. See journal/bugs/1140-a-forgotten-lease-is-waited-out-once.md.

// maxAbandoned keeps the scheduler's record within the size of one value. While that record cannot be stored, no lease
// in the cell is renewed. A successor waits anew for a lease that is left out, which is safe.
const maxAbandoned = 4096

func (id leaseID) String() string { return fmt.Sprintf("%v@%d", id.task, id.epoch) }

// forgotten reports whether a node has come back knowing nothing of a lease. With
// an empty disk, it could not know that the task still runs. See also predatesReopening.
func (l *lease) forgotten() bool {
	return l.abandoned || !l.offered && !l.listed && (l.task.Boot != l.node.fitness.Boot || l.predatesReopening())
}

func (l *lease) whyForgotten() string {
	if l.task.Boot == l.node.fitness.Boot {
		return l.node.name + " does not report it since its cell restarted, so its lease must run out"
	}
	return l.node.name + " has restarted without it, so its lease must run out"
}

// abandon ends a lease's renewals for good, unless the check-in that left it out is a late one from an earlier run.
func (b *Board) abandon(l *lease) {
	if !l.abandoned && l.task.Boot <= l.node.fitness.Boot {
		l.abandoned = true
		b.abandoned[l.id.String()] = l.renewed
	}
}

// Abandoned returns for how long each forgotten lease has gone without a renewal, up to the time that ends any lease.
func (b *Board) Abandoned() map[string]time.Duration {
	// An entry outlasts its lease, because the lease's end may not be stored yet.
	maps.DeleteFunc(b.abandoned, func(_ string, renewed time.Duration) bool { return b.now-renewed > 2*job.LeaseWait })
	ages := map[string]time.Duration{}
	ids := slices.Sorted(maps.Keys(b.abandoned))
	for _, id := range ids[:min(len(ids), maxAbandoned)] {
		ages[id] = min(b.now-b.abandoned[id], job.LeaseWait)
	}
	return ages
}

// InheritAbandoned takes what a predecessor's Abandoned returned. Call it before any shard is opened.
func (b *Board) InheritAbandoned(ages map[string]time.Duration) {
	for id, age := range ages {
		b.abandoned[id] = b.started - age
	}
}
