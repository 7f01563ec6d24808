//go:build e2e

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/examples/saga"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// runbookSteps returns the three scripts with which the runbook lists, reconciles and forgets dropped writes.
func runbookSteps(t *testing.T) (list, reconcile, forget string) {
	text, err := os.ReadFile("../../docs/operations/salvage.md")
	_, body, _ := strings.Cut(string(text), "\n## Reconciling salvaged orders\n")
	body, _, _ = strings.Cut(body, "\n## ")
	blocks := strings.Split(body, "```sh\n")[1:]
	if len(blocks) != 3 {
		t.Fatalf("the runbook has %d scripts for salvaged orders (%v)", len(blocks), err)
	}
	for i := range blocks {
		blocks[i], _, _ = strings.Cut(blocks[i], "```")
	}
	return blocks[0], blocks[1], blocks[2]
}

// bash runs a script in a folder, as an operator who has the program would.
func (sh shell) bash(dir, script string) reply {
	sh.t.Helper()
	bin := sh.t.TempDir()
	wrapper := fmt.Sprintf("#!/bin/sh\nexec %q --timeout=%v \"$@\"\n", fleettest.Binary(sh.t), fleettest.Patience)
	sh.must(os.WriteFile(filepath.Join(bin, "cellstone"), []byte(wrapper), 0o700))
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(sh.t.Context(), "bash", "-c", script)
	cmd.Dir = dir
	cmd.Env = append(sh.command().Env, "no_proxy=127.0.0.1", "PATH="+bin+":"+os.Getenv("PATH"))
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		sh.t.Fatal(err)
	}
	return reply{sh.t, []string{script}, cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// openShop runs the example shop until the test ends, and returns its URL.
func (sh shell) openShop() string {
	endpoints := sh.ok("endpoints").object()
	config := client.Config{Addrs: []string{endpoints["grpc"].(string)}, Token: endpoints["token"].(string)}
	c, err := client.Dial(sh.t.Context(), config)
	sh.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sh.must(err)
	ctx, stop := context.WithCancel(sh.t.Context())
	ended := make(chan error)
	go func() { ended <- saga.Serve(ctx, listener, c.Table("default")) }()
	sh.t.Cleanup(func() {
		stop()
		<-ended
		c.Close()
	})
	return "http://" + listener.Addr().String()
}

func TestSalvageForgetsOnlyWhatItHasWrittenOut(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	key := sh.keysIn("east-1", 1)[0]
	sh.ok("put", key, "kept", "--wait-remote")
	sh.ok("dev", "cut", "east-1", "--from", "west-1")
	sh.ok("put", key, "dropped")
	sh.ok("cell", "failover", "east-1", "--max-loss=1h")
	sh.ok("dev", "heal")
	list, _, forget := runbookSteps(t)
	dir := t.TempDir()
	sh.eventually("the old home can be salvaged", func() bool { return sh.run("cell", "salvage", "east-1").exit == 0 })
	sh.bash(dir, list).exits(0).has(`{"writes": 1}`)

	for _, command := range []string{
		"cell salvage east-1 --forget", "cell salvage east-1 --forget --json",
		"get " + key, "get missing --json", "add {mug}stock --by=1 --json", "scan {mug}",
	} {
		sh.bash(dir, "cellstone "+command+" > /dev/full").exits(5).says("output_failed")
	}
	sh.ok("get", "{mug}stock").has(`{"value": "1"}`)
	sh.ok("cell", "salvage", "east-1").has(`{"writes": [{"key": %q, "value": "dropped"}], "uncertain": false}`, key)

	// The directory refuses to forget while it is busy with the span, and the operator then tries again.
	sh.eventually("the runbook's last step succeeds", func() bool { return sh.bash(dir, forget).exit == 0 })
	sh.ok("cell", "salvage", "east-1").has(`{"writes": []}`)
}

// The update is stored by the job's home, which cannot copy it.
func TestASalvageListsAJobAsAFileThatRunsAgain(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=1")
	service := func(priority string) string {
		return sh.fileOf("web.yaml", "name: web", "kind: service", "count: 0", "command: [sleep, '600']", "priority: "+priority)
	}
	home := sh.insist("job", "run", service("10")).object()["home"].(string)
	addr, token := sh.listenerIn(home)
	sh.ok("dev", "cut", "east-1", "--from", "west-1")
	sh.eventually("the home has stored the update", func() bool {
		sh.run("job", "run", service("20"), "--addr="+addr, "--token="+token, "--timeout=2s")
		return sh.run("job", "status", "web", "--addr="+addr, "--token="+token).object()["priority"] == 20.0
	})
	sh.ok("cell", "failover", home, "--max-loss=1h")
	sh.ok("dev", "heal")

	listed := sh.insist("cell", "salvage", home).has(`{"writes": [], "jobs": [{"name": "web", "spec": {"priority": 20}}]}`)
	sh.text("cell", "salvage", home).exits(0).says("(jobs)\tweb\t{")
	spec, err := json.Marshal(listed.list("jobs")[0]["spec"])
	sh.must(err)
	sh.insist("job", "run", sh.fileOf("again.json", string(spec))).has(`{"change": "updated"}`)
	sh.insist("cell", "salvage", home, "--forget").has(`{"jobs": []}`)
}

// Each case is an order for one of an item of its own. Dropped is its state in the old home, and the rest is what
// the fleet has of it before and after the runbook's procedure. An empty text means that there is no such key.
func TestTheRunbookReconcilesSalvagedOrders(t *testing.T) {
	type books struct{ order, reservation, stock string }
	cases := map[string]struct {
		dropped       string
		before, after books
		says          []string
	}{
		"lost":             {"confirmed", books{"", "", "1"}, books{"confirmed", "held", "0"}, nil},
		"lost-reservation": {"", books{"confirmed", "", "1"}, books{"confirmed", "held", "0"}, nil},
		"lost-decision":    {"confirmed", books{"pending", "held", "0"}, books{"confirmed", "held", "0"}, nil},
		"lost-cancel":      {"canceled", books{"", "held", "0"}, books{"canceled", "released", "1"}, nil},
		"half-canceled":    {"canceled", books{"pending", "held", "0"}, books{"canceled", "released", "1"}, nil},
		"lost-release":     {"", books{"canceled", "held", "0"}, books{"canceled", "released", "1"}, nil},
		"unanswered": {"pending", books{"", "", "1"}, books{"", "", "1"},
			[]string{"the shopper had no answer"}},
		"sold-since": {"confirmed", books{"", "", "0"}, books{"canceled", "released", "0"},
			[]string{"was confirmed, and is now canceled"}},
		"confirmed-since": {"canceled", books{"confirmed", "held", "0"}, books{"confirmed", "held", "0"},
			[]string{"was canceled, and is now confirmed"}},
		"released": {"canceled", books{"confirmed", "released", "1"}, books{"confirmed", "released", "1"},
			[]string{"was canceled, and is now confirmed", "is confirmed, and holds no stock of released"}},
	}
	sh := newFleet(t, "--nodes=3", "--batch=0")
	writes := []string{`{"key_base64": "/w==", "value": "", "version": 1}`}
	var wantLines []string
	keys := func(id string) books {
		return books{"orders/" + id, "{" + id + "}/reservations/" + id, "{" + id + "}/stock"}
	}
	record := func(id, state string) string {
		if state == "" {
			return ""
		}
		return fmt.Sprintf(`{"id":%q,"lines":[{"item":%[1]q,"quantity":1}],"state":%q}`, id, state)
	}
	for id, c := range cases {
		k := keys(id)
		stored := map[string]string{k.order: record(id, c.before.order), k.reservation: c.before.reservation, k.stock: c.before.stock}
		for key, value := range stored {
			if value != "" {
				sh.ok("put", key, value)
			}
		}
		if c.dropped == "" {
			writes = append(writes, fmt.Sprintf(`{"key": %q, "value": "held", "version": 2}`, k.reservation))
		} else {
			writes = append(writes, fmt.Sprintf(`{"key": %q, "value": %q, "version": 2}`, k.order, record(id, c.dropped)))
		}
		for _, line := range c.says {
			wantLines = append(wantLines, id+": "+line+"\n")
		}
	}
	slices.Sort(wantLines)
	dir := t.TempDir()
	sh.must(os.WriteFile(filepath.Join(dir, "dropped.json"), []byte(`{"writes": [`+strings.Join(writes, ",")+`]}`), 0o600))

	_, reconcile, _ := runbookSteps(t)
	operator := sh.withEnv("SHOP=" + sh.openShop())
	for run := 1; run <= 2; run++ { // It is safe to run again.
		printed := operator.bash(dir, reconcile)
		if lines := slices.Sorted(strings.Lines(printed.stdout)); !slices.Equal(lines, wantLines) {
			t.Errorf("run %d printed %q, want %q; %s", run, lines, wantLines, printed.stderr)
		}
	}
	valueOf := func(key string) string {
		value, _ := sh.run("get", key).exits(0, 1).object()["value"].(string)
		return value
	}
	for id, c := range cases {
		k := keys(id)
		got := books{valueOf(k.order), valueOf(k.reservation), valueOf(k.stock)}
		_, got.order, _ = strings.Cut(got.order, `"state":"`)
		got.order, _, _ = strings.Cut(got.order, `"`)
		if got != c.after {
			t.Errorf("%s: got %+v, want %+v", id, got, c.after)
		}
	}
}
