#!/usr/bin/env python3
"""A service has three tasks, and room for two. Release 2 replaces release 1 on both of those. Then release 3 fails, and is rolled back by itself.

A rollback "undoes the last update". But the queued task has kept the update to release 2 from ever ending, so the healthy tasks of
release 2 are all replaced with release 1. In the control there is room for all three, and release 2 comes back.
"""

import time

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say, until, within


def scene() -> Verdict:
    f = JobFleet(1, batch=1)
    count, log = 3, f.log("starts")
    fits = 3 if CONTROL else 2

    def run(release: str, then: str = "exec sleep 3600") -> None:
        f.submit(
            name="web",
            kind="service",
            count=count,
            cpu=1 if CONTROL else 2,
            grace="1s",
            command=f"echo {release} $CELLSTONE_TASK >> {log}; {then}",
        )

    def serves(release: str) -> bool:
        last = dict(line.split()[::-1] for line in f.lines("starts"))
        return list(last.values()) == [release] * fits and len(f.running("web")) == fits

    for release in "release-1", "release-2":
        run(release)
        until(60, release + " on every running task", lambda: serves(release))
        time.sleep(6)
    run("release-3", "exit 1")
    say(until(60, "the rollback", lambda: f.status("web").get("rolled_back")))
    within(20, lambda: serves("release-1") or serves("release-2"))
    say("the tasks' starts: {}".format(f.lines("starts")))
    wrong = "release-1" in f.status("web")["spec"]["command"][-1]
    say("expected: release-2 is back; came: %s" % ("release-1" if wrong else "that"))
    return wrong, "the rollback went back two releases" if wrong else "the rollback undid the last update"


judge(scene)
