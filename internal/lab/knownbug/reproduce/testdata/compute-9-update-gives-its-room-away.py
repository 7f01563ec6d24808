#!/usr/bin/env python3
"""A rolling update of a service of priority 100 loses its room to a queued job of priority 0.

The service writes to the store, so its task stays out of the queue for some seconds after it has exited.
In the control, the service does not use the store.
"""

import os
import shutil
import time

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, PROGRAM, NoScene, Verdict, judge, until, within


def scene() -> Verdict:
    f = JobFleet()
    f.up(1, batch=1)
    client = shutil.copy(PROGRAM, os.path.join(f.shared, "cellstone"))
    os.chmod(client, 0o755)
    work = "true" if CONTROL else client + " add orders --by=1"
    shop = lambda version: f.submit(
        name="shop",
        kind="service",
        cpu=4,
        priority=100,
        env={"VERSION": version},
        command="while :; do %s && touch %s/$VERSION; sleep 0.5; done" % (work, f.shared),
    )
    shop("v1")
    until(30, "the service to work", lambda: f.marks("v1"))
    f.submit(name="backfill", cpu=4, priority=0)
    time.sleep(10)  # A scheduler that has just started treats every task as one that has used the store.
    if f.running("backfill"):
        raise NoScene("the cell is not full")

    shop("v2")
    updated = time.time()
    if within(45, lambda: f.marks("v2")):
        return False, "the new version ran %.1f s after the update" % (time.time() - updated)
    if not f.running("backfill"):
        raise NoScene("neither job runs: %s" % f.tasks("shop"))
    return True, "45 s after the update, the job of priority 0 runs and the service has no task: %s" % f.must("job", "status", "shop").get("reason")


judge(scene)
