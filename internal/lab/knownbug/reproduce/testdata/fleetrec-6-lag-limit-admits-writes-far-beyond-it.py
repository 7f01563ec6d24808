#!/usr/bin/env python3
"""A table with a lag limit of 2 s acknowledges a write while another write of the same span has waited for 10 s.

The home is cut from the other cell, and keeps its lease from the directory. The two keys are in neighboring ranges of one span.
The control writes the same key twice.
"""

import time

from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, NoScene, Verdict, faults, judge, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(2, *BRISK_NODES, "--ranges-per-node=2")
    f.must("table create orders --lag-limit 2s --timeout 60s")
    f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    span = next(s for s in f.spans("orders") if s["home"] == "east-1")
    ranges = [r["id"] for r in f.must("ranges --table orders --cell east-1")["ranges"] if span["first"] <= r["first"] <= span["last"]]
    keys: dict[int, str] = {}
    for n in range(60):
        place = f.must("locate k%d --table orders" % n)
        if place["home"] == "east-1" and place["range"] in ranges:
            keys.setdefault(place["range"], "k%d" % n)
    if len(keys) < 2:
        raise NoScene("the span has only one range")
    first, second = list(keys.values())[:2]
    f.must("dev cut east-1 --from west-1")
    f.must(f"put {first} early --table orders")
    time.sleep(10)
    if f.run(f"get {first} --table orders --remote --timeout 2s")[1].get("found"):
        raise NoScene("the standby has the first write")
    say(f"the write of {first} has waited for 10 s; expected: the next is refused as lag_exceeds_limit")
    code, answer = f.show("put %s late --table orders --timeout 3s" % (first if CONTROL else second))
    return faults(["a write was acknowledged with a lag of {} ms, and the limit is 2000".format(answer.get("lag_ms"))] if code == 0 else [])


judge(scene)
