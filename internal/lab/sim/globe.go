package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// turmoil is how long the faults go on in a fleet. A failover takes ten seconds.
const turmoil = 45 * time.Second

// Cells go round the regions, and so do the directory's machines.
var regions = []string{"east", "west", "north"}

// RunFleet is Run for a directory and several cells.
func RunFleet(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	return runFleet(w, seed, randomFleet(w.dice))
}

func runFleet(w *world, seed uint64, settings fleetSettings) Outcome {
	if sizeModeOf(seed) == largeRequests {
		settings.makeRoomForLargeRequests()
	}
	return playFleet(w, settings, func(g *globe) {
		g.shoppers.start()
		g.shoppers.callOldHomes()
		defer g.startSizeClient(sizeModeOf(seed), g.homeOfSizeTag)()
		fate := tempt(g)
		g.wait(turmoil)
		fate.over = true
	})
}

// fleetSettings are to a fleet what settings are to a cell.
type fleetSettings struct {
	cell       settings
	cells      int // At the start.
	newcomers  int
	directory  int // Its nodes. Each of its three domains stands for a region.
	tables     []adminapi.TableSpec
	farDelay   time.Duration // One way, between cells.
	unruliness float64       // The share of commands and answers that are lost, and late.
	drift      float64       // The most by which a monotonic clock runs fast.

	logSize     int // Of a keeper's log. Zero for the default.
	backlog     uint64
	retryWindow time.Duration
	padding     int // In each value.
}

var (
	plainTable   = adminapi.TableSpec{Name: "default", Replicas: 3}
	limitedTable = adminapi.TableSpec{Name: "limited", Replicas: 3, LagLimit: 3000}
	bareTable    = adminapi.TableSpec{Name: "bare", Replicas: 3, NoStandby: true}
)

// Leases keep their real terms. The directory's patience is cut.
var fleetPace = directory.Pace{Settle: 2 * time.Second, Silence: 6 * time.Second, Rest: 500 * ms}

func plainFleet() fleetSettings {
	cell := plainSettings(3, 3)
	cell.policy.InFleet, cell.policy.ReportInterval = true, 400*ms
	return fleetSettings{
		cell: cell, cells: 3, directory: 3, tables: []adminapi.TableSpec{plainTable}, farDelay: 40 * ms,
		backlog: 64 << 20, retryWindow: time.Minute, padding: 100,
	}
}

func randomFleet(d dice) fleetSettings {
	s := plainFleet()
	s.cell.nodes = pick(d, 3, 3, 3, 4)
	s.cell.logSize = pick[int64](d, 256<<10, 4<<20)
	s.cell.diskDelay = pick(d, 200*us, 2*ms, 20*ms)
	s.cell.unruliness = pick(d, 0, 0, 0.002, 0.02)
	s.cells = pick(d, 2, 3, 3)
	s.newcomers = max(3-s.cells, d.IntN(2))
	s.tables = append(s.tables, pick(d, nil, nil, []adminapi.TableSpec{limitedTable}, []adminapi.TableSpec{bareTable})...)
	s.farDelay = pick(d, 2*ms, 40*ms, 40*ms, 100*ms)
	s.unruliness = pick(d, 0, 0, 0.002, 0.02)
	s.drift = pick(d, 0, 0.1)
	s.backlog = pick[uint64](d, 16<<10, 64<<10, 64<<20)
	s.retryWindow = pick(d, 6*time.Second, time.Minute)
	s.padding = pick(d, 0, 100, 1000)
	s.directory = pick(d, s.cell.nodes, fleet.DirectoryVoters) // A smaller directory survives less, and is as safe.
	s.cell.background = randomBackground(d)
	s.cell.limits = randomNodeLimits(d)
	if d.chance(0.2) {
		s.cell.nodes = largeCellNodes
	}
	return s
}

// A globe is a simulated fleet: its cells, the links between them, and those who
// use it.
type globe struct {
	*world
	settings  fleetSettings
	directory *site
	cells     []*site
	chronicle *fleetcheck.Chronicle
	shoppers  *shoppers
	operator  *operator
	promoted  map[string]promotions // By the cell that was failed over.

	cutsInDoubt map[string]bool // By the ID of a failover's record.

	cellWentBack bool // A cell other than the directory has lost data, so streams may say so.

	overruled []keyspace.Bounds // The copies that an operator has taken back to an earlier epoch. Their streams may say so too.

	learned func(fleet.Span) // Hears of each record, when the first cell has stored it.
}

// membership is a site's place in a fleet.
type membership struct {
	globe        *globe // Nil if it stands alone.
	name, region string

	nemesis    *nemesis   // Nil between storms.
	buried     *cell.Map  // The last whose abandoned ranges were noted.
	stored     *fleet.Map // The newest of every record that the cell has ever had.
	restores   int
	destroyed  bool
	lastTables []fleet.Table // Those of the fleet when it was destroyed.

	overloaded, outgrown bool // As far as a forecast of headroom can tell. An outgrown cell has more data than the fleet has free disk.

	metadataLostAt time.Duration // When a fault took the metadata range's majority. Zero once it is healed.
	leaseRefusals  int           // Requests that its nodes have refused for want of a lease.
}

// playFleet founds a fleet, follows a script, heals it, and checks what is left.
func playFleet(w *world, settings fleetSettings, script func(*globe)) (outcome Outcome) {
	g := &globe{world: w, settings: settings, chronicle: fleetcheck.New(), learned: func(fleet.Span) {}}
	g.routes.farDelay, g.shoppers, g.operator = settings.farDelay, newShoppers(g), &operator{globe: g}
	w.streamThresholds.LogSize = settings.logSize
	g.promoted, g.cutsInDoubt = map[string]promotions{}, map[string]bool{}
	g.operator.reported = map[string]adminapi.FailoverRecord{}
	defer func() {
		if v := recover(); v != nil && v != (stopped{}) {
			panic(v)
		}
		for _, s := range g.sites() {
			s.close()
		}
		outcome = Outcome{Failure: w.failure, Tally: w.tally, Elapsed: w.now, Digest: w.digest.Sum64()}
	}()
	w.tracef(nil, "settings: %+v", settings)
	g.found()
	script(g)
	g.heal()
	g.finish()
	return outcome
}

