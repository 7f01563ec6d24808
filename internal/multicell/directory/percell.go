package directory

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A perCellTable decides for all the parts of one per-cell table at once. Each part is an ordinary table that prefers its own
// cell. The whole has no record: it exists while some part does, and a new cell's part copies that one's policy.
// See journal/6330-a-table-for-each-cell.md.
type perCellTable struct {
	d     *draft
	name  string
	parts []fleet.Table // Without those that are being dropped.

	dropping []fleet.Table
}

// perCellTableOf finds the one that a name stands for, or that it names a part of. It has no parts if there is none.
func perCellTableOf(d *draft, name string) perCellTable {
	p := perCellTable{d: d}
	p.name, _, _ = percell.Split(name)
	for _, part := range d.Map.PerCell(p.name) {
		if part.Dropping {
			p.dropping = append(p.dropping, part)
		} else {
			p.parts = append(p.parts, part)
		}
	}
	return p
}

func (p perCellTable) hasItsName() bool { return len(p.parts)+len(p.dropping) > 0 }

// provide serves MethodCreateTable for a name that this has, or is to have.
func (p perCellTable) provide(spec adminapi.TableSpec) (progress adminapi.Progress, _ error) {
	_, isOrdinary := p.d.Map.StoredIn(p.name)
	switch err := cmp.Or(spec.Check(), p.d.checkMayChangeTables()); {
	case err != nil:
		return progress, err
	case len(p.d.Map.Cells) == 0:
		return progress, errUninformed
	case p.d.isDropping(p.name), len(p.parts) == 0 && len(p.dropping) > 0:
		return progress, adminapi.ErrBeingDropped(p.name)
	case isOrdinary || !spec.PerCell:
		return progress, spec.ErrOtherKind()
	}
	var cells []string
	for _, c := range p.d.Map.Cells {
		if !c.Retired || len(p.parts) == 0 && (c.MayReturn || outlivesItsCell(p.d.Map, c.Name)) {
			cells = append(cells, c.Name)
		}
	}
	cells = spec.RestoredCells.AddTo(cells)
	spec.RestoredCells, spec.Spans = "", ""
	for _, cellName := range cells {
		part := p.d.tableOfSpec(spec.Named(percell.Part(p.name, cellName)))
		if p.d.isDropping(part.Name) {
			return progress, adminapi.ErrBeingDropped(part.Name)
		}
		if err := p.d.createTable(part); err != nil {
			return progress, err
		}
		progress = cmp.Or(progress, p.d.progressOfTable(part.Name))
	}
	return progress, nil
}

// outlivesItsCell reports whether programs may still use a forgotten cell's name, and so need its part of a new table. They
// find it in the ids of carts, and beside the customers of another table's part.
func outlivesItsCell(m *fleet.Map, name string) bool {
	return slices.ContainsFunc(m.Tables, func(table fleet.Table) bool {
		_, cellName, isPart := percell.Split(table.Name)
		return !table.Dropping && (table.Shards > 0 || isPart && cellName == name)
	})
}

// alter serves MethodAlterTable.
func (p perCellTable) alter(change adminapi.TableChange) (progress adminapi.Progress, _ error) {
	if !slices.ContainsFunc(p.parts, func(part fleet.Table) bool { return percell.Covers(change.Name, part.Name) }) {
		return progress, adminapi.ErrUnknownTable(change.Name)
	}
	if change.Name != p.name {
		return progress, adminapi.Errorf(adminapi.Invalid, "bad_request", "table %s has one policy in all its cells", p.name).
			Advise("Run `cellstone table alter %s`.", p.name)
	}
	for _, part := range p.parts {
		change.Name = part.Name
		left, err := p.d.alterOneTable(change)
		if err != nil {
			return progress, err
		}
		progress = cmp.Or(progress, left)
	}
	return progress, nil
}

// drop serves MethodDropTable. One part may go by itself only once its cell has, or the next plan would make it again.
func (p perCellTable) drop(req DropRequest) (progress adminapi.Progress, _ error) {
	if _, cellName, isPart := percell.Split(req.Name); isPart {
		_, exists := p.d.Map.StoredIn(req.Name)
		if c, known := p.d.Map.Cell(cellName); exists && !req.Watch && known && !c.IsForgotten() {
			return progress, adminapi.Errorf(adminapi.Refused, "cell_in_fleet", "%s keeps its part of table %s until the cell is forgotten", cellName, p.name).
				Advise("`cellstone table drop %s --yes` drops every cell's part.", p.name)
		}
		return p.d.dropOneTable(req)
	}
	if err := p.d.checkMayChangeTables(); err != nil {
		return progress, err
	}
	if len(p.parts) > 0 && !req.Watch {
		if req != DropRequestFor(p.d.Map, p.name) {
			return progress, errDropOverruled(p.name)
		}
		p.dropping = append(p.dropping, p.parts...)
	}
	for _, part := range p.dropping {
		left, err := p.d.dropOneTable(DropRequestFor(p.d.Map, part.Name))
		if err != nil {
			return progress, err
		}
		progress = cmp.Or(progress, left)
	}
	return progress, nil
}

// missingParts returns the tables that cells lack because they have joined since those were created.
func missingParts(m *fleet.Map) (missing []fleet.Table) {
	var models []fleet.Table
	names := map[string]bool{}
	for _, table := range m.Tables {
		names[table.Name] = true
		if whole, _, isPart := percell.Split(table.Name); isPart && !table.Dropping && (len(models) == 0 || models[len(models)-1].Name != whole) {
			table.Name = whole
			models = append(models, table)
		}
	}
	for _, model := range models {
		for _, c := range m.Cells {
			if part := model; c.Admitted() && !names[percell.Part(model.Name, c.Name)] {
				part.Name = percell.Part(model.Name, c.Name)
				missing = append(missing, part)
			}
		}
	}
	return missing
}

// addMissingParts is a step of each plan. Status names a part that cannot be made.
func addMissingParts(d *draft) {
	for _, part := range missingParts(d.Map) {
		part.Revision, part.Feed = 0, SpecOf(part).FirstFeed(d.wall)
		_ = d.ensureTable(part)
	}
}

// firstHomes returns the cells that a new table is laid out over. One that is meant for a single cell begins in a single cell,
// since spans never merge. A per-cell table does not wait for a cell that is down: that part begins elsewhere, and moves later.
func firstHomes(d *draft, table fleet.Table) []string {
	homes := d.onlyLive(d.homes(table))
	if _, _, isPart := percell.Split(table.Name); isPart && len(homes) == 0 {
		anywhere := table
		anywhere.Name = ""
		homes = d.onlyLive(d.homes(anywhere))
	}
	if len(homes) > 1 && d.Map.HomeCell(table) != "" {
		i := xxhash.Sum64String(table.Name) % uint64(len(homes))
		return homes[i : i+1]
	}
	return homes
}

// isAway reports whether a table's one cell is not among its homes. It is then not shared out, which would split it for good.
func isAway(m *fleet.Map, table fleet.Table, homes []string) bool {
	own := m.HomeCell(table)
	return own != "" && !slices.Contains(homes, own)
}
