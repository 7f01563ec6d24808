#!/usr/bin/env python3
"""`job history` says when a scheduled job's version was created. That time must not change when the job runs.

In the control, it is read again after the first run, and otherwise after the second.
"""

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, need, within


def scene() -> Verdict:
    f = JobFleet(1, "--memory=512MiB", batch=1)
    f.must("job", "run", "--name=report", "--schedule=* * * * *", "--", "true")
    created = f.must("job", "history", "report")["versions"][0]["time"]
    history = lambda: f.must("job", "history", "report")
    need(within(160, lambda: len(history().get("runs") or []) >= (1 if CONTROL else 2)), "the runs")
    version = history()["versions"][0]
    return version["time"] != created, "expected: created at {}; came: {} at {}".format(created, version["change"], version["time"])


judge(scene)
