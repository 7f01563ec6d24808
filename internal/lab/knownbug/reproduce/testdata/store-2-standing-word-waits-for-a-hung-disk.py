#!/usr/bin/env python3
"""Under a standing word, a node that crashes beside a peer whose disk hangs never vouches for itself.

In the control, that peer is killed in place of having its disk hang.
"""

import time

from lib.devfleet import Fleet, lone_cell, name
from lib.scene import CONTROL, NoScene, Verdict, judge, say, within


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=256MiB")
    f.must("cell", "policy", "--not-restored", "--for", "2h")
    f.must("dev kill" if CONTROL else "dev disk --hang", name(3))
    if not within(20, lambda: f.text("put", "order", "kept").returncode == 0, 1):
        raise NoScene("the other two nodes take no write")
    time.sleep(3)
    say(f"{name(3)} {'is dead' if CONTROL else 'has a disk that hangs'}, and the cell serves. {name(2)} now crashes and restarts.")
    f.must("dev", "restart", name(2))
    began = time.monotonic()
    if within(90, lambda: "kept" in f.text("get", "order", "--timeout=1s").stdout, 1):
        took = time.monotonic() - began
        return took > 45, f"expected the key within 30 s; it came after {took:.0f} s"
    say(f.text("status").stdout.split("\n\n")[0])
    f.must("node", "vouch", name(2), "--not-restored")
    if not within(20, lambda: "kept" in f.text("get", "order", "--timeout=1s").stdout, 1):
        raise NoScene("a vouch by hand does not open the cell either")
    return True, "expected the key within 30 s; the cell was closed for 90 s, and served as soon as `node vouch` was run by hand"


judge(scene)
