#!/usr/bin/env python3
"""Two cells of four are lost and failed over, and the rest of the fleet then restarts.

`cell forget --accept-loss`, which status names, is refused for each cell because of the other, and no key is served.
In the control only one cell is lost.
"""

import time

from lib.cli import problems, show_problems
from lib.devfleet import Fleet
from lib.scene import CONTROL, Verdict, judge, until


def scene() -> Verdict:
    lost = ["east-1"] if CONTROL else ["east-1", "east-2"]
    rest = [c for c in ["east-1", "east-2", "west-1", "north-1", "directory"] if c not in lost]
    f = Fleet()
    f.up(4)
    f.must("put", "order", "paid", "--wait-remote")
    f.must("dev", "kill", *lost)
    for cell in lost:
        f.must("cell", "failover", cell, "--max-loss", "10m")
    until(120, "new standbys", lambda: not any(p.startswith(("spans_unsettled:", "no_standby:")) for p in problems(f)), 1)
    f.must("get", "order")
    f.must("dev", "stop", *rest)
    f.must("dev", "restart", *rest)
    time.sleep(8)
    show_problems(f)
    for cell in lost * 2:
        f.show("cell", "forget", cell, "--accept-loss")
    if f.show("get", "order", "--timeout", "20s")[1].get("value") != "paid":
        return True, "every `cell forget` is refused, and the fleet serves no key"
    return False, "the fleet serves once the lost cells are forgotten"


judge(scene)
