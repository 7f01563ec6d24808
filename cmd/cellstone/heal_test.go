//go:build e2e

package main

import (
	"slices"
	"testing"
)

// underLoad runs checkouts until work returns, and checks the books of each run.
func (sh shell) underLoad(work func()) {
	done, runs := make(chan struct{}), make(chan []reply, 1)
	go func() {
		var replies []reply
		for last := false; !last; {
			select {
			case <-done:
				last = true
			default:
			}
			replies = append(replies, sh.run("bench", "checkout", "--rate=1000", "--duration=5s", "--items=2000"))
		}
		runs <- replies
	}()
	defer func() {
		close(done)
		for _, run := range <-runs {
			run.exits(0).has(`{"correct": true}`)
		}
	}()
	work()
}

// expectEven checks the live nodes' shares. The metadata range is not evened out,
// so it may add one to any node's.
func (sh shell) expectEven(field string, spread float64) {
	sh.t.Helper()
	status := sh.ok("status")
	var shares []float64
	for _, node := range status.list("nodes") {
		if node["state"] == "live" {
			shares = append(shares, node[field].(float64))
		}
	}
	if slices.Min(shares) == 0 || slices.Max(shares)-slices.Min(shares) > spread+1 {
		sh.t.Errorf("%s are uneven: %v", field, status)
	}
}

func TestDeadNodeIsRebuiltThoughItWasTheController(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=5", "--domains=5", "--batch=0", "--node-flag=--dead-after=8s", "--node-flag=--steady-after=2s")
	sh.underLoad(func() {
		cellController := sh.ok("ranges").list("ranges")[0]["leader"].(string)
		sh.ok("dev", "kill", cellController)
		sh.awaitState(cellController, "dead")
		sh.eventually("it holds nothing", func() bool { return sh.node(cellController)["replicas"] == 0.0 })
		if sh.ok("status").object()["repair_bytes"] == 0.0 {
			t.Error("no repair was counted")
		}
	})
}

func TestRangesSplitAndSpreadOverNewNodes(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--split-load=100", "--node-flag=--steady-after=2s")
	first := len(sh.ok("ranges").list("ranges"))
	sh.underLoad(func() {
		sh.eventually("load has split a range", func() bool { return len(sh.ok("ranges").list("ranges")) > first })
		sh.ok("dev", "add", "--nodes=3")
		sh.eventually("a new node leads", func() bool { return sh.node("east-1-n6")["leaders"] != 0.0 })
	})
	sh.awaitSettled()
	sh.expectEven("replicas", 2)
	sh.expectEven("leaders", 2)
}
