package directory

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// MethodAlterTable takes a TableChange, and returns a Progress. It is safe to repeat.
const MethodAlterTable = "alter-table"

func (d *draft) alterTable(change adminapi.TableChange) (adminapi.Progress, error) {
	if whole := perCellTableOf(d, change.Name); whole.hasItsName() {
		return whole.alter(change)
	}
	return d.alterOneTable(change)
}

// alterOneTable gives a table a new policy. Each of its spans gets a new revision in the same draft, so that every range takes
// the policy with its role, at one place in its log.
func (d *draft) alterOneTable(change adminapi.TableChange) (adminapi.Progress, error) {
	old, exists := d.Map.StoredIn(change.Name)
	if err := d.checkMayChangeTables(); err != nil {
		return adminapi.Progress{}, err
	}
	if !exists {
		return adminapi.Progress{}, adminapi.ErrUnknownTable(change.Name)
	}
	next, err := d.altered(old, change)
	if err == nil && (!samePolicy(old, next) || old.Owners != next.Owners) {
		if err = d.checkPlaceable(next); err == nil {
			err = d.replaceTable(next, "altered")
		}
	}
	return d.progressOfAlteration(old.Name), err
}

func (d *draft) checkMayChangeTables() error {
	if !d.informed() {
		return errUninformed
	}
	if !d.warm() {
		return d.checkHeard("")
	}
	return nil
}

// checkPlaceable refuses a policy that the fleet has no cells for.
func (d *draft) checkPlaceable(table fleet.Table) error {
	if isOrdinary(table.Name) {
		if err := d.checkTable(table); err != nil {
			return err
		}
	}
	old, _ := d.Map.Table(table.Name)
	if err := d.checkMayBeDurable(old, table); err != nil {
		return err
	}
	waived := table.LagLimit == old.LagLimit && d.unwritable(old, d.homes(old)) // See waiveLagLimit.
	switch homes := d.homes(table); {
	case len(homes) == 0:
		return errNoHome(table)
	case d.unwritable(table, homes) && !waived:
		return errUnwritable(table, "alter")
	}
	for _, s := range d.spans(ofTable(table.Name)) {
		for _, c := range s.Copies() {
			if table.Replicas > old.Replicas && d.mostReplicas(c.Cell) < table.Replicas {
				return adminapi.Errorf(adminapi.Refused, "no_cell", "%s holds a part of table %s, and has fewer than %d checkout nodes", c.Cell, table.Name, table.Replicas).
					Advise(adviceOnReplicas, table.Replicas/2)
			}
		}
	}
	return nil
}

// altered returns a table's record after a change.
func (d *draft) altered(old fleet.Table, change adminapi.TableChange) (fleet.Table, error) {
	spec := SpecOf(old)
	spec.Name = change.Name
	spec, err := change.AppliedTo(spec)
	if err != nil {
		return old, err
	}
	next := d.tableOfSpec(spec)
	next.Regions = slices.Compact(slices.Sorted(slices.Values(next.Regions)))
	next.Feed, next.Revision, next.Incarnation = spec.FeedAfter(old.Feed, d.wall), old.Revision, old.Incarnation
	next.FilledBy = old.FilledBy
	if old.Name != change.Name && !samePolicy(old, next) {
		return old, adminapi.Errorf(adminapi.Refused, "shared_table", "table %s shares its policy with the other tables of %s", change.Name, old.Name).
			Advise("Create a table with the policy that you want, and copy the rows with `cellstone export` and `cellstone import`.")
	}
	return next, nil
}

func (d *draft) mayAlter(s fleet.Span) bool {
	return d.mayChange(s) && s.Phase == fleet.Serving && !s.AwaitsWitness()
}

// replaceTable revises a table's record and all its spans.
func (d *draft) replaceTable(next fleet.Table, what string) error {
	spans := d.spans(ofTable(next.Name))
	if i := slices.IndexFunc(spans, func(s fleet.Span) bool { return !d.mayAlter(s) }); i >= 0 {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "span %d of table %s is being moved or failed over; try again afterwards", spans[i].ID, next.Name)
	}
	old, _ := d.Map.Table(next.Name)
	next.Revision = (next.Revision + 1).In(d.Map.Era)
	if next.DurableIn = old.DurableIn; next.Durable != old.Durable {
		next.DurableIn = next.Revision
	}
	d.Map = d.Map.Merge(&fleet.Map{Tables: []fleet.Table{next}})
	for _, s := range spans {
		if next.LagLimit != old.LagLimit {
			s.AwaitsStandby = next.LagLimit > 0
		}
		d.revise(s)
	}
	d.tell("table "+next.Name+" "+what, fleet.Span{})
	return nil
}

// progressOfAlteration waits for a home even while it is silent, since it may be serving under the old policy.
func (d *draft) progressOfAlteration(name string) adminapi.Progress {
	for _, s := range d.spans(ofTable(name)) {
		if cellName := d.laggard(s); cellName == s.Home.Cell || cellName != "" && d.silence(cellName) < liveFor {
			return adminapi.Progress{WaitsFor: fmt.Sprintf("the change to table %s %s", name, d.waitsOn(cellName, "to alter its part"))}
		}
	}
	return adminapi.Progress{}
}
