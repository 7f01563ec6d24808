package backup

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// narrow leaves in a manifest only the table that the options name, if they name one.
func (m *Manifest) narrow(o Options) error {
	if o.Table == "" {
		return nil
	}
	other := func(t adminapi.TableSpec) bool { return !percell.Covers(o.Table, t.Name) }
	chosen := slices.DeleteFunc(slices.Clone(m.Tables), other)
	isInventory := slices.ContainsFunc(adminapi.InventoriesOf(m.Tables), func(spec adminapi.InventorySpec) bool { return spec.Name == o.Table })
	if _, _, ofInventory := inventory.SplitTableName(o.Table); ofInventory || len(chosen) == 0 && isInventory {
		return adminapi.Errorf(adminapi.Invalid, "bad_usage", "an inventory is restored only with the whole backup")
	}
	if len(chosen) == 0 {
		var names []string
		for _, t := range m.Tables {
			names = append(names, t.Name)
		}
		return adminapi.Errorf(adminapi.NotFound, "unknown_table", "the backup has no table %q", o.Table).Advise("It has: %s.", strings.Join(names, ", "))
	}
	renamed := adminapi.TableSpec{Name: cmp.Or(o.As, o.Table), Replicas: chosen[0].Replicas}
	if chosen[0].Name == o.Table { // One table may become one cell's part, but a per-cell table may not.
		renamed = renamed.Whole()
	}
	if err := renamed.Check(); err != nil {
		return err
	}
	stored := storedTables(chosen)
	m.Tables, m.Files = chosen, slices.DeleteFunc(m.Files, func(f File) bool { return !stored[f.Table] })
	return nil
}

// nameOf returns the fleet's name for one of the tables that are restored. The parts of a per-cell table keep their cells.
func (o Options) nameOf(table string) string {
	if o.As == "" {
		return table
	}
	return o.As + strings.TrimPrefix(table, o.Table)
}

// name tells this restore from any other. The fleet remembers it until the restore ends.
func (r *Restore) name() string {
	if o := r.options; o.Table != "" {
		return r.Manifest.ID + " (table " + o.Table + " as " + o.nameOf(o.Table) + ")"
	}
	return r.Manifest.ID
}

// MayFill reports whether a restore, named as in Layout.Restoring, may write to one of the fleet's tables.
func MayFill(restore, table string) bool {
	described, ofOneTable := strings.CutSuffix(restore, ")")
	filled := described[strings.LastIndexByte(described, ' ')+1:]
	return restore != "" && (!ofOneTable || percell.Covers(filled, table) || percell.Covers(table, filled))
}
