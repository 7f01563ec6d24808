package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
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
