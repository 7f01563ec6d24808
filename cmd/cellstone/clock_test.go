//go:build e2e

package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// expectRecent fails unless a date in a reply is within the time that the test has been running.
func (sh shell) expectRecent(what string, date any, began time.Time) {
	sh.t.Helper()
	text, _ := date.(string)
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || parsed.Before(began.Add(-time.Second)) || parsed.After(time.Now().Add(time.Second)) {
		sh.t.Fatalf("%s is %v, and the time is %v", what, date, time.Now().UTC())
	}
}

// redisTTL asks one node, through its Redis listener, how long a key has left.
func (sh shell) redisTTL(addr, token, key string) time.Duration {
	sh.t.Helper()
	host, port, _ := strings.Cut(addr, ":")
	out, err := exec.Command("redis-cli", "-h", host, "-p", port, "--no-auth-warning", "-a", token, "TTL", key).Output()
	seconds, parseErr := strconv.Atoi(strings.TrimSpace(string(out)))
	if err != nil || parseErr != nil {
		sh.t.Fatalf("TTL through %s gave %q: %v", addr, out, err)
	}
	return time.Duration(seconds) * time.Second
}

// Each round makes one node of every cell a year ahead, the directory's included. So the rounds reach the leader of
// every range, every scheduler and the directory's leader, or else a node that succeeded one of them.
func TestWrongClocksLeaveNoHarmInAFleet(t *testing.T) {
	t.Parallel()
	const lifetime = 12 * time.Hour
	began := time.Now()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=1")
	sh.run("dev", "clock", "east-1-n1", "tomorrow").exits(2)

	sh.ok("job", "run", "--name=done", "--wait", "--", "true")
	sh.eventually("the loan is made", func() bool {
		made := sh.run("loan", "create", "sale", "--from=batch", "--to=checkout", "--nodes=1", "--for=12h", "--wait")
		return made.exit == 0
	})
	token := sh.ok("token", "create", "shop", "--role=write:default", "--ttl=12h").object()["token"].(string)
	var keys []string
	for i := range 16 {
		keys = append(keys, fmt.Sprint("hold-", i))
		sh.ok("put", keys[i], "x", "--ttl=12h")
	}

	for round := 1; round <= 3; round++ {
		wrong := []string{fmt.Sprint("east-1-n", round), fmt.Sprint("west-1-n", round)}
		directoryNodes := sh.ok("status").object()["directory"].(object)["nodes"].([]any)
		inDirectory := directoryNodes[round-1].(object)
		for _, node := range directoryNodes {
			if node.(object)["leaders"].(float64) > 0 {
				inDirectory = node.(object)
			}
		}
		for _, name := range append(wrong, inDirectory["name"].(string)) {
			sh.ok("dev", "clock", name, "8760h")
		}
		for _, key := range keys {
			sh.ok("put", key+"-later", "x")
		}
		sh.ok("loan", "status", "sale").has(`{"state": "active"}`)
		for _, name := range wrong {
			sh.eventually(name+" is named and leads nothing", func() bool {
				node := sh.node(name)
				return node["clock_offset_ms"] != nil && node["leaders"] == 0.0
			})
			sh.text("status").says("the wall clock of " + name + " is ")
			left := sh.redisTTL(sh.node(name)["addr"].(string), token, keys[0])
			if left > lifetime || left < lifetime-time.Since(began)-time.Second {
				t.Errorf("through %s, a key has %v left", name, left)
			}
		}
		sh.eventually("the directory's node is named", func() bool {
			return strings.Contains(sh.text("status").stdout, "the wall clock of "+inDirectory["name"].(string)+" is ")
		})
		sh.ok("dev", "heal")
		sh.eventually("no clock is named", func() bool {
			return !strings.Contains(sh.text("status").stdout, "wall clock")
		})
	}

	done := sh.ok("job", "status", "done").has(`{"state": "succeeded"}`)
	sh.expectRecent("the job's end", done.object()["ended"], began)
	sh.ok("loan", "status", "sale").has(`{"state": "active"}`)
	for _, key := range keys {
		sh.ok("get", key).has(`{"value": "x"}`)
	}
	sh.ok("dev", "kill", "east-1")
	failover := sh.ok("cell", "failover", "east-1", "--max-loss=1h")
	sh.expectRecent("the cut-off", failover.list("streams")[0]["cut_off"], began)
}

