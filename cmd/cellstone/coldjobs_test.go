//go:build e2e

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// storageNodesOf names the nodes of a cell that are not in the batch pool.
func (sh shell) storageNodesOf(cell string) (names []string) {
	for _, n := range sh.ok("status").list("nodes") {
		if n["cell"] == cell && n["pool"] != "batch" {
			names = append(names, n["name"].(string))
		}
	}
	return names
}

func TestTasksOutliveARestartOfMostStorageNodes(t *testing.T) {
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=1")
	run := []string{"job", "run", "--name=web", "--service", "--count=2", "--", "sleep", "1000"}
	home := sh.ok(run...).object()["home"].(string)
	before := sh.ok("job", "wait", "web").list("tasks")
	stores := sh.storageNodesOf(home)
	sh.ok("dev", "kill", stores[0], stores[1])
	killed := time.Now()
	sh.ok("dev", "restart", stores[0], stores[1])

	sh.eventually("the job is scaled", func() bool { return sh.run("job", "scale", "web", "3").exit == 0 })
	// On a slow machine the wait can be over before this looks. The stories of cold jobs always see the reason.
	reason, _ := sh.ok("job", "status", "web").object()["reason"].(string)
	if !strings.Contains(reason, home+" has restarted") && time.Since(killed) < job.LeaseTerm {
		t.Errorf("the new task does not say that it waits: %q", reason)
	}
	sh.awaitJob("web", object{"counts": object{"running": 3.0}})
	if waited := time.Since(killed); waited < job.LeaseTerm {
		t.Errorf("the new task ran %v after the restart, when an earlier lease could still have been running", waited)
	}
	after := sh.ok("job", "wait", "web").list("tasks")
	for i, task := range before {
		if after[i]["lease_epoch"] != task["lease_epoch"] || after[i]["pid"] != task["pid"] {
			t.Errorf("task %d was %v, and is %v", i, task, after[i])
		}
	}
}

func TestTheStatesOfJobsWhileACellIsDown(t *testing.T) {
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=1")
	run := func(name string, count string) (home string) {
		return sh.ok("job", "run", "--name="+name, "--count="+count, "--cpu=0.5", "--spread=cells", "--", "sleep", "600").object()["home"].(string)
	}
	inEveryCell := func(name string, count float64) bool {
		cells := map[any]bool{}
		for _, task := range sh.awaitJob(name, object{"counts": object{"running": count}}).list("tasks") {
			cells[task["cell"]] = true
		}
		return len(cells) == 3
	}
	// The cells of a new fleet take a moment to hear of each other's room.
	var down, stopped string
	sh.eventually("a job is spread over the cells", func() bool {
		stopped = "a" + stopped
		down = run(stopped, "6")
		spread := inEveryCell(stopped, 6)
		sh.ok("job", "stop", stopped).has(`{"state": "stopped"}`)
		return spread
	})
	running := ""
	sh.eventually("a job has another home", func() bool {
		running += "b"
		if run(running, "3") != down && inEveryCell(running, 3) {
			return true
		}
		sh.ok("job", "stop", running)
		return false
	})
	time.Sleep(2 * time.Second) // The other cells hear that the first job has ended.
	sh.ok("dev", "kill", "--machine", down)

	want := map[any]object{
		stopped: {"state": "stopped", "home": down, "counts": object{"stopped": 6.0, "queued": 0.0, "unknown": 0.0}},
		running: {"state": "running", "counts": object{"running": 2.0, "queued": 0.0, "unknown": 1.0}},
	}
	list := sh.ok("job", "list").has(`{"silent": [%q]}`, down)
	for _, listed := range list.list("jobs") {
		if name := listed["name"]; want[name] != nil && contains(listed, want[name]) {
			delete(want, name)
		}
	}
	if len(want) > 0 {
		t.Errorf("the list lacks %v: %s", want, list.stdout)
	}
	status := sh.text("job", "status", running).stdout
	if !strings.Contains(status, "2 running, 1 unknown") || !strings.Contains(status, down+" has it, and does not answer") {
		t.Errorf("the status is:\n%s", status)
	}
}
