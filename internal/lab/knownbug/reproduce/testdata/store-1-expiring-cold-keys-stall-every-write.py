#!/usr/bin/env python3
"""The sweep reads each expired row from the disk on the event loop, up to 512 in one turn.

Three healthy nodes hold 400,000 sessions, which do not fit in their caches. Their disks take 1 ms for a read. The sessions
expire at 5,000 a second, while one client writes one key again and again.
In the control, the sessions expire a day later.
"""

import os
import random
import time

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge, say

SESSIONS, PER_SECOND, LOAD_TIME, WATCH = 400_000, 5_000, 50, 60


def write_for(client: Redis, seconds: float) -> list[float]:
    took, end = [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        client.call("SET", "order", "x")
        took.append(time.monotonic() - began)
        time.sleep(0.005)
    slow = [t for t in took if t > 0.3]
    say(f"{len(took)} writes, median {sorted(took)[len(took) // 2] * 1000:.0f} ms, worst {max(took) * 1000:.0f} ms, {len(slow)} over 300 ms")
    return slow


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=256MiB", "--log-size=32MiB")
    client, first = Redis(f, name(1)), time.time() + LOAD_TIME
    turns = random.sample(range(SESSIONS), SESSIONS)
    for start in range(0, SESSIONS, 1000):
        left = [
            ("SET", f"session-{i}", os.urandom(500), "PXAT", int(1000 * (first + 86400 * CONTROL + turns[i] / PER_SECOND)))
            for i in range(start, start + 1000)
        ]
        while left and time.time() < first - 11:
            left = [command for command, reply in zip(left, client.many(left)) if reply != "+OK"]
        if left:
            raise NoScene("the sessions took too long to load")
    time.sleep(max(0, first - 11 - time.time()))
    f.must("dev", "disk", "east-1", "--read-delay=1ms")
    say("Every read of a disk now takes 1 ms. Before any session expires:")
    if len(write_for(client, 10)) > 1:
        raise NoScene("writes are slow already")
    before = f.elections()
    say("From here on, 5,000 sessions expire each second" + (", but not in this control:" if CONTROL else ":"))
    slow = [t for _ in range(WATCH // 10) for t in write_for(client, 10)]
    came = f"{len(slow)} writes took over 300 ms, {sum(slow):.0f} s of the {WATCH} in all, with {f.elections() - before} election(s)"
    return len(slow) >= 8, f"expected no stall, since nothing has failed; {came}"


judge(scene)
