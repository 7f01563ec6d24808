package directory

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAStandbyIsKeptUntilItsReplacementIsAsCurrent(t *testing.T) {
	w := settledWorld(t, 1)
	standbysInWest := func() int { return len(ledger{Map: w.stored}.spans(standingByIn("west-1"))) }
	w.cell("east-1").behind = 10 * time.Second
	w.cell("north-1").behind = 10 * time.Second
	drain := adminapi.CellRequest{Cell: "west-1"}
	perform[adminapi.Progress](w, MethodDrain, drain)
	w.run(time.Minute)
	if standbysInWest() != 4 { // It had two, and stands by for the two spans that have left it.
		t.Fatalf("west-1 has %d of its 4 current standbys left", standbysInWest())
	}
	for _, s := range (ledger{Map: w.stored}).spans(standingByIn("west-1")) {
		reason := newDraft(w.current.record.Value, w.current.view, w.current.cfg.Pace, nil).holdUp(s)
		if !strings.Contains(reason, "as current as") {
			t.Errorf("the drain says that a span %s", reason)
		}
	}

	w.cell("west-1").cutFromDirectory = true // It still follows its homes.
	w.run(time.Minute)
	if standbysInWest() != 4 {
		t.Fatalf("west-1 has %d of its 4 standbys left, after it stopped reporting", standbysInWest())
	}

	w.healAll()
	w.cell("east-1").behind = 0
	w.cell("north-1").behind = 0
	w.mustSettle(5 * time.Minute)
	if standbysInWest() != 0 {
		t.Errorf("west-1 still has %d standbys", standbysInWest())
	}
}

func TestAStandbyWithinItsLagLimitIsNotReplacedByACopyBeyondIt(t *testing.T) {
	w := settledWorld(t, 1)
	spec := adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: adminapi.MillisOf(3 * time.Second)}
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, spec); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	protected := func(s fleet.Span) bool { return s.Table == spec.Name && standingByIn("west-1")(s) }
	before := ledger{Map: w.stored}.spans(protected)
	w.cell("west-1").behind = 2700 * time.Millisecond
	w.cell("east-1").behind = 3200 * time.Millisecond
	w.cell("north-1").behind = 3200 * time.Millisecond
	perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	w.run(2 * time.Minute)
	for _, s := range before {
		if present, _ := w.stored.Span(s.ID); !protected(present) {
			t.Errorf("span %d now has a standby in %s, which is beyond the limit", s.ID, present.Standby.Cell)
		}
	}
}

func TestOnlyAStandbyThatFollowsAnotherIsMarkedAsAReplacement(t *testing.T) {
	w := settledWorld(t, 1)
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3}); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	before := w.stored.Spans
	for _, s := range before {
		if s.Standby.Replaces {
			t.Errorf("the first standby of span %d of %s is marked", s.ID, s.Table)
		}
	}

	perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	w.mustSettle(5 * time.Minute)
	replaced := map[string]bool{}
	for _, old := range before {
		s, _ := w.stored.Span(old.ID)
		if s.Epoch != old.Epoch || s.Standby.Copy == old.Standby.Copy {
			continue
		}
		replaced[s.Table] = true
		if !s.Standby.Replaces {
			t.Errorf("the second standby of span %d of %s is not marked", s.ID, s.Table)
		}
	}
	if !replaced["default"] || !replaced["orders"] {
		t.Errorf("the drain replaced standbys only in %v", replaced)
	}
}

