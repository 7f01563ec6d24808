package backup

import (
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A backup holds a group of shared tables as it is stored, so that it reads each range once. A table may be shared in the
// backup and not in the fleet, or the other way round. So a restore finds each row's table, and then where that is stored now.

// destinations gives, for each of a backup's tables, the fleet's table that takes its rows.
type destinations struct {
	tables map[string]adminapi.TableSpec
	salted map[uint64]sharedtable.Owner // The backup's shared tables, by sharedtable.Salt.

	incarnations map[string]uint32 // In the backup.
}

func (r *Restore) destinationsIn(l Layout) (destinations, error) {
	to := destinations{tables: map[string]adminapi.TableSpec{}, salted: map[uint64]sharedtable.Owner{}, incarnations: map[string]uint32{}}
	for _, spec := range r.Manifest.Tables {
		i := indexOf(l.Tables, r.options.nameOf(spec.Name))
		if i < 0 {
			return to, adminapi.Errorf(adminapi.Refused, CodeUnavailable, "the fleet no longer lists table %s", r.options.nameOf(spec.Name))
		}
		to.tables[spec.Name], to.incarnations[spec.Name] = l.Tables[i], spec.Incarnation
		if spec.Group != "" {
			to.salted[sharedtable.Salt(spec.Name)] = ownerOf(spec)
		}
	}
	return to, nil
}

func ownerOf(spec adminapi.TableSpec) sharedtable.Owner {
	if spec.Group == "" {
		return sharedtable.Owner{}
	}
	return sharedtable.Owner{Name: spec.Name, Drops: spec.Drops, Incarnation: spec.Incarnation}
}

// partsIn returns the parts of a layout that store the tables.
func (to destinations) partsIn(l Layout) []Part {
	stored := storedTables(slices.Collect(maps.Values(to.tables)))
	return slices.DeleteFunc(slices.Clone(l.Parts), func(p Part) bool { return !stored[p.Table] })
}

// sort returns some rows of a stored table as they are to be stored, by the table that takes them. It leaves out the rows of a
// shared table that the backup does not list, which its fleet had forgotten or dropped, and those that say whether a shard is open or durable.
func (to destinations) sort(storedTable string, rows []eval.Keyed) map[string][]eval.Keyed {
	sorted := map[string][]eval.Keyed{}
	for _, row := range rows {
		if row.IsOwnID() {
			name, from := storedTable, to.salted[row.OwnIDSalt()]
			if sharedtable.IsGroup(storedTable) {
				name = from.Name
			}
			if spec, listed := to.tables[name]; listed {
				sorted[spec.StoredIn()] = append(sorted[spec.StoredIn()], row.WithOwnIDMoved(from, ownerOf(spec)))
			}
			continue
		}
		name, key := sharedtable.Unwrap(storedTable, row.Key)
		spec, listed := to.tables[name]
		listed = listed && sharedtable.IncarnationOf(storedTable, row.Key) == to.incarnations[name]
		if row.Key = key; spec.Group != "" {
			row.Key = sharedtable.AppendKey(nil, ownerOf(spec).StoredName(), key)
		}
		if listed && (spec.Shards == 0 || !inventory.IsGateKey(row.Key)) {
			sorted[spec.StoredIn()] = append(sorted[spec.StoredIn()], row)
		}
	}
	return sorted
}

// tablesIn returns the backup's tables that the fleet already stores in some table, in the order that eval.Step needs.
func (r *Restore) tablesIn(storedTable string) (names []string) {
	for _, spec := range r.Manifest.Tables {
		if i := indexOf(r.layout.Tables, r.options.nameOf(spec.Name)); i >= 0 && r.layout.Tables[i].StoredIn() == storedTable {
			names = append(names, r.layout.Tables[i].Name)
		}
	}
	return slices.Sorted(slices.Values(names))
}
