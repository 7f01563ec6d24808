//go:build e2e

package main

import "testing"

func TestACellThatStandsAloneRefusesUnfinishedFeatures(t *testing.T) {
	t.Parallel()
	sh := newShell(t).withEnv("CELLSTONE_UNFINISHED=")
	sh.ok("dev", "up", "--detach", "--cells=1", "--nodes=3", "--batch=0", "--netem=false")
	sh.ok("table", "create", "orders")
	for _, args := range [][]string{
		{"inventory", "create", "default"},
		{"table", "create", "fed", "--feed=1h"},
		{"table", "alter", "orders", "--feed=1h"},
		{"table", "drop", "orders", "--yes"},
		{"import", "-"},
		{"export", sh.dir + "/rows.jsonl"},
	} {
		sh.run(args...).fails(3, "unfinished")
	}
	sh.ok("table", "list").has(`{"tables": [{"name": "default"}, {"name": "orders"}]}`)
}
