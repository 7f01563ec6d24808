//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// lendAddrs returns the addresses of a local fleet that is down, which nobody else will take.
func lendAddrs(t *testing.T, n int) (addrs []string) {
	lender := newFleet(t, "--nodes=3", fmt.Sprint("--batch=", n-3))
	lender.ok("dev", "down")
	for _, node := range lender.ok("dev", "list").list("nodes") {
		addrs = append(addrs, node["addr"].(string))
	}
	return addrs
}

// TestACellByHand does what an operator does on real machines.
func TestACellByHand(t *testing.T) {
	t.Parallel()
	addrs := lendAddrs(t, 3)
	config := filepath.Join(t.TempDir(), "node.yaml")
	settings := fmt.Sprintf("cell: west-2\nregion: west\ndomain: overridden\ninsecure: true\ntoken: secret\nnode-secret: other\njoin: [%s]", strings.Join(addrs, ", "))
	if err := os.WriteFile(config, []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	sh := newShell(t).withEnv("CELLSTONE_ADDR="+strings.Join(addrs, ","), "CELLSTONE_TOKEN=secret")
	var nodes []*background
	for i, addr := range addrs {
		machine := newShell(t).withEnv(fmt.Sprint("CELLSTONE_DOMAIN=hall-", i), "CELLSTONE_NAME=overridden")
		nodes = append(nodes, machine.start("node", "run", "--config", config, "--name", fmt.Sprint("m", i), "--listen", addr, "--data-dir", t.TempDir()))
	}

	sh.run("cell", "init", "--token=wrong").fails(3, "unauthenticated")
	sh.run("put", "k", "too early", "--timeout=1s").exits(3)
	sh.ok("cell", "init", "--nodes=3").has(`{"cell": "west-2", "nodes": 3}`)
	sh.ok("put", "k", "v", "--if-absent").has(`{"cell": "west-2"}`)
	sh.ok("cell", "init", "--addr", addrs[2])
	sh.ok("status").has(`{"cells": [{"region": "west"}], "nodes": [{"name": "m0", "domain": "hall-0"}, {"name": "m1"}, {"name": "m2"}]}`)

	nodes[0].end(syscall.SIGTERM).exits(0)
	sh.ok("get", "k").has(`{"value": "v"}`)
	sh.run("node", "run").fails(2, "bad_config")
}

func TestANewCellSaysWhatKeepsItOutOfItsFleet(t *testing.T) {
	t.Parallel()
	addrs := lendAddrs(t, 9)
	directory, first, namesake := addrs[:3], addrs[3:6], addrs[6:]
	start := func(cell string, members []string) shell {
		for i, addr := range members {
			newShell(t).start("node", "run", "--insecure", "--token=secret", "--node-secret=other", "--cell", cell, "--name", fmt.Sprint("n", i),
				"--domain", fmt.Sprint("hall-", i), "--listen", addr, "--data-dir", t.TempDir(),
				"--join", strings.Join(members, ","), "--directory", strings.Join(directory, ","))
		}
		return newShell(t).withEnv("CELLSTONE_ADDR="+members[0], "CELLSTONE_TOKEN=secret")
	}
	early := start("west-1", first)
	early.ok("cell", "init").has(`{"cell": "west-1", "nodes": 3}`).says(`"waits_for":"west-1 has yet to join its fleet`)
	start("directory", directory).ok("cell", "init")
	early.ok("table", "create", "default")
	early.ok("put", "k", "v")
	early.ok("cell", "init").has(`{"waits_for": null}`)

	late := start("west-1", namesake)
	late.start("cell", "init").awaitOutput("another cell named west-1, which is running")
	late.ok("status").says("with another --cell")
}

func TestReplacingANode(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("put", "k", "v")
	sh.run("node", "remove", "east-1-n1").exits(3)
	sh.run("node", "drain", "east-1-n9").fails(1, "unknown_node")

	stuck := sh.start("node", "drain", "east-1-n1")
	stuck.awaitOutput("spare domain")
	stuck.end(syscall.SIGINT).exits(4).says("The drain goes on")
	sh.ok("node", "drain", "east-1-n1", "--cancel").has(`{"draining": false}`)

	sh.ok("dev", "add", "--domain=rack-1").has(`{"nodes": ["east-1-n4"]}`)
	sh.ok("node", "drain", "east-1-n1").has(`{"replicas": 0}`)
	sh.ok("node", "remove", "east-1-n1")
	sh.ok("dev", "down")
	sh.ok("dev", "up", "--detach")
	sh.ok("status").has(`{"nodes": [{"name": "east-1-n2"}, {"name": "east-1-n3"}, {"name": "east-1-n4"}]}`)
	sh.ok("get", "k").has(`{"value": "v"}`)
}

func TestMaintenance(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("maintenance", "start", "east-1/rack-2", "--for=1h").has(`{"domain": "rack-2"}`)
	sh.eventually("the domain leads nothing", func() bool { return sh.node("east-1-n2")["leaders"] == 0.0 })
	sh.run("maintenance", "start", "rack-3", "--for=1h").exits(3)
	sh.run("maintenance", "start", "rack-9", "--for=1h").fails(1, "unknown_domain")
	sh.ok("maintenance", "end", "rack-2")
	sh.ok("maintenance", "start", "rack-3", "--for=1h")
}

func TestTrustEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("put", "k", "v")
	sh.ok("dev", "kill", "east")
	sh.ok("dev", "restart", "east-1-n1", "east-1-n2")
	sh.run("get", "k", "--timeout=2s").exits(3, 4)
	sh.eventually("the wait is shown", func() bool {
		return strings.Contains(sh.ok("node", "trust", "east-1-n1", "--dry-run").stdout, "east-1-n3")
	})
	sh.run("node", "trust", "east-1-n1").fails(3, "loss_not_accepted")
	sh.ok("node", "trust", "east-1-n1", "--accept-loss").has(`{"trusted": true}`)
	sh.ok("node", "trust", "east-1-n2", "--accept-loss")
	sh.ok("get", "k").has(`{"value": "v"}`)
}

