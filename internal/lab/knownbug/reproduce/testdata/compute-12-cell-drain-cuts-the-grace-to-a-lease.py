#!/usr/bin/env python3
"""When a span of jobs moves, as in `cell drain`, its tasks are killed within 12 s, whatever their grace.

The service has a grace of 60 s and needs 20 s of it. In the control its notice comes from `job stop`.
"""

from lib.jobfleet import JobFleet
from lib.scene import CONTROL, Verdict, judge, until, within

NEEDS = 20


def scene() -> Verdict:
    f = JobFleet()
    f.up(3)
    home = f.submit(
        name="shop",
        kind="service",
        pool="checkout",
        grace="60s",
        command=(
            "cd %s; trap 'touch notice; for i in $(seq %d); do sleep 0.2; touch alive; done; touch clean; exit 0' TERM; "
            "touch ready-$CELLSTONE_LEASE_EPOCH; while :; do sleep 0.2; done" % (f.shared, NEEDS * 5)
        ),
    )["home"]
    until(40, "the service's trap", lambda: f.marks("ready"))
    f.must(*(("job", "stop", "shop") if CONTROL else ("cell", "drain", home)), "--detach")
    (notice,) = until(180, "the notice", lambda: f.marks("notice"))
    clean = within(NEEDS + 10, lambda: f.marks("clean"))
    lived = (f.marks("alive") or [notice])[0] - notice
    return not clean, "with a grace of 60 s, the task %s %.1f s after its notice" % ("ended by itself" if clean else "was killed", lived)


judge(scene)
