package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs an operator keeps creating, altering and dropping one table, under all the faults of TestFleetSeeds. The
// usual checks show that the default table, which shares its streams, is unharmed, and that no replica is left over.

const quickTableSeeds, enoughTableSeeds = 2, 40

const (
	changingTable = "changing"

	tableAltered       Happening = "tables altered"
	tableDropped       Happening = "tables dropped"
	staleWriteRefused  Happening = "writes refused by a dropped table"
	changingTableWrote Happening = "writes to the changing table"
)

func TestTableSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runTables, seedsToRun(quickTableSeeds), enoughTableSeeds, Happenings{tableAltered, tableDropped, staleWriteRefused, changingTableWrote})
}

func runTables(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables, settings.cell.nodes = settings.tables[:1], 3
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		faults, client := tempt(g), &staleClient{globe: g}
		faults.often(time.Second, g.changeTable)
		faults.often(50*ms, client.write)
		g.outlast(faults)
		g.checkPolicy(changingTable)
		g.dropTable(changingTable)
	})
}

// outlast returns once the faults are over, and the fleet has settled.
func (g *globe) outlast(faults *fate) {
	g.wait(turmoil)
	faults.over = true
	g.heal()
	g.wait(3 * time.Second)
	g.shoppers.running = false // As in finish. Some fleets have too little backlog or memory to catch up under load.
	for _, s := range g.destroyedCells() {
		g.writeOff(s)
	}
	g.settle()
}

// changeTable keeps the table's standbys, so that a cell can still be destroyed.
func (g *globe) changeTable() {
	method, request, what := directory.MethodCreateTable, any(adminapi.TableSpec{Name: changingTable, Replicas: 3}), Happening("")
	switch g.IntN(6) {
	case 0:
		method, request, what = directory.MethodDropTable, directory.DropRequestFor(g.chronicle.Map, changingTable), tableDropped
	case 1, 2:
		method, what = directory.MethodAlterTable, tableAltered
		request = adminapi.TableChange{
			Name: changingTable, Home: new(pick(g.dice, "", regions[0], regions[1])), WaitRemote: new(g.chance(0.3)),
			LagLimit: new(pick[adminapi.Millis](g.dice, 0, 3000)), Feed: new(pick[adminapi.Millis](g.dice, 0, 2000)),
		}
	}
	g.commandTables(method, request, what)
}

func (g *globe) commandTables(method string, request any, what Happening) {
	call(g.directory, method, request, actor.Timeout, func(_ json.RawMessage, err error) {
		if g.tracef(nil, "%s %+v: %v", method, request, err); err == nil && what != "" {
			g.note(what, nil)
		}
	})
}

func (g *globe) dropTable(name string) {
	g.await("dropping "+name, func() error {
		progress, err := ask[adminapi.Progress](g.directory, directory.MethodDropTable, directory.DropRequestFor(g.chronicle.Map, name))
		if refusalCode(err) == "unknown_table" {
			return nil
		}
		return fmt.Errorf("%s, %w", progress.WaitsFor, err)
	})
}

// checkPolicy is for a fleet that has settled.
func (g *globe) checkPolicy(name string) {
	m := g.chronicle.Map
	table, _ := m.Table(name)
	canBeHome := slices.ContainsFunc(m.Cells, func(c fleet.Cell) bool { return c.Region == table.Home && c.Duty == fleet.Active && c.Admitted() })
	for _, s := range m.Spans {
		if s.Table != name {
			continue
		}
		g.must(!canBeHome || g.site(s.Home.Cell).region == table.Home, "%s is not at home in %s", describeSpan(s), table.Home)
		g.must(!table.NoStandby || s.Standby == nil, "%s keeps its standby", describeSpan(s))
		for _, c := range s.Copies() {
			g.must(table.Regions == nil || slices.Contains(table.Regions, g.site(c.Cell).region), "%s is outside %v", describeSpan(s), table.Regions)
		}
	}
}

// A staleClient never forgets a route, and is inside whichever cell it writes to.
type staleClient struct {
	*globe
	routes []fleet.Span
}

func (c *staleClient) write() {
	key := fmt.Append(nil, "key-", c.IntN(100))
	cmd := kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: key, Value: key}}}
	latest := c.remembered()
	if s, known := latest.SpanAt(changingTable, cmd.Position()); known {
		c.routes = append(slices.DeleteFunc(c.routes, func(old fleet.Span) bool { return old.ID == s.ID && old.Home == s.Home }), s)
	}
	routes := slices.DeleteFunc(slices.Clone(c.routes), func(s fleet.Span) bool { return cmd.Position() < s.First || cmd.Position() > s.Last })
	if len(routes) == 0 {
		return
	}
	s := pick(c.dice, routes[len(routes)-1], pick(c.dice, routes...))
	dropped := latest.HasDropped(s.Table, s.Incarnation)
	cmd.Table = s.Home.Table
	newRangeClient(c.site(s.Home.Cell), nil).Exec(s.Home.Cell, cmd, time.Second, func(result kv.Result) {
		switch {
		case dropped && result.Code == kv.OK:
			c.failf("%s took a write after its table was gone", describeSpan(s))
		case dropped:
			c.note(staleWriteRefused, nil)
		case result.Code == kv.OK:
			c.note(changingTableWrote, nil)
		}
	})
}

// A span with no standby needs no lease, so its cell serves for as long as it is cut off.
func TestStoryANameIsNotFreedWhileACutOffCellCouldServeIt(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), plainFleet(), func(sc *scene) {
		spec := adminapi.TableSpec{Name: changingTable, Replicas: 3}
		sc.insist(directory.MethodCreateTable, spec)
		client := &staleClient{globe: sc.globe}
		sc.every(50*ms, func() bool { client.write(); return sc.shoppers.running })
		for _, change := range []adminapi.TableChange{{Regions: &[]string{sc.home.region}}, {Regions: &[]string{}}, {NoStandby: new(true)}} {
			change.Name = changingTable
			sc.insist(directory.MethodAlterTable, change)
			sc.settle()
			sc.checkPolicy(changingTable)
		}
		sc.isolate(sc.home)
		sc.insist(directory.MethodDropTable, directory.DropRequestFor(sc.chronicle.Map, changingTable))
		sc.wait(12 * time.Second)
		_, err := ask[adminapi.Progress](sc.directory, directory.MethodCreateTable, spec)
		sc.must(refusalCode(err) == "table_dropping", "creating the table again ended in %v", err)
		sc.heal()
		sc.dropTable(changingTable)
		sc.insist(directory.MethodCreateTable, spec)
		sc.wait(3 * time.Second)
		sc.must(sc.tally[staleWriteRefused] > 0, "the stale client tried nothing")
	})
}

func TestStoryAFailedCellDoesNotBringBackADroppedTable(t *testing.T) {
	leaveToFullRun(t)
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(1), plainFleet(), func(sc *scene) {
		sc.insist(directory.MethodCreateTable, adminapi.TableSpec{Name: changingTable, Replicas: 3})
		sc.settle()
		client := &staleClient{globe: sc.globe}
		sc.every(50*ms, func() bool { client.write(); return sc.shoppers.running })
		sc.isolate(sc.home)
		sc.insist(directory.MethodDropTable, directory.DropRequestFor(sc.chronicle.Map, changingTable))
		sc.failOver(sc.home, time.Minute)
		sc.dropTable(changingTable)
		sc.wait(time.Second)
		sc.heal()
		sc.settle()
		_, exists := sc.chronicle.Map.Table(changingTable)
		sc.must(!exists && sc.tally[staleWriteRefused] > 0, "the table is back, or the stale client tried nothing")
	})
}
