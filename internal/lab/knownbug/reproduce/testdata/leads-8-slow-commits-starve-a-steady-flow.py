#!/usr/bin/env python3
"""Every disk of a cell is slow, so that a commit takes some seconds. A single write still succeeds. A steady flow of two
writes a second through one node, each with 20 s, fails.

The trigger is the steady flow. In the control each write is sent when the last has ended."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import Fleet
from lib.protocols import Http
from lib.scene import CONTROL, Verdict, judge


def scene() -> Verdict:
    f = Fleet()
    f.up(1)
    ends = f.must("endpoints")

    def put(i: int) -> tuple[int, float, str]:
        began = time.time()
        status, answer = Http(ends["grpc"], ends["token"]).call("Put", {"key": "{shop}/%d" % i, "value": "1"}, seconds=20)
        return status, round(time.time() - began, 1), answer.get("message", "")[:70]

    put(-1)
    f.must("dev", "disk", "east-1", "--sync-delay", "2200ms")
    time.sleep(8)
    print("One write alone:", put(-2))
    with ThreadPoolExecutor(1 if CONTROL else 100) as pool:
        calls = []
        for i in range(10 if CONTROL else 80):
            calls.append(pool.submit(put, i))
            time.sleep(0.5)
        results = [c.result() for c in calls][:40]  # The flow outlasts these.
    f.must("dev", "heal")
    print("  ", [r[:2] for r in results], collections.Counter(r[2] for r in results).most_common(2))
    failed = [r for r in results if r[0] != 200]
    return len(failed) > len(results) // 4, "%d of %d writes failed" % (len(failed), len(results))


judge(scene)