func TestACellWhoseClocksJumpExpiresNothingUntilAnOperatorAcceptsThem(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=0")
	sh.ok("put", "hold", "x", "--ttl=12h")
	jump := func() {
		sh.ok("dev", "clock", "east-1", "24h")
		sh.eventually("status names the way out", func() bool {
			return strings.Contains(sh.text("status").stdout, "`cellstone node accept-time east-1-n")
		})
		sh.eventually("the key is refused", func() bool { return strings.Contains(sh.text("get", "hold").stderr, "time is in doubt") })
	}
	jump()
	sh.ok("put", "{hold}/order", "x")
	sh.ok("dev", "heal")
	sh.eventually("the key is back", func() bool { return sh.run("get", "hold").exit == 0 })
	sh.eventually("no doubt is left", func() bool { return !strings.Contains(sh.text("status").stdout, "accept-time") })

	jump()
	sh.run("node", "accept-time", "east-1-n1").exits(3)
	sh.eventually("the key has expired", func() bool {
		sh.ok("node", "accept-time", "east-1-n1", "--clocks-are-right")
		return sh.run("get", "hold").exit == 1
	})

	// This machine is now a day behind the cell, whose time alone says whether an imported row has expired.
	row := "key,value,expires\n{hold}/order,old," + time.Now().Add(time.Hour).Format(time.RFC3339)
	sh.withStdin(row).ok("import", "-", "--format=csv").has(`{"rows": 0, "expired": 1}`)
	sh.ok("get", "{hold}/order").has(`{"value": "x"}`)
}

// The directory is down, so only the other cell can tell that the step is false.
func TestAnotherCellRefutesAJumpOfACellsClocks(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	key := "hold"
	for sh.ok("locate", key).object()["home"] != "east-1" {
		key += "+"
	}
	sh.ok("put", key, "x", "--ttl=12h", "--wait-remote")
	sh.ok("dev", "kill", "directory")
	sh.ok("dev", "clock", "east-1", "24h")
	time.Sleep(3 * time.Second) // So that the nodes have seen the step.
	sh.eventually("the key is served", func() bool { return sh.run("get", key).exit == 0 })
}

// An operator is misled into accepting one cell's clocks, which are a day ahead.
func TestImportsAndBackupsGoByTheRightDateBesideACellThatIsAhead(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	keyIn := func(cell string) string {
		key := "hold"
		for sh.ok("locate", key).object()["home"] != cell {
			key += "+"
		}
		sh.insist("put", key, "old")
		return key
	}
	east, west := keyIn("east-1"), keyIn("west-1")
	sh.insist("put", "{"+east+"}canary", "x", "--ttl=12h")
	sh.ok("dev", "clock", "east-1", "24h")
	sh.eventually("the cell has taken the time", func() bool {
		sh.ok("node", "accept-time", "east-1-n1", "--clocks-are-right")
		return sh.run("get", "{"+east+"}canary").exit == 1
	})
	rows := fmt.Sprintf("key,value,expires\n%s,new,%[3]s\n%[2]s,new,%[3]s", east, west, time.Now().Add(time.Hour).Format(time.RFC3339))
	sh.withStdin(rows).ok("import", "-", "--format=csv").has(`{"rows": 1, "expired": 1}`)
	sh.ok("get", east).has(`{"value": "old"}`)
	sh.ok("get", west).has(`{"value": "new"}`)

	sh.ok("dev", "heal")
	sh.eventually("the cell is back at the true time", func() bool {
		return sh.withStdin(rows).run("import", "-", "--format=csv").object()["rows"] == 2.0 && !strings.Contains(sh.text("status").stdout, "wall clock")
	})
	began := time.Now()
	sh.expectRecent("the backup's cut", sh.ok("backup", "create", t.TempDir()).object()["cut"], began)
	sh.eventually("both streams have a cut-off", func() bool {
		streams := sh.ok("status").list("streams")
		return len(streams) >= 2 && !slices.ContainsFunc(streams, func(s object) bool { return s["cut_off"] == nil })
	})
	for _, stream := range sh.ok("status").list("streams") {
		sh.expectRecent("a stream's cut-off", stream["cut_off"], began.Add(-time.Hour))
	}
}
