package adminapi

import (
	"cmp"
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
)

// MethodCreateInventory makes an inventory's tables.
var MethodCreateInventory = Declare[InventorySpec, None]("create-inventory", NeedAdmin).Logged("inventory create")

// An InventorySpec describes an inventory. In a request, zero fields take their defaults.
type InventorySpec struct {
	Name       string `json:"name"`
	Shards     int    `json:"shards"`  // In each cell.
	Keep       Millis `json:"keep_ms"` // A finished cart stays in its shard for this long.
	Replicas   int    `json:"replicas"`
	NoStandby  bool   `json:"no_standby"`
	WaitRemote bool   `json:"wait_remote"`       // It is durable: every order and cancel waits for the standby.
	Feed       Millis `json:"feed_ms,omitempty"` // How long it keeps its changes. Zero for no feed.

	// Owners says that a customer's cart stores whose it is. Only a restore asks for it; see WithOwners.
	Owners bool `json:"owners,omitempty"`

	// ChooseWait, in a request, lets the fleet decide WaitRemote. A new inventory is then durable if the loss of a region would
	// not stop its orders, and an existing one stays as it is.
	ChooseWait bool `json:"choose_wait,omitempty"`

	RestoredCells inventory.CellList `json:"restored_cells,omitempty"` // Only a restore sets it. See fleet.Table.
	RestoreRun    uint64             `json:"restore_run,omitempty"`    // Likewise. See TableSpec.
}

const (
	// A grant waits for its standby, so beyond this lag it is better refused at once.
	itemsLagLimit = 2 * time.Second

	// Any limit makes the archive refuse carts while it lacks a standby that it could have. They then stay in their shards.
	archiveLagLimit = 30 * time.Second
)

// WithDefaults fills in the zero fields.
func (s InventorySpec) WithDefaults() InventorySpec {
	s.Shards = cmp.Or(s.Shards, 1)
	s.Keep = cmp.Or(s.Keep, MillisOf(inventory.DefaultKeep))
	s.Replicas = cmp.Or(s.Replicas, 3)
	return s
}

// WithOwners is for the node that creates the inventory. A new one stores owners as soon as every node can read them, and a
// restored one stays as it was.
func (s InventorySpec) WithOwners() (InventorySpec, error) {
	s.Owners = s.Owners || s.RestoredCells == "" && release.IsActive(release.Protocol15)
	return s, checkOwners(s.Owners)
}

func checkOwners(wanted bool) error {
	if wanted && release.Own().Fenced < release.Protocol15 {
		return Errorf(Refused, CodeNotFinalized, "carts cannot store their owners until the upgrade is finalized").Advise("Run `cellstone upgrade finalize`.")
	}
	return nil
}

// Tables checks the spec, and returns the inventory's tables in the order in which to create them. The inventory exists
// once the last of them does.
func (s InventorySpec) Tables() ([]TableSpec, error) {
	switch s = s.WithDefaults(); {
	case !tableName.MatchString(s.Name):
		return nil, errBadName("an inventory's", s.Name)
	case s.Shards < 1 || s.Shards > inventory.MaxShardsPerCell:
		return nil, Errorf(Invalid, "bad_request", "an inventory has 1 to %d shards in each cell, not %d", inventory.MaxShardsPerCell, s.Shards)
	case s.Keep < MillisOf(time.Second) || s.Keep > MillisOf(kv.MaxTTL):
		return nil, Errorf(Invalid, "bad_request", "a shard keeps finished carts for 1s to 100 years, not %d ms", s.Keep)
	case s.WaitRemote && s.NoStandby:
		return nil, errDurableWithoutStandby()
	}
	table := func(part inventory.Table, lagLimit time.Duration) TableSpec {
		if s.NoStandby {
			lagLimit = 0
		}
		return TableSpec{Name: part.Name(s.Name), Replicas: s.Replicas, NoStandby: s.NoStandby, LagLimit: MillisOf(lagLimit), Feed: s.Feed, RestoreRun: s.RestoreRun}
	}
	carts := table(inventory.Carts, 0)
	carts.Shards, carts.Keep, carts.RestoredCells = s.Shards, s.Keep, s.RestoredCells
	carts.Durable, carts.Owners = s.WaitRemote, s.Owners
	return []TableSpec{table(inventory.Items, itemsLagLimit), table(inventory.Archive, archiveLagLimit), carts}, cmp.Or(checkReplicas(s.Replicas), checkFeed(s.Feed))
}

func errDurableWithoutStandby() error {
	return Errorf(Invalid, "bad_request", "an inventory with no standby cannot make its orders wait for one")
}

// InventoriesOf returns the inventories that some tables make up.
func InventoriesOf(tables []TableSpec) (specs []InventorySpec) {
	for _, t := range tables {
		if name, part, _ := inventory.SplitTableName(t.Name); part == inventory.Carts {
			specs = append(specs, InventorySpec{Name: name, Shards: t.Shards, Keep: t.Keep, Replicas: t.Replicas, NoStandby: t.NoStandby, WaitRemote: t.Durable, Feed: t.Feed, Owners: t.Owners})
		}
	}
	return specs
}

// CreateInventory returns once the inventory serves. It succeeds if the same inventory exists.
func (c Client) CreateInventory(ctx context.Context, spec InventorySpec) error {
	return MethodCreateInventory.Do(ctx, c, spec)
}

// ErrExists refuses the spec because another inventory has its name.
func (s InventorySpec) ErrExists() error {
	return Errorf(Refused, "inventory_exists", "inventory %s exists already, with other settings; see `cellstone inventory list`", s.Name)
}
