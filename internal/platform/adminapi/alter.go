package adminapi

import (
	"cmp"
	"context"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
)

// MethodAlterTable changes a table's policy.
var MethodAlterTable = Declare[TableChange, TableSpec]("alter-table", NeedAdmin).Logged("table alter")

// A TableChange names a table, and has the fields of its TableSpec that are to change.
type TableChange struct {
	Name       string    `json:"name"`
	Feed       *Millis   `json:"feed_ms,omitempty"`
	Replicas   *int      `json:"replicas,omitempty"`
	Regions    *[]string `json:"regions,omitempty"`
	Home       *string   `json:"home,omitempty"`
	NoStandby  *bool     `json:"no_standby,omitempty"`
	LagLimit   *Millis   `json:"lag_limit_ms,omitempty"`
	WaitRemote *bool     `json:"wait_remote,omitempty"`
	Durable    *bool     `json:"durable,omitempty"`
	Owners     *bool     `json:"owners,omitempty"`
	Keeper     *bool     `json:"keeper,omitempty"`
}

// AppliedTo returns a table's spec after the change, or says what is wrong with that in any fleet.
func (c TableChange) AppliedTo(spec TableSpec) (TableSpec, error) {
	set(&spec.Feed, c.Feed)
	set(&spec.Replicas, c.Replicas)
	set(&spec.Regions, c.Regions)
	set(&spec.Home, c.Home)
	set(&spec.NoStandby, c.NoStandby)
	set(&spec.LagLimit, c.LagLimit)
	set(&spec.WaitRemote, c.WaitRemote)
	set(&spec.Durable, c.Durable)
	set(&spec.Owners, c.Owners)
	set(&spec.Keeper, c.Keeper)
	owner, part, ofInventory := inventory.SplitTableName(spec.Name)
	switch {
	case !ofInventory:
		return spec, spec.Whole().Check()
	case part != inventory.Carts && (c.Durable != nil || c.Owners != nil) || c != TableChange{Name: c.Name, Feed: c.Feed, Durable: c.Durable, Owners: c.Owners}:
		return spec, Errorf(Invalid, "bad_request", "table %s belongs to an inventory, of which only the feed, the owners and the wait for the standby can change", spec.Name).
			Advise("See `cellstone inventory alter %s`.", owner)
	case spec.Durable && spec.NoStandby:
		return spec, errDurableWithoutStandby()
	}
	return spec, cmp.Or(checkFeed(spec.Feed), checkOwners(spec.Owners))
}

func set[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func checkFeed(retention Millis) error {
	if retention != 0 && (retention < MillisOf(changefeed.MinRetention) || retention > MillisOf(changefeed.MaxRetention)) {
		return Errorf(Invalid, "bad_request", "a feed keeps changes for 1s to 366 days, not %d ms", retention)
	}
	return nil
}

// ErrUnknownTable is the error for a table that does not exist, which may be a part of an inventory.
func ErrUnknownTable(name string) error {
	if owner, _, ofInventory := inventory.SplitTableName(name); ofInventory {
		return Errorf(Invalid, "unknown_inventory", "there is no inventory %q", owner)
	}
	return Errorf(Invalid, "unknown_table", "there is no table %q", name)
}

// AlterTable returns the table's new spec, once every live cell follows that. It is safe to repeat.
func (c Client) AlterTable(ctx context.Context, change TableChange) (TableSpec, error) {
	return MethodAlterTable.Call(ctx, c, change)
}
