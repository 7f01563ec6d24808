//go:build e2e

package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAFailoverThatOneCellAnswersNeedsTheOperatorsWord(t *testing.T) {
	sh := newCells(t)
	var key string
	for _, key = range sh.keysIn("east-1", 20) {
		if sh.ok("locate", key).object()["standby"] == "north-1" {
			break
		}
	}
	sh.ok("put", key, "kept", "--wait-remote")
	sh.ok("dev", "kill", "east-1", "west-1")

	before := sh.ok("spans").stdout
	sh.run("cell", "failover", "east-1", "--max-loss=1h", "--partial").fails(3, "no_witness").says("add --others-stopped")
	if after := sh.ok("spans").stdout; after != before {
		t.Fatalf("the refused failover changed the spans from %s to %s", before, after)
	}
	sh.ok("cell", "failover", "east-1", "--max-loss=1h", "--partial", "--others-stopped").has(`{"spans": 1}`)
	sh.ok("get", key).has(`{"value": "kept", "epoch": 2}`)
}

func TestARestartedFleetWaitsForALostCellUntilItIsForgotten(t *testing.T) {
	sh := newCells(t)
	key := sh.keysIn("east-1", 1)[0]
	sh.ok("put", key, "kept", "--wait-remote")
	sh.ok("dev", "kill", "north-1")
	sh.ok("cell", "failover", "north-1", "--max-loss=1h")
	sh.eventually("the standbys in north-1 are replaced", func() bool {
		return !strings.Contains(sh.ok("spans").stdout, `"standby": "north-1"`)
	})

	restart := func() {
		sh.ok("dev", "kill", "directory", "east-1", "west-1")
		sh.ok("dev", "restart", "directory", "east-1", "west-1")
	}
	mustWait := func() {
		sh.eventually("status names the command", func() bool {
			return strings.Contains(sh.run("status").stdout, "cellstone cell vouch north-1 --accept-loss")
		})
		sh.run("get", key, "--timeout=2s").exits(3)
	}
	mustServe := func() {
		sh.eventually("the key is served", func() bool { return sh.run("get", key).object()["value"] == "kept" })
	}
	restart()
	mustWait()
	sh.ok("cell", "vouch", "north-1", "--accept-loss")
	mustServe()
	restart()
	mustWait()
	sh.ok("cell", "forget", "north-1", "--accept-loss")
	mustServe()
	restart()
	mustServe()
}

func TestAFailoverOpensARestartedFleetOnlyIfItsCellHasStopped(t *testing.T) {
	sh := newCells(t)
	keys := sh.keysIn("east-1", 20)
	followed := keys[slices.IndexFunc(keys, func(key string) bool { return sh.ok("locate", key).object()["standby"] == "north-1" })]
	keys = []string{followed, sh.keysIn("west-1", 1)[0], sh.keysIn("north-1", 1)[0]}
	for _, key := range keys {
		sh.ok("put", key, "kept", "--wait-remote")
	}
	mustServe := func() {
		for _, key := range keys {
			sh.eventually("the key is served", func() bool { return sh.run("get", key).object()["value"] == "kept" })
		}
	}
	sh.ok("dev", "kill", "directory", "east-1", "west-1", "north-1")
	sh.ok("dev", "restart", "directory", "east-1", "west-1")
	sh.eventually("the directory waits only for north-1", func() bool {
		status := sh.run("status").stdout
		return strings.Contains(status, "east-1 and the directory have restarted, and wait for north-1 to") &&
			strings.Contains(status, "west-1 and the directory have restarted, and wait for north-1 to")
	})

	sh.run("cell", "failover", "north-1", "--max-loss=1h", "--accept-unknown-loss").exits(4).has(`{"awaited": true}`)
	sh.run("get", followed, "--timeout=2s").exits(3)
	sh.ok("cell", "failover", "north-1", "--max-loss=0", "--stopped").has(`{"retired": true}`)
	mustServe()

	sh.ok("dev", "kill", "directory", "east-1", "west-1")
	sh.ok("dev", "restart", "directory", "east-1", "west-1")
	mustServe()
}

func TestACellThatLeftSpansBehindIsStoppedAsStatusAdvises(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--tls")
	sh.insist("token", "create", "shop", "--role=look")
	sh.ok("table", "create", "carts", "--no-standby")
	sh.ok("dev", "kill", "west-1")
	sh.insist("cell", "failover", "west-1", "--max-loss=1h", "--partial")
	sh.ok("dev", "restart", "directory", "east-1")
	var advised string
	sh.eventually("status names a command", func() bool {
		advised = regexp.MustCompile("cell failover west-1 --stopped[^`]*").FindString(sh.run("status").stdout)
		return advised != ""
	})
	sh.insist(strings.Fields(advised)...).has(`{"retired": true}`)

	// The cell may return, so a revocation that has not reached it must say so.
	sh.insist("put", "key", "served")
	if revoked := sh.insist("token", "revoke", "shop").stdout; !strings.Contains(revoked, "west-1") {
		t.Errorf("the revocation does not name the stopped cell: %s", revoked)
	}
}
