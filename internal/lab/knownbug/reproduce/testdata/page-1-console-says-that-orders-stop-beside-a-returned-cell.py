#!/usr/bin/env python3
"""East-1 is failed over, returns, and is a keeper. North-1 then dies. Orders go on in west-1, and the console says that they stop.
The control fails east-1 back first.
"""

import time

from lib.cli import insist, settle
from lib.console import cover
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, judge, need, until


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("inventory create default --timeout 60s")
    settle(f)
    f.must("stock add mug --by 600 --request-id first")
    f.must("dev kill east-1")
    f.must("cell failover east-1 --max-loss 5m --timeout 60s")
    f.must("dev restart east-1")
    if CONTROL:
        insist(f, "cell failback east-1 --timeout 60s")
        settle(f)
    time.sleep(30)

    def in_west() -> list[set[str | None]]:
        return [{span.get("standby"), span.get("keeper")} for span in f.spans("default:carts") if span["home"] == "west-1"]

    until(60, "east-1 to serve each span of west-1", lambda: all("east-1" in cells for cells in need(in_west(), "a span in west-1")), 1)
    f.must("dev kill north-1")
    time.sleep(10)
    insist(f, "cart place", insist(f, "cart new --cell west-1")["id"], "mug=1")
    said = cover(f, "west-1-n1", "default")
    return said["neither"] > 0, f"an order was placed, so expected no span with neither a standby nor a keeper; came: {said}"


judge(scene)