func (g *globe) found() {
	g.directory = g.newSite(fleet.DirectoryCell, "everywhere")
	g.directory.launch()
	for range g.settings.cells {
		g.addCell()
	}
	g.must(g.until(patience, func() bool { return len(g.chronicle.Map.Cells) == len(g.cells) }), "the cells did not register")
	for _, table := range g.settings.tables {
		g.insist(directory.MethodCreateTable, table.Whole())
	}
	g.settle()
	g.every(2*time.Second, func() bool {
		for _, s := range g.sites() {
			s.ranges.compareReplicas()
			g.checkBacklogs(s)
		}
		return true
	})
}

func (g *globe) newSite(name, region string) *site {
	settings := g.settings.cell
	if name == fleet.DirectoryCell {
		settings.nodes = g.settings.directory
		settings.batch = 0
	}
	s := newSite(g.world, settings)
	s.membership, s.lastRange = membership{globe: g, name: name, region: region}, 1<<20
	for _, m := range s.machines {
		m.drift = pick(g.dice, 0, g.settings.drift, g.Float64()*g.settings.drift)
	}
	return s
}

func (g *globe) addCell() *site {
	s := g.newSite(nameOfCell(len(g.cells)), regions[len(g.cells)%len(regions)])
	g.cells = append(g.cells, s)
	s.launch()
	return s
}

// nameOfCell returns the name of the cell that is added after so many others.
func nameOfCell(earlier int) string {
	return fmt.Sprint(regions[earlier%len(regions)], "-", earlier/len(regions)+1)
}

// sites returns the cells, and the directory's.
func (g *globe) sites() []*site { return append(slices.Clip(g.cells), g.directory) }

// directoryIn returns the directory's machines in a region.
func (g *globe) directoryIn(region string) []*machine {
	return g.directory.those(func(m *machine) bool { return regions[int(m.id-1)%len(regions)] == region })
}

// survivors returns the cells that have not been destroyed.
func (g *globe) survivors() []*site {
	return slices.DeleteFunc(slices.Clone(g.cells), func(s *site) bool { return s.destroyed })
}

// learn takes a map that a cell has stored.
func (g *globe) learn(m *fleet.Map) {
	before := g.chronicle.Map
	g.noteDoubtfulCuts(m)
	for _, s := range g.chronicle.Learn(m) {
		g.tracef(nil, "the map has %s", describeSpan(s))
		for _, old := range before.Spans {
			if old.Table == s.Table && old.First <= s.First && s.First <= old.Last {
				g.noteChange(old, s)
				g.notePromotion(old, s)
			}
		}
		g.learned(s)
	}
}

func (g *globe) noteChange(old, s fleet.Span) {
	for _, change := range []struct {
		what Happening
		did  bool
	}{
		{spanSplit, s.First > old.First},
		{spanFrozen, s.Phase == fleet.Frozen},
		{spanFenced, s.Phase == fleet.Fenced},
		{spanMoved, s.Epoch > old.Epoch && old.Phase == fleet.Frozen},
		{spanPromoted, s.Epoch > old.Epoch && old.Phase == fleet.Fenced},
		{promotedWithoutMetadata, s.Epoch > old.Epoch && old.Phase == fleet.Fenced && g.site(old.Home.Cell).metadataLostAt != 0},
		{moveCalledOff, s.Epoch == old.Epoch && old.Phase == fleet.Frozen && s.Phase == fleet.Serving},
		{failoverCalledOff, s.Epoch == old.Epoch && old.Phase == fleet.Fenced && s.Phase == fleet.Serving},
		{fencedWhileBackfilling, s.Phase == fleet.Fenced && s.Incoming != nil},
		{standbySeeded, old.Incoming != nil && s.Standby != nil && s.Standby.Copy == old.Incoming.Copy},
		{seedGivenUp, s.Epoch == old.Epoch && old.Incoming != nil && !slices.Contains(s.Copies(), old.Incoming.Copy)},
		{streamBackfilledAgain, old.Standby != nil && s.Standby != nil && s.Epoch == old.Epoch && old.Standby.Cell == s.Standby.Cell && *old.Standby != *s.Standby},
		{keeperReplaced, old.OldKeeper == nil && s.OldKeeper != nil && s.Keeper != nil},
		{oldKeeperDropped, s.Epoch == old.Epoch && old.OldKeeper != nil && s.OldKeeper == nil},
		{tailApplied, old.AwaitsCut() && !s.AwaitsCut() && s.RetiredCopies != nil && s.RetiredCopies[len(s.RetiredCopies)-1].StreamedTo != 0},
		{logRetired, len(s.RetiredLogs) > len(old.RetiredLogs)},
	} {
		if change.did {
			g.note(change.what, nil)
		}
	}
	if g.owners != nil && s.Phase == fleet.Fenced {
		g.owners.floor.FailedOver = true
	}
}

func describeSpan(s fleet.Span) string {
	return fmt.Sprintf("span %d %s %04x-%04x epoch %d revision %d %s home %v standby %v incoming %v retired copies %v",
		s.ID, s.Table, s.First>>48, s.Last>>48, s.Epoch, s.Revision, s.Phase, s.Home, s.Standby, s.Incoming, s.RetiredCopies) + describeLogs(s)
}
