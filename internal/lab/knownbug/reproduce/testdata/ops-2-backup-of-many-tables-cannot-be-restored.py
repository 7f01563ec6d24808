#!/usr/bin/env python3
"""A fleet may have 10,000 tables, but the restore of about 1,500 to 2,400, by their names' length, is refused as too large a request.

In the control, there are 300 tables.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor

from lib.cli import brief
from lib.devfleet import started
from lib.scene import CONTROL, Verdict, judge, path, say


def scene() -> Verdict:
    old = started(2)
    names = [f"tenant-{uuid.uuid4()}" for _ in range(300 if CONTROL else 1600)]
    old.must("table", "create", names[0], "--spans", "shared")
    with ThreadPoolExecutor(40) as pool:
        list(pool.map(lambda name: old.must("table", "create", name, "--spans", "shared"), names))
    old.must("put", "order-1", "paid", "--table", names[0])
    backup = path("backup")
    old.must("backup", "create", backup)
    old.must("backup", "verify", backup)
    old.destroy()

    new = started(2)
    say("Expected: the backup of %d tables, which verifies, is accepted by a new fleet of the same shape." % len(names))
    code, answer = new.show("backup", "restore", backup, "--dry-run")
    if code == 0:  # The whole takes minutes, so it is enough that it begins.
        code, answer = new.show("backup", "restore", backup, "--timeout", "15s")
    if code in (0, 4) and len(new.must("table", "list")["tables"]) > 1:
        return False, "the restore was accepted, and made tables"
    return True, "the restore was refused with " + brief(code, answer)


judge(scene)
