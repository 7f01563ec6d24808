package backup

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A backup holds each part of a per-cell table as a table. A part keeps its name in any fleet, because programs have stored
// the names of cells. So a restore may add a part for a cell that the fleet lacks.

// planPart fits the spec of a part that the fleet lacks. It has the policy of the other parts, if the fleet has any.
func (r *Restore) planPart(spec adminapi.TableSpec, inBackup string) (adminapi.TableSpec, error) {
	whole, cellName, _ := percell.Split(spec.Name)
	if _, from, _ := percell.Split(inBackup); cellName == "" || cellName != from && !slices.Contains(r.layout.Cells, cellName) {
		return spec, adminapi.Errorf(adminapi.Invalid, "unknown_cell", "the fleet has no cell named %q, so it can have no table %s", cellName, spec.Name)
	}
	spec.Home, spec.Spans = "", ""
	if i := slices.IndexFunc(r.layout.Tables, func(t adminapi.TableSpec) bool { return t.PerCell && t.Whole().Name == whole }); i >= 0 {
		spec = r.keepPolicy(r.layout.Tables[i].Named(spec.Name), spec)
	}
	return spec, nil
}

// requestFor returns what creates a listed table. For a part, that is the whole per-cell table.
func requestFor(spec adminapi.TableSpec) adminapi.TableSpec {
	if _, cellName, isPart := percell.Split(spec.Name); isPart {
		spec.RestoredCells = inventory.ListOfCells([]string{cellName})
	}
	return spec.Whole()
}
