//go:build e2e

package main

import (
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func newCells(t *testing.T) shell { return newFleet(t, "--cells=3", "--nodes=3", "--batch=0") }

// keysIn returns some keys whose home is a cell.
func (sh shell) keysIn(cell string, n int) (keys []string) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Sprint("k", i); sh.ok("locate", key).object()["home"] == cell {
			keys = append(keys, key)
		}
	}
	return keys
}

func (sh shell) awaitHome(key, cell string, epoch int) {
	sh.t.Helper()
	sh.eventually(key+" is in "+cell, func() bool {
		return contains(sh.run("locate", key).object(), object{"home": cell, "epoch": float64(epoch)})
	})
}

func (sh shell) metrics() string {
	endpoints := sh.ok("endpoints").object()
	req, _ := http.NewRequest(http.MethodGet, endpoints["metrics"].(string), nil)
	req.Header.Set("Authorization", "Bearer "+endpoints["token"].(string))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		sh.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return string(text)
}

func TestFailOverSalvageAndFailBack(t *testing.T) {
	sh := newCells(t)
	keys := sh.keysIn("east-1", 2)
	kept, dropped := keys[0], keys[1]
	standby := sh.ok("locate", kept).object()["standby"].(string)
	sh.ok("put", kept, "kept", "--wait-remote")
	sh.ok("dev", "cut", "east-1", "--from", "west-1")
	sh.ok("dev", "cut", "east-1", "--from", "north-1")
	sh.ok("put", dropped, "dropped")
	sh.ok("dev", "kill", "east-1")

	before := sh.ok("spans").stdout
	sh.run("cell", "failover", "east-1").fails(2, "bad_usage")
	sh.run("cell", "failover", "mars-1", "--max-loss=1h").fails(2, "unknown_cell")
	sh.run("cell", "failover", "east-1", "--max-loss=1s").fails(3, "lag_exceeds_limit").says("accept the loss with --max-loss=")
	sh.run("cell", "failover", "east-1", "--max-loss=1s", "--dry-run").exits(3).has(`{"allowed": false, "spans": 2}`)
	sh.ok("cell", "failover", "east-1", "--dry-run").has(`{"allowed": true, "streams": [{"standby": "north-1"}, {"standby": "west-1"}]}`)
	sh.run("cell", "drain", "east-1", "--timeout=5s").fails(3, "cell_unreachable")
	if after := sh.ok("spans").stdout; after != before || sh.node("east-1-n1")["state"] != "suspect" {
		t.Fatalf("the spans went from %s to %s; %v", before, after, sh.text("status"))
	}

	// A new leader of the directory must wait for a whole lease, which leaves time to interrupt the failover.
	for _, node := range sh.ok("status").object()["directory"].(object)["nodes"].([]any) {
		if node := node.(object); node["leaders"] != 0.0 {
			sh.ok("dev", "restart", node["name"].(string))
			break
		}
	}

	// The command dies, and then the whole directory. Its disks may be old copies, so it does not finish the failover.
	first := sh.start("cell", "failover", "east-1", "--max-loss=1h")
	sh.eventually("east-1 is fenced", func() bool { return strings.Contains(sh.ok("spans").stdout, "fenced") })
	first.end(syscall.SIGKILL)
	sh.ok("dev", "restart", "directory")
	underWay := func() bool { return strings.Contains(sh.run("status").stdout, "failover_in_progress") }
	sh.eventually("the directory waits for east-1", func() bool { return strings.Contains(sh.run("status").stdout, `"unconfirmed"`) })
	if spans := sh.ok("spans").stdout; underWay() || !strings.Contains(spans, "fenced") {
		t.Fatalf("the restarted directory has gone on with the failover, or has called it off: %s", spans)
	}

	// The second command dies too, and its failover still ends.
	second := sh.start("cell", "failover", "east-1", "--max-loss=1h")
	sh.eventually("the failover is under way again", underWay)
	second.end(syscall.SIGKILL)
	sh.awaitHome(kept, standby, 2)
	// The restarted directory still renews no span whose standby is in east-1.
	repeat := sh.run("cell", "failover", "east-1", "--max-loss=1s").exits(4).has(`{"spans": 2, "repeat": true, "awaited": true}`).object()
	if loss, _ := repeat["possible_loss_ms"].(float64); loss < 8000 {
		t.Errorf("the repeat understates the possible loss: %v", repeat)
	}
	if repeat["opening"] != nil {
		t.Errorf("the promoted spans do not serve: %v", repeat)
	}
	record := repeat["records"].([]any)[0]
	sh.ok("status").has(`{"failovers": [{"cell": "east-1", "spans": 2, "possible_loss_ms": %v}]}`,
		repeat["possible_loss_ms"])
	hasRecord := func(e object) bool { return reflect.DeepEqual(e["failover"], record) }
	if !slices.ContainsFunc(sh.ok("events").list("events"), hasRecord) {
		t.Errorf("the event log lacks %v: %s", record, sh.text("events"))
	}
	sh.ok("get", kept).has(`{"value": "kept", "epoch": 2}`)
	sh.run("cell", "salvage", "east-1", "--timeout=2s").exits(3)

	sh.ok("dev", "heal")
	sh.ok("dev", "restart", "east-1")
	sh.ok("cell", "failback", "east-1").has(`{"done": true, "homes": 2}`)
	sh.awaitHome(kept, "east-1", 3)
	sh.run("get", dropped).exits(1)
	sh.ok("cell", "salvage", "east-1", "--forget").has(`{"writes": [{"table": "default", "key": %q, "value": "dropped"}]}`, dropped)
	sh.ok("cell", "salvage", "east-1").has(`{"writes": []}`)
	sh.awaitSettled()
}