// Only a table that is new has next to nothing to copy. One that has merely never had a standby may be of any size.
func TestOldSpansThatHaveNeverChangedAreBackfilledTwoAtATime(t *testing.T) {
	for _, noStandby := range []bool{false, true} {
		w := newWorld(1, t.Fatalf)
		defer w.scheduler.Close()
		w.addCell("east-1", 6)
		w.run(10 * time.Second)
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			spec := adminapi.TableSpec{Name: name, Replicas: 3, NoStandby: noStandby}
			if _, err := perform[adminapi.Progress](w, MethodCreateTable, spec); err != nil {
				t.Fatal(err)
			}
		}
		w.run(2 * newFor)
		w.addCell("west-1", 6)
		most := 0
		watch := func() bool {
			backfilled := func(s fleet.Span) bool { return s.Incoming != nil && !s.System() }
			most = max(most, len(ledger{Map: w.stored}.spans(backfilled)))
			return false
		}
		w.until(3*time.Second, watch)
		if noStandby {
			perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "east-1"})
		}
		w.until(20*time.Second, watch)
		if most != 2 {
			t.Errorf("%d spans were backfilled at once (no standby: %v)", most, noStandby)
		}
	}
}

func TestANewTableWithALagLimitWaitsForAStandbyWhoseCellIsDown(t *testing.T) {
	w := settledWorld(t, 1)
	w.cell("west-1").down = true
	w.run(10 * time.Second)
	spec := adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: 3000, Regions: []string{"east", "west"}}
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, spec); err != nil {
		t.Fatal(err)
	}
	w.run(10 * time.Second)
	for _, s := range (ledger{Map: w.stored}).spans(ofTable(spec.Name)) {
		if !s.AwaitsStandby {
			t.Errorf("span %d takes writes with no standby", s.ID)
		}
	}
}

func TestASpanWithALagLimitWaitsForAStandbyAfterItWasGivenUp(t *testing.T) {
	w := settledWorld(t, 1)
	w.addCell("south-1", 6)
	w.mustSettle(10 * time.Minute)
	spec := adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: 3000}
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, spec); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	lost := ledger{Map: w.stored}.spans(ofTable(spec.Name))[0]
	cells := []string{lost.Standby.Cell, lost.Home.Cell}
	for _, name := range cells {
		w.cell(name).down = true
	}
	w.run(10 * time.Second)
	for _, name := range cells {
		req := adminapi.FailoverRequest{Cell: name, MaxLoss: time.Hour, Partial: true}
		if _, err := perform[adminapi.Failover](w, MethodFailover, req); err != nil {
			t.Fatal(err)
		}
		if _, err := perform[adminapi.Forgotten](w, MethodForget, adminapi.ForgetRequest{Cell: name, All: true}); err != nil {
			t.Fatal(err)
		}
	}
	if s, _ := w.stored.Span(lost.ID); s.Epoch == lost.Epoch || !s.AwaitsStandby {
		t.Errorf("the span is now %+v", s)
	}
}

func TestATableWithALagLimitIsRefusedIfNoCellMayStandBy(t *testing.T) {
	w, _, west := newPair(t)
	mustRefuse := func(regions ...string) {
		spec := adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: 3000, Regions: regions}
		_, err := perform[adminapi.Progress](w, MethodCreateTable, spec)
		if refusal, _ := errors.AsType[*adminapi.Error](err); refusal == nil || refusal.Code != "no_cell" {
			t.Fatalf("in the regions %q, it ended in %v", regions, err)
		}
	}
	mustRefuse("east")
	w.loseAndFailOver(t, west)
	mustRefuse()
}

func (w *world) loseAndFailOver(t *testing.T, c *modelCell) {
	c.down = true
	w.run(10 * time.Second)
	req := adminapi.FailoverRequest{Cell: c.name, MaxLoss: time.Hour, Partial: true, OthersStopped: true}
	if _, err := perform[adminapi.Failover](w, MethodFailover, req); err != nil {
		t.Fatal(err)
	}
}

