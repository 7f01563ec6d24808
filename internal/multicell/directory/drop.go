package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A table is dropped in two steps. Its record first says so, and each home range then refuses the table's clients from one
// place in its log. Only when every home has reported that are the spans removed and the name freed. A home that is out of
// reach must return or be failed over, so a name never has two tables that serve. See journal/4042-altering-and-dropping-tables.md.

const (
	MethodPrepareDrop = "prepare-drop" // It takes a table's name, returns a DropRequest, and changes nothing.
	MethodDropTable   = "drop-table"   // It takes a DropRequest, and returns a Progress. It is safe to repeat.
)

// A DropRequest is an operator's, with what held when that arrived. So one that is late drops neither a new table of the
// same name, nor one that a restore has begun to fill.
type DropRequest struct {
	adminapi.DropRequest
	Drops    uint64         `json:"drops,omitempty"` // See fleet.Map.DropsOf. It includes those of each cell's part.
	Restores fleet.Restores `json:"restores,omitzero"`
}

// DropRequestFor returns the request to drop the table that has a name in a map.
func DropRequestFor(m *fleet.Map, name string) DropRequest {
	req := DropRequest{DropRequest: adminapi.DropRequest{Name: name}, Drops: m.DropsOf(name), Restores: m.Restores}
	for _, drop := range m.Drops {
		if drop.Table != name && percell.Covers(name, drop.Table) {
			req.Drops += m.DropsOf(drop.Table)
		}
	}
	return req
}

func (d *draft) prepareDrop(name string) (DropRequest, error) {
	return DropRequestFor(d.Map, name), nil
}

func (d *draft) dropTable(req DropRequest) (adminapi.Progress, error) {
	if whole := perCellTableOf(d, req.Name); whole.hasItsName() {
		return whole.drop(req)
	}
	return d.dropOneTable(req)
}

func errDropOverruled(name string) error {
	return adminapi.Errorf(adminapi.Refused, "overruled", "since this command began, table %s has been created again, or a restore has begun or ended", name).
		Advise("Run it again if you mean the table that has the name now.")
}

func (d *draft) dropOneTable(req DropRequest) (progress adminapi.Progress, err error) {
	table, exists := d.Map.StoredIn(req.Name)
	switch err = cmp.Or(req.Check(), d.checkMayChangeTables()); {
	case err != nil:
	case !exists && !req.Watch && !d.isDropping(req.Name):
		err = adminapi.ErrUnknownTable(req.Name)
	case !exists || req.Watch:
	case req != DropRequestFor(d.Map, req.Name):
		err = errDropOverruled(req.Name)
	case table.Name == req.Name:
		table.Dropping = true
		err = d.replaceTable(table, "is being dropped")
	default:
		err = d.beginPurge(table, req.Name)
	}
	if table, dropping := d.Map.Dropping(req.Name); dropping {
		progress.WaitsFor = d.dropWaitsFor(table)
	}
	return progress, err
}

func (d *draft) isDropping(name string) bool {
	_, dropping := d.Map.Dropping(name)
	return dropping
}

func (d *draft) beginPurge(group fleet.Table, name string) error {
	if group.Purge.Pending {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "table %s of the same group is being dropped; try again afterwards", group.Purge.Table)
	}
	group.Purge = sharedtable.Purge{Number: group.Purge.Number + 1, Table: name, Pending: true}
	if err := d.replaceTable(group, "is being purged of table "+name); err != nil {
		return err
	}
	shared, _ := d.Map.SharedTable(name)
	shared.Dropped, shared.Drops = true, shared.Drops+1
	d.putSharedTable(shared, "is being dropped")
	return nil
}

// undropped returns a span that holds up a drop from a table or a group.
func (d *draft) undropped(table fleet.Table) (fleet.Span, bool) {
	spans := d.spans(ofTable(table.Name))
	i := slices.IndexFunc(spans, func(s fleet.Span) bool {
		report := d.account(s, s.Home.Cell)
		return !d.mayAlter(s) || !report.Enacted || !table.Dropping && !report.Purged
	})
	return spans[max(i, 0)], i >= 0
}

func (d *draft) dropWaitsFor(table fleet.Table) string {
	s, _ := d.undropped(table)
	return fmt.Sprintf("the drop of table %s %s", cmp.Or(table.Purge.Table, table.Name), d.waitsOn(s.Home.Cell, "to give up its part"))
}

// finishDrops takes the second step of every drop that is ready for it.
func (d *draft) finishDrops() {
	for _, table := range d.Map.Tables {
		if !table.Dropping && !table.Purge.Pending {
			continue
		}
		// A directory that had forgotten a purge may have created the table again.
		if _, waits := d.undropped(table); waits && d.isDropping(cmp.Or(table.Purge.Table, table.Name)) {
			continue
		}
		if table.Purge.Pending = false; table.Dropping {
			d.removeTable(table)
		} else {
			_ = d.replaceTable(table, "has been purged") // If a span cannot change now, a later plan will do this.
		}
	}
}

func (d *draft) removeTable(table fleet.Table) {
	drop, _ := d.Map.LastDrop(table.Name)
	drop.Table, drop.Incarnation = table.Name, table.Incarnation
	var holders []string
	for _, s := range d.spans(ofTable(table.Name)) {
		holders = append(holders, describeSpan(s).RetiredCopies...)
		drop.Incarnation, drop.Epochs = max(drop.Incarnation, s.Incarnation), drop.Epochs+s.Epoch
		delete(d.Notes, s.ID)
	}
	d.Map = d.Map.Merge(&fleet.Map{Drops: []fleet.Drop{drop}})
	what := "table " + table.Name + " dropped"
	if len(holders) > 0 {
		what += ", with the unsalvaged copies in " + list(holders)
	}
	d.tell(what, fleet.Span{})
}
