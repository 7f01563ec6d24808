#!/usr/bin/env python3
"""A chunk of a snapshot must be read within 10 s, and one of retry records takes about a thousand separate reads.

A range has 100,000 keys that were just written. One node is emptied, and the other two take 15 ms for a read.
In the control, the disks are as slow, but the retry window is so short that the writes' records are gone.
"""

import os
import time

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, Verdict, judge, say


def staged_mib(f: Fleet) -> float:
    total = 0
    for top, _, files in os.walk(os.path.join(f.folder(name(3)), "store", "staging")):
        for file in files:
            try:
                total += os.path.getsize(os.path.join(top, file))
            except FileNotFoundError:
                pass
    return total / 2**20


def rebuilt(f: Fleet, seconds: int) -> bool:
    return f.text("node", "wait", name(3), f"--timeout={seconds}s").returncode == 0


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=256MiB", "--log-size=32MiB", *["--retry-window=2s"] * CONTROL)
    client = Redis(f, name(1))
    for start in range(0, 100_000, 1000):
        client.store([(f"session-{i}", os.urandom(150)) for i in range(start, start + 1000)])
    time.sleep(12)
    f.must("dev", "disk", name(1), name(2), "--read-delay=15ms")
    f.must("dev", "wipe", name(3))
    say(f"{name(3)} is empty, and the others' reads take 15 ms.")
    most, began = 0.0, time.monotonic()
    while time.monotonic() < began + 220:
        if rebuilt(f, 5):
            return False, f"expected the replica to be rebuilt, and it was, in {time.monotonic() - began:.0f} s"
        now = staged_mib(f)
        say(f"{now:.1f} MiB have arrived")
        if now < most / 2 and not rebuilt(f, 15):
            return True, f"expected the copy to go on, however slowly; it stood still at {most:.0f} MiB, was thrown away, and began again"
        most = max(most, now)
    return False, "expected the copy to go on; it is slow, but has not started over"


judge(scene)
