package directory

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (w *world) mustCreate(spec adminapi.TableSpec) {
	spec.Replicas = 3
	for done := false; !done; {
		progress, err := perform[adminapi.Progress](w, MethodCreateTable, spec)
		if err != nil {
			w.failf("table %s was not created: %v", spec.Name, err)
		}
		done = progress.Done()
	}
}

func TestASharedTableIsTwoSmallChangesThatEveryLiveCellHasStored(t *testing.T) {
	w := settledWorld(t, 1)
	for i := range ownTablesUnasked + 50 {
		w.mustCreate(adminapi.TableSpec{Name: fmt.Sprint("table-", i)})
	}
	if len(w.stored.Tables) != ownTablesUnasked+1 || len(w.stored.SharedTables) != 51 {
		t.Fatalf("%d tables have spans, and %d share them", len(w.stored.Tables), len(w.stored.SharedTables))
	}
	w.mustSettle(time.Minute)
	spans, written := w.stored.Spans, w.rows.Written
	clear(w.traffic)
	const tables = 20
	for i := range tables {
		name := fmt.Sprint("later-", i)
		w.mustCreate(adminapi.TableSpec{Name: name})
		for _, c := range w.cells {
			if _, has := c.known.SharedTable(name); !has {
				t.Fatalf("table %s is ready, and %s lacks it", name, c.name)
			}
		}
	}
	stored, sent := (w.rows.Written-written)/tables, w.traffic["east-1"]/tables
	const mostSent = 700 // In two changes: one creates the table, and one opens it.
	if stored > 1500 || sent > mostSent || !reflect.DeepEqual(spans, w.stored.Spans) {
		t.Errorf("each table stored %d bytes, and sent %d to a cell, or a span has changed", stored, sent)
	}
}

func TestASharedTableIsCreatedDuringAFailoverAndOutlivesTheDirectory(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustCreate(adminapi.TableSpec{Name: "before", Spans: adminapi.SpansShared})
	w.mustSettle(time.Minute)
	w.cell("east-1").down = true
	failover := begin[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour})
	w.run(4 * time.Second)
	w.mustCreate(adminapi.TableSpec{Name: "during", Spans: adminapi.SpansShared})
	if failover.done || !w.until(time.Minute, func() bool { return failover.done }) || failover.err != nil {
		t.Fatalf("the failover ended too soon, or not at all: %v", failover.err)
	}
	want := w.stored.SharedTables
	w.restore(actortest.Rows{})
	w.run(20 * time.Second)
	if len(want) != 2 || !slices.Equal(w.stored.SharedTables, want) {
		t.Errorf("the new directory has %v, want %v", w.stored.SharedTables, want)
	}
}

func TestANumberThatAForgottenTableHasTooMeansNeitherAgain(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustCreate(adminapi.TableSpec{Name: "orders", Spans: adminapi.SpansShared})
	orders := w.stored.SharedTables[0]
	s := (ledger{Map: w.stored}).spans(ofTable(orders.Group))[0]
	meaning := func(m *fleet.Map, table fleet.SharedTable) string {
		meant, _, _ := m.Aliases(s.Home.Cell).Resolve(table.Alias(s.Home.Table), s.Last)
		return meant.Name
	}
	c := w.cell("east-1")
	c.learn(c.known.Merge(&fleet.Map{SharedTables: []fleet.SharedTable{{Name: "forgotten", Group: orders.Group, Number: orders.Number}}}), fleet.DirectoryCell)
	if before, after := meaning(w.stored, orders), meaning(c.known, orders); before != "orders" || after != "" {
		t.Errorf("the alias meant %q, and with the forgotten table it means %q", before, after)
	}
	w.run(5 * time.Second)
	if len(w.stored.SharedTables) != 2 || meaning(c.known, orders) != "" {
		t.Errorf("the directory has %v, where the number was %d", w.stored.SharedTables, orders.Number)
	}
	for _, table := range c.known.SharedTables {
		if meaning(c.known, table) != table.Name {
			t.Errorf("%v cannot be reached", table)
		}
	}
}

func TestASharedTableDoesNotGetItsDroppedNamesakesNumber(t *testing.T) {
	w := settledWorld(t, 1)
	numbers := map[uint32]bool{}
	const incarnations = 3
	for range incarnations {
		w.mustCreate(adminapi.TableSpec{Name: "orders", Spans: adminapi.SpansShared})
		w.mustSettle(time.Minute)
		numbers[w.stored.SharedRecord("orders").Number] = true
		w.mustAsk(MethodDropTable, DropRequestFor(w.stored, "orders"))
		w.run(5 * time.Second)
	}
	if len(numbers) != incarnations {
		t.Errorf("%d tables had the numbers %v", incarnations, numbers)
	}
}

func TestASharedTableServesOnlyOnceTwoCellsHaveStoredIt(t *testing.T) {
	w := settledWorld(t, 1)
	w.mustCreate(adminapi.TableSpec{Name: "before", Spans: adminapi.SpansShared})
	w.mustSettle(time.Minute)
	alone, second := w.cell("east-1"), w.cell("west-1")
	second.down, w.cell("north-1").down = true, true
	w.run(2 * liveFor)
	serves := func() bool {
		table := alone.known.SharedRecord("orders")
		s := (ledger{Map: alone.known}).spans(func(s fleet.Span) bool { return s.Table == table.Group && s.Home.Cell == alone.name })[0]
		_, _, found := alone.known.Aliases(alone.name).Resolve(table.Alias(s.Home.Table), s.Last)
		return found
	}
	progress, err := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3, Spans: adminapi.SpansShared})
	if w.run(2 * liveFor); err != nil || progress.Done() || serves() {
		t.Fatalf("one cell has the table, which serves: %v; the answer was %+v, %v", serves(), progress, err)
	}
	second.down = false
	if w.run(2 * liveFor); !serves() {
		t.Error("two cells have the table, and it does not serve")
	}
}

func TestNoNumberOfAnEarlierTableIsGivenToAnotherName(t *testing.T) {
	first := renumbered(fleet.SharedTable{Name: "orders"}, nil)
	d := draft{ledger: ledger{Map: &fleet.Map{SharedTables: []fleet.SharedTable{renumbered(first, nil)}}}}
	var rival string
	for i := 0; rival == "" || drawnNumber(rival, 1) != first.Number; i++ {
		rival = fmt.Sprint("table-", i)
	}
	if got := renumbered(fleet.SharedTable{Name: rival}, d.usedNumbers()); got.Number == first.Number {
		t.Errorf("%+v has the number of the first table that was called orders", got)
	}
}
