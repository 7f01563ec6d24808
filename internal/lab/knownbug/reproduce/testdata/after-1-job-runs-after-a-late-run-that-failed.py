#!/usr/bin/env python3
"""A job with `after` is submitted while a scheduled run has outlasted its next time. That run fails, and the next takes its place.

The manual says that the job then fails. But it waits for the next run, and starts. In the control it is submitted before the next time.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, until


def scene() -> Verdict:
    f = JobFleet(1)
    runs, release = f.log("runs"), f.log("release")
    first_fails = f"[ -s {runs} ] && exit 0; echo first >> {runs}; until [ -s {release} ]; do sleep 0.2; done; exit 1"
    f.submit(name="extract", schedule={"cron": "* * * * *", "overlap": "wait"}, retries=0, command=first_fails)
    until(70, "the first run", lambda: f.lines("runs"))
    if CONTROL:
        f.submit(name="report", after=["extract"], command="true")
    time.sleep(62 - time.time() % 60)
    if not CONTROL:
        f.submit(name="report", after=["extract"], command="true")
    time.sleep(2)
    with open(release, "w") as file:
        file.write("go\n")
    until(30, "the end of the job", lambda: f.status("report")["state"] in ("succeeded", "failed"))
    state = f.status("report")["state"]
    return state == "succeeded", f"the job that waited for the failed run has {state}"


judge(scene)
