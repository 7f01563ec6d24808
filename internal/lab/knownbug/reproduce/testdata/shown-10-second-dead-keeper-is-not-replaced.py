#!/usr/bin/env python3
"""While a promoted span's standby is being filled, only one keeper can be replaced.

Of four cells, one is lost and failed over. The span's keeper dies, is replaced, and comes back. Then the second keeper dies. Writes
that wait then stall, although a live cell could keep their log. The control leaves out the first keeper's death.
"""

import os
import time

from lib.cli import problems, settle
from lib.devfleet import BRISK_NODES, Fleet, b64
from lib.scene import CONTROL, Json, NoScene, Verdict, faults, judge, say, until, within


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(4, *BRISK_NODES, "--backfill-rate=64KiB")
    f.must("table create payments --wait-remote --home east-1 --timeout 60s")
    settle(f)
    f.load("payments", [("{a}%d" % n, b64(os.urandom(30000))) for n in range(1100)])
    at = f.must("locate {a}0 --table payments")
    ids = [s["id"] for s in f.spans("payments") if s["home"] == at["home"] and s.get("standby") == at["standby"]]

    if len(ids) != 1:
        raise NoScene("the key's span is not the only one with its home and standby")

    def span() -> Json:
        return next(s for s in f.spans("payments") if s["id"] == ids[0])

    def writes() -> bool:
        return f.run("put {a}paid x --table payments --timeout 2s")[0] == 0

    f.must("dev kill " + at["home"])
    f.must("cell failover {} --max-loss 5m --timeout 60s".format(at["home"]))
    until(30, "a write after the failover", writes)
    time.sleep(3)
    if not CONTROL:
        first = span()["keeper"]
        say(f"killing the first keeper, {first}: {span()}")
        f.must("dev kill " + first)
        until(60, "a second keeper", lambda: span().get("keeper") not in (None, first) and writes())
        f.must("dev restart " + first)
        time.sleep(20)
        until(10, "a write with both keepers up", writes)
    last = span()["keeper"]
    say(f"killing the keeper {last}: {span()}")
    f.must("dev kill " + last)
    began = time.time()
    say("expected: a live cell takes the log over after 15 s, and writes go on")
    if within(70, writes):
        say("writes work after %.0f s" % (time.time() - began))
        return faults([])
    f.show("put {a}paid x --table payments --timeout 2s")
    status = f.must("status")
    say("{}; backfills: {}; {}".format(span(), [b for b in status.get("backfills") or [] if b["table"] == "payments"], problems(f)))
    return faults(["70 s later writes that wait still fail, and the dead keeper has not been replaced"])


judge(scene)
