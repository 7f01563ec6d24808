package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/percell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var profiles = adminapi.TableSpec{Name: "profiles", Replicas: 3, PerCell: true}

func (w *world) spansOf(table string) []fleet.Span {
	return ledger{Map: w.stored}.spans(ofTable(table))
}

// mustBeIn checks that a table has only a few spans, which are all in one cell, with standbys in other regions.
func (w *world) mustBeIn(table, cellName string) {
	spans := w.spansOf(table)
	if len(spans) == 0 || len(spans) > 6 {
		w.failf("table %s has %d spans", table, len(spans))
	}
	for _, s := range spans {
		if s.Home.Cell != cellName || s.Standby == nil || w.cell(s.Standby.Cell).region == w.cell(cellName).region {
			w.failf("table %s belongs in %s, and has %+v", table, cellName, describeSpan(s))
		}
	}
}

func (w *world) mustHavePartsAtHome() {
	w.run(10 * time.Second)
	w.mustSettle(30 * time.Minute)
	for _, c := range w.cells {
		w.mustBeIn(percell.Part(profiles.Name, c.name), c.name)
	}
}

func (w *world) mustRefuse(code, method string, request any) {
	before := w.stored.Tables
	if _, err := perform[adminapi.Progress](w, method, request); codeOf(err) != code || len(w.stored.Tables) != len(before) {
		w.failf("%s %+v ended in %v, want %s and no change", method, request, err, code)
	}
}

func TestATableOfOneCellLeavesItAndReturnsWhole(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustAsk(MethodCreateTable, profiles)
	w.mustAsk(MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3, Home: "east-1"})
	w.growTo(6)
	w.mustHavePartsAtHome()
	w.mustBeIn("orders", "east-1")

	for method, request := range map[string]any{
		MethodDrain: adminapi.CellRequest{Cell: "east-1"}, MethodFailover: adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour},
	} {
		before := len(w.spansOf("orders")) + len(w.spansOf("profiles@east-1"))
		w.mustAsk(method, request)
		w.mustSettle(30 * time.Minute)
		if away := slices.Concat(w.spansOf("orders"), w.spansOf("profiles@east-1")); len(away) != before || slices.ContainsFunc(away, homedIn("east-1")) {
			t.Errorf("after a %s, %d spans have become %+v", method, before, DescribeSpans(away))
		}
		if p, err := perform[adminapi.Progress](w, MethodFailback, adminapi.CellRequest{Cell: "east-2", Watch: true}); err != nil || !p.Done() {
			t.Errorf("after a %s, a failback of another cell would wait: %+v, %v", method, p, err)
		}
		w.mustAsk(MethodFailback, adminapi.CellRequest{Cell: "east-1"})
		w.mustHavePartsAtHome()
		w.mustBeIn("orders", "east-1")
	}
	w.mustAsk(MethodAlterTable, adminapi.TableChange{Name: "orders", Home: new("west-2")})
	w.mustSettle(30 * time.Minute)
	w.mustBeIn("orders", "west-2")
}

func TestThePartOfACellThatIsDownBeginsElsewhere(t *testing.T) {
	w := settledWorld(t, 1)
	dead := w.cells[2]
	dead.down = true
	w.run(10 * time.Second)
	w.mustAsk(MethodCreateTable, profiles)
	if spans := w.spansOf(percell.Part(profiles.Name, dead.name)); len(spans) != 1 || spans[0].Home.Cell == dead.name {
		t.Errorf("its part is in %+v", DescribeSpans(spans))
	}
	dead.down = false
	w.mustHavePartsAtHome()
}

func TestAPerCellTableIsAlteredAndDroppedAsOne(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustAsk(MethodCreateTable, profiles)
	w.mustHavePartsAtHome()
	w.mustAsk(MethodAlterTable, adminapi.TableChange{Name: profiles.Name, WaitRemote: new(true), Feed: new(adminapi.MillisOf(time.Hour))})
	w.growTo(4)
	w.mustHavePartsAtHome()
	for _, part := range w.stored.PerCell(profiles.Name) {
		if !part.WaitRemote || part.Feed.Retention != time.Hour {
			t.Errorf("a part has the policy %+v", part)
		}
	}

	late := DropRequestFor(w.stored, profiles.Name)
	w.cell("east-1").cutFromDirectory = true
	w.mustAsk(MethodDropTable, late)
	w.growTo(5)
	w.run(time.Minute)
	if left := w.stored.PerCell(profiles.Name); len(left) != 1 || !left[0].Dropping {
		t.Errorf("while one cell is silent, the parts are %+v", left)
	}
	if p, err := perform[adminapi.Progress](w, MethodDropTable, late); err != nil || p.Done() {
		t.Errorf("east-1 may still serve its part, and the drop has got to %+v, %v", p, err)
	}
	w.mustRefuse("table_dropping", MethodCreateTable, profiles)
	w.mustRefuse("table_dropping", MethodCreateTable, adminapi.TableSpec{Name: profiles.Name, Replicas: 3})
	w.healAll()
	w.mustSettle(30 * time.Minute)
	w.mustRefuse("unknown_table", MethodDropTable, late)
	w.mustAsk(MethodCreateTable, profiles)
	w.mustHavePartsAtHome()
	w.mustRefuse("overruled", MethodDropTable, late)
}

