#!/usr/bin/env python3
"""A cell is added while a range has over 32 MiB waiting for its standby. The backlog then never drains, although the link
recovers. Writes that wait for the standby fail, a table with a lag limit refuses every write, and after a restart of the
home the range answers nothing at all.

The trigger is a backlog of 40 MiB. The control is the same run with 20 MiB."""

import time

from lib.cli import problems
from lib.devfleet import Fleet
from lib.keys import middle_key, write_mebibytes
from lib.scene import CONTROL, Verdict, judge, until

PATIENCE = 40
LAG_LIMIT = 60


def works(f: Fleet, *command: str) -> bool:
    end = time.time() + PATIENCE
    while time.time() < end and f.run(*command)[0] != 0:
        time.sleep(1)
    return f.show(*command)[0] == 0


def scene() -> Verdict:
    f = Fleet()
    f.up(2, "--ranges-per-node=3")  # Both tables then have an odd number of ranges in each span.
    f.must("table", "create", "orders", "--lag-limit", "%ds" % LAG_LIMIT)
    time.sleep(2)
    keys = {table: middle_key(f, "east-1", table) for table in ("default", "orders")}
    f.must("dev", "link", "east-1", "west-1", "--rate", "2mbit")
    for table, key in keys.items():
        write_mebibytes(f, key, 20 if CONTROL else 40, table)
    written = time.time()
    f.must("dev", "add-cell")
    split = lambda: all(len([s for s in f.spans(t) if s["home"] == "east-1"]) > 1 for t in keys)
    until(60, "balancing to split the spans of east-1", split)
    time.sleep(2)
    f.must("dev", "heal")
    print("The link has recovered, and no fault is left.")
    failed = []
    if not works(f, "put", keys["default"], "paid", "--wait-remote"):
        failed.append("a write that waits for the standby fails")
    time.sleep(max(0, written + LAG_LIMIT - time.time()))
    if not works(f, "put", keys["orders"], "paid", "--table", "orders"):
        failed.append("the table with a lag limit refuses every write")
    status = f.must("status")
    print("  status:", status["verdict"], problems(f))
    print("  streams:", [(s["home"], s["standby"], s["state"], s["lag_ms"]) for s in status["streams"]])
    f.must("dev", "restart", "east-1")
    print("All the nodes of east-1 have restarted.")
    if not works(f, "get", keys["default"]):
        failed.append("after a restart the range answers no read")
    print("  status:", problems(f))
    return bool(failed), "; ".join(failed) or "the backlog drained, and the range serves"


judge(scene)
