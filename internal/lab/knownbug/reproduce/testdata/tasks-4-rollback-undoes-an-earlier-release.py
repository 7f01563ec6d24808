#!/usr/bin/env python3
"""A service goes from release 1 to release 2, and that update ends. A later update of its file changes only its count and priority.

"`job rollback` undoes the last update." It instead leaves the last update in force, and puts release 1 back on every task.
In the control, the last update also changes a variable, and the rollback leaves release 2 running.
"""

from lib.jobs import JobFleet
from lib.scene import CONTROL, Json, Verdict, judge, say


def scene() -> Verdict:
    f = JobFleet(1)

    def run(release: str, **more: Json) -> None:
        path = f.file(name="web", kind="service", command=["sh", "-c", f"echo {release}; exec sleep 3600"], **more)
        change = f.must("job", "run", path)["change"]
        f.must("job", "wait", "web", "--timeout=90s")
        say(f"job run, {release} with {more}: {change}")

    run("release-1", count=2)
    run("release-2", count=2)
    run("release-2", count=3, priority=20, **({"env": {"A": "1"}} if CONTROL else {}))
    code, _ = f.show("job", "rollback", "web")
    f.run("job", "wait", "web", "--timeout=90s")
    spec = f.status("web")["spec"]
    say("expected: release-2, with or without the last update")
    say("came: %s, count %d, priority %d" % (spec["command"][-1], spec["count"], spec["priority"]))
    wrong = "release-1" in spec["command"][-1]
    return wrong, "the rollback brought back the release before last" if wrong else "release 2 still runs"


judge(scene)
