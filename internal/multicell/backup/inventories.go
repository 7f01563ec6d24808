package backup

import (
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Inventories keeps a restored inventory from selling until it is whole. A cut may have the credit of a transfer without its
// debit, and a shard's rows name loss epochs of the old fleet, so the restore ends with a repair. See inventory.Claim.
type Inventories interface {
	Close(ctx context.Context, name string, hasClaim func() bool) error
	Repair(ctx context.Context, name string, hasClaim func() bool) error
}

// withShardCells returns the tables as a manifest lists them. That of an inventory's carts names every cell that has shards.
func (l *Layout) withShardCells() []adminapi.TableSpec {
	tables := slices.Clone(l.Tables)
	for i, t := range tables {
		if t.Shards > 0 {
			tables[i].RestoredCells = inventory.ListOfCells(t.RestoredCells.AddTo(l.Cells))
		}
	}
	return tables
}

// planInventory takes the table of an inventory's carts. A cart's id decides its shard, so the inventory must have them all.
func (r *Restore) planInventory(carts adminapi.TableSpec) error {
	i := indexOf(r.layout.Tables, carts.Name)
	if i < 0 {
		if carts.Durable && len(r.layout.Cells) < 2 {
			r.options.Notice("The fleet has one cell, so the orders of inventory " + inventoryOf(carts).Name + " will not wait for a standby.")
			carts.Durable = false
		}
		r.Creates = append(r.Creates, carts)
		return nil
	}
	existing := r.layout.Tables[i]
	cells := existing.RestoredCells.AddTo(r.layout.Cells)
	if existing.Shards != carts.Shards || len(carts.RestoredCells.AddTo(cells)) > len(cells) {
		return adminapi.Errorf(adminapi.Refused, CodePolicy, "inventory %s exists, and its shards are not the backup's", inventoryOf(carts).Name).
			Advise("Restore into a fleet that lacks it, or under another name with --inventory and --as.")
	}
	return nil
}

func inventoryOf(carts adminapi.TableSpec) adminapi.InventorySpec {
	spec := adminapi.InventoriesOf([]adminapi.TableSpec{carts})[0]
	spec.RestoredCells, spec.RestoreRun = carts.RestoredCells, carts.RestoreRun
	return spec
}

// creation returns the call that makes a table, or the whole inventory that it stands for.
func creation(spec adminapi.TableSpec) (method string, request any) {
	if spec.Shards > 0 {
		return adminapi.MethodCreateInventory.Name, inventoryOf(spec)
	}
	return "create-table", requestFor(spec)
}

// trialOf returns the request that asks whether all those calls would succeed.
func trialOf(specs []adminapi.TableSpec) (req adminapi.CheckTablesRequest) {
	for _, spec := range specs {
		if spec.Shards > 0 {
			req.Inventories = append(req.Inventories, inventoryOf(spec))
		} else {
			req.Tables = append(req.Tables, requestFor(spec))
		}
	}
	return req
}

func (r *Restore) eachInventory(ctx context.Context, f func(Inventories, context.Context, string, func() bool) error) error {
	hasClaim := func() bool {
		held := r.checkClaim(ctx) == nil
		r.mayHaveClosed.CompareAndSwap(false, held)
		return held
	}
	for _, spec := range adminapi.InventoriesOf(r.Manifest.Tables) {
		if err := f(r.options.Inventories, ctx, r.options.nameOf(spec.Name), hasClaim); err != nil {
			return err
		}
	}
	return nil
}
