//go:build e2e

package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
)

func TestSharedTablesBehaveAsAnyOthers(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	tables := []string{"orders", strings.Repeat("t", 63)}
	keys := []string{"plain", "{tag}/1", "a}b", "}" + strings.Repeat("k", client.MaxKeySize-1)}
	for _, table := range tables {
		sh.ok("table", "create", table, "--spans=shared")
		sh.ok("table", "create", table)
		for _, key := range keys {
			sh.ok("put", key, table, "--table", table, "--wait-remote", "--request-id=same")
		}
	}
	expectKeys := func(sh shell, flags ...string) {
		for _, table := range tables {
			for _, key := range keys {
				sh.ok(append([]string{"get", key, "--table", table}, flags...)...).has(`{"value": %q}`, table)
			}
		}
	}
	expectKeys(sh, "--remote")
	sh.run("table", "create", "orders", "--no-standby").fails(3, "table_exists")
	sh.run("table", "create", "orders", "--spans=own").fails(3, "table_exists")
	sh.run("table", "create", "other", "--spans=some").fails(2, "bad_request")
	sh.ok("spans", "--table=orders").has(`{"spans": [{"table": "orders"}, {"table": "orders"}]}`)
	sh.ok("ranges", "--table=orders")

	weak := sh.withEnv("CELLSTONE_TOKEN=" + sh.ok("token", "create", "reader", "--role=read:orders").object()["token"].(string))
	weak.ok("get", "plain", "--table=orders")
	weak.run("put", "plain", "x", "--table=orders").fails(3, "forbidden")
	weak.run("get", "plain", "--table", tables[1]).fails(3, "forbidden")

	var dropped string
	for i := 0; dropped == ""; i++ {
		if key := fmt.Sprint("k", i); sh.ok("locate", key, "--table=orders").object()["home"] == "east-1" {
			dropped = key
		}
	}
	sh.dev("cut east-1 --from west-1")
	sh.ok("put", dropped, "dropped", "--table=orders")
	sh.ok("cell", "failover", "east-1", "--max-loss=1h")
	sh.dev("heal")
	expectKeys(sh)
	sh.ok("cell", "salvage", "east-1", "--forget").has(`{"writes": [{"table": "orders", "key": %q, "value": "dropped"}]}`, dropped)

	dir := filepath.Join(t.TempDir(), "backup")
	sh.ok("backup", "create", dir).has(`{"keys": %d}`, len(tables)*len(keys))
	sh.run("backup", "restore", dir).fails(3, "table_not_empty")
	sh.ok("table", "drop", "orders", "--yes")
	sh.ok("backup", "restore", dir, "--table=orders")
	sh.ok("put", "plain", "orders", "--table=orders", "--request-id=same").says("this is its first answer")
	sh.dev("down")

	// Here one table has spans of its own, and the other joins a group that has keys already.
	spare := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	spare.ok("table", "create", "orders", "--spans=own")
	spare.ok("table", "create", tables[1], "--spans=shared")
	spare.ok("table", "create", "neighbor", "--spans=shared")
	spare.ok("put", "plain", "neighbor", "--table=neighbor")
	spare.ok("backup", "restore", dir)
	expectKeys(spare)
	spare.ok("put", "plain", tables[1], "--table", tables[1], "--request-id=same").says("this is its first answer")
	spare.run("put", "plain", "orders", "--table=orders", "--request-id=same").fails(4, "request_id_too_old")
	spare.ok("put", "plain", "neighbor", "--table=neighbor", "--request-id=same") // Another table's record would refuse it.
	spare.ok("get", "plain", "--table=neighbor").has(`{"value": "neighbor"}`)
}
