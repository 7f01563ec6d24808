#!/usr/bin/env python3
"""An inventory is restored into a fleet that lacks one of its cells. Later a cell is lost for good. The shards that bear the
missing cell's name close, and `inventory reopen` refuses that name, although `cell forget` demands just that command.

In the control, the backup is of a fleet with the same cells.
"""

import re
import time

from lib.cli import settle
from lib.devfleet import started
from lib.scene import CONTROL, NoScene, Verdict, judge, path, say


def scene() -> Verdict:
    old = started(2 if CONTROL else 3)
    old.must("inventory", "create", "default", "--shards", 8, "--wait-remote=false")
    old.must("stock", "add", "mug", "--by", 100)
    for cell in old.must("status")["cells"]:
        old.must("cart", "place", old.must("cart", "new", "--cell", cell["name"])["id"], "mug=1")
    old.must("backup", "create", path("backup"))
    old.destroy()

    f = started(2)
    f.must("backup", "restore", path("backup"))
    settle(f)
    f.must("dev", "kill", "east-1")
    f.must("cell", "failover", "east-1", "--max-loss", "5m")
    time.sleep(5)
    cells = sorted({s["shard"].split("/")[0] for s in f.must("status")["closed_shards"]})
    say(f"east-1 is lost for good, and shards of {cells} are closed. Expected: each reopens with --accept-loss, and east-1 can be forgotten.")
    if not CONTROL and "north-1" not in cells:
        raise NoScene("east-1 held no shard of north-1")
    for cell in cells:
        f.show("inventory", "reopen", "default", cell, "--accept-loss", "--timeout", "60s")
    code, answer = f.show("cell", "forget", "east-1", "--accept-loss")
    for advice in re.findall(r"`cellstone (inventory [^`]*)`", answer["stderr"]):
        say("  It advises: " + advice)
        f.show(*advice.split())
        code, answer = f.show("cell", "forget", "east-1", "--accept-loss")
    listed, _ = f.show("cart", "list")
    if code != 0 or listed != 0:
        return True, "the shards stay closed, and the lost cell cannot be forgotten"
    return False, "every shard is open, and the cell is forgotten"


judge(scene)
