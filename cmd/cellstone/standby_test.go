//go:build e2e

package main

import "testing"

func TestKeysAmongCells(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=3", "--nodes=3", "--batch=0")
	const key = "{order}7"
	where := sh.ok("locate", key).has(`{"epoch": 1}`).object()
	home, standby := where["home"].(string), where["standby"].(string)
	hasLag := func(r reply, want bool) {
		t.Helper()
		if _, has := r.object()["lag_ms"]; has != want {
			t.Errorf("want lag_ms %v from %v", want, r)
		}
	}

	hasLag(sh.ok("put", key, "paid", "--wait-remote").has(`{"cell": %q}`, home), true)
	hasLag(sh.ok("get", key).has(`{"value": "paid", "cell": %q}`, home), false)
	hasLag(sh.ok("get", key, "--remote", "--cell", standby).has(`{"value": "paid", "cell": %q, "remote": true}`, standby), true)
	hasLag(sh.ok("scan", "{order}", "--max-lag=1h").has(`{"items": [{"value": "paid"}], "cell": %q}`, standby), true)
	sh.run("get", key, "--max-lag=0s").fails(3, "lag_exceeds_limit")
	sh.run("put", key, "no", "--cell", standby).fails(3, "not_home")
	sh.run("get", key, "--cell", standby).fails(3, "not_home")
	sh.run("get", key, "--cell=south-1").fails(2, "unknown_cell")
	sh.run("get", key, "--table=nope").fails(2, "unknown_table")
	sh.ok("bench", "checkout", "--rate=300", "--duration=2s", "--items=100", "--wait-remote=0.5", "--remote-reads=1").has(`{"correct": true, "lag": {}, "remote_lag": {}, "waited": {}}`)

	nodes := sh.ok("status").list("nodes")
	from := func(node object) shell {
		return sh.withEnv("CELLSTONE_ADDR="+node["addr"].(string), "CELLSTONE_TOKEN="+sh.ok("endpoints").object()["token"].(string))
	}
	from(sh.ok("status").object()["directory"].(object)["nodes"].([]any)[0].(object)).ok("get", key).has(`{"value": "paid"}`)
	sh.ok("dev", "kill", "directory")
	for _, node := range nodes {
		from(node).ok("get", key).has(`{"value": "paid", "cell": %q}`, home)
	}
	// A cell cannot tell a directory that is down from one that has created the table behind a cut.
	if r := sh.run("get", key, "--table=orders", "--timeout=3s"); r.exit != 3 {
		t.Errorf("without the directory, a table that the cells do not know gave %v", r)
	}
	sh.run("spans", "--table=orders").fails(3, "no_directory")
	sh.ok("dev", "restart", "directory")
	sh.ok("dev", "up", "--detach")

	sh.ok("dev", "kill", home)
	sh.ok("locate", key).has(`{"home": %q, "standby": %q, "leader": ""}`, home, standby)
	sh.ok("get", key, "--remote").has(`{"value": "paid"}`)
	sh.ok("cell", "failover", home, "--max-loss=1h")
	sh.ok("get", key).has(`{"value": "paid", "cell": %q, "epoch": 2}`, standby)
}
