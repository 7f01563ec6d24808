#!/usr/bin/env python3
"""A fleet accepts the restore of a table whose five replicas its racks cannot hold, and is left with a dead table.

Three of east-1's five nodes are in one rack. In the control they are spread 2, 2 and 1.
"""

import time

from lib.cli import show_problems
from lib.devfleet import Fleet
from lib.keys import put_all
from lib.scene import CONTROL, WORK, NoScene, Verdict, judge


def scene() -> Verdict:
    old, new, backup = Fleet(), Fleet(), WORK + "/backup"
    old.up(1, nodes=5)
    old.must("table", "create", "orders", "--replicas", "5")
    put_all(old, "order-", 10, "--table", "orders")
    old.must("backup", "create", backup)
    old.must("dev", "down", "--destroy")

    new.up(2)
    for rack in ("rack-1", "rack-2" if CONTROL else "rack-1"):
        new.must("dev", "add", "--nodes", "1", "--cell", "east-1", "--domain", rack)
    new.must("dev", "up", "--detach", "--netem=false")
    time.sleep(6)

    dry, _ = new.show("backup", "restore", backup, "--dry-run")
    code, _ = new.show("backup", "restore", backup)
    tables = [t["name"] for t in new.must("table", "list")["tables"]]
    if code == 0:
        new.must("get", "order-7", "--table", "orders")
        return False, "the backup is restored"
    if code == 3 and dry == 3 and "orders" not in tables:
        return False, "the restore is refused, and changes nothing"
    if "orders" not in tables:
        raise NoScene("the restore failed for another reason")
    show_problems(new)
    return True, f"the dry run exited with {dry}, and the restore with {code}, leaving a table that cannot start"


judge(scene)
