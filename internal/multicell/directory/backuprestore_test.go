package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestTheRecordOfARestoreOutlivesTheDirectorysDisks(t *testing.T) {
	for _, wiped := range []bool{true, false} {
		w := settledWorld(t, 1)
		// Each change is followed at once by the loss of the disks, or by a return to those from before it.
		expect := func(method string, request any, backup string, ended uint64) {
			t.Helper()
			disks := w.rows
			if wiped {
				disks = actortest.Rows{}
			}
			if _, err := perform[fleet.Restores](w, method, request); err != nil {
				t.Fatal(err)
			}
			w.restore(disks)
			got, err := perform[fleet.Restores](w, MethodRestores, nil)
			for end := w.now + time.Minute; err != nil && w.now < end; {
				got, err = perform[fleet.Restores](w, MethodRestores, nil)
			}
			if err != nil || got.Backup != backup || got.Ended != ended {
				t.Fatalf("after %s of %v, the directory's first answer is %+v, %v", method, request, got, err)
			}
			w.mustSettle(time.Minute)
		}
		expect(MethodBeginRestore, fleet.Restores{Backup: "monday"}, "monday", 0)
		expect(MethodBeginRestore, fleet.Restores{Backup: "tuesday"}, "monday", 0)
		expect(MethodEndRestore, "tuesday", "monday", 0)
		expect(MethodEndRestore, "monday", "", 1)
		expect(MethodBeginRestore, fleet.Restores{Backup: "tuesday"}, "", 1)
		expect(MethodBeginRestore, fleet.Restores{Backup: "tuesday", Ended: 1}, "tuesday", 1)
	}
}

func TestARestoreBeginsOnlyOnceACellHasItsRecord(t *testing.T) {
	w := settledWorld(t, 1)
	for _, c := range w.cells {
		c.cutFromDirectory = true
	}
	if got, err := perform[fleet.Restores](w, MethodBeginRestore, fleet.Restores{Backup: "monday"}); err == nil {
		t.Errorf("the directory reaches no cell, and answered %+v", got)
	}
}

func TestOnlyTheLatestRunOfARestoreMakesTablesOrEndsIt(t *testing.T) {
	w := settledWorld(t, 1)
	expect := func(method string, run uint64, backup string) {
		t.Helper()
		if got, err := perform[fleet.Restores](w, method, fleet.Restores{Backup: "monday", Run: run}); err != nil || got.Backup != backup || got.Run < run {
			t.Fatalf("%s of run %d gave %+v, %v", method, run, got, err)
		}
	}
	mayCreate := func(run uint64) bool {
		_, ofTable := perform[adminapi.Progress](w, MethodCreateTable, adminapi.TableSpec{Name: "t", Replicas: 3, RestoreRun: run})
		_, ofInventory := perform[adminapi.Progress](w, MethodCreateInventory, adminapi.InventorySpec{Name: "shop", RestoreRun: run})
		return ofTable == nil || ofInventory == nil
	}
	for _, run := range []uint64{1, 2, 1} {
		expect(MethodBeginRestore, run, "monday")
	}
	expect(MethodEndRun, 1, "monday")
	if mayCreate(1) || !mayCreate(2) {
		t.Error("not only the later run may make tables")
	}
	if expect(MethodEndRun, 2, ""); mayCreate(2) {
		t.Error("a run may make tables after its end")
	}
}
