//go:build e2e

package main

import (
	"fmt"
	"testing"
)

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

func TestTeamsKeepToTheirJobsPoolsAndQuotas(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1", "--node-flag=--trust-tasks")
	as := func(team string) shell {
		token := sh.ok("token", "create", team, "--role=jobs:"+team, "--pool=batch").object()["token"].(string)
		return sh.withEnv("CELLSTONE_TOKEN="+token, "CELLSTONE_ADDR="+sh.ok("endpoints").object()["grpc"].(string))
	}
	search, ads := as("search"), as("ads")
	sh.run("token", "create", "a", "--role=look", "--pool=batch").fails(2, "bad_request")
	sh.run("token", "create", "a", "--role=jobs", "--pool=gpu").fails(2, "bad_request")
	sh.run("quota", "set", "search").fails(2, "bad_request")
	sh.run("quota", "set", "search", "--max-priority=101").fails(2, "bad_request")
	sh.run("quota", "delete", "search").fails(1, "unknown_quota")
	search.run("quota", "set", "search", "--cpu=100").fails(3, "forbidden")
	sh.ok("quota", "set", "search", "--cpu=2")
	sh.ok("quota", "set", "search", "--max-priority=60").has(`{"team": "search", "cpu": 2, "max_priority": 60}`)

	search.run("job", "run", "--name=a", "--priority=61", "--", "true").fails(3, "priority_too_high")
	search.run("job", "run", "--name=a", "--pool=checkout", "--", "true").fails(3, "forbidden")
	search.run("job", "run", "--name=a", "--team=ads", "--", "true").fails(3, "forbidden")
	search.ok("job", "run", "--name=index", "--service", "--count=3", "--cpu=1", "--", "sh", "-c", "echo private; exec sleep 1000")
	search.awaitJob("index", object{"team": "search", "counts": object{"running": 2.0, "queued": 1.0}}).says("waits for the quota of team search")
	ads.ok("quota", "list").has(`{"quotas": [{"team": "search", "cpu": 2, "used": {"cpu": 2}}]}`)

	for _, args := range [][]string{{"status", "index"}, {"logs", "index"}, {"stop", "index"}, {"scale", "index", "0"}, {"run", "--name=index", "--service", "--", "true"}} {
		ads.run(append([]string{"job"}, args...)...).fails(3, "forbidden")
	}
	sh.ok("quota", "delete", "search")
	search.awaitJob("index", object{"counts": object{"running": 3.0}})
	search.ok("job", "logs", "index").says("private")
	search.ok("job", "stop", "index")
}

func TestAReleaseWaitsAtItsCanaryAndCanBeRolledBack(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1", "--node-flag=--trust-tasks")
	release := func(sh shell, version int) reply {
		const file = "{name: web, kind: service, count: 2, tables: {}, update: {canary: 1, surge: 1, settle: 0s}, command: [sleep, '100%d']}"
		return sh.withStdin(fmt.Sprintf(file, version)).ok("job", "run", "-", "--wait")
	}
	token := sh.ok("token", "create", "deployer", "--role=jobs").object()["token"].(string)
	first := release(sh.withEnv("CELLSTONE_TOKEN="+token, "CELLSTONE_ADDR="+sh.ok("endpoints").object()["grpc"].(string)), 1).object()["version"]
	sh.run("job", "promote", "web").fails(3, "no_canary")
	sh.run("job", "rollback", "web").fails(3, "no_earlier_version")

	release(sh, 2).has(`{"phase": "paused", "counts": {"healthy": 3}, "tasks": [{"version": %q}, {"version": %[1]q}, {}]}`, first)
	sh.ok("job", "rollback", "web", "--wait").has(`{"version": %q, "tasks": [{"runs": 1}, {"runs": 1}]}`, first)

	third := release(sh, 3).object()["version"]
	sh.ok("job", "promote", "web", "--wait").has(`{"tasks": [{"version": %q}, {"version": %[1]q}]}`, third)
	sh.ok("job", "history", "web").has(`{"versions": [{"change": "created", "submitter": "deployer"}, {"change": "updated"}, {"change": "rolled_back"}, {"number": 4}]}`)
	sh.ok("token", "revoke", "deployer")
	sh.run("job", "rollback", "web").fails(3, "submitter_revoked")
}

func TestABusyServiceGrows(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1")
	const file = "name: spin\nkind: service\ncpu: 0.05\ncommand: 'while :; do :; done'\nscale: {min: 1, max: 3, cpu: %s}\n"
	sh.withStdin(fmt.Sprintf(file, "0.6")).run("job", "run", "-").fails(2, "bad_job").says("line 5")
	sh.withStdin(fmt.Sprintf(file, "10%")).ok("job", "run", "-")
	sh.awaitJob("spin", object{"counts": object{"healthy": 3.0}})
	sh.ok("job", "stop", "spin")

	sh.run("loan", "create", "sale", "--cpu=5", "--for=1h").fails(3, "not_enough_nodes")
	sh.ok("loan", "create", "sale", "--cpu=3", "--for=1h", "--wait").has(`{"state": "active", "cpu": 3, "lent_cpu": 4, "lent": 1}`)
}

func TestJobsHaveTimesAndWaitForOthers(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1")
	sh.run("job", "run", "--name=a", "--schedule=0 2 * * *", "--zone=Mars", "--", "true").fails(2, "bad_job")
	sh.run("job", "run", "--name=a", "--after=nothing", "--", "true").fails(2, "bad_job")
	sh.ok("job", "run", "--name=yearly", "--schedule=@yearly", "--zone=Asia/Tokyo", "--", "true")
	sh.ok("job", "status", "yearly").has(`{"state": "queued", "runs": []}`).says("-12-31T15:00:00Z")

	sh.ok("job", "run", "--name=first", "--", "sleep", "1")
	sh.ok("job", "run", "--name=second", "--after=first", "--time-limit=1s", "--", "sleep", "1000")
	sh.run("job", "run", "--name=third", "--after=second", "--wait", "--", "true").exits(1).says("it waited for job second, which has failed")
	sh.ok("job", "status", "second").says("time limit")
}

func TestATaskReachesEveryNodeThatItIsGivenOverTLS(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1", "--tls")
	const script = `set -e; for addr in $(echo $CELLSTONE_ADDRS | tr , ' '); do
		curl -sS --cacert $CELLSTONE_CA -H "Authorization: Bearer $CELLSTONE_TOKEN" -d '{"name": "probe"}' https://$addr/admin/v1/lookup | grep -q endpoints
		count=$((count + 1))
	done; test $count = 4`
	sh.ok("job", "run", "--name=probe", "--port=http", "--retries=0", "--wait", "--", "sh", "-c", script)
}