func TestAForgottenCellsPartStaysUntilItIsDropped(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustAsk(MethodCreateTable, profiles)
	w.mustHavePartsAtHome()
	w.cell("east-1").down = true
	w.mustAsk(MethodFailover, adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour})
	w.mustSettle(30 * time.Minute)
	w.mustRefuse("cell_in_fleet", MethodDropTable, DropRequestFor(w.stored, "profiles@east-1"))
	w.mustAsk(MethodForget, adminapi.ForgetRequest{Cell: "east-1", All: true})
	w.mustSettle(30 * time.Minute)
	if spans := w.spansOf("profiles@east-1"); len(spans) == 0 || slices.ContainsFunc(spans, copyIn("east-1")) {
		t.Errorf("its part is in %+v", DescribeSpans(spans))
	}
	w.mustAsk(MethodDropTable, DropRequestFor(w.stored, "profiles@east-1"))
	w.mustSettle(30 * time.Minute)
	w.mustAsk(MethodCreateTable, profiles)
	if w.run(time.Minute); len(w.stored.PerCell(profiles.Name)) != 2 {
		t.Errorf("the parts are %+v", w.stored.PerCell(profiles.Name))
	}
}

func TestAForgottenCellGetsAPartOfANewTableOnlyWhileItsNameIsInUse(t *testing.T) {
	w := settledWorld(t, 1)
	mustGetParts := func(name string, parts int) {
		spec := profiles
		spec.Name = name
		w.mustAsk(MethodCreateTable, spec)
		if w.mustSettle(30 * time.Minute); len(w.stored.PerCell(name)) != parts {
			t.Errorf("the parts are %+v", w.stored.PerCell(name))
		}
	}
	mustGetParts("earlier", 3)
	w.cell("east-1").down = true
	w.mustAsk(MethodFailover, adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour})
	w.mustSettle(30 * time.Minute)
	w.mustAsk(MethodForget, adminapi.ForgetRequest{Cell: "east-1", All: true})
	mustGetParts("beside-a-part", 3)

	for _, part := range []string{"earlier@east-1", "beside-a-part@east-1"} {
		w.mustAsk(MethodDropTable, DropRequestFor(w.stored, part))
		w.mustSettle(30 * time.Minute)
	}
	mustGetParts("alone", 2)

	w.mustAsk(MethodCreateInventory, adminapi.InventorySpec{Name: "shop", NoStandby: true})
	mustGetParts("beside-carts", 3)
}

func TestWhatAPerCellTableCannotBeIsRefused(t *testing.T) {
	w := worldWithOrders(t)
	w.mustAsk(MethodCreateTable, profiles)
	w.mustHavePartsAtHome()
	for code, specs := range map[string][]adminapi.TableSpec{
		"table_exists": {{Name: "orders", PerCell: true}, {Name: "profiles"}, {Name: "profiles", PerCell: true, NoStandby: true}},
		"bad_request": {
			{Name: "profiles@mars-1"}, {Name: "other@east-1", PerCell: true}, {Name: "default", PerCell: true},
			{Name: "other", PerCell: true, Home: "east"}, {Name: "other", PerCell: true, Spans: adminapi.SpansShared},
			{Name: "other", Home: "east-1", Regions: []string{"west"}},
		},
		"unknown_region": {{Name: "other", Home: "east-9"}},
	} {
		for _, spec := range specs {
			spec.Replicas = 3
			w.mustRefuse(code, MethodCreateTable, spec)
		}
	}
	w.mustRefuse("bad_request", MethodAlterTable, adminapi.TableChange{Name: "profiles", Home: new("east")})
	w.mustRefuse("bad_request", MethodAlterTable, adminapi.TableChange{Name: "profiles@east-1", WaitRemote: new(true)})
	w.mustRefuse("unknown_table", MethodAlterTable, adminapi.TableChange{Name: "profiles@mars-1", WaitRemote: new(true)})
	w.mustRefuse("unknown_table", MethodDropTable, DropRequestFor(w.stored, "profiles@mars-1"))
	w.mustRefuse("unknown_table", MethodDropTable, DropRequestFor(w.stored, "orders@east-1"))
}

func TestEveryPartGetsHomeAfterFaultsAndCommandsInAnyOrder(t *testing.T) {
	eachBackfill(t, 4, func(t *testing.T, w *world) {
		w.growTo(3)
		w.mustSettle(time.Minute)
		w.mustAsk(MethodCreateTable, profiles)
		for i := 0; i < 40 && !t.Failed(); i++ {
			w.disturb()
			w.run(time.Duration(w.rand.ExpFloat64() * float64(4*time.Second)))
		}
		w.mend()
		w.mustHavePartsAtHome()
	})
}
