#!/usr/bin/env python3
"""A cell is failed over, and forgotten. Before there is a new standby, the promoted home is restored to
before the failover. It serves a value that a wait_remote write had replaced.

The trigger is that the old copy is forgotten. The control keeps it."""

import time

from lib.cli import problems
from lib.devfleet import Fleet
from lib.keys import find_key
from lib.scene import CONTROL, Verdict, judge


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    key, _ = find_key(f, lambda p: p["home"] == "east-1", prefix="order-")
    f.must("put", key, "open", "--wait-remote")
    f.must("dev", "save-disk", "west-1")
    time.sleep(3)
    f.must("put", key, "paid", "--wait-remote")
    time.sleep(3)
    f.must("dev", "kill", "east-1")
    f.must("cell", "failover", "east-1", "--max-loss", "1m")
    if not CONTROL:
        f.must("cell", "forget", "east-1", "--accept-loss")
    time.sleep(5)
    f.must("dev", "restore-disk", "west-1")
    time.sleep(15)
    value = f.show("get", key)[1].get("value")
    print("  status:", problems(f))
    return value == "open", "a key that was last written as 'paid' reads %r" % value


judge(scene)
