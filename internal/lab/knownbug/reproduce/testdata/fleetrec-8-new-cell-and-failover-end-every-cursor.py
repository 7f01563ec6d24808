#!/usr/bin/env python3
"""A cell is lost just after a new cell has made its spans split. Every cursor of the feed then ends, though its changes are all kept.

The old cell's links have a round trip of a second, so its standby has not passed the split. The control adds no cell.
"""

import time

from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Verdict, faults, judge, say, until


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("inventory create default --feed 1h --timeout 60s")
    f.must("dev up --detach --netem=false --timeout 90s", tries=1)  # This waits until the fleet has settled.
    f.must("stock add mug --by 600 --request-id first")
    f.must("cart place {} mug=1".format(f.must("cart new --cell east-1")["id"]))
    cursor = f.must("changes --inventory default")["cursor"]
    lost = f.must("locate {east-2/0} --table default:carts")["home"]
    for other in {"east-1", "west-1", "north-1"} - {lost}:
        f.must(f"dev link {lost} {other} --delay 500ms")
    if not CONTROL:
        before = len(f.spans("default:carts"))
        f.must("dev add-cell --timeout 60s", tries=1)
        until(60, "a span to split", lambda: len(f.spans("default:carts")) > before, 0.05)
    f.must("dev kill " + lost)
    f.must(f"cell failover {lost} --max-loss 5m --timeout 40s")
    time.sleep(3)
    say(f"{lost} is failed over; expected: the cursor goes on")
    code, answer = f.show("changes --inventory default --after " + cursor)
    return faults(["the cursor is refused as cursor_too_old"] if answer.get("error", {}).get("code") == "cursor_too_old" else [])


judge(scene)
