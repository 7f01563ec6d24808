#!/usr/bin/env python3
"""A shop has 420,000 baskets that are held for longer than its inventory's --keep. A listing through JSON or gRPC then gets a
cursor that grows past the largest message, so it can never be finished.

In the control, the holds are younger than --keep.
"""

import subprocess
import time

from lib.devfleet import Fleet
from lib.scene import CONTROL, NoScene, Verdict, judge, until

HOLDS = 420_000


def scene() -> Verdict:
    f = Fleet()
    f.up(1, small=False)
    node = f.addrs["east-1-n1"]
    f.must("inventory", "create", "default", "--keep", "1h" if CONTROL else "20s")
    f.must("stock", "add", "mug", "--by", "10000000")
    if subprocess.run(["holds", "-addr", node, "-token", f.token, "-count", str(HOLDS)]).returncode:
        raise NoScene("the holds failed")
    f.must("cart", "place", f.must("cart", "new")["id"], "mug=1")
    if not CONTROL:
        until(120, "the order to be archived", lambda: f.must("scan", "", "--all", "--table", "default:archive")["items"], 0.5)
        time.sleep(2)
    cursor, listed, longest, began = "", 0, 0, time.time()
    while True:
        for _ in range(3):
            page = f.call(node, "InventoryService/ListCarts", {"cursor": cursor, "limit": 1000}, 30)[1]
            if "code" not in page:
                break
        else:
            return True, (
                f"expected {HOLDS + 1} carts; after {listed} in {time.time() - began:.0f} s, the node refused "
                f"its own cursor of {len(cursor)} bytes three times: {page}"
            )
        cursor, listed = page["cursor"], listed + len(page["carts"])
        longest = max(longest, len(cursor))
        if not cursor:
            return (
                listed != HOLDS + 1,
                f"expected {HOLDS + 1} carts, and got {listed} in {time.time() - began:.0f} s, with cursors of up to {longest} bytes",
            )


judge(scene)
