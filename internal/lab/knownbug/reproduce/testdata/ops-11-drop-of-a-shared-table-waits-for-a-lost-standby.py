#!/usr/bin/env python3
"""One cell of two is lost, and is failed over. The drop of a shared table then does not finish, and both the command and status
say that it waits for the cell that is well.

In the control, the table has its own spans.
"""

import time

from lib.cli import problems, settle
from lib.devfleet import started
from lib.scene import CONTROL, Verdict, judge, say


def scene() -> Verdict:
    f = started(2)
    f.must("table", "create", "trial", "--spans", "own" if CONTROL else "shared")
    for i in range(12):
        f.must("put", "k%d" % i, "v", "--table", "trial")
    settle(f)
    f.must("dev", "kill", "east-1")
    f.must("cell", "failover", "east-1", "--max-loss", "5m")
    time.sleep(3)
    say("Expected: every home answers, so the drop finishes, or at least names east-1 as what it waits for.")
    code, answer = f.show("table", "drop", "trial", "--yes")
    if code == 0 or "east-1" in answer["error"]["message"]:
        return False, "the drop finished, or named the lost cell"
    say("  Status: %s" % [p for p in problems(f) if "drop of" in p])
    f.show("table", "create", "trial")
    return True, "the drop is stuck, and blames west-1"


judge(scene)
