#!/usr/bin/env python3
"""A batch service's node dies. The only room left is used by a preemptible task of a lower priority, which takes its whole grace of
five minutes. A lost task should run again within 30 s. In the control, that grace is a second.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, within


def scene() -> Verdict:
    f = JobFleet()
    f.submit(name="search", kind="service", cpu=3, priority=80)
    f.await_running("search", 1)
    deaf = "trap '' TERM; while :; do sleep 1; done"
    f.submit(name="render", cpu=3, priority=10, preemptible=True, grace="1s" if CONTROL else "5m", command=deaf)
    f.await_running("render", 1)
    lost = f.running("search")[0]["node"]
    f.must("dev kill", lost)
    began = time.time()
    back = within(75, lambda: any(task["node"] != lost for task in f.running("search")), 1)
    return not back, f"expected the lost task to run again within 30 s; it {'did' if back else 'has not'} after {time.time() - began:.0f} s"


judge(scene)
