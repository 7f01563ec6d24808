//go:build e2e

package main

import (
	"slices"
	"strings"
	"testing"
)

// A restoredHome is a fleet of two cells, in which east-1 has been given old disks. West-1 has two writes that it lacks.
type restoredHome struct {
	shell
	changed, deleted string
}

func newRestoredHome(t *testing.T) restoredHome {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0")
	keys := sh.keysIn("east-1", 2)
	r := restoredHome{shell: sh, changed: keys[0], deleted: keys[1]}
	sh.ok("put", r.changed, "old", "--wait-remote")
	sh.ok("put", r.deleted, "old", "--wait-remote")
	sh.run("cell", "adopt", "east-1").fails(3, "not_behind")

	sh.ok("dev", "save-disk", "east-1")
	sh.ok("delete", r.deleted)
	sh.ok("put", r.changed, "new", "--wait-remote")
	sh.dev("kill east-1", "restore-disk east-1", "restart east-1")

	sh.eventually("status says that east-1 went back", func() bool { return strings.Contains(sh.run("status").stdout, `"went_back"`) })
	sh.run("get", r.changed, "--timeout=3s").exits(3, 4).says("cell adopt east-1")
	sh.run("put", r.changed, "refused", "--timeout=3s").exits(3, 4)
	sh.run("cell", "salvage", "west-1", "--timeout=3s").exits(3)
	return r
}

func TestAdoptACellThatWentBack(t *testing.T) {
	r := newRestoredHome(t)
	r.run("cell", "adopt", "mars-1").fails(2, "unknown_cell")
	r.run("cell", "adopt", "west-1").fails(3, "not_behind")
	r.ok("cell", "adopt", "east-1").has(`{"serving": true, "kept_in": ["west-1"], "spans": [{"home": "east-1", "epoch": 2}]}`)
	r.ok("get", r.changed).has(`{"value": "old", "cell": "east-1", "epoch": 2}`)
	r.ok("get", r.deleted).has(`{"value": "old"}`)
	r.text("cell", "adopt", "east-1").exits(0).says("adopted already").says("cell salvage west-1")
	recorded := func(e object) bool { return contains(e, object{"action": "cell adopt", "outcome": "done"}) }
	if !slices.ContainsFunc(r.ok("events").list("events"), recorded) {
		t.Errorf("the event log lacks the adoption: %s", r.text("events"))
	}

	r.awaitSettled()
	r.ok("put", r.changed, "newer", "--wait-remote")
	r.ok("cell", "salvage", "west-1", "--forget").
		has(`{"writes": [{"key": %q, "value": "new"}, {"key": %q, "deleted": true}]}`, r.changed, r.deleted)
	r.ok("cell", "salvage", "west-1").has(`{"writes": []}`)
	r.text("cell", "adopt", "east-1").exits(0).says("adopted already")
	r.eventually("status has no problem", func() bool { return len(r.ok("status").list("problems")) == 0 })
}

func TestFailOverACellThatWentBack(t *testing.T) {
	r := newRestoredHome(t)
	r.ok("cell", "failover", "east-1", "--max-loss=1h")
	r.ok("get", r.changed).has(`{"value": "new", "cell": "west-1", "epoch": 2}`)
	r.run("get", r.deleted).exits(1)
	r.run("cell", "adopt", "east-1").fails(3, "not_behind")

	r.ok("cell", "failback", "east-1").has(`{"done": true}`)
	r.ok("get", r.changed).has(`{"value": "new", "cell": "east-1", "epoch": 3}`)
	r.ok("cell", "salvage", "east-1", "--forget").has(`{"writes": []}`)
	r.awaitSettled()
}
