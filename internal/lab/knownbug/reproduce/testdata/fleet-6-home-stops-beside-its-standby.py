#!/usr/bin/env python3
"""The directory goes down while a span's standby is being replaced, and then the cell of the unfinished copy goes down.
The home stops within 8 s, although it can reach its standby.

The trigger is the drain that begins the backfill. The control has the same faults with no drain."""

import time

from lib.devfleet import Fleet
from lib.keys import find_key, write_mebibytes
from lib.scene import CONTROL, NoScene, Verdict, judge, until


def scene() -> Verdict:
    f = Fleet()
    f.up(3)
    key, _ = find_key(f, lambda p: (p["home"], p["standby"]) == ("east-1", "west-1"))
    for i in range(4):
        write_mebibytes(f, "{%s}/%d" % (key, i), 1)
    f.must("put", key, "paid", "--wait-remote")
    f.must("dev", "link", "east-1", "north-1", "--rate", "1mbit")  # So the backfill takes a while.
    if not CONTROL:
        f.must("cell", "drain", "west-1", "--detach")
        backfilling = lambda s: (s["home"], s["standby"], s.get("incoming")) == ("east-1", "west-1", "north-1")
        until(60, "the backfill", lambda: any(map(backfilling, f.spans())))
        time.sleep(3)
    f.must("dev", "kill", "directory")
    f.must("dev", "kill", "north-1")
    print("The directory and north-1 are down. The key's home is east-1, and its standby is west-1.")
    time.sleep(12)
    if f.show("get", key, "--max-lag", "3s")[0] != 0 and CONTROL:
        raise NoScene("the standby is not following its home")
    code, answer = f.show("get", key)
    if code != 0:
        return True, "the home answers %s, although it can reach its standby" % answer["error"]["code"]
    return False, "the home serves"


judge(scene)
