#!/usr/bin/env python3
"""A tag that is larger than an eighth of a disk, but under --split-size, has its range halved until it is one position wide.

The scene needs 4 GB in the temporary folder. In the control, the disks are ten times as large.
"""

import os
import time

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, Json, Verdict, judge, say


def ranges(f: Fleet) -> list[Json]:
    return [r for r in f.must("ranges")["ranges"] if r.get("table") == "default"]


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=512MiB", "--log-size=32MiB", "--steady-after=2s")
    f.must("dev", "disk", "east-1", f"--capacity={60 if CONTROL else 6}GiB")
    client, value, before = Redis(f, name(1)), os.urandom(1 << 20), len(ranges(f))
    for i in range(0, 1150, 2):
        client.store([(f"{{big}}{i}", value), (f"{{big}}{i + 1}", value)])
    say(f"One tag has 1,150 MiB, and the table has no other key. It began with {before} range(s).")
    for _ in range(6):
        time.sleep(10)
        say(f"{len(ranges(f))} ranges")
    added = len(ranges(f)) - before
    return added >= 5, f"expected no split, since none can divide one tag; {added} empty ranges were split off in a minute"


judge(scene)
