#!/usr/bin/env python3
"""A table is kept in one region, whose only cell is destroyed. The cell is failed over, forgotten, and built again under its name.
docs/cells.md: "Fail the old one over and forget it. The new one is then admitted." It never is, the table stays closed, and no backup can be made.
The control has no such table."""

import time

from lib.handfleet import HandFleet
from lib.scene import CONTROL, Json, Verdict, judge, within


def scene() -> Verdict:
    f = HandFleet()
    f.fleet()
    f.must("table", "create", "customers", *([] if CONTROL else ["--regions", "east"]))
    f.env["CELLSTONE_ADDR"] = f.settings["west-1-n1"]["listen"]
    east = f.nodes_of("east-1")
    f.kill(*east)
    f.empty(*east)

    def fail_over_and_forget() -> tuple[int, Json]:
        f.show("cell", "failover", "east-1", "--max-loss", "10m", "--partial")
        return f.show("cell", "forget", "east-1", "--accept-loss")

    def admitted() -> bool:
        return any(c["name"] == "east-1" and c.get("duty") == "active" and c.get("homes") for c in f.run("status")[1].get("cells", []))

    def takes_writes() -> bool:
        return all(f.run("put", "c%d" % i, "v", "--table", "customers", "--timeout", "2s")[0] == 0 for i in range(8))

    f.must("cell", "failover", "east-1", "--max-loss", "10m", "--partial")
    time.sleep(3)
    f.show("cell", "forget", "east-1", "--accept-loss")
    f.show("cell", "init", "--addr", f.start_cell("east-1", "east", f.net), "--nodes", "3", "--timeout", "20s")
    for _ in range(2):
        if within(25, lambda: admitted() and takes_writes()):
            return False, "the rebuilt cell was admitted, and the table takes writes"
        print("  status:", *f.problems(), sep="\n    ")
        if admitted():
            f.show("cell", "forget", "east-1", "--accept-loss")
        else:
            fail_over_and_forget()  # As status advises.
    if within(25, lambda: admitted() and takes_writes()):
        return False, "the rebuilt cell was admitted, and the table takes writes"
    f.show("backup", "create", "backup", "--timeout", "10s")
    return True, "after three failovers and forgets: admitted=%s, the table takes writes=%s" % (admitted(), takes_writes())


judge(scene)
