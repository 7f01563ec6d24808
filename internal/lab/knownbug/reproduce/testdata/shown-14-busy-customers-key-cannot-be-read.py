#!/usr/bin/env python3
"""In a durable inventory, a customer's key cannot be read while that customer's orders come faster than a round trip between regions.

The round trip is 80 ms, and the customer places about 40 orders a second. In the control, each order is another customer's.
"""

import json
import os
import threading
import time

from lib.cli import settle
from lib.devfleet import BRISK_NODES, Fleet
from lib.scene import CONTROL, Json, NoScene, Verdict, faults, judge, say


def scene() -> Verdict:
    f = Fleet(tries=3)
    f.up(3, *BRISK_NODES)
    f.must("inventory create default --timeout 60s")
    settle(f)
    f.must("stock add mug --by 1000000 --request-id first")
    for link in ("east west", "east north", "west north"):
        f.must(f"dev link {link} --delay 40ms")
    east, done, placed = f.addrs["east-1-n1"], threading.Event(), []

    def order(customer: str) -> Json:
        id = f.call(east, "InventoryService/NewCartId", {"cell": "east-1", "customer": customer})[1].get("id")
        ops = [{"add": {"key": "orders", "by": 1, "ttl": "3600s"}}]
        status, answer = f.call(
            east, "InventoryService/Place", {"id": id, "customer": customer, "lines": [{"item": "mug", "quantity": 1}], "ops": ops}
        )
        if answer.get("applied"):
            placed.append(id)
        return answer

    if not order("81").get("applied"):
        raise NoScene("the first order failed")

    def load() -> None:
        while not done.wait(0.025):
            threading.Thread(target=order, args=(os.urandom(4).hex() if CONTROL else "81",), daemon=True).start()

    threading.Thread(target=load, daemon=True).start()
    time.sleep(3)
    failed, began, before = [], time.time(), len(placed)
    for key in ("orders", "never-written") * 2:
        start = time.time()
        status, answer = f.call(east, "InventoryService/GetKey", {"customer": "81", "cell": "east-1", "key": key})
        say("GetKey %s: %d after %.1f s %s" % (key, status, time.time() - start, json.dumps(answer)[:250]))
        failed += [key] * (status != 200)
        time.sleep(0.5)
    done.set()
    rate = (len(placed) - before) / (time.time() - began)
    say(f"expected: each is answered; {rate:.0f} orders a second succeeded meanwhile")
    if not failed and not CONTROL and rate < 15:
        raise NoScene("the orders were too slow")
    return faults(["%d of 4 reads were refused after 10 s, with no fault" % len(failed)] if failed else [])


judge(scene)
