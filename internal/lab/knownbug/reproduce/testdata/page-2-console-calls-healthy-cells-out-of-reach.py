#!/usr/bin/env python3
"""While other inventories are created, the console says that healthy cells are out of reach, and that the first one's orders stop.
The control creates none.
"""

import threading
import time

from lib.cli import settle
from lib.console import cover
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, judge, within


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("inventory create default --timeout 60s")
    settle(f)
    time.sleep(10)

    def create() -> None:
        for n in range(0 if CONTROL else 20):
            f.run(f"inventory create other-{n} --timeout 60s")

    threading.Thread(target=create, daemon=True).start()
    lost = within(90, lambda: [cell for node in f.addrs if node.endswith("-1-n1") for cell in cover(f, node, "default").get("lost_homes", [])])
    return bool(lost), f"no node has failed, so expected no cell to be out of reach; came: {lost}"


judge(scene)
