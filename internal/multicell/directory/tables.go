package directory

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	defaultTable = fleet.Table{Name: cell.DefaultTable, Replicas: 3}
	jobsTable    = fleet.Table{Name: fleet.JobsTable, Replicas: 3}
)

// createTable lays a table out over the live cells, unless the same one exists.
func (d *draft) createTable(table fleet.Table) error {
	table.Regions = slices.Compact(slices.Sorted(slices.Values(table.Regions)))
	if err := d.checkTable(table); err != nil {
		return err
	}
	return d.ensureTable(table)
}

// hasBegun reports whether the directory knows of a fleet. Only an operator makes the first table, which begins one, because a
// directory that replaces another and hears only new cells sees just what a first one would. See journal/6211-who-begins-a-fleet.md.
func (d *draft) hasBegun() bool { return len(d.Map.Tables) > 0 }

const notBegun = "no cell that has registered is in a fleet yet; to begin a new one, run `cellstone table create default` once all its cells have; " +
	"if this directory replaces another, first let the old cells reach it"

// lacksJobs reports whether the table of jobs is due. It follows the default table.
func (d *draft) lacksJobs() bool {
	_, due := d.Map.Table(defaultTable.Name)
	_, exists := d.Map.Table(jobsTable.Name)
	return d.jobs && due && !exists
}

func (d *draft) ensureTable(table fleet.Table) error {
	existing, exists := d.Map.Table(table.Name)
	if !exists && table.Name == defaultTable.Name {
		existing = defaultTable
	}
	if existing.Name != "" && !samePolicy(existing, table) {
		return errTableExists(table.Name)
	}
	if exists {
		return nil
	}
	homes := firstHomes(d, table)
	unwritable := d.unwritable(table, homes)
	switch {
	case !d.informed() || len(d.Map.Cells) == 0 || d.now-d.grown < min(d.pace.Settle, 3*fleet.RenewEvery/2): // More may be on their way.
		return errUninformed
	case !d.warm():
		return d.checkHeard("")
	case !d.hasBegun() && d.isAdmitting(): // The first cells would get it all, and pass it on one span at a time.
		return errUninformed
	case (len(homes) == 0 || unwritable) && len(d.witnesses()) < len(d.Map.Members()):
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "no cell may hold table %s yet, and one is still joining", table.Name)
	case len(homes) == 0:
		return errNoHome(table)
	case unwritable:
		return errUnwritable(table, "create")
	case table.Name != jobsTable.Name && len(d.Map.Spans) >= maxSpansForNewTable:
		return adminapi.Errorf(adminapi.Refused, "too_many_tables", "the directory has no room for more than its %d spans", len(d.Map.Spans)).
			Advise("A shared table needs none if another shared table has the same policy; see `cellstone table list`.")
	}
	if !d.hasBegun() {
		d.recordProtocol(release.Newest) // A new fleet has no older build to go back to.
	}
	table.Incarnation = d.Map.NextIncarnation(table.Name)
	if table.Shards > 0 {
		d.layOutShards(table, homes)
	} else {
		d.layOut(table, homes)
	}
	// The first table gives the fleet its ID. A cell's ID will do, because it is random and the cell is in no other fleet.
	firstHome, _ := d.Map.Cell(homes[0])
	d.Map = d.Map.Merge(&fleet.Map{Fleet: firstHome.CellID, Tables: []fleet.Table{table}})
	return nil
}

// recordProtocol puts the fleet's active protocol in the map, from which nodes and cells that join later take it.
func (d *draft) recordProtocol(active release.Protocol) {
	if active >= release.Protocol15 && active > d.Map.Protocol {
		d.Map, d.changed = d.Map.Merge(&fleet.Map{Protocol: active}), true
	}
}

// limitsLag reports whether a table's spans refuse writes before they have had a standby. Nobody asks for the lag limits of
// an inventory's tables, so in a fleet of one cell those begin as waiveLagLimit would leave them.
func (d *draft) limitsLag(table fleet.Table) bool {
	_, _, ofInventory := inventory.SplitTableName(table.Name)
	return table.LagLimit > 0 && !(ofInventory && len(d.Map.Members()) == 1)
}

