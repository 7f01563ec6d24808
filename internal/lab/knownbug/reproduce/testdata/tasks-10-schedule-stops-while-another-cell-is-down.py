#!/usr/bin/env python3
"""A job runs every minute in a fleet of three cells. The cell that holds only its standby is killed. Its home is healthy throughout.

The manual says that while a cell is down, "jobs whose standby it holds run on", and that a job "runs at each of its times".
But no run starts while that cell is down, and the history calls the later times `skipped`. The control kills the third cell.
"""

import time

from lib.devfleet import nodes
from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until


def scene() -> Verdict:
    f = JobFleet(3, batch=1)
    until(30, "an early second of a minute", lambda: time.time() % 60 < 45)
    job = f.submit(name="report", schedule={"cron": "* * * * *"}, command='echo "$CELLSTONE_SCHEDULED" >> ' + f.log("runs"))
    (third,) = {n["cell"] for n in nodes(f).values() if "-b" in n["name"]} - {job["home"], job["standby"]}
    f.must("dev", "kill", third if CONTROL else job["standby"])
    say("home {}, standby {}; killed {}".format(job["home"], job["standby"], third if CONTROL else job["standby"]))
    time.sleep(60 - time.time() % 60 + 120 + 20)
    status, ran = f.must("job", "status", "report"), f.lines("runs")
    say("status: {}; {}".format(status["state"], status.get("reason")))
    say("history: {}".format(status["runs"]))
    say("problems: %s" % [p["code"] for p in f.run("status")[1].get("problems", [])])
    say(f"expected: 3 runs; came: {ran}")
    return len(ran) < 2, "%d of 3 times ran" % len(ran)


judge(scene)
