#!/usr/bin/env python3
"""A cell is failed over while one of its ranges has over 32 MiB that the standby lacks. It returns, and a new cell is
added before the salvage. `cell salvage` is then refused for ever, with any flags, and `cell failback` never ends.

The trigger is a backlog of 40 MiB. The control is the same run with 20 MiB."""

import time

from lib.cli import problems
from lib.devfleet import Fleet
from lib.keys import middle_key, write_mebibytes
from lib.scene import CONTROL, NoScene, Verdict, judge, until

PATIENCE = 60


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    key = middle_key(f, "east-1")
    order = "{%s}/order-7" % key
    f.must("dev", "cut", "east-1", "--from", "west-1")
    write_mebibytes(f, key, 20 if CONTROL else 40)
    f.must("put", order, "paid")
    f.must("dev", "kill", "east-1")
    f.must("dev", "heal")
    f.must("cell", "failover", "east-1", "--max-loss", "2m")
    f.must("dev", "restart", "east-1")
    if f.run("get", order)[0] != 1:
        raise NoScene("the failover kept the order")
    print("east-1 was failed over, which dropped %s, and is back. A cell is added." % order)
    before = [s["id"] for s in f.spans() if s.get("remnants")]
    f.must("dev", "add-cell")
    kept = lambda: [s["id"] for s in f.spans() if s.get("remnants")]
    until(90, "balancing to split the promoted span", lambda: len(kept()) > len(before))
    time.sleep(3)
    end = time.time() + PATIENCE
    while True:
        code, answer = f.run("cell", "salvage", "east-1", "--allow-uncertain", "--timeout", "20s")
        if code == 0 or time.time() > end:
            break
        time.sleep(2)
    listed = code == 0 and any(w.get("key") == order for w in answer["writes"])
    print("  cell salvage east-1 --allow-uncertain: exit %d, %s" % (code, answer.get("error") or "%d writes" % len(answer["writes"])))
    back, _ = f.show("cell", "failback", "east-1", "--timeout", "%ds" % PATIENCE)
    print("  status:", problems(f))
    failed = ["the salvage does not list the dropped order"] * (not listed) + ["the failback does not end"] * (back != 0)
    return bool(failed), ", and ".join(failed) or "the salvage lists the dropped order, and the failback ends"


judge(scene)
