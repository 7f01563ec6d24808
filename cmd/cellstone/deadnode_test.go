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

func TestAStandingWordOpensACellThatLostANodeInAPowerCut(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=0", "--node-flag=--ranges-per-node=1")
	for _, bad := range []string{"", "--for=0s", "--for=-1h", "--for=169h", "--for=1h --off", "--for=1h --max-loss=15s"} {
		sh.run(append([]string{"cell", "policy", "--not-restored"}, strings.Fields(bad)...)...).exits(2)
	}
	sh.text("cell", "policy").exits(0).says("There is no standing word")
	sh.ok("put", "k", "saved", "--timeout=1m")
	sh.giveStandingWord()

	sh.ok("dev", "kill", "east-1")
	sh.ok("dev", "restart", "east-1-n2", "east-1-n3")
	sh.text("get", "k", "--timeout=2m").exits(0).says("saved")
	sh.eventually("the status and the event log show a vouch", func() bool {
		return strings.Contains(sh.text("status").stdout, "east-1-n2 vouched at") && strings.Contains(sh.text("events").stdout, "on the standing word")
	})
	sh.eventually("the word is withdrawn", func() bool { return sh.run("cell", "policy", "--off").exit == 0 })
	sh.text("cell", "policy").exits(0).says("it no longer stands. Restore no disk before")
}

// No cell has a leader until it has had the time from another.
func TestAStandingWordOpensAFleetThatLostANodeOfEveryCell(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--node-flag=--ranges-per-node=1")
	sh.ok("put", "k", "saved", "--timeout=1m")
	sh.giveStandingWord()
	var all, survivors []string
	for _, node := range sh.ok("dev", "list").object()["nodes"].([]any) {
		name := node.(map[string]any)["name"].(string)
		if all = append(all, name); !strings.HasSuffix(name, "-n1") && name != "directory-east" {
			survivors = append(survivors, name)
		}
	}
	if len(all)-len(survivors) != 3 {
		t.Fatalf("of %v, the survivors would be %v", all, survivors)
	}
	sh.ok(append([]string{"dev", "kill"}, all...)...)
	sh.ok(append([]string{"dev", "restart"}, survivors...)...)
	sh.text("get", "k", "--timeout=2m").exits(0).says("saved")
}

func (sh shell) giveStandingWord() {
	sh.eventually("the word is given", func() bool { return sh.run("cell", "policy", "--not-restored", "--for=1h").exit == 0 })
	sh.eventually("every node has saved it", func() bool {
		shown := sh.text("cell", "policy").stdout
		return strings.Contains(shown, "nodes vouch for their own disks") && !strings.Contains(shown, "not known to have saved it")
	})
}
