package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The shoppers use two cells' parts of a per-cell table, so every usual check covers those.

var profiles = adminapi.TableSpec{Name: "profiles", Replicas: 3, PerCell: true}

func withProfiles(settings fleetSettings) fleetSettings {
	settings.tables = []adminapi.TableSpec{plainTable, profiles.Named("profiles@east-1"), profiles.Named("profiles@west-1")}
	return settings
}

// checkParts is for a fleet that has settled.
func (g *globe) checkParts(name string) {
	m := g.chronicle.Map
	isActive := func(c fleet.Cell) bool { return c.Duty == fleet.Active && c.Admitted() }
	for _, c := range m.Cells {
		part := percell.Part(name, c.Name)
		spans := slices.DeleteFunc(slices.Clone(m.Spans), func(s fleet.Span) bool { return s.Table != part })
		g.must(len(spans) > 0 || !c.Admitted(), "there is no table %s", part)
		for _, s := range spans {
			g.must((s.Home.Cell == c.Name) == isActive(c) || !slices.ContainsFunc(m.Cells, isActive), "%s is %s, and its part has %s", c.Name, c.Duty, describeSpan(s))
		}
	}
}

func TestStoryEachCellsPartFollowsItsCell(t *testing.T) {
	tellOfFleet(t, withProfiles(plainFleet()), func(sc *scene) {
		east, west := sc.site("east-1"), sc.site("west-1")
		sc.list = sc.chronicle.NewList("profiles@east-1")
		for _, step := range []func(){
			func() { sc.isolate(east); sc.failOver(east, anyLoss); sc.serve(sc.write()); sc.heal() },
			func() { sc.failBack(east); sc.drain(west); sc.addCell() },
			func() { sc.failBack(west) },
		} {
			step()
			sc.wait(5 * time.Second)
			sc.settle()
			sc.checkParts(profiles.Name)
			sc.serve(sc.write())
		}
	})
}

// An operator alters the table under all the faults of TestFleetSeeds, and keeps creating and dropping another.
func TestPerCellSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runPerCell, seedsToRun(quickTableSeeds), enoughTableSeeds, Happenings{tableAltered, tableDropped})
}

func runPerCell(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := withProfiles(randomFleet(w.dice))
	settings.cell.nodes = 3
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		faults := tempt(g)
		faults.often(2*time.Second, g.changePerCellTable)
		g.outlast(faults)
		g.checkParts(profiles.Name)
		// With no active cell, that has checked no home.
		g.insist(directory.MethodFailback, adminapi.CellRequest{Cell: pick(g.dice, g.survivors()...).name})
		g.settle()
		g.checkParts(profiles.Name)
		for _, name := range []string{profiles.Name, changingTable} {
			parts := g.chronicle.Map.PerCell(name)
			for _, part := range parts {
				g.must(part.Feed.Retention == parts[0].Feed.Retention, "%+v and %+v differ", part, parts[0])
			}
		}
		g.dropTable(changingTable)
	})
}

func (g *globe) changePerCellTable() {
	method, request, what := directory.MethodCreateTable, any(adminapi.TableSpec{Name: changingTable, Replicas: 3, PerCell: true}), Happening("")
	switch g.IntN(4) {
	case 0:
		method, request, what = directory.MethodDropTable, directory.DropRequestFor(g.chronicle.Map, changingTable), tableDropped
	case 1:
		method, what = directory.MethodAlterTable, tableAltered
		request = adminapi.TableChange{Name: pick(g.dice, profiles.Name, changingTable), Feed: new(pick[adminapi.Millis](g.dice, 0, 2000))}
	}
	g.commandTables(method, request, what)
}