// unwritable reports whether a table's lag limit would refuse every write in one of some homes, for want of a standby.
func (d *draft) unwritable(table fleet.Table, homes []string) bool {
	return d.limitsLag(table) && slices.ContainsFunc(homes, func(home string) bool { return len(d.protectorsOf(table, home)) == 0 })
}

func errNoHome(table fleet.Table) error {
	return adminapi.Errorf(adminapi.Refused, "no_cell", "no live, active cell with %d checkout nodes may hold table %s", table.Replicas, table.Name).
		Advise(adviceOnReplicas, table.Replicas/2)
}

const adviceOnReplicas = "Drained nodes do not count, nor do more than %d in one domain."

func errUnwritable(table fleet.Table, command string) error {
	return adminapi.Errorf(adminapi.Refused, "no_cell", "no second cell may hold a standby of table %s, so its lag limit would refuse every write", table.Name).
		Advise("Add a cell with %d checkout nodes in the table's regions, or run `cellstone table %s %s` with more regions or no lag limit.", table.Replicas, command, table.Name)
}

// maxSpansForNewTable leaves room for what cannot be refused. A failover adds a retired copy to each span, and a backfill an
// incoming copy, and the whole map must still fit in one message.
const maxSpansForNewTable = 5000

func errTableExists(name string) error {
	return adminapi.Errorf(adminapi.Refused, "table_exists", "table %s exists already, with another policy; see `cellstone table list`", name)
}

func (d *draft) checkTable(table fleet.Table) error {
	if err := (adminapi.TableSpec{Name: table.Name, Replicas: table.Replicas, Shards: table.Shards, Keep: adminapi.MillisOf(table.Keep)}).Whole().Check(); err != nil {
		return err
	}
	if table.LagLimit < 0 || table.LagLimit > 0 && table.NoStandby {
		return adminapi.Errorf(adminapi.Invalid, "bad_request", "a lag limit is above zero, and is for a table with standbys")
	}
	if (table.WaitRemote || table.Keeper) && table.NoStandby {
		return adminapi.Errorf(adminapi.Invalid, "bad_request", "a table with no standby cannot make its writes wait for one")
	}
	named := table.Regions
	if home := table.Home; home != "" {
		if c, known := d.Map.Cell(d.Map.HomeCell(table)); known {
			home = c.Region
		}
		if len(table.Regions) > 0 && !slices.Contains(table.Regions, home) {
			return adminapi.Errorf(adminapi.Invalid, "bad_request", "the home %s is not in the table's regions, %s", table.Home, list(table.Regions))
		}
		named = append(slices.Clip(named), home)
	}
	var regions []string
	for _, c := range d.Map.Cells {
		regions = append(regions, c.Region)
	}
	for _, region := range named {
		if !slices.Contains(regions, region) {
			lacking := "no cell is in region %q; the regions are %s"
			if region == table.Home {
				lacking = "no region or cell is called %q; the regions are %s"
			}
			return adminapi.Errorf(adminapi.Invalid, "unknown_region", lacking, region, list(regions))
		}
	}
	if homes := d.homes(table); table.WaitRemote && len(homes) > 0 && len(d.protectorsOf(table, homes[0])) == 0 {
		return adminapi.Errorf(adminapi.Refused, "no_cell", "no second cell could hold a standby of table %s, so every write would be refused", table.Name)
	}
	return nil
}

func samePolicy(a, b fleet.Table) bool {
	return a.Replicas == b.Replicas && a.NoStandby == b.NoStandby && a.LagLimit == b.LagLimit && a.Shards == b.Shards && a.Keep == b.Keep && a.Durable == b.Durable &&
		a.Feed.Retention == b.Feed.Retention && a.Home == b.Home && a.WaitRemote == b.WaitRemote && a.Keeper == b.Keeper && slices.Equal(a.Regions, b.Regions)
}