func TestTrustShowsLostDisksBeforeItGivesThemUp(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("put", "k", "v")
	sh.awaitSettled()
	sh.ok("dev", "kill", "east-1-n1", "east-1-n2")
	sh.ok("dev", "wipe", "east-1-n1", "east-1-n2")
	sh.ok("dev", "restart", "east-1-n1", "east-1-n2")
	sh.eventually("the dry run lists every range", func() bool {
		shown := sh.run("node", "trust", "east-1-n1", "--dry-run").stdout
		return strings.Contains(shown, "range 1: east-1-n1") && strings.Contains(shown, "range 2: east-1-n1")
	})
}

// One of the three emptied nodes has no replica of the metadata range, which keeps three voters of its five.
func TestTrustFailsForARangeOfWhichNoCopyIsLeft(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=6", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	sh.ok("put", "k", "v")
	var ranges []object
	sh.eventually("the metadata range has five voters", func() bool {
		sh.awaitSettled()
		ranges = sh.ok("ranges").list("ranges")
		return len(ranges[0]["replicas"].([]any)) == 5
	})
	isNoVoter := func(node any) bool { return !slices.Contains(ranges[0]["replicas"].([]any), node) }
	i := slices.IndexFunc(ranges, func(r object) bool { return slices.ContainsFunc(r["replicas"].([]any), isNoVoter) })
	var lost []string
	for _, node := range ranges[i]["replicas"].([]any) {
		lost = append(lost, node.(string))
	}
	for _, step := range []string{"kill", "wipe", "restart"} {
		sh.ok(append([]string{"dev", step}, lost...)...)
	}
	sh.eventually("status says that no trust helps", func() bool { return strings.Contains(sh.run("status").stdout, "no trust can bring it back") })
	sh.eventually("the trust fails", func() bool {
		trust := sh.run("node", "trust", lost[0], "--accept-loss")
		return trust.exit == 1 && strings.Contains(trust.String(), "no_copy")
	})
}

// Two nodes go back to before they were drained, and an operator trusts them. The third then returns, and in its history
// the two have left every range.
func TestANodeThatReturnsAfterTrustErasesNoLaterWrite(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	trusted := []string{"east-1-n2", "east-1-n3"}
	sh.ok("put", "k", "before")
	sh.awaitSettled()
	sh.ok(append([]string{"dev", "save-disk"}, trusted...)...)
	sh.ok("dev", "add", "--nodes=1", "--domain=rack-2")
	sh.ok("dev", "add", "--nodes=1", "--domain=rack-3")
	for _, name := range trusted {
		sh.ok("node", "drain", name)
	}
	sh.ok("dev", "kill", "east-1")
	sh.ok(append([]string{"dev", "restore-disk"}, trusted...)...)
	sh.ok(append([]string{"dev", "restart"}, trusted...)...)
	sh.eventually("the trusted nodes take a write", func() bool {
		for _, name := range trusted {
			sh.run("node", "trust", name, "--accept-loss")
		}
		return sh.run("put", "k", "after", "--timeout=2s").exit == 0
	})

	sh.run("dev", "restart", "east-1-n1") // It may exit before the command sees it run.
	sh.eventually("status says what to do", func() bool {
		return strings.Contains(sh.run("status").stdout, "empty its data folder")
	})
	sh.ok("dev", "kill", "east-1-n1")
	sh.ok("dev", "wipe", "east-1-n1")
	sh.ok("dev", "restart", "east-1-n1")
	sh.awaitSettled()
	sh.text("get", "k").exits(0).says("after")
}

