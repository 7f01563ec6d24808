#!/usr/bin/env python3
"""A service scales by its load. A short spike takes its count to 4, where its team's quota has room for 3. Then the load ends.

It should shrink "to the most that it has needed in the last two minutes". But the fourth task has never run, which the scaler takes as a
reason to stay. So the idle service keeps the whole quota for good, and the team's batch job never starts. The control's quota fits all 4.
"""

import os
import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet(1)
    calm = os.path.join(f.shared, "calm")
    f.must("quota", "set", "search", "--cpu", "0.08" if CONTROL else "0.06")
    f.submit(
        name="web",
        kind="service",
        team="search",
        cpu=0.02,
        scale={"min": 1, "max": 4, "cpu": "20%"},
        grace="1s",
        command=f"until [ -e {calm} ]; do :; done; exec sleep 3600",
    )
    until(60, "the service to grow", lambda: f.status("web").get("count") == 4)
    f.await_running("web", 3)
    open(calm, "w").close()
    began = time.time()
    f.submit(name="report", team="search", cpu=0.02, command=["true"])
    shrunk = within(200, lambda: f.status("web").get("count", 4) < 4, 2)
    within(10, lambda: f.status("report").get("state") == "succeeded")
    status = f.status("web")
    say("expected: fewer than 4 tasks, about 125 s after the load has ended")
    say("came, after %d s: count %d, tasks %s" % (time.time() - began, status["count"], [(t["state"], t.get("load")) for t in status["tasks"]]))
    say("the team's batch job: {} {}".format(f.status("report")["state"], f.status("report").get("reason", "")))
    return not shrunk, "the service has shrunk" if shrunk else "the idle service does not shrink"


judge(scene)
