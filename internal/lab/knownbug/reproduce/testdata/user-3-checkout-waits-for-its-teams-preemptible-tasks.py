#!/usr/bin/env python3
"""Preemptible tasks of priority 10 fill a team's quota. The team's checkout service, of priority 90, then needs one more task.

docs/jobs/sharing.md says that a preemptible task gives way to any higher priority, and to every ordinary task of the checkout pool.
In the control, the team has no quota.
"""

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, need, within


def scene() -> Verdict:
    f = JobFleet(1, "--memory=512MiB", batch=1)
    if not CONTROL:
        f.must("quota", "set", "shop", "--cpu", "3")
    each = ["--team=shop", "--cpu=1", "--grace=1s"]
    f.must("job", "run", "--name=checkout", "--service", "--pool=checkout", "--priority=90", "--wait", *each, "--", "sleep", "3600")
    f.must("job", "run", "--name=thumbnails", "--preemptible", "--priority=10", "--count=2", *each, "--", "sleep", "3600")
    need(within(30, lambda: len(f.running("thumbnails")) == 2), "two preemptible tasks")
    f.must("job", "scale", "checkout", "2")
    grown = within(45, lambda: len(f.running("checkout")) == 2)
    came = (
        "it did"
        if grown
        else "after 45 s, %d preemptible tasks run on, and of checkout's: %s"
        % (len(f.running("thumbnails")), f.must("job", "status", "checkout").get("reason"))
    )
    return not grown, "expected checkout to grow to 2 tasks in about 10 s; " + came


judge(scene)
