//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestOneCommandRunsSeveralNodesOnAMachine(t *testing.T) {
	t.Parallel()
	var addrs, dirs []string
	for i := range 3 { // Each machine has a loopback address of its own, on which the next port is free too.
		addrs, dirs = append(addrs, fmt.Sprintf("127.%d.%d.%d:17400", 1+os.Getpid()>>8%250, os.Getpid()%256, i+1)), append(dirs, t.TempDir())
	}
	command := func(i int, processes string) []string {
		return []string{
			"node", "run", "--insecure", "--token=secret", "--node-secret=other", "--no-disk-reserve", "--no-cgroups", "--log-size=8MiB", "--steady-after=1s",
			fmt.Sprint("--name=m", i), fmt.Sprint("--domain=hall-", i), "--listen", addrs[i], "--data-dir", dirs[i], "--join", strings.Join(addrs, ","),
			"--processes", processes,
		}
	}
	sh := newShell(t).withEnv("CELLSTONE_ADDR="+strings.Join(addrs, ","), "CELLSTONE_TOKEN=secret")
	machines := []*background{sh.start(command(0, "2")...), sh.start(command(1, "2")...), sh.start(command(2, "2")...)}
	sh.ok("cell", "init", "--nodes=6").has(`{"nodes": 6}`)
	sh.ok("put", "k", "v")

	// Six nodes in three domains could hold five replicas, but three machines cannot.
	sh.run("table", "create", "wide", "--replicas=5").exits(3)

	sh.ok("job", "run", "--name=everywhere", "--pool=checkout", "--count=6", "--cpu=0.01", "--", "true")
	sh.eventually("the job has run", func() bool { return sh.ok("job", "status", "everywhere").object()["state"] == "succeeded" })
	for _, task := range sh.ok("job", "status", "everywhere").list("tasks") {
		if !slices.Contains([]any{"m0", "m1", "m2"}, task["node"]) {
			t.Errorf("a task ran on %v, which is not the first node of a machine", task["node"])
		}
	}

	sh.must(syscall.Kill(processOf(t, dirs[1], 2), syscall.SIGKILL))
	machines[1].awaitOutput("is started again")
	sh.eventually("the node runs again", func() bool { return processOf(t, dirs[1], 2) != 0 })
	sh.awaitState("m1.2", "live")

	machines[0].end(syscall.SIGTERM).exits(0)
	sh.ok("get", "k").has(`{"value": "v"}`)
	sh.run(command(0, "1")...).fails(2, "bad_config").says("drain and remove m0.2")

	sh.must(os.WriteFile(filepath.Join(dirs[0], "identity.json"), []byte("damaged"), 0o600))
	sh.start(command(0, "2")...).awaitOutput("keep its folders `process-*`")

	machines[2].end(syscall.SIGKILL)
	sh.eventually("a supervisor's nodes end with it", func() bool { return processOf(t, dirs[2], 1)+processOf(t, dirs[2], 2) == 0 })
}

// processOf returns the ID of the process of one of a machine's nodes, or zero.
func processOf(t *testing.T, dataDir string, number int) int {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline")
		args := strings.Split(string(line), "\x00")
		if pid, err := strconv.Atoi(entry.Name()); err == nil && slices.Contains(args, dataDir) && slices.Contains(args, fmt.Sprint("--process=", number)) {
			return pid
		}
	}
	return 0
}
