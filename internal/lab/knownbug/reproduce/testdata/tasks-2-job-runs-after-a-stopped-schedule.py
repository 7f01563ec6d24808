#!/usr/bin/env python3
"""`load` has `after: [extract]`, and both run every minute. The operator stops `extract` between two of its runs.

The manual says that a job with `after` "fails if one fails, is stopped or is forgotten". But `load` goes on running and succeeding,
with no `extract` before it. The control stops `extract` during a run, and `load` then fails, as promised.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet(1)
    log, every_minute = f.log("runs"), {"cron": "* * * * *"}
    until(30, "an early second of a minute", lambda: time.time() % 60 < 50)
    note = 'echo "$CELLSTONE_JOB $CELLSTONE_SCHEDULED" >> ' + log
    f.submit(name="extract", schedule=every_minute, command=note + ("; sleep 40" if CONTROL else ""))
    f.submit(name="load", schedule=every_minute, after=["extract"], command=note)
    if CONTROL:
        until(90, "a run of extract", lambda: f.lines("runs"))
    else:
        until(90, "a run of both", lambda: len(f.lines("runs")) == 2 and f.status("load")["state"] == "succeeded")
    f.show("job", "stop", "extract")
    before = len(f.lines("runs"))
    within(75, lambda: len(f.lines("runs")) > before)
    time.sleep(2)
    late = f.lines("runs")[before:]
    say("before the stop: {}".format(f.lines("runs")[:before]))
    say("history of load: {}".format(f.must("job", "history", "load")["runs"]))
    say(f"expected: no run of load after the stop; came: {late}")
    return bool(late), "load ran although extract had been stopped" if late else "load did not run after the stop"


judge(scene)
