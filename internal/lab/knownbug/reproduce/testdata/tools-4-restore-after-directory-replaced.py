#!/usr/bin/env python3
"""An interrupted restore cannot be run again once the directory has lost its disks and been founded anew.

In the control the directory is only restarted.
"""

import signal

from lib.cli import result, settle
from lib.devfleet import Fleet, nodes
from lib.scene import CONTROL, WORK, NoScene, Verdict, judge

KEYS = 80


def scene() -> Verdict:
    old, new, backup = Fleet(), Fleet(), WORK + "/backup"
    old.up(1)
    for i in range(KEYS):
        old.must("put", f"order-{i}", "x" * 70000)
    old.must("backup", "create", backup)
    old.must("dev", "down", "--destroy")

    new.up(2)
    restore = new.spawn("backup", "restore", backup, "--rate", "128KiB")
    assert restore.stderr
    next(line for line in restore.stderr if line.startswith("restoring:"))
    restore.send_signal(signal.SIGINT)
    if result(restore)[0] != 4:
        raise NoScene("the restore was not interrupted")

    if CONTROL:
        new.must("dev", "restart", "directory")
    else:
        new.must("dev", "wipe", "directory")
        first = next(n for n in nodes(new).values() if n["cell"] == "directory")
        new.must("cell", "init", "--nodes", "9", "--addr", first["addr"], "--token", new.admin_token())
    settle(new, 90)

    new.show("backup", "restore", backup)
    keys = new.must("backup", "create", WORK + "/second")["keys"]
    if keys < KEYS:
        return True, f"the restore cannot be finished, and the fleet has {keys} of {KEYS} keys"
    return False, "the restore is finished"


judge(scene)
