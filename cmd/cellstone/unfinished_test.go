//go:build e2e

package main

import "testing"

func TestACellThatStandsAloneRefusesUnfinishedFeatures(t *testing.T) {
	t.Parallel()
	sh := newShell(t).withEnv("CELLSTONE_UNFINISHED=")
	sh.ok("dev", "up", "--detach", "--cells=1", "--nodes=3", "--batch=0", "--netem=false")
	sh.run("inventory", "create", "default").fails(3, "unfinished")
	sh.ok("inventory", "list").has(`{"inventories": []}`)
}
