//go:build e2e

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStandingOrderFailsADeadCellOverAndItsShardReopens(t *testing.T) {
	t.Parallel()
	const dead = "east-1"
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0")
	sh.ok("inventory", "create", "default", "--wait-remote=false")
	sh.ok("inventory", "create", "outlet", "--wait-remote=false")
	sh.ok("inventory", "create", "usual").has(`{"wait_remote": true}`)
	sh.ok("cell", "policy").has(`{"state": "off"}`)
	for _, bad := range []string{
		"--failover-after=5s --max-loss=15s", "--failover-after=5s --for=1h", "--off --for=1h",
		"--failover-after=4s --max-loss=15s --for=1h", "--failover-after=5s --max-loss=8s --for=1h",
		"--failover-after=5s --max-loss=15s --for=5s", "--failover-after=5s --max-loss=15s --for=-1h",
	} {
		sh.run(append([]string{"cell", "policy"}, strings.Fields(bad)...)...).exits(2)
	}
	sh.ok("cell", "policy").has(`{"state": "off"}`)
	order := sh.ok("cell", "policy", "--failover-after=5s", "--max-loss=15s", "--for=1h").has(`{"state": "active"}`).object()
	key := "key"
	for i := 0; sh.ok("locate", key).object()["home"] != dead; i++ {
		key = fmt.Sprint("key-", i)
	}

	sh.ok("dev", "pause", dead)
	time.Sleep(4 * time.Second)
	sh.ok("dev", "resume", dead)
	sh.ok("put", key, "before", "--wait-remote")
	time.Sleep(3 * time.Second)
	if fenced := sh.ok("cell", "policy").object()["fenced"]; fenced != nil {
		t.Fatalf("a pause of 4 s was taken for death: %v", fenced)
	}

	died := time.Now()
	sh.ok("dev", "kill", dead)
	for sh.run("put", key, "after", "--timeout=500ms").exit != 0 {
		if time.Since(died) > time.Minute {
			t.Fatalf("the cell was not failed over: %v", sh.ok("cell", "policy"))
		}
	}
	took := time.Since(died)
	if t.Logf("the key took writes again after %v", took); took > 12*time.Second {
		t.Error("that is more than 12 s")
	}
	sh.ok("cell", "policy").has(`{"fenced": [{"cell": %q}]}`, dead)
	sh.ok("inventory", "reopen", "usual", dead).has(`{"shards": [{"state": "open"}]}`) // It needs no old cell.
	status := sh.ok("status").has(`{"failovers": [{"cell": %q, "ordered_by": %q}]}`, dead, order["given_by"])
	status.has(`{"closed_shards": [{"inventory": "default", "shard": "east-1/0"}, {"inventory": "outlet"}]}`)

	sh.run("inventory", "reopen", "default", dead).fails(3, "shard_closed")
	sh.run("inventory", "reopen", "nothing", dead).fails(2, "unknown_inventory")
	sh.run("inventory", "reopen", "default", "mars-1").fails(2, "unknown_cell")
	sh.ok("inventory", "reopen", "outlet", dead, "--accept-loss").has(`{"shards": [{"state": "open", "loss_accepted": true}]}`)
	sh.run("cell", "forget", dead, "--accept-loss").fails(3, "shard_closed")

	sh.ok("dev", "restart", dead)
	for sh.run("inventory", "reopen", "default", dead).exit != 0 {
		if time.Since(died) > 3*time.Minute {
			t.Fatalf("the shard did not reopen: %v", sh.ok("status"))
		}
	}
	sh.ok("cell", "salvage", dead, "--forget")
	sh.ok("cell", "policy", "--off").has(`{"state": "off"}`)
}
