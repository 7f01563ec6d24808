#!/usr/bin/env python3
"""Orders are confirmed. Much later west-1 is drained and failed back, so its spans begin new epochs. A drain of east-1 then has north-1
backfilled as the standby of more of them. west-1 is lost, and north-1's disks are put back to before those backfills. The failover states a
cut-off later than every order, and promotes empty copies. The control leaves out the restore."""

import time

from lib.cli import insist, settle
from lib.devfleet import Fleet
from lib.keys import read
from lib.restores import seconds_of
from lib.scene import CONTROL, NoScene, Verdict, each, judge, say, within


def scene() -> Verdict:
    f = Fleet()
    f.up(3)
    settle(f)
    keys = ["order-%d" % i for i in range(150)]
    each(lambda k: insist(f, "put", k, "paid", "--wait-remote"), keys)
    confirmed = time.time()
    time.sleep(90)  # The orders are now older than the --max-loss below.
    f.must("cell", "drain", "west-1", "--timeout", "4m")
    f.must("cell", "failback", "west-1", "--timeout", "4m")
    settle(f)
    each(lambda k: insist(f, "put", "later-" + k, "x", "--wait-remote"), keys)  # The cut-off of an idle stream stands still.
    f.must("dev", "save-disk", "north-1")
    f.must("cell", "drain", "east-1", "--timeout", "4m")
    settle(f)
    places = dict(zip(keys, each(lambda k: f.must("locate", k), keys)))
    keys = [k for k in keys if places[k]["home"] == "west-1" and places[k]["standby"] == "north-1"]
    if not any(places[k]["epoch"] > 1 for k in keys):
        raise NoScene("no span has moved to west-1")
    f.must("dev", "kill", "west-1")
    if not CONTROL:
        f.must("dev", "restore-disk", "north-1")
    time.sleep(5)

    command = ["cell", "failover", "west-1", "--max-loss"]
    # The first is refused on account of jobs, with the advice to add that flag. --max-loss still holds for the streams of keys.
    for flags in (["90s"], ["90s", "--accept-unknown-loss"], ["1h", "--accept-unknown-loss"]):
        code, answer = f.show(*command, *flags)
        if code != 3 and answer.get("spans"):
            break
        time.sleep(1)
    else:
        if CONTROL:
            raise NoScene("the failover was refused")
        return False, "the failover is refused"
    states = dict(zip(keys, each(lambda k: within(20, lambda: (s := read(f, k))[0] != "error" and s[0]), keys)))
    gone = [k for k in keys if states[k] == "missing"]
    if not gone:
        return False, "none of %d orders is gone" % len(keys)
    streams = [s for s in answer["streams"] if s["standby"] == "north-1" and s["spans"]]
    say("stated:", streams)
    cut_off = min(seconds_of(s["cut_off"]) if s.get("cut_off") else 0 for s in streams)
    if cut_off > confirmed:
        return True, (
            "%d of %d orders that were confirmed with --wait-remote are gone; the failover (%s) stated a cut-off %.0f s after the last "
            "of them, and a possible loss of %s ms"
            % (len(gone), len(keys), " ".join(command[3:] + flags), cut_off - confirmed, streams[0]["possible_loss_ms"])
        )
    if "90s" in flags and streams[0]["possible_loss_ms"] is not None:
        return True, "%d orders are gone, all older than --max-loss" % len(gone)
    return False, "the loss had to be accepted, and lies after the stated cut-off"


judge(scene)
