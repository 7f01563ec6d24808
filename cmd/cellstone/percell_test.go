//go:build e2e

package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

func (sh shell) awaitHomeOfTable(table string, isHome func(cell any) bool) {
	sh.t.Helper()
	sh.eventually(table+" is where it belongs", func() bool {
		found := sh.run("spans", "--table", table)
		return found.exit == 0 && !slices.ContainsFunc(found.list("spans"), func(s object) bool { return !isHome(s["home"]) || s["standby"] == "" })
	})
}

// expectParts checks a per-cell table's parts, and the value that each has for the key "owner".
func (sh shell) expectParts(table string, owners map[string]string) {
	sh.t.Helper()
	parts := slices.DeleteFunc(sh.ok("table", "list").list("tables"), func(t object) bool {
		return t["per_cell"] != true || !strings.HasPrefix(t["name"].(string), table+"@")
	})
	if len(parts) != len(owners) {
		sh.t.Errorf("%s has the parts %v, want those of %v", table, parts, owners)
	}
	for cell, owner := range owners {
		found, err := sh.table(table+"@"+cell).Get(sh.t.Context(), "owner")
		if err != nil || string(found.Value) != owner {
			sh.t.Errorf("%s@%s has %q, %v; want %q", table, cell, found.Value, err, owner)
		}
	}
}

func TestEachCellHasItsPartOfAPerCellTable(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--binary="+fleettest.LargeFleetBinary(t))
	sh.run("table", "create", "profiles@east-1").fails(2, "bad_request").says("--per-cell")
	sh.ok("table", "create", "profiles", "--per-cell").has(`{"name": "profiles", "per_cell": true}`)
	sh.ok("table", "create", "orders", "--home=west-1")
	sh.ok("spans", "--table=orders").has(`{"spans": [{"home": "west-1", "standby": "east-1"}]}`)
	sh.ok("spans", "--table=profiles").has(`{"spans": [{"table": "profiles@east-1", "home": "east-1"}, {"table": "profiles@west-1", "home": "west-1"}]}`)
	sh.ok("table", "alter", "profiles", "--wait-remote", "--feed=1h").has(`{"name": "profiles", "per_cell": true, "wait_remote": true}`)

	added := sh.dev("add-cell").object()["cell"].(string)
	sh.awaitHomeOfTable("profiles@"+added, func(cell any) bool { return cell == added })
	cursor := sh.ok("changes", "--table=profiles@east-1").cursor()
	token := sh.newToken("shop", "write:profiles").object()["token"].(string)
	owners := map[string]string{"east-1": "81", "west-1": "82", added: "83"}
	for cell, owner := range owners {
		sh.ok("put", "owner", owner, "--table=profiles@"+cell, "--token", token).has(`{"cell": %q}`, cell)
	}
	sh.run("get", "owner", "--table=orders", "--token", token).fails(3, "forbidden")
	sh.run("get", "owner", "--table=profiles").fails(2, "unknown_table")
	sh.run("get", "owner", "--table=profiles@mars-1").fails(2, "unknown_table")
	sh.ok("changes", "--table=profiles@east-1", "--after", cursor).has(`{"changes": [{"key": "owner", "value": "81"}]}`)
	if listed := sh.countOverJSON("profiles@west-1", ""); listed != 1 {
		t.Errorf("a scan in JSON listed %d keys", listed)
	}
	addr, _ := sh.listenerIn("east-1")
	viaRedis := redis.NewClient(&redis.Options{Addr: addr, Username: "profiles@east-1", Password: token})
	defer viaRedis.Close()
	if owner, err := viaRedis.Get(t.Context(), "owner").Result(); owner != "81" {
		t.Errorf("Redis gave %q, %v", owner, err)
	}

	dir := filepath.Join(t.TempDir(), "backup")
	sh.ok("backup", "create", dir)
	sh.run("backup", "restore", dir, "--table=profiles", "--as=old@east-1").fails(2, "bad_request")
	sh.run("backup", "restore", dir, "--table=orders", "--as=profiles@mars-1").fails(2, "unknown_cell")
	sh.ok("backup", "restore", dir, "--table=profiles", "--as=monday")
	sh.expectParts("monday", owners)
	sh.ok("backup", "restore", dir, "--table=profiles@west-1", "--as=one")
	sh.ok("get", "owner", "--table=one").has(`{"value": "82"}`)
	sh.awaitFailure("cell_in_fleet", "table", "drop", "monday@east-1", "--yes")
	sh.insist("table", "drop", "monday", "--yes")
	sh.expectParts("monday", nil)

	sh.dev("kill east-1")
	sh.ok("cell", "failover", "east-1", "--max-loss=1h", "--partial")
	sh.expectParts("profiles", owners)

	// The parts keep their names in a cell that has none of those.
	alone := newFleet(t, "--nodes=3", "--batch=0")
	own := alone.ok("status").list("cells")[0]["name"].(string)
	alone.ok("backup", "restore", dir)
	if _, same := owners[own]; !same {
		owners[own] = ""
	}
	alone.expectParts("profiles", owners)
	alone.run("table", "create", "profiles").fails(3, "table_exists")
	alone.run("table", "create", "orders", "--per-cell").fails(3, "table_exists")
	alone.ok("table", "alter", "profiles", "--feed=0").has(`{"name": "profiles", "per_cell": true, "feed_ms": null}`)
	alone.ok("table", "drop", "profiles", "--yes")
	alone.ok("table", "create", "profiles", "--per-cell")
	alone.expectParts("profiles", map[string]string{own: ""})
}