// giveUpAMajority moves every range of east-1 to n1, n4 and n5. An operator gives those up, and trusts old disks of n2
// and n3, which then take a write. It returns the flags that send a command to n2, and to n4.
func (sh shell) giveUpAMajority(key string) (trusted, returned []string) {
	sh.awaitSettled()
	sh.ok("dev", "save-disk", "east-1-n2", "east-1-n3")
	sh.ok("dev", "add", "--cell=east-1", "--nodes=1", "--domain=rack-2")
	sh.ok("dev", "add", "--cell=east-1", "--nodes=1", "--domain=rack-3")
	sh.ok("node", "drain", "east-1-n2")
	sh.ok("node", "drain", "east-1-n3")
	token := "--token=" + sh.ok("endpoints").object()["token"].(string)
	trusted = []string{"--addr=" + sh.addrOf("east-1-n2"), token}
	returned = []string{"--addr=" + sh.addrOf("east-1-n4"), token}
	sh.ok("dev", "kill", "east-1")
	sh.ok("dev", "restore-disk", "east-1-n2", "east-1-n3")
	sh.ok("dev", "restart", "east-1-n2", "east-1-n3")
	sh.eventually("the trusted nodes take a write", func() bool {
		sh.run("node", "trust", "east-1-n2", "--accept-loss", trusted[0], token)
		sh.run("node", "trust", "east-1-n3", "--accept-loss", trusted[0], token)
		sh.run(append([]string{"cell", "adopt", "east-1", "--timeout=5s"}, trusted...)...) // In a fleet, its standby is ahead of it.
		return sh.run(append([]string{"put", key, "after", "--timeout=2s"}, trusted...)...).exit == 0
	})
	return trusted, returned
}

// awaitGivenUp waits until the nodes that giveUpAMajority gave up have all exited.
func (sh shell) awaitGivenUp() {
	sh.eventually("the nodes that were given up have exited", func() bool {
		return !slices.ContainsFunc(sh.ok("dev", "list").list("nodes"), func(n object) bool {
			return slices.Contains([]any{"east-1-n1", "east-1-n4", "east-1-n5"}, n["name"]) && n["process"] != "exited"
		})
	})
}

// While the trusted nodes are down, nothing tells the others of the trust; see journal/bugs/935. Then one trusted node starts,
// which has no majority of anything.
func TestAMajorityThatWasGivenUpStopsForGoodOnceItMeetsATrustedNode(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	sh.ok("put", "k", "before")
	trusted, returned := sh.giveUpAMajority("k")
	sh.eventually("the trusted metadata range answers too", func() bool { // Until then, no node has seen that range's trust.
		return sh.run(append([]string{"node", "drain", "east-1-n2", "--cancel"}, trusted...)...).exit == 0
	})
	sh.ok("dev", "kill", "east-1-n2", "east-1-n3")
	sh.ok("dev", "restart", "east-1-n1", "east-1-n4", "east-1-n5")
	sh.text(append([]string{"get", "k", "--timeout=1m"}, returned...)...).exits(0).says("before")

	sh.ok("dev", "restart", "east-1-n2")
	sh.awaitGivenUp()
	sh.ok("dev", "kill", "east-1-n2")
	sh.run("dev", "restart", "east-1-n1", "east-1-n4", "east-1-n5")
	sh.awaitGivenUp()

	sh.ok("dev", "wipe", "east-1-n1")
	sh.ok("dev", "restart", "east-1-n1", "east-1-n2", "east-1-n3")
	sh.text(append([]string{"get", "k", "--timeout=1m"}, trusted...)...).exits(0).says("after")
}

// In a fleet, the directory knows of the trust while the trusted nodes are down.
func TestAMajorityThatReturnsAfterTrustAcknowledgesNoWriteThatIsLost(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	key, _ := sh.keyAt("east-1")
	sh.ok("put", key, "before")
	trusted, returned := sh.giveUpAMajority(key)
	sh.eventually("the directory has stored the trust", func() bool {
		logs, _ := filepath.Glob(filepath.Join(sh.dir, "logs", "*.log"))
		return slices.ContainsFunc(logs, func(path string) bool {
			log, _ := os.ReadFile(path)
			return strings.Contains(string(log), "cell east-1 has had disks trusted")
		})
	})
	sh.ok("dev", "kill", "east-1-n2", "east-1-n3")

	sh.run("dev", "restart", "east-1-n1", "east-1-n4", "east-1-n5") // They may exit before the command sees them run.
	if put := sh.run(append([]string{"put", key, "lost", "--timeout=5s"}, returned...)...); put.exit == 0 {
		t.Errorf("nodes that were given up acknowledged a write: %v", put)
	}
	sh.awaitGivenUp()

	sh.ok("dev", "wipe", "east-1-n1")
	sh.ok("dev", "restart", "east-1-n1", "east-1-n2", "east-1-n3")
	sh.text(append([]string{"get", key, "--timeout=1m"}, trusted...)...).exits(0).says("after")
}
