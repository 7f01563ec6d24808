#!/usr/bin/env python3
"""Under a standing word, keys stay closed after a power cut if the largest rack stays dark, though every range has a majority.

Seven nodes are in racks of three, two and two, and four of them return. It depends on the layout, so the scene makes new
cells until some node shares ranges with as many nodes of the large rack as it has other peers, itself included.
The dark nodes are not called dead for ten minutes, since a repair can change the layout.
In the control, only one node of that rack stays dark.
"""

import time

from lib.devfleet import Fleet, lone_cell, nodes
from lib.scene import CONTROL, NoScene, Verdict, judge, say, within

KEYS = [f"order-{i}" for i in range(30)]


def closed(f: Fleet) -> list[str]:
    return [key for key in KEYS if f.text("get", key, "--timeout=300ms").returncode != 0]


def outnumbered(f: Fleet, dark: set[str]) -> list[str]:
    """A node's circle is itself and those that share a range with it. This returns the nodes whose circles are half dark."""
    sets = [{word for word in line.split()[-5:] if word.startswith("east-1-n")} for line in f.text("ranges").stdout.splitlines()[1:]]
    circles = {node: set().union(*[s for s in sets if node in s]) for node in nodes(f) if node not in dark}
    return [node for node, circle in circles.items() if 2 * len(circle - dark) <= len(circle)]


def scene() -> Verdict:
    f = Fleet()
    for _ in range(15):
        lone_cell(f, 7, "--memory=256MiB", "--dead-after=10m")
        dark = {node for node, facts in nodes(f).items() if facts["domain"] == "rack-1"}
        if few := outnumbered(f, dark):
            break
        f.must("dev", "down", "--destroy")
    else:
        raise NoScene("no cell had such a layout")
    for key in KEYS:
        f.must("put", key, "kept")
    f.must("cell", "policy", "--not-restored", "--for", "2h")
    say(f.text("ranges").stdout)
    if CONTROL:
        dark = {min(dark)}
    f.must("dev", "kill", "east-1")
    f.must("dev", "restart", *(nodes(f).keys() - dark))
    say(f"The whole cell was killed. All are back but {', '.join(sorted(dark))}. Watch {', '.join(few)}.")
    began = time.monotonic()
    if within(90, lambda: not closed(f), 1):
        took = time.monotonic() - began
        return took > 45, f"expected every key within 30 s; they came after {took:.0f} s"
    left = closed(f)
    say(f.text("status").stdout.split("\n\n")[0])
    return True, f"expected every key within 30 s; after 90 s, {len(left)} of {len(KEYS)} are still closed"


judge(scene)
