//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// scratch returns a folder that tasks can write in, whoever they run as.
func scratch(t testing.TB) string {
	dir, err := os.MkdirTemp("", "cellstone-tasks-")
	if err == nil {
		err = os.Chmod(dir, 0o777)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func (sh shell) awaitJob(name string, want object) (status reply) {
	sh.t.Helper()
	sh.eventually("job "+name+" is as expected", func() bool {
		status = sh.ok("job", "status", name)
		return contains(status.object(), want)
	})
	return status
}

func TestJobsInACellThatStandsAlone(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=2")
	sh.subtest("batch", func(sh shell) {
		sh.ok("job", "run", "../../examples/jobs/report.yaml").has(`{"change": "created", "home": "east-1"}`)
		done := sh.ok("job", "wait", "report").has(`{"state": "succeeded", "counts": {"succeeded": 8}}`)
		sh.ok("job", "run", "../../examples/jobs/report.yaml").has(`{"change": "unchanged"}`)
		sh.ok("job", "status", "report").has(`{"first_epoch": %s}`, done.number("first_epoch"))
		sh.run("job", "run", "--name=flaky", "--retries=1", "--wait", "--", "sh", "-c", "exit 7").exits(1).
			has(`{"state": "failed", "tasks": [{"failures": 2, "exit_code": 7}]}`)
		sh.ok("job", "list").has(`{"jobs": [{"name": "flaky", "state": "failed"}, {"name": "report", "state": "succeeded"}]}`)
	})
	sh.subtest("bad input", func(sh shell) {
		sh.withStdin("name: a\ncomand: x\n").run("job", "run", "-").fails(2, "bad_job").says("line 2")
		sh.run("job", "run", "--name=a", "--pool=gpu", "--", "true").fails(2, "bad_job")
		sh.run("job", "run", "--name=a", "--region=mars", "--", "true").fails(2, "unknown_region")
		sh.run("job", "run", "--name=a").fails(2, "bad_usage")
		sh.run("job", "status", "a").fails(1, "unknown_job")
		sh.run("job", "scale", "report", "2").fails(2, "not_a_service")
	})
	sh.subtest("service", testService)
}

func testService(sh shell) {
	token := filepath.Join(scratch(sh.t), "token")
	run := func(command string) reply {
		return sh.ok("job", "run", "--name=web", "--service", "--count=2", "--cpu=3", "--port=http", "--", "sh", "-c", command)
	}
	first := "echo $CELLSTONE_TOKEN > " + token + ".$CELLSTONE_LEASE_EPOCH; mv " + token + ".$CELLSTONE_LEASE_EPOCH " + token + "; exec sleep 1000"
	run(first)
	sh.ok("job", "wait", "web")
	var credential []byte
	sh.eventually("a task has left its token", func() bool { credential, _ = os.ReadFile(token); return len(credential) > 0 })
	task := sh.withEnv("CELLSTONE_TOKEN=" + strings.TrimSpace(string(credential)))
	sh.eventually("a task finds both copies", func() bool { return len(task.run("job", "lookup", "web").exits(0, 1).list("endpoints")) == 2 })

	sh.ok("job", "scale", "web", "3")
	sh.eventually("a task says why it waits", func() bool { return strings.Contains(sh.ok("job", "status", "web").stdout, "2 short of CPU") })
	good := sh.ok("job", "status", "web").object()["version"]
	run(first).has(`{"change": "unchanged", "scaled_to": 3}`)

	sh.ok("job", "scale", "web", "2")
	run("exit 1").has(`{"change": "updated"}`)
	sh.run("job", "wait", "web").exits(1).says("rolled back, because task 0 failed 3 times")
	sh.awaitJob("web", object{"version": good, "tasks": []any{
		object{"healthy": true, "version": good}, object{"healthy": true, "version": good, "failures": 0.0},
	}})
	sh.ok("job", "stop", "web").has(`{"state": "stopped"}`)
}

func TestJobsOutliveTheirCell(t *testing.T) {
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=1")
	gate := filepath.Join(scratch(sh.t), "gate")
	home := sh.ok("job", "run", "--name=big", "--count=4", "--cpu=3", "--retries=0", "--", "sh", "-c", "until [ -e "+gate+" ]; do sleep 0.2; done").object()["home"].(string)
	sh.awaitJob("big", object{"counts": object{"running": 3.0, "queued": 1.0}}) // One in each cell.

	sh.ok("dev", "kill", home)
	sh.ok("cell", "failover", home, "--max-loss=1h")
	sh.awaitJob("big", object{"counts": object{"running": 2.0, "queued": 2.0}})
	sh.ok("dev", "restart", home)
	sh.ok("cell", "failback", home)
	sh.awaitJob("big", object{"home": home, "counts": object{"running": 3.0}})
	sh.ok("cell", "salvage", home).has(`{"writes": [], "jobs": []}`)

	if err := os.WriteFile(gate, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	sh.ok("job", "wait", "big").has(`{"counts": {"succeeded": 4}}`)
	sh.run("get", "k", "--table=(jobs)").fails(2, "unknown_table")
}

// BenchmarkSubmitToRunning times jobs from before they are submitted to the first
// thing that their process does, on the default local fleet.
func BenchmarkSubmitToRunning(b *testing.B) {
	finder, err := fleettest.Up(b, localfleet.Spec{}).Finder()
	if err != nil {
		b.Fatal(err)
	}
	node, dir := adminapi.Client{Addr: finder.Addrs[0], Token: finder.Token}, scratch(b)
	var started, accepted []time.Duration
	for b.Loop() {
		spec, began := job.Defaults(), time.Now()
		spec.Name = fmt.Sprint("job-", len(started))
		spec.Command = job.Command{"sh", "-c", "date +%s%N > " + filepath.Join(dir, spec.Name)}
		if _, err := node.SubmitJob(b.Context(), adminapi.SubmitRequest{Spec: spec}); err != nil {
			b.Fatal(err)
		}
		accepted = append(accepted, time.Since(began))
		var nanos int64
		for ; nanos == 0 && time.Since(began) < fleettest.Patience; time.Sleep(time.Millisecond) {
			text, _ := os.ReadFile(filepath.Join(dir, spec.Name))
			fmt.Sscan(string(text), &nanos)
		}
		started = append(started, time.Unix(0, nanos).Sub(began))
	}
	for name, times := range map[string][]time.Duration{"running": started, "accepted": accepted} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}
