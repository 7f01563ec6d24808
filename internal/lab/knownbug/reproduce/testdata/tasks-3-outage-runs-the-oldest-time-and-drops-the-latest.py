#!/usr/bin/env python3
"""A job with a schedule is accepted, or its file is changed. Its home is then down over its next two times.

The manual says: "If the job's home was down, only the latest time is run. The others are `missed`." But the oldest time is run,
and the latest is `skipped`, so it never runs. In the control the job has run once before the outage, and all is as promised.
"""

import time

from lib.devfleet import nodes
from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until


def stamp(t: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def scene() -> Verdict:
    f = JobFleet(1)
    until(30, "an early second of a minute", lambda: time.time() % 60 < 50)
    f.submit(name="report", schedule={"cron": "* * * * *"}, command='echo "$CELLSTONE_SCHEDULED" >> ' + f.log("runs"))
    if CONTROL:
        until(90, "the first run", lambda: f.status("report")["state"] == "succeeded")
    before = len(f.lines("runs"))
    storage = [n["name"] for n in nodes(f).values() if "-n" in n["name"]]
    f.must("dev", "kill", *storage)
    oldest = (time.time() // 60 + 1) * 60
    latest = oldest + 60
    time.sleep(latest + 1 - time.time())
    f.must("dev", "restart", *storage)
    time.sleep(max(0, latest + 40 - time.time()))
    until(15, "a run", lambda: f.lines("runs")[before:])
    ran = f.lines("runs")[before:]
    say(f"the home was down over {stamp(oldest)} and {stamp(latest)}")
    say("history: {}".format(f.must("job", "history", "report")["runs"]))
    say(f"expected to run: {[stamp(latest)]}; ran: {ran}")
    wrong = ran != [stamp(latest)]
    return wrong, "a stale time ran, and the latest never did" if wrong else "only the latest time ran"


judge(scene)
