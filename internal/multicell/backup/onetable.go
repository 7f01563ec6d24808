package backup

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// narrow leaves in a manifest only the table that the options name, if they name one.
func (m *Manifest) narrow(o Options) error {
	if o.Table == "" {
		return nil
	}
	i := indexOf(m.Tables, o.Table)
	isInventory := slices.ContainsFunc(adminapi.InventoriesOf(m.Tables), func(spec adminapi.InventorySpec) bool { return spec.Name == o.Table })
	if _, _, ofInventory := inventory.SplitTableName(o.Table); ofInventory || i < 0 && isInventory {
		return adminapi.Errorf(adminapi.Invalid, "bad_usage", "an inventory is restored only with the whole backup")
	}
	if i < 0 {
		var names []string
		for _, t := range m.Tables {
			names = append(names, t.Name)
		}
		return adminapi.Errorf(adminapi.NotFound, "unknown_table", "the backup has no table %q", o.Table).Advise("It has: %s.", strings.Join(names, ", "))
	}
	if err := (adminapi.TableSpec{Name: o.nameOf(o.Table), Replicas: m.Tables[i].Replicas}).Check(); err != nil {
		return err
	}
	m.Tables = m.Tables[i : i+1]
	m.Files = slices.DeleteFunc(m.Files, func(f File) bool { return f.Table != m.Tables[0].StoredIn() })
	return nil
}

// nameOf returns the fleet's name for one of the tables that are restored.
func (o Options) nameOf(table string) string { return cmp.Or(o.As, table) }

// name tells this restore from any other. The fleet remembers it until the restore ends.
func (r *Restore) name() string {
	if o := r.options; o.Table != "" {
		return r.Manifest.ID + " (table " + o.Table + " as " + o.nameOf(o.Table) + ")"
	}
	return r.Manifest.ID
}

// MayFill reports whether a restore, named as in Layout.Restoring, may write to one of the fleet's tables.
func MayFill(restore, table string) bool {
	ofOneTable := strings.HasSuffix(restore, ")")
	return restore != "" && (!ofOneTable || strings.HasSuffix(restore, " as "+table+")"))
}
