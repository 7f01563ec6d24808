package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/released"
)

var background = context.Background()

const (
	// The window outlasts a slow test. The certificates must be valid by the true time, which the commands go by.
	nodeFlags  = " --node-flag=--retry-window=1h --node-flag=--log-size=1MiB "
	cellFlags  = "--cells 1 --nodes 3 --batch 2 --tls" + nodeFlags + "--node-flag=--cert-lifetime=" + decades
	fleetFlags = "--cells 3 --nodes 3 --batch 1" + nodeFlags + "--node-flag=--no-disk-reserve"

	allCells = "east-1 west-1 north-1"
)

// loneCell is a cell that stands alone and speaks TLS, and is killed just after its last writes.
func loneCell(r *recorder) {
	r.up(cellFlags)
	r.do("table create orders")
	r.fill("default", 1)
	r.fill("orders", 1)
	r.addRequestIDs("stored")
	r.addTokens()
	r.addLoans()
	r.addJobs()
	r.addExpiring()
	r.turnLogsOver("east-1")
	r.fill("default", 2)
	r.addRequestIDs("logged")
	r.recordKeys(keyFields, "default", "orders")
	r.record("the tables", "tables", "table list")
	r.expect(eventually("the cell is healthy", 0, object{"settled": true, "problems": []any{}}, command("status")))
	states := []state{storedRows, unappliedEntries}
	if r.commit == firstWithOwnIDs || r.commit == lastRelease {
		states = append(states, storedOwnIDs, loggedOwnIDs)
	}
	r.save("cell", states...)
}

// busyFleet has been through a failover and a restore, of which nothing has been salvaged. It is killed while its directory
// is down and its cells are cut off from each other.
func busyFleet(r *recorder) {
	tables := []string{"default", "orders", "scratch"}
	r.up(fleetFlags)
	r.do("table create orders --regions east,west --lag-limit 10h")
	r.do("table create scratch --no-standby")
	for _, table := range tables {
		r.fill(table, 1)
	}
	r.addTokens()
	r.settle()
	r.saveBackup(tables...)
	states := []state{storedRows, unappliedEntries, backlogEntries, droppedCopies}
	if r.commit == firstRelease { // Only its cells serve after a restore, or after a restart without their directory.
		states = append(states, tombstones, provisionalRequests, copiesSetAside)
		setCopyAside(r)
	}
	dropWrites(r)
	r.addRequestIDs("stored")
	r.addLoans()
	r.addJobs()
	r.addExpiring()
	r.turnLogsOver(strings.Fields(allCells)...)
	r.record("the tables and their policies", "tables", "table list")
	backlog := []string{r.keyIn("east-1", "default", "backlog"), r.keyIn("west-1", "default", "backlog")}
	var spans []object
	for _, s := range r.do("spans").list("spans") {
		spans = append(spans, s.only("id table first last epoch home standby"))
	}
	r.expect(now("the spans", 0, object{"spans": spans}, command("spans")))

	r.do("dev kill directory")
	if r.commit == firstRelease {
		r.do("dev restart %s", allCells) // They then keep tombstones, and store job requests as provisional.
	}
	r.fill("scratch", 2)
	r.fill("default", 2)
	r.addRequestIDs("logged")
	r.do("job run --name provisional --wait %s -- true", r.via("east-1"))
	r.record("a provisional job, which its home has run", jobFields+" tasks", "job status provisional")
	r.recordKeys(keyFields, tables...)

	r.do("dev cut east-1")
	r.do("dev cut west-1")
	for _, key := range backlog { // The leases last for some seconds more.
		r.do("put %s uncopied", key)
		r.expect(eventually("a backlog reaches the standby", 0, object{"value": "uncopied"}, command("get %s --remote", key)))
		r.await(now("", 1, object{"found": false}, command("get %s --remote", key)))
	}
	r.expect(eventually("the fleet settles", 0, object{"settled": true}, command("status")))
	r.recordsClient = true
	r.save("fleet", states...)
}

// setCopyAside restores west-1 to before it was drained, and has it write to a span that has left.
func setCopyAside(r *recorder) {
	written, deleted := r.keyIn("west-1", "scratch", "aside"), r.keyIn("west-1", "scratch", "aside-deleted")
	r.do("put %s old --table scratch", deleted)
	r.do("dev save-disk west-1")
	r.do("cell drain west-1")
	r.do("dev cut west-1")
	r.do("dev restore-disk west-1")
	r.do("put %s set-aside --table scratch %s", written, r.via("west-1"))
	r.do("delete %s --table scratch %s", deleted, r.via("west-1"))
	r.settle()
	r.do("cell failback west-1")
	r.settle()
	r.recordSalvage("a copy that was set aside", "west-1", written, deleted)
	r.record("a key that only the copy set aside has lost", "value version", "get %s --table scratch", deleted)
}

// dropWrites fails north-1 over while it has writes that its standbys lack.
func dropWrites(r *recorder) {
	written, deleted := r.keyIn("north-1", "default", "dropped"), r.keyIn("north-1", "default", "dropped-delete")
	r.do("put %s kept --wait-remote", deleted)
	r.do("dev cut north-1")
	r.do("put %s dropped %s", written, r.via("north-1"))
	r.do("delete %s %s", deleted, r.via("north-1"))
	r.do("cell failover north-1 --max-loss 5m --partial %s", r.via("east-1"))
	r.do("dev heal")
	r.do("cell failback north-1")
	r.settle()
	r.recordSalvage("dropped writes", "north-1", written, deleted)
	r.record("a key whose delete was dropped", "value version", "get %s", deleted)
	r.expect(now("a dropped write stays dropped", 1, object{"found": false}, command("get %s", written)))
}

