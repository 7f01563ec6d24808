#!/usr/bin/env python3
"""`cell adopt` ends with an unknown outcome, because no second cell is up to store the adoption. The cells return, and the adoption takes
effect. The kept copies are salvaged and forgotten. A repeat of the command is then refused, as if the cell had never been adopted. The
control repeats it before the copies are forgotten."""

import time

from lib.cli import insist, problems
from lib.devfleet import Fleet
from lib.keys import read
from lib.scene import CONTROL, NoScene, Verdict, each, judge, until


def scene() -> Verdict:
    f = Fleet()
    f.up(3)
    keys = ["order-%d" % i for i in range(40)]
    each(lambda k: insist(f, "put", k, "old", "--wait-remote"), keys)
    f.must("dev", "save-disk", "east-1")
    each(lambda k: insist(f, "put", k, "new", "--wait-remote"), keys)
    f.must("dev", "restore-disk", "east-1")
    until(60, "went_back", lambda: any(p.startswith("went_back") for p in problems(f)))
    time.sleep(10)
    f.must("dev", "pause", "west-1", "north-1")
    first, _ = f.show("cell", "adopt", "east-1")
    f.must("dev", "resume", "west-1", "north-1")
    if first not in (0, 4):
        raise NoScene("the adoption was refused")
    until(60, "the adopted spans", lambda: all(state == "found" for state, _ in each(lambda k: read(f, k), keys)))
    if not CONTROL:
        for cell in ("west-1", "north-1"):
            insist(f, "cell", "salvage", cell, "--forget")
    code, answer = f.show("cell", "adopt", "east-1")
    if code == 0:
        return False, "the repeat exits 0"
    return True, "the first command exited %d and took effect; its repeat exits %d with %s" % (first, code, answer["error"]["code"])


judge(scene)
