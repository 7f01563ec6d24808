#!/usr/bin/env python3
"""A cell's batch nodes are all lent to checkout for an hour. A small preemptible job is submitted meanwhile.

`never_fits` means that "no node is large enough". The job is refused so, as invalid, though it fits once the loan ends, and though the same
job is queued if it is not preemptible. The control lends only one of the two nodes.
"""

from lib.jobs import JobFleet
from lib.scene import CONTROL, Verdict, judge, say


def scene() -> Verdict:
    f = JobFleet(1)
    f.must("loan", "create", "festival", "--nodes", "1" if CONTROL else "2", "--for", "1h", "--wait")
    f.show("job", "run", "--name", "ordinary", "--", "true")
    _, answer = f.show("job", "run", "--name", "render", "--preemptible", "--", "true")
    code = answer.get("error", {}).get("code", "accepted")
    say("expected: accepted, or a refusal that will pass; came: " + code)
    return code == "never_fits", "the answer was " + code


judge(scene)
