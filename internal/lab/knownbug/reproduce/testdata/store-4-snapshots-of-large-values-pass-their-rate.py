#!/usr/bin/env python3
"""A snapshot's chunk counts as 256 KiB however large it is, so values of 1 MiB are sent at four times --snapshot-rate.

In the control, the same bytes are in values of 4 KiB.
"""

import os
import time

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge, within

RATE_MIB, TOTAL = 2, 200 << 20
SIZE = 4096 if CONTROL else 1 << 20


def sent(f: Fleet) -> list[float]:
    return [f.metrics(name(i))["cellstone_repair_bytes_total"] / 2**20 for i in (1, 2)]


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=512MiB", f"--snapshot-rate={RATE_MIB}MiB", "--log-size=8MiB")
    client, batch = Redis(f, name(1)), (2 << 20) // SIZE
    for start in range(0, TOTAL // SIZE, batch):
        client.store([(f"image-{i}", os.urandom(SIZE)) for i in range(start, start + batch)])
    f.must("dev", "wipe", name(3))
    if not within(30, lambda: max(sent(f)) > 2, 0.2):
        raise NoScene("no copy began")
    began, before = time.monotonic(), sent(f)
    time.sleep(8)
    after, took = sent(f), time.monotonic() - began
    rates = [(b - a) / took for a, b in zip(before, after)]
    return max(rates) > 1.5 * RATE_MIB, f"expected at most {RATE_MIB} MiB/s from each node; they sent {rates[0]:.1f} and {rates[1]:.1f}"


judge(scene)
