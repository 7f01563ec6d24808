//go:build e2e

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// On a slow machine a lease can run out at any time, so these tests allow for
// tasks that run more often than they had to.
func TestTasksOnRealNodes(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=2")
	fleet, err := localfleet.Open(sh.dir)
	if err != nil {
		t.Fatal(err)
	}
	sh.subtest("logs", testLogs)
	sh.subtest("secrets", func(sh shell) { testSecrets(sh, fleet) })
	sh.subtest("faults", func(sh shell) { testTaskFaults(sh, fleet) })
}

func testLogs(sh shell) {
	sh.ok("job", "run", "--name=twice", "--count=2", "--retries=50", "--", "sh", "-c", "echo out $CELLSTONE_TASK; echo err >&2")
	sh.text("--timeout=5m", "job", "logs", "-f", "twice").exits(0).says("[0] out 0\n").says("[1] out 1\n").says("[1] err\n")

	// The name is used again, by a task that fails twice.
	sh.run("job", "run", "--name=twice", "--retries=1", "--wait", "--", "sh", "-c", "echo epoch $CELLSTONE_LEASE_EPOCH; exit 1").exits(1)
	lines := sh.ok("job", "logs", "twice").has(`{"silent": []}`).list("lines")
	if len(lines) < 2 || slices.ContainsFunc(lines, func(line object) bool { return line["text"] != fmt.Sprintf("epoch %.0f", line["lease_epoch"]) }) {
		sh.t.Errorf("got %v", lines)
	}
	sh.run("job", "logs", "twice", "--task=1").fails(2, "bad_usage")
	sh.ok("job", "run", "--name=latin", "--wait", "--", "printf", `caf\351`)
	sh.text("--timeout=5m", "job", "logs", "latin").says("caf\xe9\n")
	sh.run("job", "logs", "none").fails(1, "unknown_job")
}

func testSecrets(sh shell, fleet *localfleet.Fleet) {
	sh.ok("job", "run", "--name=idle", "--", "sh", "-c", "echo $CELLSTONE_TOKEN; exec sleep 1000")
	watcher := sh.start("job", "logs", "-f", "idle", "--timeout=5m", "--token", fleet.Token())
	watcher.awaitOutput("cellstone-task-")
	nodes, _ := fleet.Nodes()
	places := []string{sh.dir + "/fleet.json", proc.Of(watcher.cmd.Process.Pid).Path("cmdline")}
	for _, node := range nodes {
		places = append(places, node.Process.Path("environ"), node.Process.Path("cmdline"))
	}
	sh.ok("job", "run", "--name=spy", "--wait", "--", "sh", "-c", "env; cat "+strings.Join(places, " ")+"; true")
	seen := sh.ok("job", "logs", "spy").says("CELLSTONE_JOB=spy").stdout
	// A task in a PID namespace sees no command line of the host's. Any other task sees what this test does.
	args := strings.Join(proc.Of(watcher.cmd.Process.Pid).Args(), " ")
	for _, node := range nodes {
		args += strings.Join(node.Process.Args(), " ")
	}
	if !strings.Contains(args, "xxxxxxxx") || strings.Contains(args, fleet.Token()) {
		sh.t.Errorf("the token is not blanked in %q", args)
	}
	if found, root := strings.Contains(seen, fleet.Token()), os.Geteuid() == 0; found == root {
		sh.t.Errorf("the node is root: %v; its task found the token: %v", root, found)
	}
	// A node that cannot keep its secrets says so.
	sh.eventually("status says whether tasks are kept apart", func() bool {
		_, exposed := sh.node(nodes[0].Name)["task_exposure"]
		printed := strings.Contains(sh.text("status").stdout, "Tasks are not kept apart on")
		return exposed == printed && exposed == (os.Geteuid() != 0)
	})
	_, credential, _ := strings.Cut(watcher.output(), "cellstone-task-")
	for _, token := range []string{"", "cellstone-task-" + strings.Fields(credential)[0]} {
		_, err := adminapi.Client{Addr: nodes[0].Addr, Token: token}.Output(sh.t.Context(), adminapi.OutputRequest{Job: "spy"})
		if _, refused := errors.AsType[*adminapi.Error](err); !refused {
			sh.t.Errorf("with the token %q, a request for output got: %v", token, err)
		}
	}
	sh.ok("job", "stop", "idle")
}

func testTaskFaults(sh shell, fleet *localfleet.Fleet) {
	sh.ok("job", "run", "--name=brood", "--retries=0", "--", "sh", "-c", "echo on $CELLSTONE_NODE; (setsid sleep 1000 &); exec sleep 1000")
	// running waits for the whole brood, on any node but one.
	running := func(not string) (task localfleet.Task) {
		sh.eventually("the task runs", func() bool {
			tasks, _ := fleet.Tasks()
			i := slices.IndexFunc(tasks, func(t localfleet.Task) bool {
				return t.Node != not && len(t.Task) == 2 && t.Task[0].Args()[0] == "sleep" && strings.Contains(t.Dir, "/brood.")
			})
			if i >= 0 {
				task = tasks[i]
			}
			return i >= 0
		})
		return task
	}
	all := func(task localfleet.Task, states ...proc.State) bool {
		return !slices.ContainsFunc(task.Processes(), func(p localfleet.Process) bool { return !slices.Contains(states, p.State()) })
	}

	first := running("")
	sh.ok("dev", "kill", first.Node)
	sh.eventually("the lease has ended the task", func() bool { return all(first, localfleet.Exited) })
	second := running(first.Node)
	sh.eventually("the output shows the rerun", func() bool {
		return strings.Contains(sh.ok("job", "logs", "brood").has(`{"silent": [%q]}`, first.Node).stdout, "on "+second.Node)
	})
	sh.ok("dev", "restart", first.Node)

	sh.ok("dev", "pause", "--machine", second.Node)
	third := running(second.Node)
	if !all(second, localfleet.Paused, localfleet.Exited) {
		sh.t.Errorf("a frozen machine runs %+v", second)
	}
	sh.ok("dev", "resume", "--machine", second.Node)
	sh.eventually("the thaw has ended the task", func() bool { return all(second, localfleet.Exited) })

	if sh.ok("dev", "kill", "--machine", third.Node); !all(third, localfleet.Exited) {
		sh.t.Errorf("a dead machine runs %+v", third)
	}
	sh.ok("job", "run", "--name=brood.2", "--pool=checkout", "--", "sh", "-c", "(setsid sleep 1000 &); exec sleep 1000")
	last := running(third.Node)
	if sh.ok("dev", "down"); !all(last, localfleet.Exited) {
		sh.t.Errorf("a fleet that is down runs %+v", last)
	}
	sh.expectProcesses(0)
}
