#!/usr/bin/env python3
"""A hold is acknowledged in a durable inventory whose regions are far apart. A feed that is opened afterwards says that it has
caught up, and lacks the hold.

In the control, the inventory is not durable.
"""

import time

from lib.devfleet import Fleet
from lib.scene import CONTROL, NoScene, Verdict, judge


def scene() -> Verdict:
    f = Fleet()
    f.up(3, small=False)
    f.must("inventory", "create", "default", "--feed", "1h", f"--wait-remote={str(not CONTROL).lower()}")
    f.must("stock", "add", "mug", "--by", "6000")
    cursor = f.must("changes", "--inventory", "default")["cursor"]
    for region in "west", "north":
        f.must("dev", "link", "east", region, "--delay", "100ms")
    missed = 0
    for _ in range(10):
        cart = f.call(f.addrs["east-1-n1"], "InventoryService/NewCartId", {})[1]["id"]
        if not f.call(f.addrs["east-1-n1"], "InventoryService/Hold", {"id": cart, "lines": [{"item": "mug", "quantity": 1}]})[1].get("applied"):
            raise NoScene("a hold failed")
        answer = f.must("changes", "--inventory", "default", "--after", cursor)
        missed += not answer["more"] and cart not in [change["key"] for change in answer["changes"]]
        time.sleep(1)
    return missed > 0, f"expected each acknowledged hold before `more` is false; {missed} of 10 were missing"


judge(scene)
