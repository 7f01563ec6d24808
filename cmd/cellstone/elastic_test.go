//go:build e2e

package main

import "testing"

func TestPreemptibleWorkGivesWay(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1")
	sh.ok("pool", "list").has(`{"pools": [{"name": "batch", "open": true}, {"name": "checkout", "open": false}]}`)
	sh.run("pool", "open", "gpu").fails(2, "unknown_pool")
	sh.withStdin("name: a\ncommand: x\npreemptible: maybe\n").run("job", "run", "-").fails(2, "bad_job").says("line 3")

	sh.ok("job", "run", "--name=filler", "--preemptible", "--priority=0", "--retries=0", "--count=3", "--cpu=2", "--", "sleep", "1000")
	sh.awaitJob("filler", object{"counts": object{"running": 2.0}})
	sh.ok("job", "run", "--name=urgent", "--cpu=2", "--wait", "--", "true")
	sh.awaitJob("filler", object{"preemptible": true, "counts": object{"running": 2.0, "preemptions": 1.0}})

	sh.ok("pool", "close", "batch").has(`{"name": "batch", "open": false, "unreached": []}`)
	sh.awaitJob("filler", object{"counts": object{"queued": 3.0}})
	sh.run("job", "run", "--name=more", "--preemptible", "--", "true").fails(3, "pool_closed")
}
