package directory

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// A table that asks for neither gets spans of its own while the fleet has fewer than ownTablesUnasked such tables, and
	// fewer than ownSpansUnasked spans. The rest of the map is left for groups, inventories, and tables that ask.
	ownTablesUnasked = 16
	ownSpansUnasked  = 3000

	// maxSharedTables keeps their records, which every node has, within about 1.5 MB.
	maxSharedTables = 10_000

	// maxUsedNumbers leaves half of the numbers free, so that a draw soon finds one.
	maxUsedNumbers = int(fleet.SharedNumberLimit / 2)
)

// provideTableEverywhere serves MethodCreateTable. A shared table is ready once every live cell has stored that it is open,
// and one cell at least. A new leader cannot yet tell which cells are live, and so waits for all.
func (d *Directory) provideTableEverywhere(t *actor.Task, spec adminapi.TableSpec) (adminapi.Progress, error) {
	progress, err := decide(t, d, (*draft).provideTable, spec)
	if _, shared := d.Map().SharedTable(spec.Name); err != nil || !shared || !progress.Done() {
		return progress, err
	}
	if !t.Until(fleet.RenewEvery, func() bool { return !d.Map().SharedRecord(spec.Name).Unwitnessed }) {
		return adminapi.Progress{WaitsFor: "two cells must store table " + spec.Name + ", unless all but one have been failed over"}, nil
	}
	storedSomewhere := false
	for _, c := range d.Map().Cells {
		hasStored := func() bool {
			table, has := d.history.Find(d.view.cells[c.Name].digest).SharedTable(spec.Name)
			return has && !table.Unwitnessed
		}
		if d.look(t).silence(c.Name) < liveFor && !t.Until(fleet.RenewEvery, hasStored) {
			return adminapi.Progress{WaitsFor: c.Name + " has yet to store table " + spec.Name}, nil
		}
		storedSomewhere = storedSomewhere || hasStored()
	}
	if !storedSomewhere {
		return adminapi.Progress{WaitsFor: "no cell has stored table " + spec.Name + ", because none reports to the directory"}, nil
	}
	return progress, nil
}

// shares reports whether a table is, or is to be, a shared one.
func (d *draft) shares(spec adminapi.TableSpec) (bool, error) {
	_, isShared := d.Map.SharedTable(spec.Name)
	_, hasOwn := d.Map.Table(spec.Name)
	hasOwn = hasOwn || spec.Name == defaultTable.Name
	switch {
	case isShared && spec.Spans == adminapi.SpansOwn, hasOwn && spec.Spans == adminapi.SpansShared:
		return false, errTableExists(spec.Name)
	case isShared || hasOwn || !isOrdinary(spec.Name):
		return isShared, nil
	case spec.Spans != "":
		return spec.Spans == adminapi.SpansShared, nil
	}
	own := slices.DeleteFunc(slices.Clone(d.Map.Tables), func(t fleet.Table) bool { return !isOrdinary(t.Name) || SpecOf(t).PerCell })
	return len(own) >= ownTablesUnasked || len(d.Map.Spans) >= ownSpansUnasked, nil
}

// isOrdinary reports whether a table is none of the fleet's own, a group, or a part of an inventory.
func isOrdinary(name string) bool { return !strings.ContainsAny(name, "(:") }

