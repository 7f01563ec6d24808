#!/usr/bin/env python3
"""A cell that took over in a failover is restored to before it. Status says "put its newer disks back".

Meanwhile the cell's own spans have reopened, and acknowledge writes. Following the advice erases those, and nothing reports it.
The control makes the same writes after the newer disks are back."""

import time

from lib.cli import attempt, await_problem, insist, problems, show_problems
from lib.devfleet import Fleet
from lib.keys import exists, put_all, tag_at
from lib.restores import salvage
from lib.scene import CONTROL, Verdict, judge


def write(f: Fleet, tag: str) -> list[str]:
    """Returns the keys that were acknowledged."""
    keys = []
    for i in range(10):
        key = "%s/order%d" % (tag, i)
        if attempt(f, 25, "put", key, "v", "--timeout", "2s") is None:
            break
        keys.append(key)
    return keys


def scene() -> Verdict:
    f = Fleet()
    f.up(2)
    inherited, own = tag_at(f, "east-1"), tag_at(f, "west-1")
    f.must("dev", "save-disk", "west-1", "--copy", "old")
    copied = put_all(f, inherited + "/copied", 3, "--wait-remote")
    f.must("dev", "kill", "east-1")
    insist(f, "cell", "failover", "east-1", "--max-loss", "10m")
    time.sleep(3)
    f.must("dev", "kill", "west-1")
    f.must("dev", "save-disk", "west-1", "--copy", "newer")
    f.must("dev", "restore-disk", "west-1", "--copy", "old")
    f.must("dev", "restart", "west-1")
    await_problem(f, "went_back")

    keys = [] if CONTROL else write(f, own)
    show_problems(f)
    advice = [p for p in problems(f) if p.startswith("went_back:") and "disks" in p]
    f.must("dev", "restore-disk", "west-1", "--copy", "newer")
    print("  the inherited span, with the newer disks: found =", exists(f, copied[0]))
    if CONTROL:
        keys = write(f, own)
    if not keys:
        return False, "the cell acknowledged no write"

    f.must("dev", "restart", "east-1")
    if exists(f, keys[0]) is None:
        return False, "the span that had gone on stays closed, and gives no wrong answer"
    gone = [k for k in keys if exists(f, k) is False]
    if not gone:
        return False, "all %d acknowledged writes are there" % len(keys)
    time.sleep(10)
    listed, _, _ = salvage(f, ["east-1", "west-1"])
    show_problems(f)
    lost = [k for k in gone if k not in listed]
    if not lost:
        return False, "a salvage lists every write that is gone"
    if not advice:
        return False, "status no longer advises a change of disks once the cell has taken writes"
    return True, "after the advice was followed, %d of %d acknowledged writes read as not found, and no salvage lists them" % (len(lost), len(keys))


judge(scene)
