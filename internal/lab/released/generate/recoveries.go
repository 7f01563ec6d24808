package main

import (
	"path/filepath"
	"time"
)

// This file has fleets in which a recovery has left something to salvage.

// expectListed adds a check that a salvage lists some writes. It may list more.
func (r *recorder) expectListed(what, salvage string, writes ...object) {
	c := eventually(what, 0, object{"writes": writes}, command("%s", salvage))
	c.AmongOthers = true
	r.expect(c)
}

// trustedCell stands alone. Two of its nodes went back and were trusted, and the third has saved checkpoints.
func trustedCell(r *recorder) {
	r.up("--cells 1 --nodes 3 --batch 0" + nodeFlags)
	r.fill("default", 1)
	r.do("put changed old")
	r.do("dev save-disk east-1-n2 east-1-n3")
	r.do("put changed given-up")
	r.do("put added given-up")
	r.do("dev kill east-1")
	r.do("dev restore-disk east-1-n2 east-1-n3")
	r.do("dev restart east-1-n2 east-1-n3")
	for must(r.Run(background, command("put later trusted --timeout 2s")...)).Exit != 0 {
		r.Run(background, command("node trust east-1-n2 --accept-loss")...)
		r.Run(background, command("node trust east-1-n3 --accept-loss")...)
	}
	r.do("dev restart east-1-n1")
	r.recordKeys(keyFields, "default")
	r.record("a key whose change was given up", "value version", "get changed")
	r.record("a key that was written after the trust", "value version", "get later")
	r.expectListed("writes that a trust gave up", "node salvage east-1-n1",
		object{"key": "changed", "value": "given-up"}, object{"key": "added", "value": "given-up"})
	r.await(r.fixture.Checks...)
	r.settle()
	r.save("checkpoints", checkpoints)
}

// adoptedCell is a fleet in which east-1 went back and was adopted. Its standby keeps the writes that it lost.
func adoptedCell(r *recorder) {
	r.up("--cells 2 --nodes 3 --batch 0" + nodeFlags + "--node-flag=--no-disk-reserve")
	r.fill("default", 1)
	changed, deleted := r.keyIn("east-1", "default", "changed"), r.keyIn("east-1", "default", "deleted")
	r.do("put %s old --wait-remote", changed)
	r.do("put %s old --wait-remote", deleted)
	r.do("dev save-disk east-1")
	r.do("delete %s --wait-remote", deleted)
	r.do("put %s lost --wait-remote", changed)
	r.do("dev kill east-1")
	r.do("dev restore-disk east-1")
	r.do("dev restart east-1")
	r.do("cell adopt east-1")
	r.settle()
	r.recordKeys(keyFields, "default")
	r.record("a key whose change the home lost", "value version", "get %s", changed)
	r.record("a key whose delete the home lost", "value version", "get %s", deleted)
	r.expectListed("what an adopted home lost", "cell salvage west-1", object{"key": changed, "value": "lost"}, object{"key": deleted, "deleted": true})
	r.await(r.fixture.Checks...)
	states := []state{copiesAhead}
	if r.commit == firstWithOwnIDs {
		states = append(states, gaps)
	}
	r.save("adopted", states...)
}

// restoredSuccessor is a fleet that failed east-1 over. A new home then went back, and was adopted without a write from
// before the failover's cut-off.
func restoredSuccessor(r *recorder) {
	r.up(fleetFlags)
	lost := r.keyIn("east-1", "default", "lost")
	successor := r.do("locate %s", lost).text("standby")
	third := map[string]string{"west-1": "north-1", "north-1": "west-1"}[successor]
	r.do("dev save-disk %s", successor)
	r.do("put %s lost --wait-remote", lost)
	r.do("dev kill east-1")
	r.do("cell failover east-1 --max-loss 5m")
	r.await(eventually("a new standby", 0, object{"standby": third}, command("locate %s", lost)))
	r.do("dev restore-disk %s", successor)
	r.do("cell adopt %s", successor)
	r.do("dev restart east-1")
	r.expect(now("a write that the new home has lost", 1, object{"found": false}, command("get %s", lost)))
	r.await(r.fixture.Checks...)
	r.save("successor", droppedCopies)

	// The release fails this check, so it is added after the trial.
	r.expectListed("a lost write from before the cut-off", "cell salvage east-1", object{"key": lost, "value": "lost"})
	check(r.fixture.Save(filepath.Join(r.out, "successor"), filepath.Join(r.work, "fixture-successor")))
}