// createSharedTable adds a table to the group for its policy, which it lays out if there is none.
func (d *draft) createSharedTable(table fleet.Table) error {
	table.Regions = slices.Compact(slices.Sorted(slices.Values(table.Regions)))
	if err := d.checkTable(table); err != nil {
		return err
	}
	existing, exists := d.Map.StoredIn(table.Name)
	switch {
	case exists && !samePolicy(existing, table):
		return errTableExists(table.Name)
	case exists:
		return nil
	case !d.informed():
		return errUninformed
	case !d.warm():
		return d.checkHeard("")
	case len(d.Map.SharedTables) >= maxSharedTables && !d.Map.SharedRecord(table.Name).Dropped:
		return adminapi.Errorf(adminapi.Refused, "too_many_tables", "a fleet has at most %d names of shared tables, including dropped ones", maxSharedTables)
	}
	used := d.usedNumbers()
	if len(used) >= maxUsedNumbers {
		return adminapi.Errorf(adminapi.Refused, "too_many_tables", "the fleet has used up its numbers for shared tables").Advise("Add --spans own.")
	}
	group := table
	policy := fmt.Sprint(table.Replicas, table.Regions, table.NoStandby, int64(table.LagLimit))
	if table.Feed.On() {
		policy += fmt.Sprint(" feed ", table.Feed.Retention)
	}
	if table.Home != "" || table.WaitRemote {
		policy += fmt.Sprint(" home ", table.Home, " waits ", table.WaitRemote)
	}
	if table.Keeper {
		policy += " keeper"
	}
	group.Name = sharedtable.GroupName(uint32(xxhash.Sum64String(policy)))
	record := d.Map.SharedRecord(table.Name)
	if release.IsActive(release.Protocol15) {
		record.Incarnation = record.Drops
	} else if record.Drops > 0 && (group.Feed.On() || slices.ContainsFunc(d.Map.Spans, keepsSharedWrites)) {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotFinalized, "the upgrade is not finalized, so a feed or a salvage would show the dropped table %s as the new one", table.Name).
			Advise("Run `cellstone upgrade finalize`, or add --spans own.")
	}
	if err := d.ensureTable(group); err != nil {
		return err
	}
	record.Group, record.Dropped, record.Unwitnessed = group.Name, false, true
	d.putSharedTable(renumbered(record, used), "created")
	return nil
}

// keepsSharedWrites reports whether a span is a group's, and has writes that await a salvage.
func keepsSharedWrites(s fleet.Span) bool {
	return sharedtable.IsGroup(s.Table) && len(s.RetiredCopies)+len(s.RetiredLogs) > 0
}

// drawnNumber returns one of a name's numbers, counting from 1. It is a hash, so that the table of a directory that has
// forgotten another is unlikely to get the other's.
func drawnNumber(name string, draw uint32) uint32 {
	const numbers = uint64(fleet.SharedNumberLimit - fleet.FirstSharedNumber)
	hash := xxhash.NewWithSeed(uint64(draw))
	hash.WriteString(name)
	return fleet.FirstSharedNumber + uint32(hash.Sum64()%numbers)
}

// usedNumbers returns every number that a shared table has had.
func (d *draft) usedNumbers() map[uint32]bool {
	used := make(map[uint32]bool, len(d.Map.SharedTables))
	for _, table := range d.Map.SharedTables {
		used[table.Number] = true
		for draw := range table.Draws {
			used[drawnNumber(table.Name, draw+1)] = true
		}
	}
	return used
}

// renumbered gives a table a number that none has had.
func renumbered(table fleet.SharedTable, used map[uint32]bool) fleet.SharedTable {
	for taken := true; taken; taken = used[table.Number] {
		table.Draws++
		table.Number = drawnNumber(table.Name, table.Draws)
	}
	return table
}

// openSharedTables lets each new shared table serve once two cells have stored it, or all that have not been failed over.
func (d *draft) openSharedTables() {
	for _, table := range d.Map.SharedTables {
		if !table.Unwitnessed {
			continue
		}
		awaited := slices.DeleteFunc(d.witnesses(), func(name string) bool { c, _ := d.Map.Cell(name); return c.Duty == fleet.Failed })
		stored := slices.DeleteFunc(d.onlyLive(d.witnesses()), func(name string) bool { return d.known[name].SharedRecord(table.Name) != table })
		if d.warm() && len(stored) >= max(1, min(2, len(awaited))) {
			table.Unwitnessed = false
			d.putSharedTable(table, "is open")
		}
	}
}

func (d *draft) putSharedTable(table fleet.SharedTable, what string) {
	table.Revision = (table.Revision + 1).In(d.Map.Era)
	d.Map = d.Map.Merge(&fleet.Map{SharedTables: []fleet.SharedTable{table}})
	d.tell("shared table "+table.Name+" "+what, fleet.Span{})
}

// renumberSharedTables gives new numbers to tables that have the same, because one was created while the other was forgotten.
// Neither may keep it, since clients of both have it in their routes.
func (d *draft) renumberSharedTables() {
	uses := map[uint32]int{}
	for _, table := range d.Map.SharedTables {
		uses[table.Number]++
	}
	for _, table := range d.Map.SharedTables {
		if uses[table.Number] > 1 {
			d.putSharedTable(renumbered(table, d.usedNumbers()), "has a new number")
		}
	}
}
