#!/usr/bin/env python3
"""A range is never split for its size if its large tags all hash into one half of it.

The positions of the tags north and south both begin with a zero bit. The control has east, which begins with a one, in place of south.
"""

import os

from lib.devfleet import Fleet, lone_cell, name
from lib.resp import Redis
from lib.scene import CONTROL, NoScene, Verdict, judge, say, within

TAGS = ["north", "east" if CONTROL else "south"]


def parted(f: Fleet) -> bool:
    return len({f.must("locate", f"{{{tag}}}0")["range"] for tag in TAGS}) > 1


def scene() -> Verdict:
    f = Fleet()
    lone_cell(f, 3, "--memory=256MiB", "--log-size=16MiB", "--split-size=32MiB", "--steady-after=2s")
    if parted(f):
        raise NoScene("the tags began in different ranges")
    client = Redis(f, name(1))
    for i in range(60):
        client.store([(f"{{{tag}}}{i}", os.urandom(1 << 20)) for tag in TAGS])
    say(f"The tags {TAGS[0]} and {TAGS[1]} have 60 MiB each, and --split-size is 32 MiB.")
    done = within(90, lambda: parted(f), 1)
    say(f.text("ranges").stdout)
    return not done, "expected a range for each tag; " + ("each has one" if done else "after 90 s they still share one")


judge(scene)
