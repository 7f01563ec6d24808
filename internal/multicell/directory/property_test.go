package directory

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var regions = []string{"east", "west", "north"}

func (w *world) growTo(cells int) {
	for i := len(w.cells); i < cells; i++ {
		w.addCell(fmt.Sprintf("%s-%d", regions[i%3], i/3+1), 6)
	}
}

func (w *world) mustSettle(limit time.Duration) {
	if w.run(2 * time.Second); !w.until(limit, w.settled) {
		o, _ := perform[Overview](w, MethodOverview, nil)
		w.failf("not settled after %v: %s", limit, o.Unsettled)
	}
}

func eachBackfill(t *testing.T, backfills uint64, test func(*testing.T, *world)) {
	for backfill := range backfills {
		t.Run(fmt.Sprint("seed", backfill), func(t *testing.T) {
			t.Parallel()
			w := newWorld(backfill, t.Errorf)
			defer w.scheduler.Close()
			test(t, w)
		})
	}
}

// The world checks all along that no key has two homes, and that the map is sound.
func TestFaultsAndCommandsInAnyOrder(t *testing.T) {
	eachBackfill(t, 4, func(t *testing.T, w *world) {
		w.growTo(2 + w.rand.IntN(3))
		w.mustSettle(time.Minute)
		perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "pinned", Replicas: 3, Regions: regions[:2], NoStandby: w.rand.IntN(2) == 0})
		for i := 0; i < 40 && !t.Failed(); i++ {
			w.disturb()
			w.run(time.Duration(w.rand.ExpFloat64() * float64(4*time.Second)))
		}
		w.mend()
		w.checkPlacement()
	})
}

// The world also checks where each shard begins, and that no span is left in one region.
func TestCellsAndInventoriesComeAmidFaults(t *testing.T) {
	eachBackfill(t, mixedSeeds(), func(t *testing.T, w *world) {
		w.growTo(2 + w.rand.IntN(3))
		w.mustSettle(time.Minute)
		for i := 0; i < 40 && !t.Failed(); i++ {
			if w.rand.IntN(3) == 0 || i == 0 {
				w.changeFleet(i)
			} else {
				w.disturb()
			}
			w.run(time.Duration(w.rand.ExpFloat64() * float64(4*time.Second)))
		}
		w.mend()
		if slices.ContainsFunc(w.stored.Cells, func(c fleet.Cell) bool { return c.Newcomer }) {
			t.Errorf("a cell has no shards: %+v", w.stored.Cells)
		}
	})
}

func mixedSeeds() uint64 {
	if os.Getenv("CELLSTONE_SOAK") != "" {
		return 200
	}
	return 3
}

// changeFleet adds an inventory, which may have shards of cells to come, or takes a cell in or out.
func (w *world) changeFleet(step int) {
	c := w.cells[w.rand.IntN(len(w.cells))]
	switch n := w.rand.IntN(5); {
	case step == 0 || n == 0 && len(w.stored.Shards()) < 20:
		spec := adminapi.InventorySpec{Name: fmt.Sprint("shop", step), Shards: 2, ChooseWait: true}
		spec.RestoredCells = []inventory.CellList{"", "north-1/east-2/west-2"}[w.rand.IntN(2)]
		lasting := slices.DeleteFunc(slices.Clone(w.stored.Cells), fleet.Cell.IsForgotten)
		outlastsRegion := !slices.ContainsFunc(regions, func(region string) bool {
			return !slices.ContainsFunc(lasting, func(c fleet.Cell) bool { return c.Region == region })
		})
		perform[adminapi.Progress](w, MethodCreateInventory, spec)
		if layout, exists := w.stored.InventoryLayout(spec.Name); exists && outlastsRegion && !layout.Durable {
			w.failf("inventory %s is not durable, among the cells %+v", spec.Name, w.stored.Cells)
		}
	case n == 1:
		w.growTo(min(5, len(w.cells)+1))
	case n == 2:
		begin[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: c.name})
	default:
		c.down = true
		if n == 3 {
			w.growTo(min(5, len(w.cells)+1))
		}
		w.run(time.Duration(w.rand.IntN(8)) * time.Second)
		perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: c.name, MaxLoss: time.Hour, Partial: true, OthersStopped: true})
	}
}

func TestJobsHaveCopiesAndStreamsOfTheirOwn(t *testing.T) {
	eachBackfill(t, 2, func(t *testing.T, w *world) {
		w.jobs = true
		w.elect()
		w.growTo(3)
		w.mustSettle(time.Minute)
		for range 20 {
			w.disturb()
			w.run(4 * time.Second)
			w.checkJobsApart()
		}
		w.mend()
		if _, made := w.stored.Table(fleet.JobsTable); !made {
			t.Error("there is no table of jobs")
		}
		w.checkPlacement()
	})
}

func (w *world) checkJobsApart() {
	system := map[fleet.StreamID]bool{}
	for _, s := range w.stored.Spans {
		for _, f := range s.Followers() {
			if other, shared := system[f.Stream]; shared && other != s.System() || fleet.IsSystem(f.Table) != s.System() {
				w.failf("%+v of table %s is among the wrong kind", f, s.Table)
			}
			system[f.Stream] = s.System()
		}
	}
}