func TestDrainACellWithTablesOfEveryPolicy(t *testing.T) {
	sh := newCells(t)
	sh.ok("table", "create", "orders", "--regions=west,east", "--lag-limit=30s")
	sh.ok("table", "create", "scratch", "--no-standby")
	sh.run("table", "create", "scratch").fails(3, "table_exists")
	sh.run("table", "create", "moon", "--regions=mars").fails(2, "unknown_region")
	sh.ok("table", "list").has(`{"tables": [{"name": "default"}, {"regions": ["east", "west"], "lag_limit_ms": 30000}, {"no_standby": true}]}`)
	sh.run("cell", "failover", "west-1", "--max-loss=1h").fails(3, "no_standby")
	eachKey := func(do func(table, key string)) {
		for i := range 24 {
			do([]string{"default", "orders", "scratch"}[i%3], fmt.Sprint("k", i))
		}
	}
	eachKey(func(table, key string) { sh.ok("put", key, table, "--table", table) })

	sh.ok("cell", "drain", "west-1").has(`{"done": true, "homes": 0}`)
	sh.run("cell", "drain", "east-1").fails(3, "no_cell")
	if slices.ContainsFunc(sh.ok("spans", "--table=orders").list("spans"), func(s object) bool { return s["home"] != "east-1" || s["standby"] != "west-1" }) {
		t.Errorf("a pinned table left its regions, or lost its last standby: %v", sh.text("spans"))
	}
	sh.ok("dev", "kill", "west-1")
	eachKey(func(table, key string) { sh.ok("get", key, "--table", table).has(`{"value": %q}`, table) })
}

func TestAnyNodeAnswersForTheFleet(t *testing.T) {
	sh := newCells(t)
	sh.ok("maintenance", "start", "north-1/rack-2", "--for=1h")
	sh.run("maintenance", "start", "rack-2", "--for=1h").fails(2, "bad_usage")
	sh.ok("maintenance", "end", "north-1/rack-2")
	sh.run("node", "remove", "west-1-n2").fails(3, "node_has_replicas")
	if ranges := sh.ok("ranges", "--cell=west-1").list("ranges"); !strings.HasPrefix(ranges[0]["leader"].(string), "west-1") {
		t.Errorf("got %v", ranges)
	}

	sh.ok("dev", "pause", "directory", "east-1")
	sh.eventually("the standbys speak for themselves", func() bool {
		status := sh.ok("status").has(`{"directory": {"quorum": false}, "cells": [{"name": "east-1", "silent": true}, {}, {}]}`)
		streams := status.list("streams")
		return len(status.list("nodes")) == 9 && streams[0]["home"] == "east-1" && streams[0]["lag_ms"] != nil && streams[0]["lag_ms"].(float64) > 3000
	})
	var text string
	sh.eventually("a scrape gets the status in time", func() bool {
		text = sh.metrics()
		return strings.Contains(text, `cellstone_scrape_complete{part="status"} 1`)
	})
	if !strings.Contains(text, `cellstone_stream_lag_seconds{home="west-1",standby="east-1"} +Inf`) {
		t.Errorf("got %s", text)
	}
	sh.ok("table", "list").has(`{"tables": [{"name": "default"}]}`)
	sh.run("cell", "failover", "east-1", "--max-loss=1h", "--timeout=8s").exits(3)
	sh.run("cell", "drain", "west-1", "--timeout=4s").exits(3)
	sh.ok("dev", "resume", "directory", "east-1")
	sh.awaitSettled()
}

func TestACellThatStandsAloneSaysSo(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.run("cell", "failover", "east-1", "--max-loss=1h").fails(2, "stands_alone")
	sh.run("table", "create", "orders", "--lag-limit=1s").fails(2, "stands_alone")
	if text := sh.metrics(); !strings.Contains(text, "cellstone_leaders ") {
		t.Errorf("got %s", text)
	}
}