// restoredCell makes two fixtures. In both, east-1 was restored to before it was drained, and has since acknowledged writes
// and job requests that no other cell has. In the first it has yet to find out. In the second, the other cells have told it,
// and it has set its copies aside, but the directory does not know.
func restoredCell(r *recorder) {
	r.up(fleetFlags)
	r.do("table create scratch --no-standby")
	r.fill("default", 1)
	r.fill("scratch", 1)
	written, deleted := r.keyIn("east-1", "scratch", "aside"), r.keyIn("east-1", "scratch", "aside-deleted")
	r.do("put %s old --table scratch", deleted)
	stopped := r.jobIn("east-1")
	scaled, submitted := sameShard(stopped, "scaled"), sameShard(stopped, "submitted")
	r.do("job run --name %s --service --wait -- sleep 1000000", scaled)
	r.settle()
	r.do("dev save-disk %s --copy before", allCells)
	r.do("cell drain east-1")
	r.settle()
	r.recordKeys(keyFields, "default", "scratch")
	r.record("a key that only the restored cell has deleted", "value version", "get %s --table scratch", deleted)
	r.do("dev kill %s directory", allCells)
	r.do("dev save-disk west-1 north-1 --copy after")

	// The other cells must be as stale as east-1, or it would accept no job.
	r.do("dev restore-disk %s --copy before", allCells)
	r.do("dev restart %s", allCells)
	east := r.via("east-1")
	r.do("put %s set-aside --table scratch %s", written, east)
	r.do("delete %s --table scratch %s", deleted, east)
	r.do("job stop %s --detach %s", stopped, east)
	r.do("job scale %s 3 %s", scaled, east)
	r.do("job run --name %s --env FROM=restored %s -- true", submitted, east)
	spec := r.do("job status %s %s", submitted, east)["spec"]
	r.takeDown()
	r.do("dev restore-disk west-1 north-1 --copy after")

	writes := []object{{"table": "scratch", "key": written, "value": "set-aside"}, {"table": "scratch", "key": deleted, "deleted": true}}
	salvage := eventually("a restored cell's write, and the delete that left a tombstone", 0, object{"writes": writes}, command("cell salvage east-1"))
	salvage.AmongOthers = true // It cannot be told which of the copy's older rows were kept.
	// A restored cell of the released version serves its old copies until it hears better, so these checks come first.
	r.fixture.Checks = append([]released.Check{
		salvage,
		eventually("a provisional submission", 0, object{"state": "succeeded", "spec": spec}, command("job status %s", submitted)),
		eventually("a provisional stop", 0, object{"state": "stopped"}, command("job status %s", stopped)),
		eventually("a provisional scaling", 0, object{"state": "running", "count": 3}, command("job status %s", scaled)),
	}, r.fixture.Checks...)
	r.expect(now("a restored cell's write is not served", 1, object{"found": false}, command("get %s --table scratch", written)))
	r.save("restored", tombstones, provisionalRequests)

	r.do("dev restart %s", allCells)
	r.await(eventually("", 0, object{"value": "old"}, command("get %s --table scratch %s", deleted, east)))
	time.Sleep(10 * time.Second) // For the copies to be given their new roles.
	r.save("set-aside", tombstones, provisionalRequests, unreportedCopies)
}

// jobIn starts a service that has its home in a cell, and returns its name.
func (r *recorder) jobIn(cell string) string {
	for i := 0; ; i++ {
		name := fmt.Sprint("service-", i)
		if r.do("job run --name %s --service -- sleep 1000000", name)["home"] == cell {
			return name
		}
		r.do("job stop %s", name)
	}
}

// sameShard returns a name for a job in the same job shard as another.
func sameShard(other, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("%s-%d", prefix, i); engine.ShardOf(name) == engine.ShardOf(other) {
			return name
		}
	}
}

// lostCell is a fleet that has failed a cell over and forgotten it. That cell's disks are not in the fixture.
func lostCell(r *recorder) {
	r.up(fleetFlags)
	r.fill("default", 1)
	r.addJobs()
	r.do("put %s kept --wait-remote", r.keyIn("north-1", "default", "last"))
	r.do("dev kill --machine north-1")
	r.do("cell failover north-1 --max-loss 5m")
	r.do("cell forget north-1 --accept-loss")
	r.discard("north-1")
	settled := eventually("the fleet settles", 0, object{"settled": true}, command("status"))
	r.await(settled)
	r.fill("default", 2)

	r.fixture.Checks = nil
	if r.commit == firstRelease { // It did not record that a cell was forgotten, so docs/operations/upgrade.md has the operator say it again.
		r.expect(now("the step of the upgrade", 0, object{}, command("cell forget north-1 --accept-loss")))
	}
	r.recordKeys(keyFields, "default")
	r.addJobSpecs()
	r.record("a job that has succeeded, and must not run again", jobFields, "job status succeeded")
	r.expect(eventually("a service", 0, r.do("job wait service").only(jobFields+" counts"), command("job status service")), settled)
	r.save("lost-cell", storedRows)
}

// preReleaseCell leaves a backup, which must be restored, and one node's folder, which must be refused.
func preReleaseCell(r *recorder) {
	r.up("--cells 1 --nodes 3 --batch 0")
	r.do("table create orders")
	r.fill("default", 1)
	r.fill("default", 2)
	r.fill("orders", 1)
	r.saveBackup("default", "orders")
	r.takeDown()
	folder := filepath.Join(r.Dir, "data", "east-1-n1")
	check(os.RemoveAll(filepath.Join(folder, "reserve")))
	check(released.Fixture{Made: time.Now().UTC()}.Save(filepath.Join(r.out, "folder"), folder))
}