func (w *world) disturb() {
	c, other := w.cells[w.rand.IntN(len(w.cells))], w.cells[w.rand.IntN(len(w.cells))]
	fault := func(name string) func() { return func() { faults[name](c) } }
	failover := func() {
		begin[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: c.name, MaxLoss: time.Duration(w.rand.IntN(60)) * time.Second, Partial: w.rand.IntN(2) == 0})
	}
	choices := []func(){
		fault("kill"), fault("cut"), fault("cut-from-cells"), fault("cut-from-directory"), fault("never-drain"),
		fault("heal"), fault("heal"), w.healAll, w.healAll, failover, failover,
		func() { faults["cut"](c); failover() },
		func() { c.breakStreams(other.name) },
		func() { begin[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: c.name}) },
		func() { begin[adminapi.Progress](w, MethodFailback, adminapi.CellRequest{Cell: c.name}) },
		func() { begin[struct{}](w, MethodForget, adminapi.ForgetRequest{Cell: c.name, All: true}) },
		func() { w.growTo(min(5, len(w.cells)+1)) },
		w.elect, w.restart,
	}
	choices[w.rand.IntN(len(choices))]()
}

func (w *world) healAll() {
	for _, c := range w.cells {
		faults["heal"](c)
	}
}

// mend ends every fault and makes every cell active.
func (w *world) mend() {
	w.healAll()
	w.run(20 * time.Second)
	for _, c := range w.cells {
		if _, err := perform[adminapi.Progress](w, MethodFailback, adminapi.CellRequest{Cell: c.name}); err != nil {
			w.failf("failback to %s: %v", c.name, err)
		}
	}
	w.mustSettle(10 * time.Minute)
}

// checkPlacement checks a settled fleet of equal, active cells.
func (w *world) checkPlacement() {
	before := w.stored
	if w.run(20 * time.Second); w.stored.Digest() != before.Digest() {
		w.failf("a settled fleet went on changing")
	}
	for _, c := range w.cells {
		held, standbys := 0.0, map[string]bool{}
		for _, s := range c.homes {
			if !c.serves(s) {
				w.failf("%+v is not served", describeSpan(s))
			}
			if s.Table == defaultTable.Name && s.Standby != nil && w.cell(s.Standby.Cell).region != c.region {
				held, standbys[s.Standby.Cell] = held+share(s), true
			}
		}
		far := slices.DeleteFunc(slices.Clone(w.cells), func(other *modelCell) bool { return other.region == c.region })
		if held < 0.799/float64(len(w.cells)) || len(standbys) < min(len(far), 6) {
			w.failf("%s has %.3f of the table, with standbys in %d cells of other regions", c.name, held, len(standbys))
		}
	}
}

func TestAFailoverLosesNoMoreThanItSaid(t *testing.T) {
	eachBackfill(t, 12, func(t *testing.T, w *world) {
		w.growTo(3)
		w.mustSettle(time.Minute)
		home, streams := w.cells[0], map[string]fleet.StreamID{}
		for _, s := range home.homes {
			streams[s.Standby.Cell] = s.Standby.Stream
		}
		for _, fault := range []func(){func() { home.cutFromCells = true }, func() { home.cutFromDirectory = true }, w.elect} {
			if w.run(time.Duration(w.rand.IntN(12_000)) * time.Millisecond); w.rand.IntN(4) > 0 {
				fault()
			}
		}
		w.run(time.Second)
		outcome, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: home.name, MaxLoss: time.Hour})
		if err != nil || len(outcome.Streams) != 2 {
			t.Fatalf("got %+v, %v", outcome, err)
		}
		w.run(20 * time.Second)
		for _, stated := range outcome.Streams {
			kept := w.cell(stated.Standby).flowed[streams[stated.Standby]]
			if lost := home.lastAck - kept; lost > stated.Loss.Duration() || stated.CutOff.UnixMicro() > int64(wallStart.Add(kept)) {
				t.Errorf("%v of writes were lost, but it said %v, after %v", lost, stated.Loss.Duration(), stated.CutOff)
			}
		}
	})
}

func TestAGrowingFleetKeepsToItsPaceAndToFewSpans(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	for _, cells := range []int{1, 2, 3, 6} {
		w.growTo(cells)
		w.run(2 * time.Second)
		w.until(10*time.Minute, func() bool {
			sending, taking := map[string]int{}, map[string]int{}
			for _, s := range (ledger{Map: w.stored}).spans(func(s fleet.Span) bool { return s.Incoming != nil }) {
				sending[s.Home.Cell]++
				if taking[s.Incoming.Cell]++; max(sending[s.Home.Cell], taking[s.Incoming.Cell]) > 2 {
					t.Fatalf("too many backfills: from %v, to %v", sending, taking)
				}
			}
			return w.settled()
		})
		if t.Logf("%d cells have %d spans", cells, len(w.stored.Spans)); len(w.stored.Spans) > cells*cells {
			t.Errorf("that is too many")
		}
	}
	w.checkPlacement()
}

// With two standbys for each home, every home has enough long before the last cell comes.
func TestAnAddedCellGetsItsShareOfStandbys(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.pace.Spread = 2
	w.elect()
	for _, cells := range []int{6, 7, 8} {
		w.growTo(cells)
		w.mustSettle(10 * time.Minute)
	}
	for _, c := range w.cells {
		held := 0.0
		for _, s := range (ledger{Map: w.stored}).spans(standingByIn(c.name)) {
			held += share(s)
		}
		if held < 0.5/float64(len(w.cells)) {
			t.Errorf("%s stands by for %.3f of the table", c.name, held)
		}
	}
}
