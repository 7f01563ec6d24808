package job

import "github.com/cellstone/cellstone/internal/model/cell"

// A Policy is what admins have decided about all jobs. The zero Policy is that of a new fleet.
type Policy struct {
	Pools  map[string]bool  // Whether each is open to preemptible work, if an admin has said.
	Quotas map[string]Quota // By team.
}

// IsOpen reports whether preemptible tasks may run in a pool.
func (p Policy) IsOpen(pool string) bool {
	if open, decided := p.Pools[pool]; decided {
		return open
	}
	return pool == cell.PoolBatch
}

// Pools are all that there are. Callers must not change the list.
var Pools = []string{cell.PoolBatch, cell.PoolCheckout}

// CheckPool returns an error unless a pool has this name.
func CheckPool(name string) error {
	return require(name == cell.PoolBatch || name == cell.PoolCheckout, "pool", "it is %s or %s, not %.80q", cell.PoolBatch, cell.PoolCheckout, name)
}
