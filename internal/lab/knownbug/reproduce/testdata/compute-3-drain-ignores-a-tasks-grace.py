#!/usr/bin/env python3
"""`node drain` of a lent node kills a service's task before its grace is over, and kills a batch task too.

The service has a grace of 60 s and needs 20 s of it. The loan has the default terms, and is not returned.
In the control, the node is not lent.
"""

import time

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, NoScene, Verdict, judge, say, until, within

NEEDS = 20


def scene() -> Verdict:
    f = JobFleet()
    f.up(1, batch=2)
    pool = "batch" if CONTROL else "checkout"
    if CONTROL:
        f.submit(name="fill", cpu=4)
        f.await_running("fill")
    else:
        f.submit(name="fill", pool=pool, count=3, cpu=4)
        f.await_running("fill", 3)
        f.must("loan", "create", "festival", "--nodes", "1", "--for", "1h", "--wait")
    f.submit(
        name="shop",
        kind="service",
        pool=pool,
        cpu=1,
        grace="60s",
        command=(
            "cd %s; trap 'touch notice; for i in $(seq %d); do sleep 0.2; touch alive; done; touch clean; exit 0' TERM; "
            "touch ready-$CELLSTONE_LEASE_EPOCH; while :; do sleep 0.2; done" % (f.shared, NEEDS * 5)
        ),
    )
    f.submit(name="report", pool=pool, cpu=1, command=["sleep", "20"])
    node = f.await_running("shop")[0]["node"]
    if f.await_running("report")[0]["node"] != node:
        raise NoScene("the two tasks are on different nodes")
    until(10, "the service's trap", lambda: f.marks("ready"))

    code, _ = f.show("node", "drain", node, "--timeout", "90s")
    if code in (2, 3) and not f.marks("notice"):
        return False, "the drain was refused"
    (notice,) = until(10, "the notice", lambda: f.marks("notice"))
    clean = f.marks("clean") or within(notice + NEEDS + 10 - time.time(), lambda: f.marks("clean"))
    lived = (f.marks("alive") or [notice])[0] - notice
    (report,) = f.tasks("report")
    say("the batch task is %s, and has had %d runs" % (report["state"], report["runs"]))
    return not clean, "with a grace of 60 s, the service's task %s %.1f s after its notice" % ("ended by itself" if clean else "was killed", lived)


judge(scene)
