package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// longCallTimeout is the deadline of a check, a repair or an import whose context has none.
	longCallTimeout = 7 * 24 * time.Hour

	auditSegments    = 16
	auditPageTimeout = 20 * time.Second
)

// An Audit is what a check or a repair of an inventory found.
type Audit struct {
	Items        int
	Imbalances   []Imbalance // In order of item.
	ClosedShards []string

	// Unchecked counts the items whose units moved during a check, or that have been in a closed shard.
	Unchecked int
}

// An Imbalance is an item whose stock is not the sum of its units that are free, in transit and in carts.
type Imbalance struct {
	Item     string `json:"item"`
	Reason   string `json:"reason"`
	Oversold int64  `json:"oversold"` // By how many units its carts exceed its stock.
}

// Check reads every item and every cart, and finds the items that do not balance. Sales can go on meanwhile.
func (inv *Inventory) Check(ctx context.Context) (Audit, error) {
	return inv.audit(ctx, func(d *inventoryDriver) (inventory.Report, error) { return d.state.protocol.Audit(d, d.list) })
}

// Repair closes every shard, makes every item agree with its carts, and opens the shards. It returns what was wrong.
// It is refused if a failover has closed a shard, unless acceptLoss gives up the carts that the shard lacks.
// After [ErrUnknown], carts may be refused until it is called again.
func (inv *Inventory) Repair(ctx context.Context, acceptLoss bool) (Audit, error) {
	return inv.audit(ctx, func(d *inventoryDriver) (inventory.Report, error) {
		return d.state.protocol.Repair(d, d.list, acceptLoss)
	})
}

// CloseForRestore is the first step of `cellstone backup restore`. It makes every shard refuse carts until a repair has run, and
// is refused if a failover has closed a shard that a repair had opened. It closes none unless hasClaim then reports true.
func (inv *Inventory) CloseForRestore(ctx context.Context, hasClaim func() bool) error {
	_, err := inv.audit(ctx, func(d *inventoryDriver) (inventory.Report, error) {
		return inventory.Report{}, d.state.protocol.CloseForRestore(d, hasClaim)
	})
	return err
}

// FinishRestore is its last step: an [Inventory.Repair] with the same limits as [Inventory.CloseForRestore].
func (inv *Inventory) FinishRestore(ctx context.Context, hasClaim func() bool) (Audit, error) {
	return inv.audit(ctx, func(d *inventoryDriver) (inventory.Report, error) {
		return d.state.protocol.FinishRestore(d, d.list, hasClaim)
	})
}

func (inv *Inventory) audit(ctx context.Context, call func(*inventoryDriver) (inventory.Report, error)) (Audit, error) {
	d, err := inv.begin(ctx, "")
	if err == nil {
		err = d.confirmLayout() // The units in a cell that the client had not heard of would count as missing.
	}
	if err != nil {
		return Audit{}, err
	}
	d.allowLongCall()
	report, err := call(d)
	if err != nil {
		return Audit{}, d.explain(err)
	}
	audit := Audit{Items: report.Items, Unchecked: report.Unchecked}
	for _, found := range report.Imbalances {
		audit.Imbalances = append(audit.Imbalances, Imbalance(found))
	}
	for _, shard := range report.Closed {
		audit.ClosedShards = append(audit.ClosedShards, shard.String())
	}
	return audit, nil
}

func (d *inventoryDriver) allowLongCall() {
	if _, limited := d.ctx.Deadline(); !limited {
		d.deadline = time.Now().Add(longCallTimeout)
	}
}

// list is an inventory.Lister, which scans segments of the table in parallel.
func (d *inventoryDriver) list(table inventory.Table) iter.Seq2[kv.Item, error] {
	return func(yield func(kv.Item, error) bool) {
		var mu sync.Mutex
		wanted := true
		deliver := func(page Result, err error) bool {
			mu.Lock()
			defer mu.Unlock()
			for _, item := range page.Items {
				wanted = wanted && yield(storedItem(item), nil)
			}
			if wanted && err != nil {
				yield(kv.Item{}, err)
				wanted = false
			}
			return wanted && page.More
		}
		var segments sync.WaitGroup
		for _, cursor := range Segments(auditSegments) {
			segments.Go(func() {
				for more := true; more; {
					ctx, cancel := context.WithTimeout(d.ctx, auditPageTimeout)
					page, err := d.state.tables[table].Scan(ctx, "", AcrossTags(cursor), Limit(kv.MaxScanLimit))
					cancel()
					cursor, more = page.Cursor, deliver(page, err)
				}
			})
		}
		segments.Wait()
	}
}
