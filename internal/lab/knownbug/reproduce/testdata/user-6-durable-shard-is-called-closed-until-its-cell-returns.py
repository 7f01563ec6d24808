#!/usr/bin/env python3
"""A cell with an order of a durable inventory is killed and failed over. Meanwhile, part of that order is being returned.

The shard reopens by itself, so no answer may say that it is closed until the dead cell is back, or point to `--accept-loss`.
In the control, the return is first tried 15 s after the failover.
"""

import time

from lib.cli import message, result
from lib.devfleet import started
from lib.scene import CONTROL, Verdict, judge, need


def scene() -> Verdict:
    f = started(3, "--memory=512MiB")
    f.must("inventory", "create", "default", "--wait-remote")
    f.must("stock", "add", "mug", "--by=600")
    cart = f.must("cart", "new", "--cell=east-1")["id"]
    f.must("cart", "place", cart, "mug=3")
    time.sleep(3)
    f.must("dev", "kill", "east-1")
    failover = f.spawn("cell", "failover", "east-1", "--max-loss=1m")
    if CONTROL:
        failover.wait()
        time.sleep(15)
    false, end = [], time.time() + 60
    while True:
        code, answer = f.run("cart", "return", cart, "mug=1", "--request-id=parcel-1")
        if code == 0:
            break
        if "is back" in message(answer) or "--accept-loss" in message(answer):
            false.append((time.time(), message(answer)))
        need(time.time() < end, "the shard reopen: " + message(answer))
    opened = time.time()
    need(result(failover)[0] == 0, "a failover")
    came = "none did" if not false else "%d did, and it opened by itself %.1f s after the first: %s" % (len(false), opened - false[0][0], false[0][1])
    return bool(false), "expected no answer to say that the shard needs its old cell or a loss; " + came


judge(scene)
