//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/proc"
	"github.com/cellstone/cellstone/internal/platform/proc/exithelper"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestACellThatStandsAlone(t *testing.T) {
	t.Parallel()
	sh := newFleet(t)
	status := sh.ok("status").has(`{"settled": true, "repair_bytes": 0, "cells": [{"name": "east-1", "region": "east", "can_lose": 1}]}`)
	pools := map[any]int{}
	for _, node := range status.list("nodes") {
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%.0f/cmdline", node["pid"]))
		if node["state"] != "live" || node["cell"] != "east-1" || !strings.Contains(string(args), node["data_dir"].(string)) {
			t.Errorf("%v runs as %q", node, args)
		}
		if strings.Contains(string(args), sh.ok("endpoints").object()["token"].(string)) {
			t.Errorf("anyone can read the token in %q", args)
		}
		pools[node["pool"]]++
	}
	if pools["checkout"] != 6 || pools["batch"] != 2 {
		t.Errorf("the pools have %v", pools)
	}
	if text := sh.text("status").exits(0); !strings.HasPrefix(text.stdout, "Cell east-1 is healthy") {
		t.Errorf("want the verdict first from %v", text)
	}

	where := sh.ok("locate", "k").has(`{"home": "east-1", "standby": "", "epoch": 1}`).object()
	domains, leads := map[any]bool{}, false
	for _, name := range where["replicas"].([]any) {
		domains[sh.node(name.(string))["domain"]], leads = true, leads || name == where["leader"]
	}
	if len(domains) != 3 || !leads {
		t.Errorf("the key is at %v, in domains %v", where, domains)
	}

	endpoints := sh.ok("endpoints").object()
	remote := newShell(t).withEnv("CELLSTONE_ADDR="+endpoints["grpc"].(string), "CELLSTONE_TOKEN="+endpoints["token"].(string))
	remote.ok("put", "k", "from afar")
	newShell(t).ok("get", "k", "--addr", endpoints["http"].(string), "--token", endpoints["token"].(string))
	if r := remote.ok("status"); strings.Contains(r.stdout, `"pid"`) {
		t.Errorf("want no pid from %v", r)
	}
	sh.ok("version").has(`{"protocol": %d, "client_protocol": %d}`, int(release.Newest), wire.ClientVersion)
}

func TestDownLeavesOnlyTheData(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=1")
	sh.ok("add", "n", "--by=7", "--request-id=r")
	addr := sh.node("east-1-n1")["addr"]
	sh.ok("dev", "pause", "east-1-n2")
	sh.ok("dev", "cut", "east-1-n3")
	sh.ok("dev", "down")
	sh.expectProcesses(0)
	sh.ok("dev", "down")
	sh.run("get", "n").fails(3, "fleet_down")
	sh.run("dev", "up", "--detach", "--nodes=4").fails(2, "bad_usage")
	sh.expectProcesses(0)

	sh.ok("dev", "restart", "east-1")
	sh.ok("get", "n", "--timeout=5m").has(`{"value": "7"}`)
	sh.ok("dev", "down")

	sh.ok("dev", "wipe", "east-1-n1") // The founder, which must not found another cell.
	sh.ok("dev", "up", "--detach")
	sh.ok("dev", "up", "--detach", "--nodes=3")
	sh.expectProcesses(4)
	sh.ok("add", "n", "--by=7", "--request-id=r")
	sh.ok("get", "n").has(`{"value": "7"}`)
	if now := sh.node("east-1-n1")["addr"]; now != addr {
		t.Errorf("the node moved from %v to %v", addr, now)
	}

	sh.ok("dev", "down", "--destroy")
	if _, err := os.Stat(sh.dir); err == nil {
		t.Error("the folder is still there")
	}
}

func TestTwoFleetsAtOnce(t *testing.T) {
	t.Parallel()
	one, two := newFleet(t, "--nodes=3", "--batch=0"), newFleet(t, "--nodes=3", "--batch=0")
	one.ok("put", "k", "one")
	two.ok("put", "k", "two", "--if-absent")
	one.ok("get", "k").has(`{"value": "one"}`)
	one.ok("dev", "down")
	two.ok("get", "k").has(`{"value": "two"}`)
}

func TestUpInTheForeground(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		up := sh.start("dev", "up", "--cells=1", "--nodes=3", "--batch=0")
		up.awaitOutput("Ctrl-C")
		sh.ok("add", "runs", "--by=1")
		if r := up.end(signal); signal == syscall.SIGINT {
			r.exits(0)
			sh.expectProcesses(0)
		}
		sh.eventually("no process is left", func() bool {
			nodes, helpers := processesUnder(sh.dir)
			return nodes+helpers == 0
		})
	}
	up := sh.start("dev", "up")
	up.awaitOutput("Ctrl-C")
	sh.ok("get", "runs").has(`{"value": "2"}`)
	sh.ok("dev", "down")
	up.awaitOutput("is down")
}

