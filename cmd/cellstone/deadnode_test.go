//go:build e2e

package main

import (
	"strings"
	"testing"
)

func TestACellOfThreeGoesOnWithADeadNode(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=0", "--node-flag=--ranges-per-node=1")
	statusSays := func(text string) func() bool {
		return func() bool { return strings.Contains(sh.text("status").stdout, text) }
	}
	sh.ok("dev", "kill", "east-1-n1")
	sh.eventually("the cell has missed the node", statusSays("east-1-n1 is "))
	sh.ok("table", "create", "orders", "--timeout=1m")
	sh.ok("put", "k", "saved", "--table=orders", "--timeout=1m")

	sh.ok("dev", "stop", "east-1-n2")
	sh.ok("dev", "restart", "east-1-n2")
	sh.text("get", "k", "--table=orders", "--timeout=1m").exits(0).says("saved")

	sh.ok("dev", "kill", "east-1-n2", "east-1-n3")
	sh.ok("dev", "restart", "east-1-n2", "east-1-n3")
	sh.eventually("status names the way out", statusSays("`cellstone node vouch east-1-n"))
	sh.text("node", "vouch", "east-1-n2", "east-1-n3", "--timeout=1m").exits(3)
	sh.text("node", "vouch", "east-1-n2", "east-1-n3", "nobody", "--not-restored", "--timeout=1m").exits(1)
	if get := sh.run("get", "k", "--table=orders", "--timeout=2s"); get.exit == 0 {
		t.Errorf("a vouch that was refused ended the wait: %v", get)
	}
	sh.ok("node", "vouch", "east-1-n2", "east-1-n3", "--not-restored", "--timeout=1m")
	sh.text("get", "k", "--table=orders", "--timeout=1m").exits(0).says("saved")

	sh.ok("dev", "restart", "east-1-n1")
	sh.ok("node", "wait", "east-1-n1")
}