// layOut gives each home a share by its size, in one span for each of its standbys.
//
// A span that begins with a standby holds up its stream until both copies have been placed and have started, which a cell
// may be unable to do for any length of time. A backfill holds up nothing. So only a table that shares no stream yet begins
// with standbys. See journal/bugs/1020-a-new-table-stopped-the-streams.md.
func (d *draft) layOut(table fleet.Table, homes []string) {
	alone := table.Name == jobsTable.Name || table.Name == defaultTable.Name && len(d.Map.Tables) == 0
	fair, given := d.fairShares(table.Name, homes), 0.0
	var first keyspace.Position
	for i, home := range homes {
		count := min(max(len(d.onlyLive(d.standbys(table, home))), 1), d.pace.Spread)
		for j := range count {
			last := keyspace.Position(math.MaxUint64)
			if given += fair[home] / float64(count); i < len(homes)-1 || j < count-1 {
				last = keyspace.Position(math.Round(given*(1<<32)))<<32 - 1
			}
			d.addSpan(table, fleet.Span{First: first, Last: last}, home, alone)
			first = last + 1
		}
	}
}

// addSpan completes a span that has only its bounds, and adds it to the map.
func (d *draft) addSpan(table fleet.Table, s fleet.Span, home string, withStandby bool) {
	s.Table, s.Incarnation = table.Name, table.Incarnation
	s.Home = d.newCopy(s, home)
	s.AwaitsStandby = d.limitsLag(table)
	s.ID, s.Epoch, s.Phase, s.Began = d.newSpanID(), 1, fleet.Serving, d.wall
	d.Map.Spans, d.Notes[s.ID] = append(d.Map.Spans, s), note{Began: d.reading()}
	if standbys := d.onlyLive(d.standbys(table, home)); len(standbys) > 0 && withStandby {
		to := d.leastUsed(s, standbys)
		s.Standby = &fleet.Follower{Copy: d.newCopy(s, to), Stream: d.streamBetween(s, s.Home.Cell, to)}
	}
	d.put(s, "created")
}

// A new table's span is created in its first revision, and its first backfill begins and ends in the next two.
const (
	revisionCreated = 1 + iota
	revisionBackfilling
	revisionBackfilled
)

// firstBackfill reports whether a span is new, and has yet to begin or to end its first backfill.
func firstBackfill(s fleet.Span) bool {
	return s.Standby == nil && s.Revision.Count() <= revisionBackfilling
}

// newFor is how long a table is taken to be too young to hold much.
const newFor = time.Minute

// nearlyEmpty reports whether a span's backfill has next to nothing to copy. Its revision alone does not show that, because
// a span can serve for years without a standby, and never be revised.
func (d *draft) nearlyEmpty(s fleet.Span) bool {
	return firstBackfill(s) && d.wall.Sub(s.Began) < newFor
}

// unmadeFor is how long a home that has not reported a new span is taken to lack it. That outlasts `table create`. A repeat
// for an older table must not wait for a lost cell only because the directory has a new leader.
const unmadeFor = 2 * time.Minute

// maker returns a cell that has yet to make its copy of a new span, or "". Only a home is waited for while it is silent.
func (d *draft) maker(s fleet.Span) string {
	cellName := d.laggard(s)
	switch {
	case s.Revision.Count() > revisionBackfilled || s.Epoch > 1 || s.Phase != fleet.Serving:
		return ""
	case d.cells[s.Home.Cell].enacted[s.ID] == 0 && d.wall.Sub(s.Began) < unmadeFor:
		return s.Home.Cell
	case cellName != "" || !firstBackfill(s):
	case s.Incoming != nil:
		cellName = s.Incoming.Cell
	case d.mayChange(s) && len(d.alternatives(s)) > 0:
		cellName = s.Home.Cell
	}
	if cellName == "" || d.silence(cellName) >= liveFor {
		return ""
	}
	return cellName
}

// fairShares divides a table among its homes by their sizes. The table of jobs is divided evenly, because a cell runs
// tasks only if it is home to one of the 256 job shards, and its size says nothing of its batch nodes.
func (d *draft) fairShares(table string, homes []string) map[string]float64 {
	size := func(name string) int {
		if table == fleet.JobsTable {
			return 1
		}
		return d.Sizes[name]
	}
	total, shares := 0, map[string]float64{}
	for _, name := range homes {
		total += size(name)
	}
	for _, name := range homes {
		shares[name] = float64(size(name)) / float64(total)
	}
	return shares
}

// list joins names in order, each once.
func list(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
}
