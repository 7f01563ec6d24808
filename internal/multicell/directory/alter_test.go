package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func worldWithOrders(t *testing.T, regions ...string) *world {
	w := settledWorld(t, 1)
	w.mustAsk(MethodCreateTable, adminapi.TableSpec{Name: "orders", Replicas: 3, Regions: regions})
	w.run(2 * time.Second)
	w.mustSettle(time.Minute)
	return w
}

func TestNoTableIsAlteredToALagLimitThatNoStandbyCouldMeet(t *testing.T) {
	limit := adminapi.MillisOf(time.Second)
	w := worldWithOrders(t, "east")
	if _, err := perform[adminapi.Progress](w, MethodAlterTable, adminapi.TableChange{Name: "orders", LagLimit: &limit}); codeOf(err) != "no_cell" {
		t.Errorf("a table in one cell took a lag limit: %v", err)
	}

	w = worldWithOrders(t)
	w.mustAsk(MethodAlterTable, adminapi.TableChange{Name: "orders", LagLimit: &limit})
	if _, err := perform[adminapi.Progress](w, MethodAlterTable, adminapi.TableChange{Name: "orders", Regions: &[]string{"east"}}); codeOf(err) != "no_cell" {
		t.Errorf("a table with a lag limit was confined to one cell: %v", err)
	}
}

func TestNoTableIsAlteredToMoreReplicasThanACellCanPlace(t *testing.T) {
	w := worldWithOrders(t)
	w.cell("east-1").replicaLimit = 4
	w.run(10 * time.Second)
	if _, err := perform[adminapi.Progress](w, MethodAlterTable, adminapi.TableChange{Name: "orders", Replicas: new(5)}); codeOf(err) != "no_cell" {
		t.Errorf("east-1 has too few domains for five replicas, and the answer is %v", err)
	}
}

func TestAnAlterationWaitsForASilentHome(t *testing.T) {
	w := worldWithOrders(t)
	w.cell("east-1").cutFromDirectory = true
	w.run(2 * liveFor)
	change := adminapi.TableChange{Name: "orders", LagLimit: new(adminapi.MillisOf(time.Second))}
	w.mustAsk(MethodAlterTable, change)
	w.run(2 * liveFor)
	if p, err := perform[adminapi.Progress](w, MethodAlterTable, change); err != nil || p.Done() {
		t.Errorf("east-1 may still have the old policy, and the answer is %+v, %v", p, err)
	}
	w.cell("east-1").cutFromDirectory = false
	w.run(2 * liveFor)
	if p, err := perform[adminapi.Progress](w, MethodAlterTable, change); err != nil || !p.Done() {
		t.Errorf("east-1 is back, and the answer is %+v, %v", p, err)
	}
}
