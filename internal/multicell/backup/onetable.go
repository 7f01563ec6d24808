package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// narrow leaves in a manifest only the table or the inventory that the options name, if they name one. It leaves out what an
// interrupted `inventory create` had made, since an inventory exists only once the table of its carts does.
func (m *Manifest) narrow(o Options) (err error) {
	m.Tables = slices.DeleteFunc(slices.Clone(m.Tables), func(t adminapi.TableSpec) bool {
		name, _, ofInventory := inventory.SplitTableName(t.Name)
		return ofInventory && !m.hasInventory(name)
	})
	chosen := m.Tables
	if o.Inventory != "" {
		chosen, err = m.tablesOfInventory(o)
	} else if o.Table != "" {
		chosen, err = m.tablesNamed(o)
	}
	if err == nil {
		m.Tables = chosen
	}
	return err
}

func (m *Manifest) tablesOfInventory(o Options) ([]adminapi.TableSpec, error) {
	chosen := slices.DeleteFunc(slices.Clone(m.Tables), func(t adminapi.TableSpec) bool {
		name, _, ofInventory := inventory.SplitTableName(t.Name)
		return !ofInventory || name != o.Inventory
	})
	found := adminapi.InventoriesOf(chosen)
	if len(found) == 0 {
		return nil, adminapi.Errorf(adminapi.NotFound, "unknown_inventory", "the backup of %s has no inventory %q", timeText(m.Time()), o.Inventory)
	}
	found[0].Name = o.nameOf(o.Inventory)
	_, err := found[0].Tables()
	return chosen, err
}

func (m *Manifest) hasInventory(name string) bool {
	return indexOf(m.Tables, inventory.Carts.Name(name)) >= 0
}

func (m *Manifest) tablesNamed(o Options) ([]adminapi.TableSpec, error) {
	other := func(t adminapi.TableSpec) bool { return !percell.Covers(o.Table, t.Name) }
	chosen := slices.DeleteFunc(slices.Clone(m.Tables), other)
	if name, _, ofInventory := inventory.SplitTableName(o.Table); ofInventory || len(chosen) == 0 && m.hasInventory(o.Table) {
		return nil, adminapi.Errorf(adminapi.Invalid, "bad_usage", "an inventory is restored only whole").Advise("Give --inventory %s.", name)
	}
	if len(chosen) == 0 {
		var names []string
		for _, t := range m.Tables {
			names = append(names, t.Name)
		}
		return nil, adminapi.Errorf(adminapi.NotFound, "unknown_table", "the backup has no table %q", o.Table).
			Advise("As of %s it has: %s.", timeText(m.Time()), someOf(names))
	}
	renamed := adminapi.TableSpec{Name: cmp.Or(o.As, o.Table), Replicas: chosen[0].Replicas}
	if chosen[0].Name == o.Table { // One table may become one cell's part, but a per-cell table may not.
		renamed = renamed.Whole()
	}
	return chosen, renamed.Check()
}

// someOf lists names, unless they are very many.
func someOf(names []string) string {
	const most = 50
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// only returns the name of the table or the inventory that is restored alone, or "".
func (o Options) only() string { return cmp.Or(o.Inventory, o.Table) }

// nameOf returns the fleet's name for a table or an inventory that is restored. The parts of either keep their endings.
func (o Options) nameOf(table string) string {
	if o.As == "" {
		return table
	}
	return o.As + strings.TrimPrefix(table, o.only())
}

// name tells this restore from any other. The fleet remembers it until the restore ends.
func (r *Restore) name() string {
	name, o := r.Manifest.ID, r.options
	if r.moment != nil && !r.moment.isACut() {
		name += " at " + timeText(r.Manifest.Time())
	}
	if r.moment != nil && r.moment.laterNotices > 0 {
		name += fmt.Sprintf(" less %d runs of dropped writes", r.moment.laterNotices)
	}
	switch {
	case o.Inventory != "":
		return name + " (inventory " + o.Inventory + " as " + o.nameOf(o.Inventory) + ")"
	case o.Table != "":
		return name + " (table " + o.Table + " as " + o.nameOf(o.Table) + ")"
	}
	return name
}

// MayFill reports whether a restore, named as in Layout.Restoring, may write to one of the fleet's tables.
func MayFill(restore, table string) bool {
	described, ofOneTable := strings.CutSuffix(restore, ")")
	filled := described[strings.LastIndexByte(described, ' ')+1:]
	table, _, _ = inventory.SplitTableName(table)
	return restore != "" && (!ofOneTable || percell.Covers(filled, table) || percell.Covers(table, filled))
}
