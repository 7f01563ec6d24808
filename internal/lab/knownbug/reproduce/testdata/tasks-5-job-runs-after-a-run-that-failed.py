#!/usr/bin/env python3
"""`load` has `after: [extract]`. Both run every minute, and `extract` has `overlap: wait`. One run of `extract` is slow, and then fails.

The manual says that a job with `after` "fails if one fails". But the next run of `extract` replaces the failed one before `load` has
looked. So `load` runs for the very time whose `extract` failed. In the control that run fails within its minute, and so does `load`'s.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, say, until


def scene() -> Verdict:
    f = JobFleet(1)
    log = f.log("runs")
    until(30, "an early second of a minute", lambda: time.time() % 60 < 50)
    f.submit(
        name="extract",
        schedule={"cron": "* * * * *", "overlap": "wait"},
        retries=0,
        command="if mkdir %s/first; then sleep %d; exit 1; fi" % (f.shared, 5 if CONTROL else 65),
    )
    f.submit(name="load", schedule={"cron": "* * * * *"}, after=["extract"], command='echo "$CELLSTONE_SCHEDULED" >> ' + log)

    def first(name: str) -> Json:
        runs = f.must("job", "history", name)["runs"]
        return runs and runs[0]["state"] in ("succeeded", "failed") and runs[0]

    extract = until(170, "the end of extract's first run", lambda: first("extract"), 1)
    load = until(60, "the end of load's first run", lambda: first("load"), 1)
    for name in "extract", "load":
        say("history of {}: {}".format(name, f.must("job", "history", name)["runs"]))
    say("expected: load does not run for {}, whose extract has {}; it ran for: {}".format(extract["scheduled"], extract["state"], f.lines("runs")))
    wrong = extract["state"] == "failed" and extract["scheduled"] in f.lines("runs")
    return wrong, "load's run of that time has " + load["state"]


judge(scene)
