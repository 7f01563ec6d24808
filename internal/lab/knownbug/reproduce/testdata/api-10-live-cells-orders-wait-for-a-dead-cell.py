#!/usr/bin/env python3
"""Orders are placed in east-1, and grow older than --keep. Another cell dies. Some of them can then be neither read nor canceled,
although their own cell is up and reaches a second one.

In the control, the orders are younger than --keep.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.devfleet import Fleet
from lib.scene import CONTROL, Json, NoScene, Verdict, judge

ORDERS = 30


def scene() -> Verdict:
    f = Fleet()
    f.up(3, small=False)
    f.must("inventory", "create", "default", "--keep", "1h" if CONTROL else "5s")
    f.must("stock", "add", "mug", "--by", "6000")

    def call(method: str, **body: Json) -> Json:
        return f.call(f.addrs["east-1-n1"], "InventoryService/" + method, body)[1]

    orders = []
    for _ in range(ORDERS):
        orders.append(call("NewCartId")["id"])
        if not call("Place", id=orders[-1], lines=[{"item": "mug", "quantity": 1}]).get("applied"):
            raise NoScene("an order failed")
        time.sleep(0.1)
    time.sleep(12)
    f.must("dev", "kill", "north-1")
    time.sleep(3)
    with ThreadPoolExecutor(ORDERS) as pool:
        unread = [a["code"] for a in pool.map(lambda id: call("GetCart", id=id), orders) if "code" in a]
        uncanceled = [a["code"] for a in pool.map(lambda id: call("Cancel", id=id), orders) if "code" in a]
    return bool(unread or uncanceled), (
        f"expected all {ORDERS} orders of east-1 to go on while north-1 is dead; "
        f"{len(unread)} reads and {len(uncanceled)} cancels failed: {set(unread + uncanceled)}"
    )


judge(scene)
