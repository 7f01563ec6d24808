package backup

import (
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A backup holds a group of shared tables as it is stored, so that it reads each range once. A table may be shared in the
// backup and not in the fleet, or the other way round. So a restore finds each row's table, and then where that is stored now.

// destinations gives, for each of a backup's tables, the fleet's table of that name.
type destinations map[string]adminapi.TableSpec

func (r *Restore) destinationsIn(l Layout) (destinations, error) {
	to := destinations{}
	for _, spec := range r.Manifest.Tables {
		i := indexOf(l.Tables, r.options.nameOf(spec.Name))
		if i < 0 {
			return nil, adminapi.Errorf(adminapi.Refused, CodeUnavailable, "the fleet no longer lists table %s", r.options.nameOf(spec.Name))
		}
		to[spec.Name] = l.Tables[i]
	}
	return to, nil
}

// sort returns some rows of a stored table as they are to be stored, by the table that takes them. It leaves out the rows of a
// shared table that the backup does not list, which its fleet had forgotten.
func (to destinations) sort(storedTable string, rows []eval.Keyed) map[string][]eval.Keyed {
	sorted := map[string][]eval.Keyed{}
	for _, row := range rows {
		if row.IsOwnID() {
			if spec, listed := to[storedTable]; listed && takesOwnIDs(spec) {
				sorted[spec.Name] = append(sorted[spec.Name], row)
			}
			continue
		}
		var name string
		name, row.Key = sharedtable.Unwrap(storedTable, row.Key)
		spec, listed := to[name]
		if spec.Group != "" {
			row.Key = sharedtable.AppendKey(nil, spec.Name, row.Key)
		}
		if listed {
			sorted[spec.StoredIn()] = append(sorted[spec.StoredIn()], row)
		}
	}
	return sorted
}

// takesOwnIDs reports whether a table's records would mean after a restore what they meant before. A record does not name its
// shared table, and an inventory is repaired to agree with its carts.
func takesOwnIDs(spec adminapi.TableSpec) bool {
	_, _, ofInventory := inventory.SplitTableName(spec.Name)
	return spec.Group == "" && !ofInventory
}

// tablesIn returns the backup's tables that the fleet already stores in some table.
func (r *Restore) tablesIn(storedTable string) (names []string) {
	for _, spec := range r.Manifest.Tables {
		if i := indexOf(r.layout.Tables, r.options.nameOf(spec.Name)); i >= 0 && r.layout.Tables[i].StoredIn() == storedTable {
			names = append(names, r.layout.Tables[i].Name)
		}
	}
	return names
}
