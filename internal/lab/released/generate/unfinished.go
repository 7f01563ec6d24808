package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/cellstone/cellstone/internal/lab/released"
)

// This file has fleets that were stopped in the middle of something, which a later program must go on with.

const twoCellFlags = "--cells 2 --nodes 3 --batch 0" + nodeFlags + "--node-flag=--no-disk-reserve "

func (r *recorder) expectProblem(what, code string) {
	c := eventually(what, 0, object{"problems": []object{{"code": code}}}, command("status"))
	c.AmongOthers = true
	r.expect(c)
}

// markedCell is a fleet in which east-1 went back. Only a mark shows that, because the table has no standby.
func markedCell(r *recorder) {
	r.up(twoCellFlags)
	r.do("table create scratch --no-standby")
	key := r.keyIn("east-1", "scratch", "marked")
	r.do("put %s old --table scratch", key)
	r.settle()
	r.do("dev save-disk east-1")
	r.do("put %s lost --table scratch", key)
	time.Sleep(10 * time.Second) // For the directory to store the mark.
	r.do("dev kill east-1")
	r.do("dev restore-disk east-1")
	r.do("dev restart east-1")
	r.expectProblem("a home that went back", "went_back")
	r.expect(now("a home below its mark gives no old answer", 3, object{}, command("get %s --table scratch --timeout 5s", key)))
	r.await(r.fixture.Checks...)
	r.save("below-mark", homesBelowMarks)
}

// overflowedCell makes two fixtures. In the first, east-1's backlog has overflowed and its standby is being backfilled. In
// the second, it was failed over before that could finish, so its salvage must compare the copies.
func overflowedCell(r *recorder) {
	r.up(twoCellFlags + "--node-flag=--backlog-size=1MiB")
	r.fill("default", 1)
	written, deleted := r.keyIn("east-1", "default", "written"), r.keyIn("east-1", "default", "deleted")
	r.do("put %s kept --wait-remote", deleted)
	r.settle()
	r.do("dev cut east-1 --from west-1")
	r.do("put %s uncopied", written)
	r.do("delete %s", deleted)
	r.turnLogsOver("east-1")
	r.recordKeys(keyFields, "default")
	r.do("dev kill east-1 west-1 directory")
	r.do("dev save-disk east-1 west-1 directory")

	r.do("dev heal")
	r.do("dev link east-1 west-1 --delay 500ms")
	r.do("dev restart east-1 west-1 directory")
	r.expect(
		eventually("a backfill brings a write", 0, object{"value": "uncopied"}, command("get %s --remote", written)),
		eventually("a backfill brings no deleted key", 1, object{"found": false}, command("get %s --remote", deleted)),
		eventually("the fleet settles", 0, object{"settled": true}, command("status")),
	)
	r.saveOnce("backfilling", backfills)

	r.do("dev heal")
	r.do("dev restore-disk east-1 west-1 directory")
	r.do("dev restart west-1 directory")
	r.do("cell failover east-1 --max-loss 1h --accept-unknown-loss --stopped")
	r.do("dev restart east-1")
	r.fixture.Checks = nil
	listed := object{"writes": []object{{"key": written, "value": "uncopied"}}, "maybe_deleted": []object{{"key": deleted}}, "partial": true}
	salvage := eventually("writes that an overflowed backlog discarded", 0, listed, command("cell salvage east-1"))
	salvage.AmongOthers = true
	r.expect(salvage)
	r.await(r.fixture.Checks...)
	r.save("overflowed", droppedCopies)
}

// loneHome is a fleet in which east-1 restarted while its standby was down, and was adopted. That cell's copies are kept
// as fallbacks. Then east-1 was lost, and its disks are not in the fixture.
func loneHome(r *recorder) {
	r.up(twoCellFlags)
	key := r.keyIn("east-1", "default", "waited")
	r.do("put %s paid --wait-remote", key)
	r.settle()
	r.do("dev kill west-1")
	r.do("dev restart east-1")
	r.do("cell adopt east-1 --not-restored")
	r.do("dev kill east-1")
	r.discard("east-1")
	r.expect(
		eventually("the word that the home has stopped", 0, object{}, command("cell vouch east-1 --accept-loss")),
		eventually("a failover to the fallbacks", 0, object{}, command("cell failover east-1 --max-loss 1h --accept-unknown-loss --stopped")),
		now("a write that had waited for the standby", 0, object{"value": "paid"}, command("get %s", key)),
	)
	r.save("fallback", fallbacks)
}

// returnedCell is a fleet that forgot a span's standby, and then lost its home. The forgotten cell has returned with the last
// copy. The home's disks are not in the fixture.
func returnedCell(r *recorder) {
	r.up(fleetFlags)
	key := r.keyIn("east-1", "default", "last")
	standby := r.do("locate %s", key).text("standby")
	r.do("put %s paid --wait-remote", key)
	r.do("dev kill east-1 %s", standby)
	for _, cell := range []string{standby, "east-1"} {
		r.do("cell failover %s --max-loss 1h --partial --accept-unknown-loss --others-stopped", cell)
	}
	time.Sleep(10 * time.Second)
	r.do("cell forget %s --accept-loss", standby)
	r.do("dev restart %s", standby)
	time.Sleep(15 * time.Second) // For it to learn that it was forgotten.
	r.discard("east-1")
	r.expect(eventually("the home is given up", 0, object{}, command("cell forget east-1 --accept-loss")))
	r.expectListed("the last copy of a write", "cell salvage "+standby+" --allow-uncertain", object{"key": key, "value": "paid"})
	r.save("unplaced", unplacedCopies)
}

// halfRestoredFleet was stopped during the restore of a backup. It must still refuse any other.
func halfRestoredFleet(r *recorder) {
	source := *r
	source.Dir = r.Dir + "-source"
	defer source.takeDown()
	source.up("--cells 1 --nodes 3 --batch 0")
	source.do("table create orders")
	source.fill("default", 1)
	source.fill("orders", 1)
	for _, name := range []string{"begun", "other"} {
		source.do("backup create %s", filepath.Join(r.work, "backups", name))
	}
	source.takeDown()

	r.up(twoCellFlags)
	check(os.CopyFS(r.Dir, os.DirFS(filepath.Join(r.work, "backups"))))
	ctx, interrupt := context.WithTimeout(background, 15*time.Second)
	defer interrupt()
	if answer, err := r.Run(ctx, command("backup restore %s/begun --rate 1KiB", released.FleetDir)...); err == nil {
		log.Panicf("the restore was not interrupted: %s", answer.JSON)
	}
	r.expect(
		now("another restore is refused", 3, object{"error": object{"code": "restore_unfinished"}}, command("backup restore %s/other --dry-run", released.FleetDir)),
		now("the restore can go on", 0, object{}, command("backup restore %s/begun --dry-run", released.FleetDir)),
	)
	r.await(r.fixture.Checks...)
	r.save("restoring", openRestores)
}

// saveOnce saves a fixture at the first moment at which the disks hold a passing state.
func (r *recorder) saveOnce(name string, s state) {
	const everything = "east-1 west-1 directory"
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		r.do("dev pause %s", everything)
		if inspect(r.Dir)[s] > 0 {
			break
		}
		r.do("dev resume %s", everything)
	}
	r.save(name, s)
}