func TestANodeLogsThatItsExitHelperWasKilled(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 has an exit helper")
	}
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	node := proc.Of(int(sh.node("east-1-n1")["pid"].(float64)))
	helpers := slices.DeleteFunc(node.Descendants(), func(p proc.Process) bool {
		name, _ := os.ReadFile(p.Path("comm"))
		return strings.TrimSpace(string(name)) != exithelper.Name
	})
	if len(helpers) != 1 {
		t.Fatalf("the node has %d exit helpers, want one", len(helpers))
	}
	if err := proc.Signal(helpers, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	sh.eventually("the node has logged it", func() bool {
		log, _ := os.ReadFile(filepath.Join(sh.dir, "logs", "east-1-n1.log"))
		return strings.Contains(string(log), "the exit helper has ended")
	})
	if node.Exited() {
		t.Error("the node ended with its helper")
	}
}

func TestFaultCommands(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	writes := 0
	serves := func() {
		t.Helper()
		writes++
		sh.ok("add", "n", "--by=1").has(`{"value": %d}`, writes)
	}
	for _, step := range []struct{ fault, cure string }{
		{"kill east-1-n1", "restart east-1-n1"},
		{"stop east-1-n1", "restart east-1/rack-1"},
		{"pause east-1/rack-1", "resume east-1"},
		{"cut east-1-n1", "heal"},
		{"cut east-1-n1 --from east-1-n2,east-1-n3 --one-way", "heal"},
	} {
		sh.ok(append([]string{"dev"}, strings.Fields(step.fault)...)...).has(`{"nodes": ["east-1-n1"]}`)
		sh.awaitState("east-1-n1", "suspect", "dead")
		serves()
		sh.ok(append([]string{"dev"}, strings.Fields(step.cure)...)...)
		sh.awaitState("east-1-n1", "live")
		sh.awaitSettled()
	}
	for _, line := range []string{"save-disk east-1-n2", "restore-disk east-1-n2", "wipe east-1-n3", "restart east"} {
		sh.ok(append([]string{"dev"}, strings.Fields(line)...)...)
		serves()
		sh.ok("dev", "up", "--detach")
	}
	sh.ok("dev", "disk", "east-1-n1", "--hang")
	serves()
	sh.ok("dev", "disk", "east-1-n1")
	sh.run("dev", "kill", "east-1-n9").fails(2, "bad_usage")
	sh.expectProcesses(3)
}

func TestWithoutAQuorum(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("dev", "pause", "east-1-n1")
	sh.ok("dev", "kill", "east-1-n2")
	sh.ok("dev", "list").has(`{"nodes": [{"process": "paused"}, {"process": "exited"}, {"process": "running"}]}`)
	sh.ok("status").has(`{"settled": false, "cells": [{"quorum": false}]}`)
	sh.run("get", "n", "--timeout=2s").exits(3, 4)
	write := sh.run("add", "n", "--by=1", "--timeout=2s", "--request-id=r").exits(3, 4)
	if write.exit == 4 {
		write.has(`{"error": {"outcome": "unknown", "request_id": "r"}}`)
	}
	sh.ok("dev", "up", "--detach")
	if write.exit == 3 {
		sh.run("get", "n").exits(1)
	}
	sh.ok("add", "n", "--by=1", "--request-id=r").has(`{"value": 1}`)
}

func TestACellOf38Nodes(t *testing.T) {
	sh := newFleet(t, "--nodes=30", "--batch=8", "--domains=5")
	sh.expectProcesses(38)
	for i := range 20 {
		sh.ok("put", fmt.Sprint("k", i), "v")
		sh.ok("get", fmt.Sprint("k", i)).has(`{"value": "v"}`)
	}
	sh.ok("dev", "down")
	sh.expectProcesses(0)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	temp := t.TempDir()
	sh := newShell(t).withEnv("TMPDIR=" + temp)
	expectNothingLeft := func() {
		t.Helper()
		if left, _ := filepath.Glob(temp + "/cellstone-demo*"); len(left) > 0 {
			t.Fatalf("the demo left %v", left)
		}
		expectProcessesUnder(t, temp, 0)
	}
	r := sh.ok("demo", "--duration=4s", "--rate=200").has(`{"correct": true}`).says("just died").says("/console#token=")
	if o := r.object(); len(o["killed"].([]any)) != 2 || o["writes_per_s"].(float64) == 0 {
		t.Errorf("want two deaths and some writes from %v", r)
	}
	r.has(`{"dead_cell": "east-1", "carts": {"correct": true}}`).says("All of east-1 just died")
	expectNothingLeft()

	demo := sh.start("demo", "--duration=1h", "--rate=200")
	demo.awaitOutput("The shop is open")
	demo.end(syscall.SIGINT).exits(1)
	expectNothingLeft()
}
