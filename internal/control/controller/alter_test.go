package controller_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestALateRepeatOfADropLeavesANewTableOfTheSameNameAlone(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{})
	commit := func(d *cell.Delta, err error) {
		t.Helper()
		if w.must(err); d != nil {
			w.core.Commit(w.now, d)
		}
	}
	create := func() keyspace.TableID {
		commit(w.core.CreateTable(w.now, adminapi.TableSpec{Name: "orders", Replicas: 3}))
		w.now = w.now.Add(time.Millisecond)
		return w.core.TableToDrop("orders")
	}
	first := create()
	commit(w.core.DropTable(w.now, controller.Drop{Table: first}))
	commit(w.core.FreeTableName(w.now, first))
	second := create()

	commit(w.core.DropTable(w.now, controller.Drop{Table: first}))
	if table, exists := w.core.Map().Table("orders"); !exists || table.ID != second {
		t.Fatalf("after the repeat, the table is %+v", table)
	}
	commit(w.core.DropTable(w.now, controller.Drop{Table: second}))
	commit(w.core.FreeTableName(w.now, first))
	if w.core.TableToDrop("orders") != second {
		t.Error("the first drop has freed the name during the second")
	}
}

func TestADropThatWasCheckedBeforeARestoreBeganIsRefused(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{})
	drop := w.core.PrepareDrop(cell.DefaultTable)
	begun, err := w.core.BeginRestore(w.now, nil)
	w.must(err)
	w.core.Commit(w.now, begun)
	if d, err := w.core.DropTable(w.now, drop); d != nil || err == nil {
		t.Errorf("the late drop made the change %v, with the error %v", d, err)
	}
	if d, err := w.core.DropTable(w.now, w.core.PrepareDrop(cell.DefaultTable)); d == nil || err != nil {
		t.Errorf("a drop that was checked afterwards got %v", err)
	}
}