// uncheckedStandby is a fleet that failed north-1 over while east-1, which had gone back, was cold. North-1 has not run since,
// so nobody has compared its standbys with their homes.
func uncheckedStandby(r *recorder) {
	r.up(fleetFlags)
	r.fill("default", 1)
	var lost string
	for name := "lost"; lost == "" || r.do("locate %s", lost)["standby"] != "north-1"; name += "+" {
		lost = r.keyIn("east-1", "default", name)
	}
	r.settle()
	r.do("dev save-disk east-1")
	r.do("put %s lost --wait-remote", lost)
	r.do("dev kill north-1 east-1")
	r.do("dev restore-disk east-1")
	r.do("dev restart east-1")
	r.do("cell failover north-1 --max-loss 1h --accept-unknown-loss")
	r.recordKeys(keyFields, "default")
	r.expectListed("a write that only a replaced standby has", "cell salvage north-1", object{"key": lost, "value": "lost"})
	time.Sleep(10 * time.Second) // For the new standbys to be backfilled.
	r.save("unchecked", uncheckedCopies, droppedCopies)
}

// forgottenCell is a fleet that gave up the spans that only north-1 had. That cell has since returned.
func forgottenCell(r *recorder) {
	r.up(fleetFlags)
	r.do("table create scratch --no-standby")
	r.fill("default", 1)
	key := r.keyIn("north-1", "scratch", "given-up")
	r.do("put %s given-up --table scratch", key)
	r.settle()
	r.do("dev kill north-1")
	r.do("cell failover north-1 --max-loss 5m --partial")
	r.do("cell forget north-1 --accept-loss")
	r.do("dev restart north-1")
	r.recordKeys(keyFields, "default")
	r.expectListed("a row of a span that was given up", "cell salvage north-1", object{"table": "scratch", "key": key, "value": "given-up"})
	r.expect(now("a span that was given up is empty", 1, object{"found": false}, command("get %s --table scratch", key)))
	r.await(r.fixture.Checks...)
	r.save("given-up", wholeCopies)
}

// strayCell is restoredCell for the later releases, whose cells serve from old disks only if the whole fleet goes back. That
// happened, east-1 took writes in spans that had left it, and then all the others got their newer disks again. In the first
// fixture east-1 has yet to find out. In the second, its copies have been set aside.
func strayCell(r *recorder) {
	const others = "west-1 north-1 directory"
	r.up(fleetFlags)
	r.do("table create scratch --no-standby")
	r.fill("default", 1)
	r.fill("scratch", 1)
	alone := r.keyIn("east-1", "scratch", "aside")
	r.settle()
	r.do("dev save-disk east-1 %s --copy before", others)
	r.do("cell drain east-1")
	r.settle()
	r.expectListed("a restored cell's writes", "cell salvage east-1", object{"table": "scratch", "key": alone, "value": "set-aside"})
	r.recordKeys(keyFields, "default", "scratch")
	r.expect(now("a restored cell's write is not served", 1, object{"found": false}, command("get %s --table scratch", alone)))
	r.do("dev kill east-1 %s", others)
	r.do("dev save-disk %s --copy after", others)

	r.do("dev restore-disk east-1 %s --copy before", others)
	r.do("dev restart east-1 %s", others)
	r.do("put %s set-aside --table scratch", alone)
	r.takeDown()
	r.do("dev restore-disk %s --copy after", others)
	r.save("restored")

	r.do("dev restart east-1 %s", others)
	r.await(r.fixture.Checks...)
	r.save("set-aside", copiesSetAside)
}