func TestALagLimitHoldsWhileAForgottenStandbyCanBeReplaced(t *testing.T) {
	w := settledWorld(t, 1)
	spec := adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: 3000}
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, spec); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	watched := ledger{Map: w.stored}.spans(func(s fleet.Span) bool {
		return s.Table == spec.Name && s.Home.Cell == "east-1" && s.Standby.Cell == "west-1"
	})[0].ID
	w.cell("north-1").down = true
	for _, step := range []struct {
		failed, forgotten string
		lone, awaits      bool
	}{
		{failed: "west-1", forgotten: "west-1", awaits: true},
		{failed: "north-1", forgotten: "west-1", lone: true, awaits: true},
		{failed: "north-1", forgotten: "north-1", lone: true},
	} {
		w.loseAndFailOver(t, w.cell(step.failed))
		if _, err := perform[adminapi.Forgotten](w, MethodForget, adminapi.ForgetRequest{Cell: step.forgotten, All: true}); err != nil {
			t.Fatal(err)
		}
		lone, err := perform[[]fleet.SpanID](w, MethodUnprotectable, nil)
		if s := w.span(watched); err != nil || s.Standby != nil || s.AwaitsStandby != step.awaits || slices.Contains(lone, watched) != step.lone {
			t.Errorf("at %+v, the span is %+v, and those that can have no standby are %v: %v", step, s, lone, err)
		}
	}
}

func TestANewTableIsNotReadyIfAHomeFallsSilentBeforeItHasMadeItsPart(t *testing.T) {
	w, _, west := newPair(t)
	west.down = true
	create := func() adminapi.Progress {
		p, err := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3})
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	for range 70 {
		if create().Done() {
			t.Fatal("the table is ready without one of its homes")
		}
		w.run(time.Second)
	}
	west.down = false
	w.mustSettle(time.Minute)
	west.down = true
	w.run(5 * time.Second)
	if p := create(); !p.Done() {
		t.Errorf("a repeat waits for a part that has been made: %s", p.WaitsFor)
	}
}

func TestAStandbyIsNotReplacedByACopyThatItsHomeDoesNotCount(t *testing.T) {
	w := settledWorld(t, 1)
	watched := ledger{Map: w.stored}.spans(func(s fleet.Span) bool { return s.Home.Cell == "east-1" && s.Standby.Cell == "west-1" })[0].ID
	perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	for _, uncounted := range []bool{true, false} {
		w.cell("north-1").uncounted = uncounted
		w.run(time.Minute)
		if s := w.span(watched); standingByIn("west-1")(s) != uncounted {
			t.Errorf("the copy is counted: %t, and the standby is in %s", !uncounted, s.Standby.Cell)
		}
	}
}

