#!/usr/bin/env python3
"""Six small tasks are to become two large ones, with a canary and a surge. The new version cannot start, and is rolled back by itself.
"A bad update goes no further", so the six should run on. In the control, the update keeps the count.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, until


def scene() -> Verdict:
    f = JobFleet()
    service: Json = dict(name="web", kind="service", grace="1s", update={"canary": 1, "surge": 1})
    f.submit(count=6, cpu=0.25, **service)
    f.must("job wait web --timeout=60s")
    f.submit(count=6 if CONTROL else 2, cpu=0.75, command="exit 1", **service)
    until(90, "the rollback", lambda: (status := f.status("web")).get("rolled_back") and not status.get("updating"))
    time.sleep(10)
    left = len(f.running("web"))
    return left < 6, f"expected the 6 tasks of the good release; {left} run"


judge(scene)
