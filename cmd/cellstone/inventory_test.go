//go:build e2e

package main

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
)

func TestInventoriesAreCreatedAndListed(t *testing.T) {
	t.Parallel()
	for name, cells := range map[string]string{"alone": "--cells=1", "in a fleet": "--cells=2"} {
		t.Run(name, func(t *testing.T) {
			sh := newFleet(t, cells, "--nodes=3", "--batch=0")
			for _, bad := range [][]string{{"a:b"}, {""}, {"shop", "--shards=33"}, {"shop", "--shards=0"}, {"shop", "--keep=1ms"}, {"shop", "--replicas=4"}} {
				sh.run(append([]string{"inventory", "create"}, bad...)...).exits(2)
			}
			sh.run("inventory", "create", "shop", "--replicas=5").exits(3)
			sh.run("table", "create", "shop:items").fails(2, "bad_request")
			sh.ok("inventory", "list").has(`{"inventories": []}`)

			for range 2 {
				sh.ok("inventory", "create", "shop").has(`{"name": "shop", "shards": 1, "keep_ms": 3600000}`)
			}
			for _, other := range []string{"--shards=2", "--keep=2h", "--replicas=5"} {
				sh.run("inventory", "create", "shop", other).fails(3, "inventory_exists")
			}
			sh.run("table", "create", "shop:carts").fails(2, "bad_request")
			sh.ok("inventory", "list").has(`{"inventories": [{"name": "shop", "shards": 1, "keep_ms": 3600000, "replicas": 3}]}`)
			sh.ok("table", "list").has(`{"tables": [{"name": "default"}]}`)
		})
	}
}

// The second cell's carts must outlive it, through a cell that stands alone and back into a fleet.
func TestAnInventorySurvivesRestoresIntoOtherShapes(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	sh.ok("inventory", "create", "default", "--shards=2", "--keep=1s")
	sh.ok("stock", "add", "mug", "--by=100")
	addr, token := sh.listenerIn("west-1")
	newCart := func() string { return sh.ok("cart", "new", "--addr="+addr, "--token="+token).object()["id"].(string) }
	held := newCart()
	sh.ok("cart", "hold", held, "mug=5", "--for=1h")
	archived := newCart()
	sh.ok("cart", "place", archived, "mug=30", "--order=first")
	tagged := len("west-1/") + 9
	sh.insist("get", "{"+archived[:tagged]+"}"+archived[tagged:], "--table=default:archive")
	sh.ok("inventory", "check", "default").has(`{"balanced": true, "items": 1, "imbalances": [], "closed_shards": []}`)
	sh.run("inventory", "check", "other").fails(2, "unknown_inventory")
	sh.run("inventory", "check", "default", "--accept-loss").fails(2, "bad_usage")

	for _, cells := range []string{"--cells=1", "--cells=2"} {
		dir := t.TempDir()
		sh.ok("backup", "create", dir)
		sh.ok("dev", "down")
		sh = newFleet(t, cells, "--nodes=3", "--batch=0")
		sh.ok("backup", "restore", dir)
		sh.ok("inventory", "create", "default", "--shards=2", "--keep=1s")
		sh.ok("cart", "get", archived).has(`{"state": "placed", "order": "first"}`).says("west-1/")
		sh.ok("cart", "get", held).has(`{"state": "held"}`)
		sh.ok("stock", "get", "mug").has(`{"available": 65, "exact": true}`)
		all := sh.newCart()
		sh.ok("cart", "place", all, "mug=65")
		sh.ok("cart", "cancel", all)
	}
	sh.ok("inventory", "check", "default", "--repair").has(`{"balanced": true, "repaired": true, "imbalances": []}`)
	sh.ok("cart", "cancel", archived)
	sh.ok("stock", "get", "mug").has(`{"available": 95}`)
}

// The setting is changed several times first, so that the backup's shards have a later revision of it than the new fleet's.
func TestARestoredInventoryIsDurableAgain(t *testing.T) {
	t.Parallel()
	sh, dir := newFleet(t, "--cells=2", "--nodes=3", "--batch=0"), t.TempDir()
	sh.ok("inventory", "create", "default")
	for _, durable := range []string{"true", "false", "true"} {
		sh.ok("inventory", "alter", "default", "--wait-remote="+durable)
	}
	sh.ok("stock", "add", "mug", "--by=100")
	place := func(line string) string {
		east, token := sh.listenerIn("east-1")
		id := sh.ok("cart", "new", "--addr="+east, "--token="+token).says("east-1/").object()["id"].(string)
		sh.insist("cart", "place", id, line)
		return id
	}
	before := place("mug=1")
	sh.ok("backup", "create", dir)
	sh.ok("dev", "down")

	sh = newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	sh.ok("backup", "restore", dir)
	sh.ok("inventory", "list").has(`{"inventories": [{"name": "default", "wait_remote": true}]}`)
	sh.ok("inventory", "alter", "default", "--wait-remote") // It returns once every shard has the setting.
	after := place("mug=2")
	sh.ok("dev", "kill", "east-1")
	sh.insist("cell", "failover", "east-1", "--max-loss=1h")
	sh.eventually("the shard has reopened", func() bool {
		count := sh.run("stock", "get", "mug")
		return count.exit == 0 && count.object()["exact"] == true
	})
	sh.ok("stock", "get", "mug").has(`{"available": 97}`)
	for _, id := range []string{before, after} {
		sh.ok("cart", "get", id).has(`{"state": "placed"}`)
	}
}