// replacingAStandby drains a cell, and returns a span whose next standby has begun to be backfilled.
func replacingAStandby(t *testing.T) (*world, fleet.Span) {
	w := settledWorld(t, 1)
	begin[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	replacing := func(s fleet.Span) bool { return standingByIn("west-1")(s) && s.Incoming != nil }
	if !w.until(time.Minute, func() bool { return slices.ContainsFunc(w.stored.Spans, replacing) }) {
		t.Fatal("no standby is being replaced")
	}
	s := w.stored.Spans[slices.IndexFunc(w.stored.Spans, replacing)]
	w.run(5 * hop)
	return w, s
}

func TestAHomeServesBesideItsStandbyThoughTheDirectoryAndTheNextStandbyAreDown(t *testing.T) {
	w, s := replacingAStandby(t)
	w.halt()
	w.cell(s.Incoming.Cell).down = true
	if w.run(time.Minute); !w.cell(s.Home.Cell).serves(s) {
		t.Error("the home has stopped")
	}
}

func TestAStandbyIsReplacedOnlyOnceTheHomeNeedsTheNextOneForItsLease(t *testing.T) {
	w, s := replacingAStandby(t)
	home := w.cell(s.Home.Cell)
	nominated := func() bool {
		next := w.span(s.ID).Incoming
		return next != nil && next.Candidacy == fleet.Nominee
	}
	if !w.until(time.Minute, nominated) {
		t.Fatal("the next standby was not nominated")
	}
	home.cutFromDirectory = true
	if w.run(5 * time.Second); w.span(s.ID).Standby.Copy != s.Standby.Copy {
		t.Fatal("the standby was replaced while, for all that the directory knew, it alone could renew the home's lease")
	}
	home.cutFromDirectory = false
	if w.run(5 * time.Second); w.span(s.ID).Standby.Copy != s.Incoming.Copy {
		t.Error("the standby was not replaced")
	}
}

func TestSpansWhoseWritesWaitAreBackfilledFirstAndTheSmallestOfThoseFirst(t *testing.T) {
	w := newWorld(1, t.Fatalf)
	defer w.scheduler.Close()
	w.ranges = map[string]int{"ledger": 40, "payments": 1}
	w.growTo(3)
	w.mustSettle(time.Minute)
	for _, table := range []adminapi.TableSpec{{Name: "history"}, {Name: "ledger", WaitRemote: true}, {Name: "payments", WaitRemote: true}} {
		table.Replicas = 3
		perform[adminapi.Progress](w, MethodCreateTable, table)
	}
	w.mustSettle(time.Minute)
	w.cells[0].down = true
	begin[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: w.cells[0].name, MaxLoss: time.Hour})
	w.until(time.Minute, func() bool { return len(w.stored.Failovers) > 0 })
	var protected []string
	w.until(5*time.Minute, func() bool {
		for _, table := range w.stored.Tables {
			exposed := func(s fleet.Span) bool {
				return s.Table == table.Name && (s.Standby == nil || s.Standby.Cell == w.cells[0].name)
			}
			if !slices.ContainsFunc(w.stored.Spans, exposed) && !slices.Contains(protected, table.Name) {
				protected = append(protected, table.Name)
			}
		}
		return len(protected) == len(w.stored.Tables)
	})
	if len(protected) != 4 || protected[0] != "payments" || protected[3] != "history" {
		t.Errorf("the tables had standbys again in the order %v", protected)
	}
}

func TestALagLimitHoldsForASpanThatLostItsStandbyUnderFolderFormat7(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.growTo(2)
	w.mustSettle(time.Minute)
	if _, err := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3, LagLimit: 3000}); err != nil {
		t.Fatal(err)
	}
	w.mustSettle(time.Minute)
	w.loseAndFailOver(t, w.cell("west-1"))
	w.leader.Go(func(t *actor.Task) {
		_ = w.current.change(t, func(d *draft) error {
			for _, s := range d.spans(ofTable("orders")) {
				s.AwaitsStandby = false
				d.put(s, "is as that format had it")
			}
			return nil
		})
	})
	w.run(10 * time.Second)
	bare := ledger{Map: w.stored}.spans(func(s fleet.Span) bool { return s.Table == "orders" && s.Standby == nil })
	if len(bare) != 1 || !bare[0].AwaitsStandby {
		t.Errorf("the promoted span takes writes beyond its lag limit: %+v", bare)
	}
}

func TestNoAnswerCallsAStandbyDamagedBecauseItsBackfillEndedMeanwhile(t *testing.T) {
	w := settledWorld(t, 1)
	w.cell("west-1").slowness = PollPatience - 3*hop
	begin[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "west-1"})
	var overviews []*errand[Overview]
	var rehearsals []*errand[adminapi.Failover]
	for range 300 {
		overviews = append(overviews, begin[Overview](w, MethodOverview, MapRequest{}))
		rehearsals = append(rehearsals, begin[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour, DryRun: true}))
		w.run(2 * hop)
	}
	w.mustSettle(time.Minute)
	if left := (ledger{Map: w.stored}).spans(standingByIn("west-1")); len(left) > 0 {
		t.Fatalf("west-1 still stands by for %v", left)
	}
	for i, o := range overviews {
		if o.err != nil || slices.ContainsFunc(o.reply.Streams, func(s adminapi.StreamStatus) bool { return s.Damaged }) {
			t.Fatalf("overview %d has %+v, %v", i, o.reply.Problems, o.err)
		}
		if err := rehearsals[i].err; err != nil {
			t.Fatalf("dry run %d is refused: %v", i, err)
		}
	}
}
