//go:build e2e

package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
)

// dropAndCreateAgain has one client outlive a table, whose successor must have none of its keys or request ids.
func (sh shell) dropAndCreateAgain(table *client.Table, flags ...string) {
	ctx, cancel := context.WithTimeout(sh.t.Context(), time.Minute)
	defer cancel()
	id := client.RequestID("the same in both")
	_, err := table.Put(ctx, "k", []byte("v"), id)
	sh.must(err)
	sh.ok("table", "drop", table.Name(), "--yes").has(`{"dropped": true}`)
	if _, err := table.Put(ctx, "k", []byte("v")); !errors.Is(err, client.ErrInvalid) {
		sh.t.Fatalf("a write to a dropped table ended in %v", err)
	}
	sh.run("table", "drop", table.Name(), "--yes").fails(2, "unknown_table")
	sh.run("get", "k", "--table", table.Name()).fails(2, "unknown_table")
	sh.ok(append([]string{"table", "create", table.Name()}, flags...)...)
	if found, err := table.Get(ctx, "k"); err != nil || found.Found {
		sh.t.Fatalf("the new table has %+v, %v", found, err)
	}
	if again, err := table.Put(ctx, "k", []byte("v"), id); err != nil || again.Duplicate {
		sh.t.Fatalf("the new table answered %+v, %v", again, err)
	}
}

func (sh shell) awaitAll(list string, holds func(object) bool) {
	sh.t.Helper()
	sh.eventually("the "+list+" of orders follow its policy", func() bool {
		return !slices.ContainsFunc(sh.ok(list, "--table=orders").list(list), func(o object) bool { return !holds(o) })
	})
}

func TestACellThatStandsAloneAltersAndDropsTables(t *testing.T) {
	sh := newFleet(t, "--nodes=5", "--domains=5", "--batch=0")
	sh.ok("table", "create", "orders")
	sh.run("table", "drop", "orders").fails(2, "bad_usage")
	sh.run("table", "drop", "default", "--yes").fails(2, "bad_request")
	sh.run("table", "alter", "orders", "--wait-remote").fails(2, "stands_alone")
	sh.run("table", "alter", "orders", "--replicas=4").fails(2, "bad_request")
	sh.ok("put", "order", "paid", "--table=orders")
	for _, replicas := range []int{5, 3} {
		sh.ok("table", "alter", "orders", "--replicas", strconv.Itoa(replicas))
		sh.awaitAll("ranges", func(r object) bool { return len(r["replicas"].([]any)) == replicas })
	}
	sh.ok("get", "order", "--table=orders").has(`{"value": "paid"}`)
	table := sh.table("orders")
	for range 8 { // The tables' IDs come in no order.
		sh.dropAndCreateAgain(table)
	}
	sh.awaitSettled()
}

func TestAFleetAltersAndDropsTables(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	sh.run("table", "create", "orders", "--home=nowhere").fails(2, "unknown_region")
	sh.run("table", "create", "orders", "--home=east", "--regions=west").fails(2, "bad_request")
	sh.run("table", "create", "orders", "--wait-remote", "--regions=west").fails(3, "no_cell")
	sh.ok("table", "create", "orders", "--home=east", "--wait-remote")
	sh.run("table", "alter", "orders", "--no-standby").fails(2, "bad_request")
	sh.run("table", "alter", "orders", "--replicas=5").fails(3, "no_cell")
	sh.ok("spans", "--table=orders").has(`{"spans": [{"home": "east-1", "standby": "west-1"}]}`)

	sh.ok("put", "order", "paid", "--table=orders")
	sh.ok("get", "order", "--table=orders", "--remote").has(`{"value": "paid"}`)
	sh.dev("cut east-1 --from west-1")
	sh.run("put", "other", "paid", "--table=orders", "--timeout=1s").exits(4)
	sh.dev("heal")

	sh.ok("table", "alter", "orders", "--home=west", "--wait-remote=false").has(`{"home": "west", "wait_remote": null}`)
	sh.awaitAll("spans", func(s object) bool { return s["home"] == "west-1" && s["standby"] == "east-1" })
	sh.ok("table", "alter", "orders", "--home=any", "--regions=east")
	sh.awaitAll("spans", func(s object) bool { return s["home"] == "east-1" && s["standby"] == "" })
	sh.ok("get", "order", "--table=orders").has(`{"value": "paid"}`)

	sh.ok("table", "create", "neighbor", "--spans=shared")
	sh.ok("put", "k", "stays", "--table=neighbor")
	table := sh.table("orders")
	for _, spans := range []string{"own", "shared", "shared", "own"} {
		sh.dropAndCreateAgain(table, "--spans", spans)
	}
	sh.ok("get", "k", "--table=neighbor").has(`{"value": "stays"}`)
	sh.ok("table", "drop", "orders", "--yes")
	sh.ok("backup", "create", filepath.Join(t.TempDir(), "backup"))
	sh.awaitSettled()
}
