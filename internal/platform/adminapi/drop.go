package adminapi

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
)

// MethodDropTable deletes a table and all its keys.
var MethodDropTable = Declare[DropRequest, None]("drop-table", NeedAdmin).Logged("table drop")

// A DropRequest names a table to drop.
type DropRequest struct {
	Name string `json:"name"`

	// Watch only asks how far a drop has come, so that it leaves alone a new table of the same name.
	Watch bool `json:"watch,omitempty"`
}

// Check refuses the tables that can never be dropped.
func (r DropRequest) Check() error {
	whole, _, _ := percell.Split(r.Name)
	switch _, _, ofInventory := inventory.SplitTableName(r.Name); {
	case r.Name == cell.DefaultTable || ofInventory:
		return Errorf(Invalid, "bad_request", "neither the table %s nor those of inventories can be dropped", cell.DefaultTable)
	case !tableName.MatchString(whole):
		return errBadName("a table's", r.Name)
	}
	return nil
}

// ErrBeingDropped refuses to create a table whose name is not free yet.
func ErrBeingDropped(name string) error {
	return Errorf(Refused, "table_dropping", "an earlier table named %s is still being dropped", name).
		Advise("`cellstone table drop %s --yes` waits for that.", name)
}

// DropTable returns once no range serves the table, and its name is free.
func (c Client) DropTable(ctx context.Context, name string) error {
	return MethodDropTable.Do(ctx, c, DropRequest{Name: name})
}