func TestBenchOfCarts(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	for _, bad := range [][]string{{"--holds=1"}, {"--carts", "--holds=2"}, {"--carts", "--find-max"}, {"--carts", "--shards=33"}, {"--rate=5", "--clients=5"}} {
		sh.run(append([]string{"bench", "checkout"}, bad...)...).exits(2)
	}
	sh.ok("bench", "checkout", "--carts", "--rate=30", "--duration=1s", "--deadline=1m", "--holds=0.5", "--flash-share=0.5", "--flash-stock=3", "--seed=1").
		has(`{"correct": true, "cells": 2, "all": {"carts": 30}, "flash_sold": 3}`)
}

func TestADurableInventoryGoesOnAfterAFailover(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0")
	sh.run("inventory", "create", "other", "--wait-remote", "--no-standby").fails(2, "bad_request")
	sh.ok("inventory", "create", "default", "--wait-remote", "--feed=1h").has(`{"wait_remote": true}`)
	sh.ok("inventory", "alter", "default", "--wait-remote=false").has(`{"wait_remote": false, "feed_ms": 3600000}`)
	sh.ok("stock", "add", "mug", "--by=100")
	east, token := sh.listenerIn("east-1")
	newCart := func() string {
		return sh.ok("cart", "new", "--addr="+east, "--token="+token).says("east-1/").object()["id"].(string)
	}
	plain, durable, held := newCart(), newCart(), newCart()
	sh.ok("cart", "place", plain, "mug=1")
	sh.ok("inventory", "alter", "default", "--wait-remote").has(`{"wait_remote": true}`)
	sh.ok("cart", "hold", held, "mug=4", "--for=1h")
	sh.run("cart", "place", held).fails(2, "bad_request").says("must give its lines")
	sh.ok("cart", "place", durable, "mug=2")

	sh.ok("dev", "kill", "east-1")
	sh.run("inventory", "reopen", "default", "east-1").exits(3)
	sh.insist("cell", "failover", "east-1", "--max-loss=1h")
	sh.insist("cart", "place", held, "mug=4")
	sh.ok("cart", "get", plain).has(`{"state": "placed"}`)
	sh.ok("cart", "get", durable).has(`{"state": "placed"}`)
	sh.insist("stock", "get", "mug").has(`{"available": 93}`)
}

func TestStatusNamesTheShardsOfAnUnfinishedRepair(t *testing.T) {
	t.Parallel()
	for name, cells := range map[string]string{"alone": "--cells=1", "in a fleet": "--cells=2"} {
		t.Run(name, func(t *testing.T) {
			sh := newFleet(t, cells, "--nodes=3", "--batch=0")
			sh.ok("inventory", "create", "default")
			sh.ok("stock", "add", "mug", "--by=100")
			cart := sh.newCart()
			addrs, err := sh.fleet().Addrs()
			sh.must(err)
			c, err := client.New(client.Config{Addrs: addrs, Token: sh.fleet().Token()})
			sh.must(err)
			defer c.Close()
			sh.must(c.Inventory("default").CloseForRestore(t.Context(), func() bool { return true }))

			sh.run("cart", "place", cart, "mug=1").fails(3, "shard_closed")
			closed := func() int { return strings.Count(sh.ok("status").stdout, `"in_repair"`) }
			shards := map[string]int{"--cells=1": 1, "--cells=2": 2}[cells]
			sh.eventually("status names each closed shard once", func() bool { return closed() == shards })
			sh.insist("inventory", "check", "default", "--repair")
			if n := closed(); n != 0 {
				t.Errorf("after the repair, status has %d closed shards", n)
			}
		})
	}
}

func TestTheShardsOfACellThatOnlyABackupHadCanBeReopened(t *testing.T) {
	t.Parallel()
	sh, dir := newFleet(t, "--cells=3", "--nodes=3", "--batch=0"), t.TempDir()
	sh.ok("inventory", "create", "default", "--wait-remote=false")
	sh.ok("backup", "create", dir)
	sh.ok("dev", "down")
	sh = newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	sh.ok("backup", "restore", dir)
	sh.insist("inventory", "reopen", "default", "north-1", "--accept-loss").says("north-1/")
	sh.run("inventory", "reopen", "default", "south-1").fails(2, "unknown_cell")
}
