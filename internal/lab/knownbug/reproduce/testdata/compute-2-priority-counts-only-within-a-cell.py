#!/usr/bin/env python3
"""A job of priority 100 waits in its full home, while another cell keeps starting tasks of priority 0.

In the control, both jobs have the same home.
"""

import time

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, Verdict, judge, until, within


def scene() -> Verdict:
    f = JobFleet()
    f.up(2, batch=1)
    homed = lambda prefix, cell: f.find_name(prefix, lambda a: a["home"] == cell)["name"]
    filler, low = homed("fill", "east-1"), homed("low", "west-1")
    high = homed("high", "west-1" if CONTROL else "east-1")
    f.submit(name=filler, cpu=4, region="east")
    f.await_running(filler)
    f.submit(name=low, count=100, cpu=4, priority=0, command="touch %s/low-$CELLSTONE_TASK; sleep 2" % f.shared)
    until(30, "the low job to start", lambda: f.marks("low-"))

    f.submit(name=high, cpu=4, priority=100, command="touch %s/high" % f.shared)
    accepted = time.time()
    started = within(60, lambda: f.marks("high"))
    end = started[0] if started else time.time()
    ahead = [t for t in f.marks("low-") if accepted < t < end]
    late = [t for t in ahead if t > accepted + 15]  # Cells may take some seconds to hear of each other's queues.
    return len(late) > 1, "the job of priority 100 %s after %.1f s; %d tasks of priority 0 and the same size started meanwhile" % (
        "started" if started else "is still queued",
        end - accepted,
        len(ahead),
    )


judge(scene)
